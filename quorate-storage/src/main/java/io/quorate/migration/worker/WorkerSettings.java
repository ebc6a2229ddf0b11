package io.quorate.migration.worker;

import java.io.File;
import java.net.URI;
import java.util.List;

/**
 * How a node uses its worker process.
 *
 * @param command starts a JVM that calls {@link WorkerServer#serveNode}
 * @param maxTaskCount the most tasks that the worker's heap holds at once
 * @param floorProcessorCount the processor time below which the node takes over tasks
 * @param minTableBytes the size of the smallest table whose build uses the worker
 */
public record WorkerSettings(List<String> command, int maxTaskCount, double floorProcessorCount, long minTableBytes) {
    /** Identifies the code on the class path, which an upgrade can replace under a running node. */
    static String readBuildId() {
        File code = new File(URI.create(WorkerSettings.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        return "%d-%d".formatted(code.length(), code.lastModified());
    }
}

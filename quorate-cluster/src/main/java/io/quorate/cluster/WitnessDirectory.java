package io.quorate.cluster;

import java.nio.file.Path;
import java.util.UUID;

/**
 * Locates disk witnesses. They must be on a file system that survives a process restart and is empty after a reboot.
 */
public final class WitnessDirectory {
    private static final String ROOT_VARIABLE = "QUORATE_WITNESS_DIRECTORY";

    private WitnessDirectory() {}

    public static Path getClusterDirectory(UUID clusterId) {
        String defaultRoot = "/dev/shm/quorate-" + System.getProperty("user.name");
        return Path.of(System.getenv().getOrDefault(ROOT_VARIABLE, defaultRoot), clusterId.toString());
    }

    public static Path getNodeDirectory(UUID clusterId, String nodeId) {
        return getClusterDirectory(clusterId).resolve(nodeId);
    }
}

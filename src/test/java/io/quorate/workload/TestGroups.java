package io.quorate.workload;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;

/** Starts the temporary groups of the workload integration tests. */
final class TestGroups {
    private TestGroups() {}

    static TemporaryGroup startGroup(Path directory, LaunchOptions launchOptions) {
        Path logDirectory = Path.of(
                "target",
                "failsafe-reports",
                "node-logs",
                directory.getFileName().toString());
        return TemporaryGroup.startGroup(
                new TemporaryGroup.Options(directory, MemoryProfile.SMALL, false, false, launchOptions, logDirectory));
    }
}

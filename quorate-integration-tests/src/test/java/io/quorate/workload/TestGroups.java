package io.quorate.workload;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.testing.SeededDefect;
import io.quorate.workload.group.TemporaryGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts the temporary groups of the workload integration tests. */
final class TestGroups {
    private TestGroups() {}

    static TemporaryGroup startGroup(Path directory, LaunchOptions launchOptions) {
        Path logDirectory = Path.of(
                "target",
                "failsafe-reports",
                "node-logs",
                directory.getFileName().toString());
        return TemporaryGroup.startGroup(new TemporaryGroup.Options(
                directory, MemoryProfile.SMALL, null, false, false, launchOptions, logDirectory));
    }

    /** Starts a group whose nodes run with {@code defects}, each of which must patch another class. */
    static TemporaryGroup startPatchedGroup(Path directory, List<SeededDefect> defects) throws IOException {
        return startGroup(directory, SeededDefect.createLaunchOptions(defects, directory));
    }
}

package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.local.LaunchOptions;
import io.quorate.testing.CommandResult;
import io.quorate.workload.bench.Demo;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @TempDir
    private Path directory;

    @Test
    void keepsAllFivePromisesAndLeavesNothingBehind() {
        Demo.Result result;
        List<ProcessHandle> processes;
        try (TemporaryGroup group = TestGroups.startGroup(directory, LaunchOptions.forTemporaryCluster())) {
            result = Demo.runDemo(group, Demo.createSettings(1, 1, System.err::println));
            processes = group.getCluster().listProcesses().stream()
                    .flatMap(process -> process.findHandle().stream())
                    .toList();
        }

        assertThat(result.verdicts()).hasSize(5).allMatch(Demo.Verdict::kept);
        assertThat(processes).hasSize(5).noneMatch(ProcessHandle::isAlive);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesInvalidBenchmarkOptionsBeforeStartingAGroup() {
        assertThat(CommandResult.runCommand("bench", "main-job", "--rows=0", "--dir=" + directory)
                        .assertExitCode(2)
                        .stderr())
                .contains("--rows=0, expected at least 1");
        assertThat(CommandResult.runCommand("bench", "main-job", "--cold", "--dir=" + directory)
                        .assertExitCode(2)
                        .stderr())
                .contains("--cold needs --node-memory");
        assertThat(CommandResult.runCommand("bench", "load", "--cold", "--node-memory=1GiB", "--dir=/dev/shm/absent")
                        .assertExitCode(2)
                        .stderr())
                .contains("file_system=tmpfs");
        assertThat(directory).isEmptyDirectory();
    }
}

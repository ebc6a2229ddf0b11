package io.quorate.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.MemoryProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalProcessTest {
    @TempDir
    Path directory;

    @Test
    void controlsAProcessThatAnotherLauncherHasStarted() throws IOException {
        Path launcher = Files.writeString(directory.resolve("other release"), """
                #!/bin/sh
                exec sh -c 'echo "started $1 $2 $3"; while :; do sleep 0.1; done' server "$@"
                """);
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        ClusterConfig cluster = new LocalTopology(1, 0, 0, MemoryProfile.SMALL, PortLayout.fromBasePort(14_000))
                .createConfig(directory);
        LocalProcess process = new LocalProcess(
                cluster,
                cluster.getNode("g1-n1"),
                LaunchOptions.forTemporaryCluster().withLauncher(launcher));

        process.start();
        try {
            assertThat(process.isRunning()).isTrue();
            Deadline.after(Duration.ofMinutes(1))
                    .waitUntil(() -> !process.readLogTail().isEmpty(), Duration.ofMillis(10));
            assertThat(process.readLogTail()).isEqualTo("started node run g1-n1");
            assertThat(process.isRunning()).isTrue();
        } finally {
            process.kill();
        }
        assertThat(process.isRunning()).isFalse();
    }
}

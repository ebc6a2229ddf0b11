package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.replication.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitPositionFileTest {
    @TempDir
    Path root;

    private LogHarness openLog() throws IOException {
        return new LogHarness(root, FileOpener.DEFAULT, OptionalLong.empty());
    }

    private LogPosition recoverPosition() throws IOException {
        try (LogHarness harness = openLog()) {
            return harness.files.getRecoveredState().commitPosition();
        }
    }

    @Test
    void recoversLastPositionUnlessFileIsDamaged() throws IOException {
        Path directory = root.resolve("log");
        try (LogHarness harness = openLog()) {
            for (long index = 7; index <= 9; index++) {
                LogPosition position = new LogPosition(3, index);
                harness.log.recordCommitPosition(position);
                Deadline.after(Duration.ofMinutes(1))
                        .waitUntil(
                                () -> CommitPositionFile.readPosition(directory).equals(position),
                                Duration.ofMillis(1));
            }
        }
        assertThat(recoverPosition()).isEqualTo(new LogPosition(3, 9));

        byte[] content = Files.readAllBytes(directory.resolve("commit-position"));
        content[14] ^= 1;
        Files.write(directory.resolve("commit-position"), content);

        assertThat(recoverPosition()).isEqualTo(LogPosition.ORIGIN);
    }
}

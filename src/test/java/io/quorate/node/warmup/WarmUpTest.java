package io.quorate.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritePathWarmUpTest {
    @Test
    void runsEveryStatementWithoutErrorAndDeletesItsStore(@TempDir Path directory) throws InterruptedException {
        WritePathWarmUp.runWarmUp(directory.resolve("warm-up"));
        assertThat(directory).isEmptyDirectory();
    }
}

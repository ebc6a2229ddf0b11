package io.quorate.node.warmup;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
class WritePathWarmUpTest {
    @Test
    void runsEveryStatementWithoutErrorAndDeletesItsStore(@TempDir Path directory) throws InterruptedException {
        WritePathWarmUp.runWarmUp(directory.resolve("warm-up"));
        assertThat(directory).isEmptyDirectory();
    }
}

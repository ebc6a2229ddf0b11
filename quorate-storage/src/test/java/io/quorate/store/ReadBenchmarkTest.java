package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadBenchmarkTest {
    private static final String SHORT_RUN = "rate=0,loops=1,range_percent=50,millis=300";

    @Test
    void acceptsResultsOfEveryPath(@TempDir Path directory) throws Exception {
        try (ReadBenchmark benchmark = new ReadBenchmark(ReadDataset.openOrCreate(directory, 3000))) {
            for (String path : new String[] {"lookup", "worker", "loop"}) {
                assertThat(benchmark
                                .measureScenario(ReadScenario.parse(SHORT_RUN + ",path=" + path))
                                .getRequestCount())
                        .isPositive();
            }
        }
    }

    @Test
    void rejectsResultsOfAnotherTable(@TempDir Path directory, @TempDir Path otherDirectory) throws Exception {
        ReadDataset.openOrCreate(directory, 3000);
        ReadDataset.openOrCreate(otherDirectory, 2000);
        Files.copy(
                ReadDataset.getExpectedFile(otherDirectory),
                ReadDataset.getExpectedFile(directory),
                StandardCopyOption.REPLACE_EXISTING);
        try (ReadBenchmark benchmark = new ReadBenchmark(ReadDataset.openOrCreate(directory, 3000))) {
            assertThatThrownBy(() -> benchmark.measureScenario(ReadScenario.parse(SHORT_RUN)))
                    .hasMessageContaining("wrong result");
        }
    }
}

package io.quorate.migration.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalSortTest {
    private final Random random = new Random(1);
    private final WorkMeter meter = new Throttle(new Pacer(8)).startTask();

    @TempDir
    Path directory;

    /** The last case has more frames than the index of a run has entries. */
    @ParameterizedTest
    @CsvSource({"1, 1, 0", "20, 5000, 0", "5, 3, 1000000", "1, 2500, 17000"})
    void yieldsEveryEntryOnceInKeyOrder(int runCount, int entriesPerRun, int valueLength) throws IOException {
        List<String> expectedKeys = new ArrayList<>();
        List<SortedRun> runs = new ArrayList<>();
        SortBuffer buffer = new SortBuffer();
        for (int number = 0; number < runCount; number++) {
            for (int i = 0; i < entriesPerRun; i++) {
                expectedKeys.add(addRandomEntry(buffer, valueLength));
            }
            runs.add(buffer.writeRun(directory.resolve("run-" + number), meter));
        }
        assertThat(runs).allMatch(run -> run.maxFrameBytes() > valueLength);

        try (WorkerPool workers = new WorkerPool(1)) {
            runs = RunCombiner.reduceRunCount(
                    runs, 3, workers, (name, group) -> RunCombiner.combineRuns(group, directory.resolve(name), meter));
        }
        List<String> actualKeys = new ArrayList<>();
        for (KeyRange range : RunPartitioner.partitionRuns(runs, 50_000)) {
            RunCombiner.copyEntries(
                    runs,
                    range,
                    (array, offset, keyLength, actualValueLength) -> {
                        assertThat(actualValueLength).isEqualTo(valueLength);
                        actualKeys.add(HexFormat.of().formatHex(array, offset, offset + keyLength));
                    },
                    meter);
        }

        assertThat(runs).hasSizeLessThanOrEqualTo(3);
        assertThat(actualKeys).isEqualTo(expectedKeys.stream().sorted().toList());
    }

    /** Keys repeat, and can be prefixes of each other. Returns the key in hexadecimal. */
    private String addRandomEntry(SortBuffer buffer, int valueLength) {
        int keyLength = 1 + random.nextInt(24);
        byte[] entry = new byte[keyLength + valueLength];
        for (int i = 0; i < keyLength; i++) {
            entry[i] = (byte) -random.nextInt(2);
        }
        buffer.addEntry(entry, 0, keyLength, valueLength);
        return HexFormat.of().formatHex(entry, 0, keyLength);
    }
}

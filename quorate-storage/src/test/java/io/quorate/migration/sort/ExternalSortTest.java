package io.quorate.migration.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.store.entry.EntryCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalSortTest {
    private final Random random = new Random(1);
    private final Throttle throttle = new Throttle(new Pacer(8));
    private final List<String> expectedKeys = new ArrayList<>();
    private final List<SortedRun> runs = new ArrayList<>();

    @TempDir
    Path directory;

    /** The last case has more frames than the index of a run has entries. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 1, 0", "20, 5000, 0", "5, 3, 1000000", "1, 2500, 17000"})
    void yieldsEveryEntryOnceInKeyOrder(int runCount, int entriesPerRun, int valueLength) throws IOException {
        writeRuns(runCount, entriesPerRun, valueLength);

        assertThat(runs).allMatch(run -> run.maxFrameBytes() > valueLength);
        assertThat(mergeRuns(3, valueLength, StepRunner.UNRECORDED)).isEqualTo(expectedKeys);
        assertThat(measureIntermediateRuns().getCount()).isZero();
    }

    @Test
    void boundsTasksAndIntermediateSpaceAtEveryLevel() throws IOException {
        writeRuns(20, 2000, 400);
        long totalBytes = runs.stream().mapToLong(SortedRun::dataBytes).sum();
        List<LongSummaryStatistics> measurements = new ArrayList<>();

        List<String> keys = mergeRuns(3, 400, (name, step) -> {
            measurements.add(measureIntermediateRuns());
            return StepRunner.UNRECORDED.runStep(name, step);
        });

        assertThat(keys).isEqualTo(expectedKeys);
        assertThat(measurements)
                .anyMatch(sizes -> sizes.getCount() > 0)
                .allMatch(sizes -> sizes.getMax() < totalBytes / 10 && sizes.getSum() < totalBytes / 4);
    }

    @Test
    void resumesAfterEveryStepWithADifferentFanIn() throws IOException {
        writeRuns(12, 300, 400);
        Map<String, byte[]> results = new HashMap<>();
        StepRunner crashAfterEachStep = (name, step) -> {
            byte[] recorded = results.get(name);
            if (recorded != null) {
                return new ByteReader(recorded);
            }
            ByteWriter result = new ByteWriter();
            step.run(result);
            results.put(name, result.toByteArray());
            throw new CancellationException("injected crash");
        };

        List<String> keys = List.of();
        int crashCount = 0;
        while (keys.isEmpty()) {
            try {
                keys = mergeRuns(2 + crashCount % 3, 400, crashAfterEachStep);
            } catch (CancellationException e) {
                assertThat(results).hasSize(++crashCount);
            }
        }

        assertThat(keys).isEqualTo(expectedKeys);
        assertThat(measureIntermediateRuns().getCount()).isZero();
    }

    private void writeRuns(int runCount, int entriesPerRun, int valueLength) throws IOException {
        SortBuffer buffer = new SortBuffer();
        try (WorkMeter meter = throttle.startTask()) {
            for (int number = 0; number < runCount; number++) {
                for (int i = 0; i < entriesPerRun; i++) {
                    expectedKeys.add(addRandomEntry(buffer, valueLength));
                }
                runs.add(buffer.writeRun(directory.resolve("input-" + number), meter));
            }
        }
        expectedKeys.sort(null);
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

    private List<String> mergeRuns(int fanIn, int expectedValueLength, StepRunner steps) throws IOException {
        try (WorkerPool workers = new WorkerPool(1)) {
            RunMerger merger = new RunMerger(directory, throttle, workers, steps);
            MergeLimits limits = new MergeLimits(1 << 30, fanIn, 50_000, 200_000);
            return workers.awaitConcatenation(merger.submitMerge("merge", runs, limits, partition -> {
                ByteReader keys =
                        steps.runStep(partition.name(), result -> writeKeys(partition, expectedValueLength, result));
                return keys.readList(keys::readString);
            }));
        }
    }

    private static void writeKeys(RunMerger.Partition partition, int expectedValueLength, ByteWriter result)
            throws IOException {
        List<String> keys = new ArrayList<>();
        try (EntryCursor entries = partition.cursorFactory().get()) {
            while (entries.advance()) {
                assertThat(entries.getValueLength()).isEqualTo(expectedValueLength);
                keys.add(HexFormat.of().formatHex(entries.copyKey()));
            }
        }
        result.writeList(keys, result::writeString);
    }

    private LongSummaryStatistics measureIntermediateRuns() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".run"))
                    .mapToLong(file -> file.toFile().length())
                    .summaryStatistics();
        }
    }
}

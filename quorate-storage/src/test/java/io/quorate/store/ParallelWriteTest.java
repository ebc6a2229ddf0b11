package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelWriteTest {
    private static final int ROW_COUNT = 1000;

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void recoversWholeBatchesFromFlushesThatStartDuringWrites() {
        assumeTrue(Runtime.getRuntime().availableProcessors() > BatchWriter.WRITER_COUNT, "too few processors");
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"))) {
            StoreCheckpoint files = new StoreCheckpoint(Path.of(
                    fixture.getStore().getGeneration().database().getRocksDb().getName()));
            for (int redoCount = 0; redoCount < 3; ) {
                writeDuring(fixture, fixture.getStore()::flush);
                fixture.getStore().close();
                long storedIndex = files.readAppliedIndex();

                fixture.reopenStore();

                long recoveredIndex = fixture.getStore().getAppliedIndex();
                assertThat(fixture.readRows()).isEqualTo(listRows(recoveredIndex));
                redoCount += recoveredIndex > storedIndex ? 1 : 0;
            }
        }
    }

    @Test
    void createsCheckpointsThatNeedNoRedo() {
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"))) {
            for (int round = 0; round < 15; round++) {
                Path target = directory.resolve("checkpoint-" + round);

                writeDuring(fixture, () -> fixture.getStore().createCheckpoint(target));

                assertThat(new StoreCheckpoint(target).readMetadata(BatchWriter.REDO_KEY))
                        .isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 20_000})
    void keepsLastChangeOfKeysThatDifferOnlyInLengthOrAfterEightBytes(int changeCount) {
        Random random = new Random(changeCount);
        Map<String, Long> expectedValues = new HashMap<>();
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"))) {
            Applier applier = fixture.getStore().getApplier();
            for (long change = 0; change < changeCount; change++) {
                String suffix = "\0".repeat(random.nextInt(10)) + "\u00e9".repeat(random.nextInt(20));
                if (random.nextInt(3) == 0) {
                    applier.getBatch().deleteMetadata("k/" + suffix);
                    expectedValues.remove(suffix);
                } else {
                    applier.getBatch().putMetadata("k/" + suffix, change);
                    expectedValues.put(suffix, change);
                }
            }
            applier.writeBatch();

            Map<String, Long> values = new HashMap<>();
            fixture.getStore()
                    .getGeneration()
                    .database()
                    .listMetadata("k/")
                    .forEach((suffix, value) -> values.put(suffix, Database.decodeNumber(value)));
            assertThat(values).isEqualTo(expectedValues);
        }
    }

    private static void writeDuring(StoreFixture fixture, Runnable action) {
        rewriteRows(fixture);
        CompletableFuture<?> running =
                CompletableFuture.runAsync(action, CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS));
        while (!running.isDone()) {
            rewriteRows(fixture);
        }
        running.join();
    }

    /** Writes a batch that is large enough to be partitioned, and gives all rows its log index as the category. */
    private static void rewriteRows(StoreFixture fixture) {
        long previousIndex = fixture.getStore().getAppliedIndex();
        RowCodec codec = new RowCodec(fixture.getTable());
        WriteEntryBuilder entry = fixture.startWrite(0);
        for (int row = 0; row < ROW_COUNT; row++) {
            byte[] intermediate = codec.encodeRow(createRow(row, -1));
            entry.addRowChange(
                    previousIndex == 1 ? null : codec.encodeRow(createRow(row, previousIndex)), intermediate);
            entry.addRowChange(intermediate, codec.encodeRow(createRow(row, previousIndex + 1)));
        }
        assertThat(fixture.applyPayload(entry.build(null))).isEqualTo(ApplyResult.APPLIED);
    }

    private static List<String> listRows(long logIndex) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> Arrays.toString(createRow(row, logIndex)))
                .toList();
    }

    private static Object[] createRow(int row, long category) {
        return new Object[] {row * 1000L, category, Text.of("label")};
    }
}

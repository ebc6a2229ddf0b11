package io.quorate.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
    private static final RowKey KEY = createKey(1, 7);
    private static final byte[] OLD_ROW = {1};
    private static final byte[] NEW_ROW = {2};

    @AutoClose
    private final RowCache cache = new RowCache(512 << 10);

    private static RowKey createKey(int columnFamilyId, int id) {
        return new RowKey(
                columnFamilyId, ByteBuffer.allocate(Integer.BYTES).putInt(id).array());
    }

    private static byte[] generateRow(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] row = new byte[1 + random.nextInt(random.nextInt(20) == 0 ? 5000 : 300)];
        random.nextBytes(row);
        return row;
    }

    @Test
    void hidesWriteFromOlderSnapshot() {
        cache.recordWrite(KEY, NEW_ROW, 5);

        assertThat(cache.findRow(KEY, 4)).isNull();
        assertThat(cache.findRow(KEY, 5)).isEqualTo(NEW_ROW);
    }

    @Test
    void acceptsOfferedRowOnlyFromSnapshotAfterLastWrite() {
        cache.offerRow(KEY, OLD_ROW, 4);
        assertThat(cache.findRow(KEY, 4)).isEqualTo(OLD_ROW);

        cache.recordWrite(KEY, null, 5);
        cache.offerRow(KEY, OLD_ROW, 4);
        assertThat(cache.findRow(KEY, 5)).isNull();
    }

    @Test
    void listsOnlyTheKeysThatWereUsedAgain() {
        for (int id = 1; id <= 4; id++) {
            cache.recordWrite(createKey(id, id), OLD_ROW, id);
        }
        cache.findRow(createKey(1, 1), 4);
        cache.recordWrite(createKey(2, 2), NEW_ROW, 5);
        cache.findRow(createKey(3, 3), 5);
        cache.recordWrite(createKey(3, 3), null, 6);

        Map<Integer, Integer> hotIds = new HashMap<>();
        cache.visitHotKeys(key -> hotIds.put(
                        key.getColumnFamilyId(), ByteBuffer.wrap(key.getBytes()).getInt())
                == null);

        assertThat(hotIds).isEqualTo(Map.of(1, 1, 2, 2));
    }

    @Test
    void removesRowThatGrowsTooLarge() {
        cache.recordWrite(KEY, OLD_ROW, 1);
        cache.recordWrite(KEY, new byte[1 << 20], 2);

        assertThat(cache.findRow(KEY, 2)).isNull();
    }

    @Test
    void keepsOtherRowsWhileHotRowsAreRewritten() {
        cache.recordWrite(KEY, OLD_ROW, 1);
        for (int sequence = 2; sequence < 100_000; sequence++) {
            cache.recordWrite(createKey(2, sequence % 200), new byte[100 + sequence % 3], sequence);
        }

        assertThat(cache.findRow(KEY, Long.MAX_VALUE)).isEqualTo(OLD_ROW);
    }

    @Test
    void returnsNewestRowOrNothingWhileEvicting() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, byte[]> expectedRows = new HashMap<>();
        int hitCount = 0;
        for (int sequence = 1; sequence <= 200_000; sequence++) {
            int writtenId = random.nextInt(3000);
            expectedRows.put(writtenId, random.nextInt(10) == 0 ? null : generateRow(sequence));
            cache.recordWrite(createKey(writtenId % 3, writtenId / 3), expectedRows.get(writtenId), sequence);

            int readId = random.nextInt(3000);
            byte[] row = cache.findRow(createKey(readId % 3, readId / 3), sequence);
            if (row != null) {
                hitCount++;
                assertThat(row).isEqualTo(expectedRows.get(readId));
            }
        }
        assertThat(hitCount).isBetween(50_000, 150_000);
    }

    @Test
    void returnsNewestRowOrNothingWhileLimitChangesAndIndexGrows() {
        SplittableRandom random = new SplittableRandom(2);
        Map<Integer, byte[]> expectedRows = new HashMap<>();
        Map<Integer, Integer> writeSequences = new HashMap<>();
        int hitCount = 0;
        try (RowCache resized = new RowCache(64 << 20)) {
            for (int sequence = 1; sequence <= 600_000; sequence++) {
                if (sequence % 5000 == 0) {
                    resized.setLimit(random.nextLong(sequence * 50L));
                }
                int id = random.nextInt(1 + random.nextInt(100_000));
                RowKey key = createKey(id % 3, id / 3);
                if (random.nextInt(3) == 0) {
                    expectedRows.put(id, random.nextInt(10) == 0 ? null : generateRow(sequence));
                    writeSequences.put(id, sequence);
                    resized.recordWrite(key, expectedRows.get(id), sequence);
                    continue;
                }
                byte[] expectedRow = expectedRows.get(id);
                byte[] row = resized.findRow(key, sequence);
                if (row != null) {
                    hitCount++;
                    assertThat(row).isEqualTo(expectedRow);
                    assertThat(resized.findRow(key, writeSequences.get(id) - 1)).isNull();
                } else if (expectedRow != null) {
                    resized.offerRow(key, expectedRow, sequence);
                }
            }
        }
        assertThat(hitCount).isGreaterThan(20_000);
    }

    @Test
    void holdsAllRowsThatFitAndUsesOnlyTheirMemory() {
        try (RowCache large = new RowCache(1 << 30)) {
            IntStream.range(0, 100_000).forEach(id -> large.recordWrite(createKey(1, id), new byte[100], 1));
            assertThat(countCachedRows(large, 1, 100_000)).isGreaterThan(99_900);
            assertThat(large.getUsedBytes()).isBetween(11_000_000L, 20_000_000L);

            large.setLimit(10 << 20);
            assertThat(large.getUsedBytes()).isLessThanOrEqualTo(10 << 20);
            assertThat(countCachedRows(large, 1, 100_000)).isBetween(20_000L, 40_000L);
        }
    }

    @Test
    void fillsMemoryThatRaisedLimitAdds() {
        try (RowCache large = new RowCache(1 << 30)) {
            large.setLimit(4 << 20);
            IntStream.range(0, 50_000).forEach(id -> large.offerRow(createKey(1, id), new byte[200], 1));
            large.setLimit(32 << 20);
            IntStream.range(0, 50_000).forEach(id -> large.offerRow(createKey(2, id), new byte[200], 1));

            assertThat(countCachedRows(large, 2, 50_000)).isGreaterThan(49_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsHotRowsDuringScanOfSeveralTimesItsSize(boolean isUpdate) {
        byte[] row = new byte[200];
        IntStream.range(0, 3000).forEach(id -> cache.offerRow(createKey(3, id), row, 1));
        IntStream.range(0, 500).forEach(id -> cache.insertRow(createKey(1, id), row, 1));

        for (int id = 0; id < 10_000; id++) {
            cache.offerRow(createKey(2, id), row, 1);
            if (isUpdate) {
                cache.recordWrite(createKey(2, id), row, 1);
            }
        }

        assertThat(countCachedRows(cache, 1, 500)).isGreaterThan(450);
        cache.offerRow(KEY, row, 1);
        cache.offerRow(KEY, row, 1);
        assertThat(cache.findRow(KEY, 1)).isEqualTo(row);
    }

    @Test
    void keepsRowThatIsReadWhileOthersReplaceTheWholeCache() {
        cache.insertRow(KEY, OLD_ROW, 1);
        for (int id = 0; id < 10_000; id++) {
            cache.insertRow(createKey(2, id), new byte[400], 1);
            assertThat(cache.findRow(KEY, 1)).isEqualTo(OLD_ROW);
        }
    }

    private static long countCachedRows(RowCache cache, int columnFamilyId, int idCount) {
        return IntStream.range(0, idCount)
                .filter(id -> cache.findRow(createKey(columnFamilyId, id), 1) != null)
                .count();
    }

    @Test
    void returnsNoTornRowDuringConcurrentWrites() {
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int sequence = 1; sequence <= 1_000_000; sequence++) {
                cache.recordWrite(createKey(1, sequence % 2000), generateRow(sequence % 2000), sequence);
            }
        });
        int hitCount = 0;
        for (int count = 0; !writer.isDone() || count < 1_000_000; count++) {
            byte[] row = cache.findRow(createKey(1, count % 2000), Long.MAX_VALUE);
            if (row != null) {
                hitCount++;
                assertThat(row).isEqualTo(generateRow(count % 2000));
            }
        }
        writer.join();
        assertThat(hitCount).isPositive();
    }
}

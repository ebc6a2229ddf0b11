package io.quorate.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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

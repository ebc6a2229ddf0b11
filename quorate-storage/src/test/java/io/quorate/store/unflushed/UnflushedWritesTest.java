package io.quorate.store.unflushed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnflushedWritesTest {
    private static final int COLUMN_FAMILY_ID = 1;
    private static final List<WriteKind> KINDS = List.of(WriteKind.values());
    private static final byte[] KEY_BYTES = {0, 1, Byte.MAX_VALUE, Byte.MIN_VALUE, -1};

    private record Write(byte[] key, WriteKind kind, long sequence) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void findsTheNewestWriteAtEverySnapshot(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        UnflushedWrites writes = new UnflushedWrites(1 << 20, _ -> true);
        List<Write> history = new ArrayList<>();
        for (long sequence = 1; sequence <= 150; sequence++) {
            List<byte[]> keys = new ArrayList<>(Stream.generate(() -> createKey(random, seed))
                    .limit(random.nextInt(random.nextBoolean() ? 3 : 80))
                    .toList());
            if (random.nextInt(8) > 0) {
                keys.sort(Arrays::compareUnsigned);
            }
            for (byte[] key : keys) {
                WriteKind kind = KINDS.get(random.nextInt(KINDS.size()));
                writes.recordWrite(COLUMN_FAMILY_ID, key, 0, key.length, kind, sequence);
                history.add(new Write(key, kind, sequence));
            }
            writes.publishWrites();

            long flushedSequence = sequence / 3;
            long maxSequence = random.nextBoolean() ? sequence : random.nextLong(flushedSequence, sequence + 1);
            TreeMap<byte[], WriteKind> expected = new TreeMap<>(Arrays::compareUnsigned);
            history.stream()
                    .filter(write -> write.sequence > flushedSequence && write.sequence <= maxSequence)
                    .forEach(write -> expected.put(write.key, write.kind));
            UnflushedKeys actual = listKeys(writes, flushedSequence);
            for (int count = 0; count < 20; count++) {
                byte[] key = createKey(random, seed);
                SortedRun.Entry entry = actual.findWrite(key, maxSequence);
                assertThat(entry == null ? null : getKind(entry)).isEqualTo(expected.get(key));
            }
            KeyRange range = random.nextInt(4) == 0
                    ? KeyRange.ALL_KEYS
                    : new KeyRange(createKey(random, seed), random.nextBoolean() ? null : createKey(random, seed));
            expected.keySet().removeIf(key -> !range.containsKey(key, key.length));
            assertThat(scanKeys(actual, range, random.nextBoolean(), maxSequence))
                    .isEqualTo(describeWrites(expected));
        }
        assertThat(writes.hasOverflowed()).isFalse();
    }

    @Test
    void keepsFewRunsAfterManySmallBatches() {
        UnflushedWrites writes = new UnflushedWrites(64 << 20, _ -> true);
        SplittableRandom random = new SplittableRandom(1);
        for (long sequence = 1; sequence <= 20_000; sequence++) {
            recordRandomKey(writes, random, sequence);
        }
        // At most six full segments with one run each, and five runs in the last.
        assertThat(listKeys(writes, 0).openRuns(KeyRange.ALL_KEYS, false, Long.MAX_VALUE))
                .hasSizeLessThanOrEqualTo(11);
    }

    @Test
    void chargesTheRunsToTheLimit() {
        int maxBytes = 1 << 20;
        UnflushedWrites writes = new UnflushedWrites(maxBytes, _ -> true);
        SplittableRandom random = new SplittableRandom(1);
        long writeCount = 0;
        while (!writes.hasOverflowed()) {
            recordRandomKey(writes, random, ++writeCount);
        }
        long bytesPerWrite = 2 * Long.BYTES + KeyRun.BYTES_PER_NODE;
        assertThat(writeCount * bytesPerWrite).isBetween(maxBytes * 9L / 10, maxBytes * 17L / 16);
    }

    private static void recordRandomKey(UnflushedWrites writes, SplittableRandom random, long sequence) {
        byte[] key = new byte[Long.BYTES];
        random.nextBytes(key);
        writes.recordWrite(COLUMN_FAMILY_ID, key, 0, key.length, WriteKind.VALUE, sequence);
        writes.publishWrites();
    }

    private static UnflushedKeys listKeys(UnflushedWrites writes, long flushedSequence) {
        return requireNonNull(writes.findLog(COLUMN_FAMILY_ID)).dropFlushedWrites(flushedSequence);
    }

    /** The keys share {@code zeroCount} bytes, so that they differ before, at and after the end of a run's prefixes. */
    private static byte[] createKey(SplittableRandom random, int zeroCount) {
        byte[] key = new byte[random.nextInt(20) == 0 ? random.nextInt(20) : zeroCount + random.nextInt(5)];
        for (int index = zeroCount; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }

    private static List<String> scanKeys(UnflushedKeys keys, KeyRange range, boolean descending, long maxSequence) {
        Map<byte[], WriteKind> newest = new TreeMap<>(Arrays::compareUnsigned);
        for (SortedRun run : keys.openRuns(range, descending, maxSequence)) {
            for (byte[] previous = null; run.pollStatus() == SortedRun.Status.HAS_ENTRY; run.removeEntry()) {
                byte[] key = run.getEntry().key();
                if (previous != null) {
                    assertThat(Integer.signum(Arrays.compareUnsigned(key, previous)))
                            .isEqualTo(descending ? -1 : 1);
                }
                newest.putIfAbsent(key, getKind(run.getEntry()));
                previous = key;
            }
        }
        return describeWrites(newest);
    }

    private static List<String> describeWrites(Map<byte[], WriteKind> writes) {
        return writes.entrySet().stream()
                .map(write -> HexFormat.of().formatHex(write.getKey()) + "=" + write.getValue())
                .toList();
    }

    private static WriteKind getKind(SortedRun.Entry entry) {
        if (entry.isValueOmitted()) {
            return WriteKind.VALUE;
        }
        return entry.value() == null ? WriteKind.DELETION : WriteKind.EMPTY_VALUE;
    }
}

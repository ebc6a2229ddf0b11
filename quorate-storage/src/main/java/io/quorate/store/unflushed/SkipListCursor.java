package io.quorate.store.unflushed;

import static io.quorate.store.unflushed.KeySkipList.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import org.jspecify.annotations.Nullable;

/** Reads the writes of a {@link KeySkipList} above {@code flushedSequence} and up to {@code maxSequence}. */
final class SkipListCursor implements SortedRun {
    /** Bounds the time that a scan spends on superseded and invisible writes. */
    private static final int MAX_SKIPPED_NODE_COUNT = 8192;

    /** The bounds and the direction of a scan, which the cursors of all lists share. */
    record Scan(SearchKey start, @Nullable SearchKey end, boolean descending, long flushedSequence, long maxSequence) {
        Scan(KeyRange range, boolean descending, long flushedSequence, long maxSequence) {
            this(
                    SearchKey.fromBytes(range.start()),
                    range.end() == null ? null : SearchKey.fromBytes(range.end()),
                    descending,
                    flushedSequence,
                    maxSequence);
        }
    }

    private final KeySkipList list;
    private final Scan scan;
    /** A write of the next key: in an ascending scan, the newest. */
    private int node;

    private @Nullable Entry entry;
    private int skippedCount;

    SkipListCursor(KeySkipList list, Scan scan) {
        this.list = list;
        this.scan = scan;
        node = scan.descending ? list.findLower(scan.end) : list.findCeiling(scan.start);
    }

    @Override
    public Status pollStatus() {
        while (entry == null) {
            if (node == NO_NODE || !isInRange()) {
                return Status.EXHAUSTED;
            }
            if (skippedCount > MAX_SKIPPED_NODE_COUNT) {
                return Status.FAILED;
            }
            readKey();
        }
        return Status.HAS_ENTRY;
    }

    @Override
    public Entry getEntry() {
        return requireNonNull(entry);
    }

    @Override
    public void removeEntry() {
        entry = null;
    }

    private boolean isInRange() {
        return scan.descending
                ? list.compareKey(node, scan.start) >= 0
                : scan.end == null || list.compareKey(node, scan.end) < 0;
    }

    /** Consumes the writes of one key. */
    private void readKey() {
        byte[] bytes = list.readKey(node);
        SearchKey key = SearchKey.fromBytes(bytes);
        int write = scan.descending ? list.findCeiling(key) : node;
        for (; write != NO_NODE && list.compareKey(write, key) == 0; write = list.getNextNode(write)) {
            long sequence = list.getSequence(write);
            if (entry == null && sequence <= scan.maxSequence && sequence > scan.flushedSequence) {
                entry = list.createEntry(write, bytes);
            } else {
                skippedCount++;
            }
        }
        node = scan.descending ? list.findLower(key) : write;
    }
}

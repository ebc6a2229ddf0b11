package io.quorate.store.unflushed;

import static java.util.Objects.requireNonNull;

import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import org.jspecify.annotations.Nullable;

/** Reads the writes of a {@link KeyRun} above {@code flushedSequence} and up to {@code maxSequence}. */
final class KeyRunCursor implements SortedRun {
    /** Bounds the time that a scan spends on superseded and invisible writes. */
    private static final int MAX_SKIPPED_NODE_COUNT = 8192;

    /** The bounds and the direction of a scan, which the cursors of all runs share. */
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

    private final KeyRun run;
    private final Scan scan;
    /** A write of the next key: in an ascending scan, the newest. */
    private int index;

    private @Nullable Entry entry;
    private int skippedCount;

    KeyRunCursor(KeyRun run, Scan scan) {
        this.run = run;
        this.scan = scan;
        if (scan.descending) {
            index = (scan.end == null ? run.getLength() : run.findCeiling(scan.end)) - 1;
        } else {
            index = run.findCeiling(scan.start);
        }
    }

    @Override
    public Status pollStatus() {
        while (entry == null) {
            if (index < 0 || index == run.getLength() || !isInRange()) {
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
                ? run.compareKey(index, scan.start) >= 0
                : scan.end == null || run.compareKey(index, scan.end) < 0;
    }

    /** Consumes the writes of one key. */
    private void readKey() {
        KeySegment segment = run.getSegment();
        byte[] bytes = segment.readKey(run.getNode(index));
        SearchKey key = SearchKey.fromBytes(bytes);
        int newestIndex = scan.descending ? run.findCeiling(key) : index;
        int writeIndex = newestIndex;
        for (; writeIndex < run.getLength() && run.compareKey(writeIndex, key) == 0; writeIndex++) {
            int node = run.getNode(writeIndex);
            long sequence = segment.getSequence(node);
            if (entry == null && sequence <= scan.maxSequence && sequence > scan.flushedSequence) {
                entry = segment.createEntry(node, bytes);
            } else {
                skippedCount++;
            }
        }
        index = scan.descending ? newestIndex - 1 : writeIndex;
    }
}

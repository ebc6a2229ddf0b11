package io.quorate.store.unflushed;

import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.SortedRun;
import io.quorate.store.entry.SortedRun.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that were written to one column family after a flushed sequence number, later writes included. Thread-safe.
 * It stays valid when newer instances have dropped writes that were flushed since.
 */
public final class UnflushedKeys {
    private final KeySegment oldestList;
    private final long flushedSequence;

    UnflushedKeys(KeySegment oldestList, long flushedSequence) {
        this.oldestList = oldestList;
        this.flushedSequence = flushedSequence;
    }

    public long getFlushedSequence() {
        return flushedSequence;
    }

    /** Returns the newest write of {@code key} up to {@code maxSequence}, or null if the table files have that. */
    public @Nullable Entry findWrite(byte[] key, long maxSequence) {
        SearchKey searchKey = SearchKey.fromBytes(key);
        Entry newest = null;
        for (KeySegment list = oldestList; list != null; list = list.getNext()) {
            if (!list.mayContain(searchKey)) {
                continue;
            }
            for (KeyRun run : list.getRuns()) {
                for (int index = run.findCeiling(searchKey);
                        index < run.getLength() && run.compareKey(index, searchKey) == 0;
                        index++) {
                    int node = run.getNode(index);
                    if (list.getSequence(node) <= maxSequence) {
                        newest = list.getSequence(node) > flushedSequence ? list.createEntry(node, key) : null;
                        break;
                    }
                }
            }
        }
        return newest;
    }

    /** Returns a new list of the runs of a scan, from the newest. */
    public List<SortedRun> openRuns(KeyRange range, boolean descending, long maxSequence) {
        KeyRunCursor.Scan scan = new KeyRunCursor.Scan(range, descending, flushedSequence, maxSequence);
        List<SortedRun> runs = new ArrayList<>();
        for (KeySegment list = oldestList; list != null; list = list.getNext()) {
            for (KeyRun run : list.getRuns()) {
                runs.addFirst(new KeyRunCursor(run, scan));
            }
        }
        return runs;
    }
}

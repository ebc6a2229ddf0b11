package io.quorate.store;

import io.quorate.store.entry.SortedRun;
import io.quorate.store.entry.SortedRun.Entry;
import io.quorate.store.sst.FileQuery;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the unflushed keys and the runs of a keyspace's files. The reads of different runs are in flight together. */
final class RangeSearch extends TreeSearch {
    /** Bounds the time that a scan spends on deleted and superseded entries. */
    static final int MAX_SKIPPED_ENTRY_COUNT = 4096;

    /** From the newest. Exhausted runs are removed. */
    private final List<SortedRun> runs;

    private final boolean descending;
    private final RangeLookup lookup;
    private int skippedCount;

    RangeSearch(StoreVersion version, Keyspace keyspace, LookupTree tree, FileQuery query, RangeLookup lookup) {
        super(version, keyspace, lookup);
        this.lookup = lookup;
        descending = query.descending();
        runs = tree.unflushedKeys().openRuns(query.range(), descending, query.maxSequence());
        for (int runNumber = 0; runNumber < tree.files().getRunCount(); runNumber++) {
            runs.add(tree.files().openRun(runNumber, query, this));
        }
    }

    @Override
    boolean advanceSearch() {
        while (true) {
            SortedRun.Status status = pollRuns();
            if (status == SortedRun.Status.PENDING) {
                return false;
            }
            if (status == SortedRun.Status.FAILED || skippedCount > MAX_SKIPPED_ENTRY_COUNT) {
                lookup.requireBlockingRead();
                return true;
            }
            if (status == SortedRun.Status.EXHAUSTED) {
                lookup.finishScan();
                return true;
            }
            if (!addEntry(removeFirstKey())) {
                return true;
            }
        }
    }

    /** A failure is reported only once no read is in flight. */
    private SortedRun.Status pollRuns() {
        boolean isPending = false;
        boolean hasFailed = false;
        for (int i = runs.size() - 1; i >= 0; i--) {
            SortedRun.Status status = runs.get(i).pollStatus();
            isPending |= status == SortedRun.Status.PENDING;
            hasFailed |= status == SortedRun.Status.FAILED;
            if (status == SortedRun.Status.EXHAUSTED) {
                runs.remove(i);
            }
        }
        if (isPending || hasFailed) {
            return isPending ? SortedRun.Status.PENDING : SortedRun.Status.FAILED;
        }
        return runs.isEmpty() ? SortedRun.Status.EXHAUSTED : SortedRun.Status.HAS_ENTRY;
    }

    /** Removes the next key from all runs, and returns its entry in the newest of them. */
    private Entry removeFirstKey() {
        Entry first = runs.getFirst().getEntry();
        for (int i = 1; i < runs.size(); i++) {
            int order = Arrays.compareUnsigned(runs.get(i).getEntry().key(), first.key());
            if (descending ? order > 0 : order < 0) {
                first = runs.get(i).getEntry();
            }
        }
        for (SortedRun run : runs) {
            if (Arrays.equals(run.getEntry().key(), first.key())) {
                run.removeEntry();
            }
        }
        return first;
    }

    /** Returns false if it has finished the lookup. */
    private boolean addEntry(Entry entry) {
        byte[] value = entry.isValueOmitted() ? readUnflushedValue(entry.key()) : entry.value();
        if (value == null && entry.isValueOmitted()) {
            lookup.requireBlockingRead();
            return false;
        }
        if (value == null) {
            skippedCount++;
        } else if (!lookup.addEntry(entry.key(), value)) {
            lookup.finishScan();
            return false;
        }
        return true;
    }

    private byte @Nullable [] readUnflushedValue(byte[] key) {
        RowLookup row = version.startLookup(keyspace, key, null);
        return row.getState() == Lookup.State.COMPLETE ? row.getRow() : null;
    }
}

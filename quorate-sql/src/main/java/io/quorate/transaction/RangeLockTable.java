package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The range locks of some tables in one epoch. Thread-safe; its monitor also guards each {@link RangeLock}.
 *
 * <p>Invariant: no row is both in a locked range and used under a conflicting row lock or range lock. A scan checks a
 * row's locks and passes the row in one critical section, and a transaction checks the ranges after it has acquired a
 * row lock. While there are no ranges, that check is one volatile read.
 */
final class RangeLockTable {
    private final Map<Long, IntervalTree> indexes = new HashMap<>();
    private final List<WriteWatch> watches = new ArrayList<>();
    private volatile boolean empty = true;

    boolean isEmpty() {
        return empty;
    }

    synchronized void addRange(RangeLock range) {
        indexes.computeIfAbsent(range.keyspaceId, _ -> new IntervalTree()).addRange(range);
        empty = false;
    }

    synchronized void removeRange(RangeLock range) {
        IntervalTree index = requireNonNull(indexes.get(range.keyspaceId));
        index.removeRange(range);
        if (index.isEmpty()) {
            indexes.remove(range.keyspaceId);
            empty = indexes.isEmpty() && watches.isEmpty();
        }
    }

    synchronized void addWatch(WriteWatch watch) {
        watches.add(watch);
        empty = false;
    }

    synchronized void removeWatch(WriteWatch watch) {
        watches.remove(watch);
        empty = indexes.isEmpty() && watches.isEmpty();
    }

    /** Returns whether the owner of {@code part} has locked it in another scan than {@code scan}. */
    synchronized boolean isRedundant(RangeLock part, RangeLock scan) {
        List<RangeLock> ranges = new ArrayList<>();
        requireNonNull(indexes.get(part.keyspaceId)).collectRanges(part.start, ranges);
        return ranges.stream().anyMatch(range -> !range.equals(scan) && range.coversRange(part));
    }

    /** Returns the open transactions whose ranges keep {@code requester} from locking or creating {@code row}. */
    synchronized List<Transaction> listBlockers(Transaction requester, RowKeys row, boolean exclusive) {
        List<Transaction> holders = listHolders(requester, row, exclusive);
        holders.removeIf(holder -> holder.getLocks().getPendingCommit() != null);
        return holders;
    }

    /**
     * Returns whether {@link #listBlockers} is empty. If so, {@code requester}, which must be the calling thread's
     * transaction, then depends on the pending commits that had locked the row.
     */
    synchronized boolean tryPassRanges(Transaction requester, RowKeys row, boolean exclusive) {
        for (Transaction holder : listHolders(requester, row, exclusive)) {
            PendingCommit commit = holder.getLocks().getPendingCommit();
            if (commit == null) {
                return false;
            }
            requester.getLocks().addDependency(commit);
        }
        return true;
    }

    /** Shows a change of a row to the scans and watches, unless its new {@code image} is in a locked range. */
    synchronized boolean tryPublishWrite(Transaction writer, RowKeys before, byte[] image) {
        RowKeys after = new RowKeys(before.table, image);
        if (!tryPassRanges(writer, after, true)) {
            return false;
        }
        forEachRange(writer, before, RangeLock::addContendedKey);
        forEachRange(writer, after, RangeLock::addContendedKey);
        for (WriteWatch watch : watches) {
            watch.recordWrite(writer, after.table, image);
        }
        return true;
    }

    private List<Transaction> listHolders(Transaction requester, RowKeys row, boolean exclusive) {
        List<Transaction> holders = new ArrayList<>();
        forEachRange(requester, row, (range, key) -> {
            if ((exclusive || range.exclusive) && range.isLocked(key)) {
                holders.add(range.owner);
            }
        });
        return holders;
    }

    /** Visits each range of another transaction than {@code requester} that contains a key of {@code row}. */
    private void forEachRange(Transaction requester, RowKeys row, BiConsumer<RangeLock, byte[]> visitor) {
        for (int number = 0; number < row.table.getIndexCount(); number++) {
            IntervalTree index = indexes.get(row.table.getIndex(number).keyspaceId());
            byte[] key = index == null ? null : row.getKey(number);
            if (index != null && key != null) {
                List<RangeLock> ranges = new ArrayList<>();
                index.collectRanges(key, ranges);
                for (RangeLock range : ranges) {
                    if (!range.owner.equals(requester)) {
                        visitor.accept(range, key);
                    }
                }
            }
        }
    }
}

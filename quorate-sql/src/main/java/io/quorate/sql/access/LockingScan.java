package io.quorate.sql.access;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.syntax.Statement;
import io.quorate.store.ReadView;
import io.quorate.transaction.LockedRow;
import io.quorate.transaction.LockingCursor;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.ScanRange;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.List;
import java.util.function.Predicate;

/**
 * One execution of an access path on the newest versions of the rows, pending ones included. It waits for the rows that
 * other transactions have locked or are inserting. At REPEATABLE READ, it locks every key that it reads, whether or not
 * a row has that key or matches.
 */
public final class LockingScan {
    private final AccessPath path;
    private final List<KeyRange> ranges;
    private final RowLocker locker;
    private final Transaction transaction;
    private final Statement.Locking mode;
    private final EvaluationContext context;
    private boolean missedWrite;

    public LockingScan(AccessPath path, TableWrites writes, Statement.Locking mode, EvaluationContext context) {
        this.path = path.hasCandidates() ? selectCandidate(path, writes, context) : path;
        this.mode = mode;
        this.context = context;
        ranges = this.path.buildRanges(context, writes::recordUnstorableValue);
        locker = writes.getLocker();
        locker.recordScan();
        transaction = locker.getTransaction();
        if (!ranges.isEmpty()) {
            transaction.checkSearchable(path.getTable());
        }
    }

    private static AccessPath selectCandidate(AccessPath path, TableWrites writes, EvaluationContext context) {
        writes.getLocker().getTransaction().prepareBlockingRead();
        try (ReadView view = writes.openLatestView()) {
            return path.selectCandidate(view, context);
        }
    }

    /**
     * Passes the matching rows to {@code visitor} until it returns false, and returns whether it never did. The flags
     * are those of {@link LockingCursor.Request}.
     */
    public boolean visitRows(boolean locksRows, boolean semiConsistent, Predicate<LockedRow> visitor) {
        missedWrite = false;
        if (isKeyLookup()) {
            return visitKeys(visitor);
        }
        if (!ranges.isEmpty()) {
            transaction.prepareBlockingRead();
        }
        LockingCursor.Request request = new LockingCursor.Request(
                path.getIndexNumber(),
                mode,
                reader -> requireNonNull(IndexScan.readImage(reader, context)),
                image -> path.decodeIfMatching(image, context),
                locksRows,
                semiConsistent);
        int rangePosition = transaction.getLocks().getRangePosition();
        try {
            return ranges.stream().allMatch(range -> visitRange(request, range, visitor));
        } finally {
            missedWrite = transaction.getLocks().endScan(rangePosition);
        }
    }

    /**
     * Returns whether another transaction may have written a key after the last {@link #visitRows} had passed it, which
     * is possible only at READ COMMITTED.
     */
    public boolean hasMissedWrite() {
        return missedWrite;
    }

    /** A lookup with too many combinations of values has ranges of key prefixes instead of whole keys. */
    private boolean isKeyLookup() {
        for (KeyRange range : ranges) {
            if (!range.unique()) {
                return false;
            }
        }
        return path.isUniqueKeyLookup();
    }

    private boolean visitKeys(Predicate<LockedRow> visitor) {
        boolean hasUnlockedKey = false;
        for (KeyRange range : ranges) {
            context.recordWork(RowLocker.LOOKUP_WORK);
            missedWrite = hasUnlockedKey;
            int lockPosition = transaction.getLocks().getLockPosition();
            LockedRow row = locker.lockRowByUniqueKey(path.getIndexNumber(), range.start(), mode);
            if (row != null && path.getFilter().isTrue(row.getValues(), context)) {
                if (!visitor.test(row)) {
                    return false;
                }
            } else if (!transaction.isRepeatableRead()) {
                transaction.getLocks().releaseLocksAfter(lockPosition);
                hasUnlockedKey = true;
            }
        }
        return true;
    }

    private boolean visitRange(LockingCursor.Request request, KeyRange range, Predicate<LockedRow> visitor) {
        try (LockingCursor cursor =
                new LockingCursor(locker, request, new ScanRange(range.start(), range.end(), path.isDescending()))) {
            for (LockedRow row = cursor.readRow(); row != null; row = cursor.readRow()) {
                if (!visitor.test(row)) {
                    return false;
                }
            }
            return true;
        }
    }
}

package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Statement.LockWait;
import io.quorate.language.syntax.Statement.Locking;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the newest versions of the rows in one range of an index. At REPEATABLE READ, it locks the part that it has
 * read with one {@link RangeLock}.
 *
 * <p>Most rows come from a read view. A key is contended if a write that the view may lack has added or removed it, or
 * if its row has a conflicting lock; its row is read through the row lock. No write is missed: the cursor registers its
 * range, then collects the keys of all unapplied writes, and then opens the view, and later writers find the range.
 *
 * <p>While it waits for a row, the cursor holds nothing beyond the previous row, so the holder of that row can insert
 * on either side of it.
 */
public final class LockingCursor implements AutoCloseable {
    /** After this many new keys have appeared before the one it awaited, the cursor locks the gap before it waits. */
    private static final int MAX_OVERTAKE_COUNT = 16;

    /**
     * How a statement reads each of its ranges.
     *
     * @param imageReader runs a read of an encoded row within the memory of the statement
     * @param filter returns the values of an encoded row that the statement selects, and null for any other
     * @param locksRows whether each selected row gets a row lock
     * @param semiConsistent whether to wait for a locked row only if its last submitted version is selected
     */
    public record Request(
            int indexNumber,
            Locking mode,
            Function<Supplier<byte @Nullable []>, byte[]> imageReader,
            Function<byte[], @Nullable Object @Nullable []> filter,
            boolean locksRows,
            boolean semiConsistent) {}

    private final RowLocker locker;
    private final Transaction transaction;
    private final TableLayout table;
    private final Request request;
    private final RangeLock range;
    private @Nullable ReadView view;
    private @Nullable Cursor storedEntries;

    /** The next entry of the view, or null at its end. */
    private byte @Nullable [] storedKey;

    private byte[] storedImage = KeyLock.ABSENT;
    private boolean hasPassedStoredKey;
    private boolean finished;
    private int overtakeCount;

    public LockingCursor(RowLocker locker, Request request, ScanRange keys) {
        this.locker = locker;
        this.request = request;
        transaction = locker.transaction;
        table = locker.table;
        range = new RangeLock(
                transaction,
                locker.ranges,
                table.getIndex(request.indexNumber()).keyspaceId(),
                keys,
                request.mode().exclusive());
        locker.awaitPriorityRequests(request.indexNumber(), keys, request.mode());
        transaction.getLocks().addRange(range);
    }

    /** Returns the next selected row, or null at the end of the range. */
    public @Nullable LockedRow readRow() {
        LockedRow row = null;
        while (row == null && !finished) {
            if (storedEntries == null) {
                openView();
            }
            if (hasPassedStoredKey) {
                readStoredEntry();
            }
            int lockPosition = transaction.getLocks().getLockPosition();
            row = visitNextKey();
            // Later requests queue at a retained row lock, whereas the release of a range wakes all its waiters.
            boolean retainsLock = request.locksRows() || (transaction.isRepeatableRead() && !transaction.isLarge());
            if (row == null || !retainsLock) {
                transaction.getLocks().releaseLocksAfter(lockPosition);
            }
        }
        return row;
    }

    @Override
    public void close() {
        closeView();
        if (transaction.isRepeatableRead()) {
            synchronized (locker.ranges) {
                try {
                    retainLockedPart();
                } finally {
                    transaction.getLocks().removeRange(range);
                }
            }
        }
    }

    private void openView() {
        locker.control.recordWork(RowLocker.LOOKUP_WORK);
        ScanRange remaining;
        synchronized (locker.ranges) {
            remaining = range.restartCollection();
        }
        transaction
                .getGate()
                .forEachWriter(
                        table.getDefinition().id(),
                        rows -> rows.visitWrittenKeys(
                                table,
                                request.indexNumber(),
                                remaining,
                                transaction.ownsRows(rows),
                                transaction.getMemoryPool(),
                                locker.control,
                                this::addWrittenKey));
        view = locker.openLatestView();
        storedEntries = view.openCursor(
                range.keyspaceId,
                remaining.start(),
                remaining.end(),
                remaining.descending(),
                locker.control.findMoveToWorker());
        hasPassedStoredKey = true;
    }

    /** Returns whether the range can take later keys. */
    private boolean addWrittenKey(byte[] key) {
        synchronized (locker.ranges) {
            range.addContendedKey(key);
            return range.isComplete(key);
        }
    }

    private void closeView() {
        if (storedEntries != null) {
            storedEntries.close();
            storedEntries = null;
        }
        if (view != null) {
            view.close();
        }
    }

    private void readStoredEntry() {
        Cursor entries = requireNonNull(storedEntries);
        hasPassedStoredKey = false;
        byte[] key = entries.next() ? entries.getKey() : null;
        storedKey = key;
        if (key != null && request.indexNumber() == TableLayout.PRIMARY) {
            storedImage = request.imageReader().apply(entries::getValue);
        } else if (key != null) {
            locker.control.recordWork(RowLocker.LOOKUP_WORK);
            storedImage = request.imageReader()
                    .apply(() -> table.readIndexedRow(requireNonNull(view), request.indexNumber(), key));
        }
    }

    private @Nullable LockedRow visitNextKey() {
        byte[] contendedKey;
        boolean isViewUsable;
        synchronized (locker.ranges) {
            contendedKey = range.findContendedKey(storedKey);
            isViewUsable = range.isComplete(storedKey);
            if (contendedKey == null && isViewUsable) {
                if (storedKey == null || tryPassLocks(storedKey)) {
                    range.advancePast(storedKey);
                } else {
                    range.addContendedKey(storedKey);
                    contendedKey = storedKey;
                }
            }
        }
        if (contendedKey != null) {
            return visitContendedKey(contendedKey);
        }
        if (!isViewUsable) {
            closeView();
            return null;
        }
        hasPassedStoredKey = true;
        finished = storedKey == null;
        return storedKey == null ? null : selectStoredRow(storedKey);
    }

    /** Returns whether the stored row has no conflicting lock. The caller must pass it in the same critical section. */
    private boolean tryPassLocks(byte[] key) {
        byte[] primaryKey = table.extractPrimaryKey(request.indexNumber(), key);
        KeyLock lock = locker.keyLocks.findLock(table.createLockKey(TableLayout.PRIMARY, primaryKey));
        if (lock != null) {
            if (!lock.listBlockers(transaction, range.exclusive ? LockMode.EXCLUSIVE : LockMode.SHARED)
                    .isEmpty()) {
                return false;
            }
            transaction.getLocks().addDependency(lock.getPendingCommit());
        }
        RowKeys row = new RowKeys(table, storedImage)
                .setKey(request.indexNumber(), key)
                .setKey(TableLayout.PRIMARY, primaryKey);
        return locker.ranges.tryPassRanges(transaction, row, range.exclusive);
    }

    private @Nullable LockedRow selectStoredRow(byte[] key) {
        @Nullable Object[] values = applyFilter(storedImage);
        if (values == null || !request.locksRows()) {
            return values == null ? null : new LockedRow(null, storedImage, values);
        }
        locker.control.recordWork(RowLocker.LOOKUP_WORK);
        KeyLock lock = locker.lockPrimaryKey(table.extractPrimaryKey(request.indexNumber(), key), request.mode());
        if (lock == null) {
            return null;
        }
        // At READ COMMITTED, the row can change until it is locked.
        return Arrays.equals(lock.getValue(), storedImage)
                ? new LockedRow(lock, lock.getValue(), values)
                : selectLockedRow(key, lock);
    }

    private @Nullable LockedRow visitContendedKey(byte[] key) {
        locker.control.recordWork(RowLocker.LOOKUP_WORK);
        if (overtakeCount >= MAX_OVERTAKE_COUNT) {
            runIfNext(key, () -> range.advanceTo(key));
        }
        KeyLock lock = lockContendedRow(table.extractPrimaryKey(request.indexNumber(), key));
        if (!runIfNext(key, lock == null ? () -> skipKey(key) : () -> range.advancePast(key))) {
            overtakeCount++;
            return null;
        }
        overtakeCount = 0;
        hasPassedStoredKey = Arrays.equals(key, storedKey);
        return lock == null ? null : selectLockedRow(key, lock);
    }

    /** Runs {@code advance} and returns true, unless a write has added a key before the contended {@code key}. */
    private boolean runIfNext(byte[] key, Runnable advance) {
        synchronized (locker.ranges) {
            boolean isNext = Arrays.equals(key, range.findContendedKey(key));
            if (isNext) {
                advance.run();
            }
            return isNext;
        }
    }

    private @Nullable KeyLock lockContendedRow(byte[] primaryKey) {
        if (request.semiConsistent()) {
            KeyLock lock = locker.lockPrimaryKey(primaryKey, new Locking(range.exclusive, LockWait.SKIP_LOCKED));
            if (lock != null || applyFilter(locker.readSubmittedRow(primaryKey)) == null) {
                return lock;
            }
        }
        return locker.lockPrimaryKey(primaryKey, request.mode());
    }

    /** A row that has moved to another key is visited there. */
    private @Nullable LockedRow selectLockedRow(byte[] key, KeyLock lock) {
        byte[] image = lock.getValue();
        boolean hasKey = Arrays.equals(key, new RowKeys(table, image).getKey(request.indexNumber()));
        @Nullable Object[] values = hasKey ? applyFilter(image) : null;
        return values == null ? null : new LockedRow(request.locksRows() ? lock : null, image, values);
    }

    private @Nullable Object @Nullable [] applyFilter(byte[] image) {
        locker.control.recordWork(1 + image.length / SqlLimits.BYTES_PER_WORK_UNIT);
        return image.length == 0 ? null : request.filter().apply(image);
    }

    private void skipKey(byte[] key) {
        retainLockedPart();
        range.skipKey(key);
    }

    private void retainLockedPart() {
        RangeLock part = range.copyLockedPart();
        if (part != null && !locker.ranges.isRedundant(part, range)) {
            transaction.getLocks().addRange(part);
        }
    }
}

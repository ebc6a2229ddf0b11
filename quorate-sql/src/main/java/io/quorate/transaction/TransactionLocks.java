package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.base.Futures;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The key locks and range locks of one transaction, and the pending commits on which they make it depend. Only the
 * transaction's thread uses it, unless a method says otherwise.
 *
 * <p>A commit releases its locks as soon as its entry is submitted to the log, and leaves its values as pending images.
 * A transaction that then acquires one of those locks depends on that commit. Its own entry follows in the log and
 * cannot commit first, but any other reply must wait for {@link #drainDependencies}, unless it is the same
 * without that commit: see {@link #deferDependency}.
 */
public final class TransactionLocks {
    private static final int LOCK_BYTES = 160;

    /** A writer waits if more commits than this have changed its row and are unacknowledged. */
    private static final int MAX_REPLACED_VALUE_COUNT = 32;

    private final Transaction transaction;
    private final CommitService commitService;
    private final MemoryAccount memory;
    private final List<KeyLock> locks = new ArrayList<>(2);
    private final List<RangeLock> ranges = new ArrayList<>();
    private @Nullable List<WriteWatch> watches;

    /** The shared locks that the running attempt has made exclusive. */
    private @Nullable Set<KeyLock> upgradedLocks;

    private @Nullable LockTable lockTable;
    private @Nullable Set<PendingCommit> dependencies;
    private @Nullable DeferredDependencies deferredDependencies;

    /** Created before the first range is published. */
    private @Nullable CompletableFuture<Boolean> rangeRelease;

    private volatile @Nullable PendingCommit pendingCommit;
    private PriorityRequests.@Nullable Request priorityRequest;
    private int conflictCount;
    private int acquisitionCount;

    TransactionLocks(Transaction transaction, CommitService commitService, MemoryAccount memory) {
        this.transaction = transaction;
        this.commitService = commitService;
        this.memory = memory;
    }

    /** Must precede the first lock. */
    void setLockTable(LockTable table) {
        lockTable = table;
    }

    int getLockCount() {
        return locks.size() + ranges.size();
    }

    /** Returns whether another transaction waits for one of the key locks. */
    public boolean hasWaiters() {
        for (KeyLock lock : locks) {
            if (lock.hasWaiters()) {
                return true;
            }
        }
        return false;
    }

    /** Removes the pending images of {@code commit}, which is applied. */
    void finishCommit(PendingCommit commit) {
        for (KeyLock lock : locks) {
            requireNonNull(lockTable).finishCommit(lock, commit);
        }
    }

    /** Returns a position for {@link #releaseLocksAfter}. It rises with every key that becomes locked. */
    public int getLockPosition() {
        return locks.size();
    }

    /** Releases the key locks after {@code position}, under which nothing may have been written. */
    public void releaseLocksAfter(int position) {
        releaseLocksAfter(position, _ -> false);
    }

    void releaseLocksAfter(int position, Predicate<KeyLock> isRetained) {
        int retainedEnd = position;
        long releasedBytes = 0;
        for (int index = position; index < locks.size(); index++) {
            KeyLock lock = locks.get(index);
            if (isRetained.test(lock)) {
                locks.set(retainedEnd++, lock);
            } else {
                releasedBytes += estimateBytes(lock);
                requireNonNull(lockTable).releaseLock(lock, transaction, null);
            }
        }
        if (retainedEnd < locks.size()) {
            locks.subList(retainedEnd, locks.size()).clear();
            memory.addBytes(-releasedBytes);
        }
    }

    /** Releases {@code released}, without visiting the locks that precede all of them. */
    void releaseRecentLocks(Set<KeyLock> released) {
        int position = locks.size();
        for (int foundCount = 0; foundCount < released.size(); ) {
            foundCount += released.contains(locks.get(--position)) ? 1 : 0;
        }
        releaseLocksAfter(position, lock -> !released.contains(lock));
    }

    /** Includes the locks that the running attempt has upgraded, which others may have shared until then. */
    Set<KeyLock> listLocksAfter(int position) {
        Set<KeyLock> later = new HashSet<>(locks.subList(position, locks.size()));
        if (upgradedLocks != null) {
            later.addAll(upgradedLocks);
        }
        return later;
    }

    boolean isLockedAfter(int position, KeyLock lock) {
        return locks.subList(position, locks.size()).contains(lock);
    }

    /** Returns a number that changes with every new key lock, upgrade and scan. */
    public int getAcquisitionCount() {
        return acquisitionCount;
    }

    /** Returns how many lock requests have had to wait. */
    public int getConflictCount() {
        return conflictCount;
    }

    /** Returns the argument of {@link #endScan} for a scan that begins now, possibly within another one. */
    public int getRangePosition() {
        return ranges.size();
    }

    /**
     * At READ COMMITTED, removes the ranges of the cursors that were opened and closed after {@code rangePosition}, and
     * returns whether another transaction has written in a part that they had passed.
     */
    public boolean endScan(int rangePosition) {
        boolean missedWrite = false;
        while (!transaction.isRepeatableRead() && ranges.size() > rangePosition) {
            RangeLock range = ranges.getLast();
            removeRange(range);
            missedWrite |= range.hasMissedWrite();
        }
        return missedWrite;
    }

    /**
     * Returns a future of the pending commits whose locks were acquired since the last call. A reply need not wait for
     * their apply, because the next statement waits for the writes that were acknowledged before it.
     */
    public CompletableFuture<@Nullable Void> drainDependencies() {
        CompletableFuture<@Nullable Void> acknowledged = combineDependencies();
        dependencies = null;
        return acknowledged;
    }

    /** Like {@link #drainDependencies}, but a later call returns the same commits. */
    public CompletableFuture<@Nullable Void> combineDependencies() {
        if (dependencies == null) {
            return Futures.COMPLETED;
        }
        return PendingCommit.combineAcknowledgements(dependencies).exceptionally(_ -> {
            // The outcome of the other commit may be unknown, but this transaction has submitted nothing.
            throw commitService.createWriteRefusal();
        });
    }

    /** Sends the batch of a dependency at once. Call it before {@link #drainDependencies} if the locks outlast the reply. */
    public void flushDependencies() {
        if (dependencies != null) {
            flushCommits(dependencies);
        }
    }

    /**
     * Exempts the running statement's reply from the wait for the pending commit of the last acquired lock, if {@code
     * hasSameReply} holds for every value that the key can have after a failover. Returns that commit if so, and otherwise null.
     */
    @Nullable
    PendingCommit deferDependency(Predicate<byte[]> hasSameReply) {
        KeyLock lock = locks.getLast();
        PendingCommit commit = lock.getPendingCommit();
        if (dependencies == null || commit == null || commit.acknowledged.isDone()) {
            return null;
        }
        for (PendingCommit dependency : dependencies) {
            if (dependency != commit && !dependency.isAcknowledged()) {
                return null;
            }
        }
        List<byte[]> replacedValues = lock.listReplacedValues(MAX_REPLACED_VALUE_COUNT);
        if (replacedValues == null || !replacedValues.stream().allMatch(hasSameReply)) {
            return null;
        }
        dependencies = null;
        deferredDependencies = deferredDependencies != null ? deferredDependencies : new DeferredDependencies();
        deferredDependencies.addCommit(commit);
        return commit;
    }

    /** Sends the batches of the deferred dependencies, and returns a future that succeeds once each has its outcome. */
    public CompletableFuture<?> flushDeferredDependencies() {
        if (deferredDependencies == null) {
            return Futures.COMPLETED;
        }
        flushCommits(deferredDependencies.listCommits());
        return deferredDependencies.combineOutcomes();
    }

    /** Returns whether the transaction has changed a row whose previous commit has failed. */
    boolean hasFailedDependency() {
        return deferredDependencies != null && deferredDependencies.hasFailedCommit();
    }

    private void flushCommits(Collection<PendingCommit> commits) {
        boolean needsFlush = false;
        for (PendingCommit commit : commits) {
            needsFlush |= commit.awaitsBatch;
            commit.awaitsBatch = false;
        }
        if (needsFlush) {
            commitService.flushEntries();
        }
    }

    /** The ranges of a commit remain until it is applied, and make those who pass them depend on it. */
    void releaseLocks(@Nullable PendingCommit commit) {
        endStatement();
        if (rangeRelease != null) {
            pendingCommit = commit;
        }
        for (KeyLock lock : locks) {
            requireNonNull(lockTable).releaseLock(lock, transaction, commit);
        }
        if (commit == null) {
            // A second rollback must not release the locks of their next holders.
            locks.clear();
        }
        if (rangeRelease != null) {
            rangeRelease.complete(true);
        }
    }

    void removeRanges() {
        while (!ranges.isEmpty()) {
            RangeLock range = ranges.removeLast();
            range.table.removeRange(range);
        }
    }

    /** Returns the submitted commit of a transaction with ranges, or null while those are locked. Thread-safe. */
    @Nullable
    PendingCommit getPendingCommit() {
        return pendingCommit;
    }

    /** Returns a future that completes when the ranges are no longer locked. Thread-safe once one has been found. */
    CompletableFuture<Boolean> getRangeRelease() {
        return requireNonNull(rangeRelease);
    }

    /** Returns whether the transaction has locked a key of an index without writing it, or, unless {@code ignoresRanges}, a range. */
    boolean hasReadKeyspace(long keyspaceId, boolean ignoresRanges) {
        return (!ignoresRanges && ranges.stream().anyMatch(range -> range.keyspaceId == keyspaceId))
                || locks.stream()
                        .anyMatch(lock -> lock.key.keyspaceId() == keyspaceId && lock.uncommittedValue == null);
    }

    void addRange(RangeLock range) {
        acquisitionCount++;
        if (deferredDependencies != null) {
            // A scan finds the transaction's own rows by their new values, and also depends on those that it does not
            // find.
            deferredDependencies.listCommits().forEach(this::addDependency);
        }
        if (rangeRelease == null) {
            rangeRelease = new CompletableFuture<>();
        }
        memory.addBytes(range.estimateBytes());
        ranges.add(range);
        range.table.addRange(range);
    }

    void removeRange(RangeLock range) {
        ranges.remove(ranges.lastIndexOf(range));
        range.table.removeRange(range);
        memory.addBytes(-range.estimateBytes());
    }

    void addWatch(WriteWatch watch) {
        watches = watches != null ? watches : new ArrayList<>();
        watches.add(watch);
        watch.ranges.addWatch(watch);
    }

    void removeWatch(WriteWatch watch) {
        requireNonNull(watches).remove(watch);
        watch.ranges.removeWatch(watch);
    }

    void endStatement() {
        upgradedLocks = null;
        setPriorityRequest(null);
        while (watches != null && !watches.isEmpty()) {
            removeWatch(watches.getLast());
        }
    }

    void addLock(KeyLock lock) {
        acquisitionCount++;
        locks.add(lock);
        addDependency(lock.getPendingCommit());
        memory.addBytes(estimateBytes(lock));
    }

    void recordUpgrade(KeyLock lock) {
        acquisitionCount++;
        upgradedLocks = upgradedLocks != null ? upgradedLocks : new HashSet<>();
        upgradedLocks.add(lock);
        addDependency(lock.getPendingCommit());
    }

    private static int estimateBytes(KeyLock lock) {
        byte[] value = lock.submittedValue;
        return LOCK_BYTES + lock.key.bytes().length + (value == null ? 0 : value.length);
    }

    void addDependency(@Nullable PendingCommit commit) {
        if (commit != null) {
            dependencies = dependencies != null ? dependencies : HashSet.newHashSet(2);
            dependencies.add(commit);
        }
    }

    /** Keeps {@code request} until the next one or the end of the statement, so no reader precedes its write. */
    void setPriorityRequest(PriorityRequests.@Nullable Request request) {
        if (priorityRequest != null) {
            priorityRequest.close();
        }
        priorityRequest = request;
    }

    void recordConflict() {
        conflictCount++;
    }
}

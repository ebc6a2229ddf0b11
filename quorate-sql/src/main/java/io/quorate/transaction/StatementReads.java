package io.quorate.transaction;

import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.language.runtime.Suspension;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous reads of one statement (journal/suspended-statements.md). An attempt that needs a pending read is
 * abandoned with a {@link Suspension}, and the next one finds the result here. One thread at a time uses it.
 *
 * <p>Each attempt passes every check again, and a result is used only where it is still exact: for the view from which it
 * was read, or for a {@link KeyLock} that has been pinned since before the read and has not been written.
 */
public final class StatementReads {
    /** Each attempt repeats the work of the earlier ones, so a statement with more dependent reads uses a worker. */
    static final int MAX_SUSPENSION_COUNT = 16;

    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 128;

    private record RowRequest(ReadView view, KeyLock.Key key) {}

    private record ScanRequest(
            ReadView view, KeyLock.Key start, KeyLock.Key end, boolean descending, int maxEntryCount) {}

    /** One lookup or scan. */
    public static final class Read {
        private final CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> result;
        /** The number of the suspension that waits for the result, or 0. */
        private int suspensionNumber;

        private Read(CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> result) {
            this.result = result;
        }
    }

    private final StoreReader reader;
    private final ExecutionControl control;
    private final StatementMemory memory;

    /** By {@link RowRequest}, {@link ScanRequest} or pinned {@link KeyLock}. */
    private final Map<Object, Read> reads = new HashMap<>();

    private final List<Read> pendingReads = new ArrayList<>();
    private final List<Runnable> unpinActions = new ArrayList<>();
    private final RetainedIds ids = new RetainedIds();
    private @Nullable ReadView retainedSnapshot;
    private long retainedBytes;
    private int suspensionCount;
    private boolean isSuspended;
    private boolean hasUsedAwaitedRead = true;

    public StatementReads(StoreReader reader, ExecutionControl control, StatementMemory memory) {
        this.reader = reader;
        this.control = control;
        this.memory = memory;
    }

    boolean isOnEventLoop() {
        return !control.isOnWorker();
    }

    /** Returns the exception that makes the next attempt run on a worker, where it reads through RocksDB. */
    public Suspension leaveEventLoop() {
        return control.suspendForBlockingRead();
    }

    public Read startLookup(ReadView view, long keyspaceId, byte[] key) {
        Object request = new RowRequest(view, new KeyLock.Key(keyspaceId, key));
        Read read = reads.get(request);
        return read != null ? read : addRead(request, reader.startLookup(view, keyspaceId, key));
    }

    public Read startScan(ReadView view, long keyspaceId, ScanRange range, int maxEntryCount) {
        Object request = new ScanRequest(
                view,
                new KeyLock.Key(keyspaceId, range.start()),
                new KeyLock.Key(keyspaceId, range.end()),
                range.descending(),
                maxEntryCount);
        Read read = reads.get(request);
        return read != null ? read : addRead(request, reader.startScan(view, keyspaceId, range, maxEntryCount));
    }

    /** Returns the read that an earlier attempt has started under {@code lock}, whose value nobody has read since. */
    @Nullable
    Read findLockedRead(KeyLock lock) {
        return reads.get(lock);
    }

    /** Starts the read of the stored value of {@code lock}, which the caller holds and may then release. */
    Read startLockedRead(
            LockTable locks,
            KeyLock lock,
            Function<StoreReader, CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>>> start) {
        CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> result = start.apply(reader);
        if (result.isDone()) {
            return new Read(result);
        }
        lock.pin();
        unpinActions.add(() -> locks.unpinLock(lock));
        return addRead(lock, result);
    }

    private Read addRead(Object request, CompletableFuture<@Nullable List<Map.Entry<byte[], byte[]>>> result) {
        Read read = new Read(result);
        reads.put(request, read);
        if (result.isDone()) {
            reserveMemory(read);
        } else {
            read.suspensionNumber = suspensionCount + 1;
            pendingReads.add(read);
        }
        return read;
    }

    private void reserveMemory(Read read) {
        List<Map.Entry<byte[], byte[]>> entries = read.result.join();
        if (entries == null) {
            throw leaveEventLoop();
        }
        long bytes = ENTRY_BYTES;
        for (Map.Entry<byte[], byte[]> entry : entries) {
            bytes += ENTRY_BYTES + entry.getKey().length + entry.getValue().length;
        }
        if (retainedBytes + bytes > MAX_RETAINED_BYTES || !memory.tryReserveWorkingBytes(bytes)) {
            throw leaveEventLoop();
        }
        memory.addStatementBytes(bytes);
        retainedBytes += bytes;
    }

    /** Returns the entries of {@code read}. First suspends the statement until all its started reads have completed. */
    public List<Map.Entry<byte[], byte[]>> awaitEntries(Read read) {
        hasUsedAwaitedRead |= read.suspensionNumber == suspensionCount;
        awaitStartedReads();
        List<Map.Entry<byte[], byte[]>> entries = read.result.join();
        if (entries == null) {
            throw leaveEventLoop();
        }
        return entries;
    }

    /** Like {@link #awaitEntries} for a lookup. Returns null if the key is absent. */
    public byte @Nullable [] awaitValue(Read read) {
        List<Map.Entry<byte[], byte[]>> entries = awaitEntries(read);
        return entries.isEmpty() ? null : entries.getFirst().getValue();
    }

    /** Suspends the statement unless all its started reads have completed. */
    public void awaitStartedReads() {
        if (pendingReads.isEmpty()) {
            return;
        }
        // A key from UUID() or RAND() differs in each attempt, so no wait would ever help.
        if (!hasUsedAwaitedRead || suspensionCount == MAX_SUSPENSION_COUNT) {
            throw leaveEventLoop();
        }
        suspensionCount++;
        hasUsedAwaitedRead = false;
        isSuspended = true;
        throw control.suspendForRead(
                pendingReads.size() == 1 ? pendingReads.getFirst().result : combineResults(pendingReads));
    }

    private static CompletableFuture<?> combineResults(List<Read> reads) {
        CompletableFuture<?>[] results = new CompletableFuture<?>[reads.size()];
        for (int i = 0; i < results.length; i++) {
            results[i] = reads.get(i).result;
        }
        return CompletableFuture.allOf(results);
    }

    /** Returns whether the last attempt has ended in order to wait for reads. */
    public boolean isSuspended() {
        return isSuspended;
    }

    /** Precedes each attempt. Throws if a cancellation or a timeout has ended the wait. */
    public void beginAttempt() {
        if (isSuspended) {
            isSuspended = false;
            control.resumeAfterRead();
            for (Read read : pendingReads) {
                reserveMemory(read);
            }
            pendingReads.clear();
        }
    }

    /** Follows each attempt. Only a wait for reads keeps their results, because any other wait can be long. */
    public void endAttempt() {
        if (isSuspended) {
            return;
        }
        discardSnapshot();
        reads.clear();
        pendingReads.clear();
        unpinActions.forEach(Runnable::run);
        unpinActions.clear();
        memory.removeStatementBytes(retainedBytes);
        retainedBytes = 0;
        hasUsedAwaitedRead = true;
    }

    public RetainedIds getRetainedIds() {
        return ids;
    }

    /** Returns the snapshot of the previous attempt unless the catalog has changed since, and otherwise a new one. */
    ReadView openSnapshot(Store store) {
        ReadView snapshot = retainedSnapshot;
        if (snapshot != null && snapshot.getCatalog().equals(store.getCatalog())) {
            retainedSnapshot = null;
            return snapshot;
        }
        discardSnapshot();
        return store.openReadView();
    }

    /** Takes over {@code snapshot} and returns true if the attempt has ended in order to wait for reads. */
    boolean tryRetainSnapshot(ReadView snapshot) {
        if (isSuspended) {
            discardSnapshot();
            retainedSnapshot = snapshot;
        }
        return isSuspended;
    }

    void discardSnapshot() {
        if (retainedSnapshot != null) {
            retainedSnapshot.close();
            retainedSnapshot = null;
        }
    }
}

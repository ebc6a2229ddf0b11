package io.quorate.language.runtime;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The estimated memory of one running statement: its literals, syntax tree, plan, computed values and rows. One thread
 * at a time uses it.
 *
 * <p>Memory is reserved before it is allocated. A reservation may wait for other statements, which moves the statement
 * to a worker, or throw error 1041. Reserved chunks are kept until the statement ends, so a value can pass from one
 * holder to the next without a wait in between.
 */
public final class StatementMemory {
    /** Exceeds the time after which a client that does not read its result is disconnected. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(90);

    /** Lock waits and the ends of transactions can allow a grant, and do not notify the admission. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final int HIGH_USAGE_CHUNKS = (1 << 20) / MemoryAccount.CHUNK_BYTES;
    private static final long NO_SCOPE = -1;

    private final MemoryAdmission admission;
    private final ExecutionControl control;
    private final BooleanSupplier holdsLocks;
    private final Runnable highUsageListener;
    private MemoryAdmission.@Nullable Claim claim;
    private @Nullable MemoryAccount rows;
    private int chunkCount;
    private long statementBytes;
    private long attemptBytes;
    private long scopeBytes = NO_SCOPE;

    /** The part of {@link #attemptBytes} that the key ranges of running scans hold. */
    private long keyBytes;

    /**
     * {@code holdsLocks} returns whether other statements can be waiting for a lock of this statement's session.
     * {@code highUsageListener} is called before the statement allocates more than 1 MiB.
     */
    public StatementMemory(
            MemoryAdmission admission,
            ExecutionControl control,
            BooleanSupplier holdsLocks,
            Runnable highUsageListener) {
        this.admission = admission;
        this.control = control;
        this.holdsLocks = holdsLocks;
        this.highUsageListener = highUsageListener;
    }

    /** Adds memory that all attempts of the statement use. */
    public void addStatementBytes(long bytes) {
        reserveWorkingBytes(bytes);
        statementBytes += bytes;
    }

    public void removeStatementBytes(long bytes) {
        statementBytes -= bytes;
    }

    /** Adds memory that is held until {@link #endAttempt}. */
    public void addAttemptBytes(long bytes) {
        reserveWorkingBytes(bytes);
        attemptBytes += bytes;
    }

    /** Returns {@code bytes} of {@link #addAttemptBytes} to the pool. Unlike {@link #releaseWorkingBytes}, it keeps the working memory. */
    public void releaseAttemptBytes(long bytes) {
        attemptBytes -= bytes;
        if (claim != null) {
            int remainingCount = chunkCount - (int) Math.ceilDiv(bytes, MemoryAccount.CHUNK_BYTES);
            chunkCount = Math.min(chunkCount, Math.max(remainingCount, countChunks(getUsedBytes())));
            admission.shrinkClaim(claim, chunkCount);
        }
    }

    /** Adds memory for key ranges, which is held until {@link #releaseKeyBytes} or {@link #endAttempt}. */
    public void addKeyBytes(long bytes) {
        addAttemptBytes(bytes);
        keyBytes += bytes;
    }

    public long getKeyBytes() {
        return keyBytes;
    }

    /** Releases the key ranges that were added since {@link #getKeyBytes} returned {@code mark}. */
    public void releaseKeyBytes(long mark) {
        attemptBytes -= keyBytes - mark;
        keyBytes = mark;
    }

    public long getAttemptBytes() {
        return attemptBytes;
    }

    /** Returns the account of the attempt's rows, which reports an excess with {@code errorCode}. */
    public MemoryAccount getRowAccount(ErrorCode errorCode) {
        if (rows == null) {
            rows = new MemoryAccount(
                    _ -> awaitReservation(0),
                    getLimitBytes(),
                    errorCode,
                    "Statement sorts, groups or locks too many rows; add an index, a LIMIT or a narrower WHERE clause");
        }
        return rows;
    }

    /** Starts a scope, within any open one, and returns the argument of its {@link #closeScope}. */
    public long openScope() {
        long mark = scopeBytes;
        scopeBytes = Math.max(mark, 0);
        return mark;
    }

    /** Returns the bytes that have been added to the scope that returned {@code mark}. */
    public long getScopeBytes(long mark) {
        return scopeBytes - Math.max(mark, 0);
    }

    public void closeScope(long mark) {
        scopeBytes = mark;
    }

    /**
     * Leaves all scopes for a nested scan, whose values must not accumulate from row to row. Their memory stays in use.
     * Returns the argument of {@link #resumeScopes}.
     */
    public long suspendScopes() {
        long mark = scopeBytes;
        attemptBytes += Math.max(mark, 0);
        scopeBytes = NO_SCOPE;
        return mark;
    }

    public void resumeScopes(long mark) {
        attemptBytes -= Math.max(mark, 0);
        scopeBytes = mark;
    }

    /** Adds memory that is held until the innermost scope closes. Outside all scopes it is working memory. */
    public void addScopeBytes(long bytes) {
        reserveWorkingBytes(bytes);
        if (scopeBytes != NO_SCOPE) {
            scopeBytes += bytes;
        }
    }

    /** Reserves memory that the caller frees, or adds to the statement, before the next reservation. */
    public void reserveWorkingBytes(long bytes) {
        if (!awaitReservation(bytes)) {
            long neededBytes = getUsedBytes() + bytes;
            if (rows != null && rows.getUsedBytes() > neededBytes / 2) {
                throw rows.createExhaustionError();
            }
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    neededBytes > getLimitBytes()
                            ? "The statement needs too much memory: needed=%d, limit=%d bytes; use fewer or smaller values"
                                    .formatted(neededBytes, getLimitBytes())
                            : "Other sessions hold the memory for this statement: needed=%d bytes; retry later"
                                    .formatted(neededBytes));
        }
    }

    /** Like {@link #reserveWorkingBytes}, but returns false instead of waiting or throwing. */
    public boolean tryReserveWorkingBytes(long bytes) {
        long neededBytes = getUsedBytes() + bytes;
        int neededChunkCount = countChunks(neededBytes);
        if (neededChunkCount > chunkCount) {
            if (neededBytes > getLimitBytes() || !admission.tryGrow(getClaim(), neededChunkCount)) {
                return false;
            }
            recordGrowth(neededChunkCount);
        }
        return true;
    }

    /** Returns whether this statement has memory of the pool while others wait for some. */
    public boolean isDelayingOthers() {
        return chunkCount > 0 && admission.hasWaiters();
    }

    /** Returns the reserved memory that is not in use to the pool. */
    public void releaseWorkingBytes() {
        if (claim != null) {
            chunkCount = Math.min(chunkCount, countChunks(getUsedBytes()));
            admission.shrinkClaim(claim, chunkCount);
        }
    }

    /** Makes the memory of the attempt available to the next one. */
    public void endAttempt() {
        rows = null;
        attemptBytes = 0;
        keyBytes = 0;
        scopeBytes = NO_SCOPE;
    }

    public void releaseAll() {
        endAttempt();
        statementBytes = 0;
        releaseWorkingBytes();
    }

    private boolean awaitReservation(long bytes) {
        if (tryReserveWorkingBytes(bytes)) {
            return true;
        }
        long neededBytes = getUsedBytes() + bytes;
        if (neededBytes > getLimitBytes()) {
            return false;
        }
        control.requireWorker();
        int neededChunkCount = countChunks(neededBytes);
        try {
            if (awaitDecision(admission.requestGrowth(getClaim(), neededChunkCount))) {
                recordGrowth(neededChunkCount);
            }
        } finally {
            admission.shrinkClaim(getClaim(), chunkCount);
        }
        return chunkCount == neededChunkCount;
    }

    /** Waits for as long as other statements release memory. */
    private boolean awaitDecision(CompletableFuture<Boolean> decision) {
        long releaseCount = -1;
        while (releaseCount != admission.getReleaseCount()) {
            releaseCount = admission.getReleaseCount();
            if (control.pollCompletion(decision, STALL_TIMEOUT, POLL_INTERVAL, admission::pollRequests)) {
                return decision.join();
            }
        }
        return false;
    }

    private void recordGrowth(int newChunkCount) {
        if (chunkCount < HIGH_USAGE_CHUNKS && newChunkCount >= HIGH_USAGE_CHUNKS) {
            highUsageListener.run();
        }
        chunkCount = newChunkCount;
    }

    private MemoryAdmission.Claim getClaim() {
        if (claim == null) {
            claim = new MemoryAdmission.Claim(control, holdsLocks.getAsBoolean());
        }
        return claim;
    }

    private long getUsedBytes() {
        return statementBytes + attemptBytes + Math.max(scopeBytes, 0) + (rows == null ? 0 : rows.getUsedBytes());
    }

    public long getLimitBytes() {
        return Math.min(SqlLimits.MAX_STATEMENT_MEMORY_BYTES, admission.getMaxStatementBytes());
    }

    private static int countChunks(long bytes) {
        return Math.clamp(bytes / MemoryAccount.CHUNK_BYTES, 0, Integer.MAX_VALUE);
    }
}

package io.quorate.sql.overload;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The admission control of one node. Reads and writes have separate limits, as they can wait for different resources. Thread-safe. */
public final class AdmissionControl {
    /** The system property that replaces {@link #DEFAULT_MAX_CONCURRENCY}. */
    private static final String MAX_CONCURRENCY_PROPERTY = "quorate.overload.max.concurrency";

    /**
     * Up to this many clients that each wait for their reply are only slowed down, however fast they send. A node cannot
     * tell such a bulk load from an application whose pool overflows (journal/admission-control.md).
     */
    static final int DEFAULT_MAX_CONCURRENCY = 2560;

    /** After a start or a promotion, a node has cold code and caches, and the backlog of the clients that waited for it. */
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(15);

    private static final long BULK_PERMIT_SECONDS = 1;

    private final CommitService commits;
    private final LongSupplier nanoClock;
    private final LoadShedder reads;
    private final LoadShedder writes;
    private final BulkQueue bulkQueue;

    private final int maxConcurrency;

    private int sessionCount;
    private long warmUpStartNanos;
    private long epoch;
    private long writableEpoch;

    public AdmissionControl(CommitService commits) {
        this(
                commits,
                Integer.getInteger(MAX_CONCURRENCY_PROPERTY, DEFAULT_MAX_CONCURRENCY),
                System::nanoTime,
                CompletableFuture.delayedExecutor(BULK_PERMIT_SECONDS, TimeUnit.SECONDS, Runnable::run));
    }

    /** {@code permitExpiry} runs each task when the permit of a bulk statement expires. */
    public AdmissionControl(CommitService commits, int maxConcurrency, LongSupplier nanoClock, Executor permitExpiry) {
        bulkQueue = new BulkQueue(permitExpiry);
        this.commits = commits;
        this.maxConcurrency = maxConcurrency;
        this.nanoClock = nanoClock;
        warmUpStartNanos = nanoClock.getAsLong();
        reads = new LoadShedder(nanoClock, maxConcurrency, this::isSuspended);
        writes = new LoadShedder(nanoClock, maxConcurrency, this::isSuspended);
    }

    public synchronized void recordSessionStart() {
        sessionCount++;
        observeEpoch();
    }

    public synchronized void recordSessionEnd() {
        sessionCount--;
    }

    /** Restarts the warm-up time if the primary has changed since the last call. */
    private void observeEpoch() {
        long currentEpoch = commits.getCurrentEpoch();
        long currentWritableEpoch = commits.getWritableEpoch();
        if (currentEpoch != epoch || currentWritableEpoch != writableEpoch) {
            epoch = currentEpoch;
            writableEpoch = currentWritableEpoch;
            warmUpStartNanos = nanoClock.getAsLong();
        }
    }

    /** The delays overstate the number of waiting statements, which the number of sessions bounds exactly. */
    private synchronized boolean isSuspended() {
        observeEpoch();
        return sessionCount <= maxConcurrency || nanoClock.getAsLong() - warmUpStartNanos < WARM_UP_TIME.toNanos();
    }

    public static SqlException createRefusal() {
        return new SqlException(
                ErrorCode.OVERLOADED, "The node is overloaded and did not execute the statement; retry after a pause");
    }

    /** Returns the shedder of the queries that take no locks, outside transactions. */
    public LoadShedder getReads() {
        return reads;
    }

    /** Returns the shedder of the writes, locking reads and transactions. */
    public LoadShedder getWrites() {
        return writes;
    }

    public BulkQueue getBulkQueue() {
        return bulkQueue;
    }

    public boolean isRefusing() {
        return reads.isRefusing() || writes.isRefusing();
    }

    /** Returns whether many statements are queued, or some were refused within the last few seconds. */
    public boolean isOverloaded() {
        return isRefusing() || reads.hasBacklog() || writes.hasBacklog();
    }
}

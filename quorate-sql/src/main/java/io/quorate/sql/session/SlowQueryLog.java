package io.quorate.sql.session;

import static java.util.Objects.requireNonNullElse;

import io.quorate.language.parse.StatementDigest;
import io.quorate.language.runtime.SessionOptions;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a line for each slow statement, without literals, parameters or the error's message. A failover makes every
 * statement slow, so the rate of lines is limited. Thread-safe.
 */
public final class SlowQueryLog {
    public static final SlowQueryLog DISABLED = new SlowQueryLog(Long.MAX_VALUE, () -> 0, _ -> {});
    static final int MAX_LINES_PER_SECOND = 10;
    private static final int MAX_QUEUED_LINE_COUNT = 100;
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowQueryLog.class);

    /** A finished statement; {@code rowCount} is the number of sent or affected rows, and {@code errorCode} 0 for success. */
    record Entry(
            StatementDigest digest,
            long durationNanos,
            long rowCount,
            int errorCode,
            SessionOptions session,
            @Nullable String database) {}

    private final long thresholdNanos;
    private final LongSupplier clock;
    private final Consumer<String> output;
    private long intervalStartNanos;
    private int intervalLineCount;
    private long omittedCount;
    private long statementCount;

    /** {@code output} is called on an event loop, and must not block. */
    public SlowQueryLog(long thresholdNanos, LongSupplier clock, Consumer<String> output) {
        this.thresholdNanos = thresholdNanos;
        this.clock = clock;
        this.output = output;
        intervalStartNanos = clock.getAsLong();
    }

    /** Returns a log that writes to the process's log on a thread of its own, because the disk can stall. */
    public static SlowQueryLog create(Duration threshold) {
        Executor writer = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new ArrayBlockingQueue<>(MAX_QUEUED_LINE_COUNT),
                Thread.ofPlatform().name("slow-query-log").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        return new SlowQueryLog(
                threshold.toNanos(), System::nanoTime, line -> writer.execute(() -> LOGGER.info("{}", line)));
    }

    /** Returns the number of slow statements, including those without a line. */
    public synchronized long getStatementCount() {
        return statementCount;
    }

    boolean isSlow(long durationNanos) {
        return durationNanos >= thresholdNanos;
    }

    synchronized void addEntry(Entry entry) {
        statementCount++;
        long nowNanos = clock.getAsLong();
        if (nowNanos - intervalStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
            intervalStartNanos = nowNanos;
            intervalLineCount = 0;
        }
        if (intervalLineCount == MAX_LINES_PER_SECOND) {
            omittedCount++;
            return;
        }
        intervalLineCount++;
        output.accept(StatementDigest.replaceControlCharacters(
                "slow query: duration_ms=%d rows=%d error=%d user=%s database=%s connection_id=%d omitted_before=%d digest=%s statement=%s"
                        .formatted(
                                TimeUnit.NANOSECONDS.toMillis(entry.durationNanos()),
                                entry.rowCount(),
                                entry.errorCode(),
                                entry.session().user(),
                                requireNonNullElse(entry.database(), ""),
                                entry.session().connectionId(),
                                omittedCount,
                                entry.digest().id(),
                                entry.digest().text())));
        omittedCount = 0;
    }
}

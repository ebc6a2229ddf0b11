package io.quorate.sql.session;

import io.quorate.language.parse.StatementDigest;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.api.UpdateResult;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts statements by digest, for a bounded number of digests. Thread-safe; a known digest costs no allocation. */
final class DigestStatistics {
    static final int MAX_DIGEST_COUNT = 200;
    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
    static final StatementDigest OTHER =
            new StatementDigest("other", "(statements that were not parsed, or beyond the limit of digests)");

    /** The counters of one digest. */
    private static final class Counters {
        final StatementDigest digest;
        final LongAdder count = new LongAdder();
        final LongAdder errorCount = new LongAdder();
        final LongAdder totalNanos = new LongAdder();
        final LongAdder sentRowCount = new LongAdder();
        final LongAdder affectedRowCount = new LongAdder();
        final AtomicLong maxNanos = new AtomicLong();
        /** Guarded by the monitor of the statistics. */
        long countAtLastEviction;

        Counters(StatementDigest digest) {
            this.digest = digest;
        }

        DigestSummary createSummary() {
            return new DigestSummary(
                    digest,
                    count.sum(),
                    errorCount.sum(),
                    totalNanos.sum(),
                    maxNanos.get(),
                    sentRowCount.sum(),
                    affectedRowCount.sum());
        }
    }

    private final Map<String, Counters> countersById = new ConcurrentHashMap<>();
    private final Counters other = new Counters(OTHER);
    private final LongSupplier clock;
    private volatile long lastEvictionNanos;

    DigestStatistics(LongSupplier clock) {
        this.clock = clock;
        lastEvictionNanos = clock.getAsLong();
    }

    /** {@code update} is null for a result set and for an error. */
    void recordStatement(
            StatementDigest digest,
            long durationNanos,
            long sentRowCount,
            @Nullable UpdateResult update,
            boolean failed) {
        Counters counters = countersById.get(digest.id());
        if (counters == null) {
            counters = digest.equals(OTHER) || (countersById.size() >= MAX_DIGEST_COUNT && !isEvictionDue())
                    ? other
                    : addDigest(digest);
        }
        counters.count.increment();
        counters.totalNanos.add(durationNanos);
        if (durationNanos > counters.maxNanos.get()) {
            counters.maxNanos.accumulateAndGet(durationNanos, Math::max);
        }
        if (failed) {
            counters.errorCount.increment();
        } else if (update != null) {
            counters.affectedRowCount.add(update.affectedRows());
        } else {
            counters.sentRowCount.add(sentRowCount);
        }
    }

    List<DigestSummary> listSummaries() {
        return Stream.concat(countersById.values().stream(), Stream.of(other))
                .map(Counters::createSummary)
                .filter(summary -> summary.count() > 0)
                .sorted(Comparator.comparing(summary -> summary.digest().id()))
                .toList();
    }

    private boolean isEvictionDue() {
        return clock.getAsLong() - lastEvictionNanos >= IDLE_TIMEOUT_NANOS;
    }

    /** Without evictions, the statements of an application's first deployment would occupy the table for ever. */
    private synchronized Counters addDigest(StatementDigest digest) {
        if (countersById.size() >= MAX_DIGEST_COUNT && isEvictionDue()) {
            lastEvictionNanos = clock.getAsLong();
            countersById.values().removeIf(counters -> counters.count.sum() == counters.countAtLastEviction);
            countersById.values().forEach(counters -> counters.countAtLastEviction = counters.count.sum());
        }
        return countersById.size() < MAX_DIGEST_COUNT
                ? countersById.computeIfAbsent(digest.id(), _ -> new Counters(digest))
                : countersById.getOrDefault(digest.id(), other);
    }
}

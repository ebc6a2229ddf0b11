package io.quorate.workload.faults;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.history.History;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Collects a history from concurrent clients, and answers the fault schedule's questions about it. Thread-safe. */
final class HistoryRecorder {
    final Queue<History.IndexAudit> indexAudits = new ConcurrentLinkedQueue<>();
    final Queue<History.Migration> migrations = new ConcurrentLinkedQueue<>();
    final Queue<History.MigrationAudit> migrationAudits = new ConcurrentLinkedQueue<>();
    final Queue<History.Minority> minorities = new ConcurrentLinkedQueue<>();

    private final Queue<History.Write> writes = new ConcurrentLinkedQueue<>();
    private final Queue<History.Read> reads = new ConcurrentLinkedQueue<>();
    private final Queue<History.FailedRead> failedReads = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Long> firstReadNanosByGeneration = new ConcurrentHashMap<>();
    private final AtomicLong lastToken = new AtomicLong();
    private final AtomicLong lastAcknowledgedSendNanos = new AtomicLong();

    long allocateToken() {
        return lastToken.incrementAndGet();
    }

    void recordWrite(History.Write write) {
        writes.add(write);
        if (write.isAcknowledged()) {
            lastAcknowledgedSendNanos.accumulateAndGet(write.time().startNanos(), Math::max);
        }
    }

    void recordRead(History.Read read) {
        reads.add(read);
        firstReadNanosByGeneration.putIfAbsent(read.generation(), read.time().endNanos());
    }

    void recordFailedRead(String node, long startNanos, SQLException failure) {
        failedReads.add(new History.FailedRead(
                node,
                TimeRange.endNow(startNanos),
                WriteOutcome.isUnavailable(failure) || failure.getErrorCode() == WriteOutcome.OVERLOAD_ERROR,
                SqlSession.describeFailure(failure)));
    }

    boolean hasAcknowledgedWriteSentAfter(long nanos) {
        return lastAcknowledgedSendNanos.get() > nanos;
    }

    /** Returns when a read first showed {@code generation}, or {@link Timing#NEVER}. */
    long getFirstReadNanos(int generation) {
        return firstReadNanosByGeneration.getOrDefault(generation, Timing.NEVER);
    }

    History createHistory(int initialRowCount, List<History.FinalTable> finalTables) {
        return new History(
                initialRowCount,
                List.copyOf(writes),
                List.copyOf(reads),
                List.copyOf(failedReads),
                List.copyOf(indexAudits),
                List.copyOf(migrations),
                List.copyOf(migrationAudits),
                List.copyOf(minorities),
                finalTables);
    }
}

package io.quorate.node.binlog;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.PeriodicTask;
import io.quorate.base.SqlException;
import io.quorate.mysql.PacketWriter;
import io.quorate.replication.DurableState;
import io.quorate.replication.budget.DiskUsage;
import io.quorate.replication.budget.LogHold;
import io.quorate.schema.value.GtidSet;
import io.quorate.sql.api.BinaryLog;
import io.quorate.store.BinlogFile;
import io.quorate.store.BinlogIndex;
import io.quorate.store.GroupVersion;
import io.quorate.store.LogHistory;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The binary log of one node: its streams, its state and its retention. Thread-safe. */
public final class BinlogService implements BinaryLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BinlogService.class);

    /** Each stream has a thread and a few MiB. */
    static final int MAX_STREAM_COUNT = 16;

    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

    private final BinlogSource source;
    private final Duration retention;
    private final PositionFinder positions;
    private final LargeEntryGate largeEntries = new LargeEntryGate();
    private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);

    /** A group id under which this process has seen the entries of the store, or {@link DurableState#NO_GROUP}. */
    private volatile long knownGroupId;

    /** The last index that is older than the retention period. */
    private volatile long expiredIndex;

    private @Nullable PeriodicTask expiryTask;

    public BinlogService(BinlogSource source, Duration retention) {
        this.source = source;
        this.retention = retention;
        positions = new PositionFinder(source);
        knownGroupId = source.groupId().getAsLong();
    }

    public void start() {
        expiryTask = PeriodicTask.start("expire the binary log", EXPIRY_INTERVAL, this::updateExpiredIndex);
    }

    /** Has its own thread, so that a damaged or stalled table file cannot stop the disk policy. */
    void updateExpiredIndex() {
        long expiryMicros =
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().minus(retention));
        BinlogFile file = readHistory(history ->
                history.getBinlogIndex().findFileBefore(candidate -> candidate.startTimeMicros() > expiryMicros));
        expiredIndex = file == null ? 0 : file.firstIndex() - 1;
    }

    /** Waits for the streams, which end with their connections and must not read a closed store. */
    @Override
    public void close() {
        if (expiryTask != null) {
            expiryTask.close();
        }
        Deadline.after(SHUTDOWN_TIMEOUT)
                .waitUntil(() -> streamPermits.availablePermits() == MAX_STREAM_COUNT, Duration.ofMillis(5));
    }

    /** Starts a stream for a client that may read the log, or throws {@code SqlException}. Does not block. */
    public void startStream(DumpRequest request, DumpTarget target, int sequenceId) {
        source.checkReadable();
        if (findContents().isEmpty()) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE, BinaryLog.createMissingError().getMessage());
        }
        if (!streamPermits.tryAcquire()) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_CONNECTIONS,
                    "This node already sends its binary log to %d clients, which is the limit; use another node"
                            .formatted(MAX_STREAM_COUNT));
        }
        Thread.ofPlatform().name("binlog-stream").daemon().start(() -> runStream(request, target, sequenceId));
    }

    private void runStream(DumpRequest request, DumpTarget target, int sequenceId) {
        PacketWriter out = new PacketWriter().setSequenceId(sequenceId);
        SqlException error = null;
        try {
            new BinlogDump(source, getGroupId(), request, target, out, largeEntries).sendLog();
        } catch (IOException e) {
            error = BinlogSource.createReadError(e);
        } catch (SqlException e) {
            error = e;
        } catch (RuntimeException e) {
            LOG.error("cannot send the binary log", e);
            error = new SqlException(ErrorCode.BINLOG_UNREADABLE, "Internal error in the binary log: " + e, e);
        } finally {
            streamPermits.release();
            target.finishStream(out.getSequenceId(), error);
        }
    }

    /** A recovery replaces the group id before the lineage shows which entries belong to the previous one. */
    private long getGroupId() {
        long knownId = knownGroupId;
        long groupId = source.groupId().getAsLong();
        if (knownId != groupId && knownId != DurableState.NO_GROUP) {
            if (readHistory(LogHistory::listAncestors).stream().noneMatch(ancestor -> ancestor.groupId() == knownId)) {
                throw new SqlException(
                        ErrorCode.WRITE_REFUSED,
                        "The binary log is unavailable until the recovery of the group is applied");
            }
        }
        knownGroupId = groupId;
        return groupId;
    }

    /** Returns the hold on the entries of the retention period. */
    public Optional<LogHold> createHold(DiskUsage usage) {
        // An empty node learns its group id later, and this is called regularly.
        if (knownGroupId == DurableState.NO_GROUP) {
            knownGroupId = source.groupId().getAsLong();
        }
        if (retention.isZero() || findContents().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new LogHold(expiredIndex, usage.getReaderLogBytes()));
    }

    @Override
    public Optional<Contents> findContents() {
        return source.store().getGroupVersion().isAtLeast(GroupVersion.V4)
                ? Optional.of(new CurrentContents())
                : Optional.empty();
    }

    private <T extends @Nullable Object> T readHistory(Function<LogHistory, T> reader) {
        try (ReadView view = source.store().openReadView()) {
            return reader.apply(view.getHistory());
        }
    }

    private final class CurrentContents implements Contents {
        @Override
        public String getServerUuid() {
            return GtidNumbering.toSource(source.groupId().getAsLong()).toString();
        }

        @Override
        public long getServerId() {
            return GtidNumbering.toServerId(source.groupId().getAsLong());
        }

        @Override
        public Duration getRetention() {
            return retention;
        }

        @Override
        public GtidSet listExecutedGtids(long index) {
            long groupId = getGroupId();
            return readHistory(history -> GtidNumbering.read(groupId, history).listGtids(index));
        }

        @Override
        public GtidSet listPurgedGtids() {
            BinlogFile oldest = readHistory(source::findOldestFile);
            return listExecutedGtids(oldest == null ? source.store().getServedIndex() : oldest.firstIndex() - 1);
        }

        @Override
        public Position findPosition(long index) {
            return positions.findPosition(getGroupId(), index);
        }

        @Override
        public List<Position> listFiles() {
            BinlogFile oldest = readHistory(source::findOldestFile);
            if (oldest == null) {
                return List.of();
            }
            Position end = findPosition(source.store().getServedIndex());
            return Stream.concat(
                            LongStream.range(oldest.number(), FileEvents.parseName(end.fileName()))
                                    .mapToObj(number ->
                                            new Position(FileEvents.formatName(number), BinlogIndex.FILE_BYTES)),
                            Stream.of(end))
                    .toList();
        }
    }
}

package io.quorate.node.archive;

import io.quorate.base.ByteReader;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.log.CommittedLogReader;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.ArchivedEntry;
import io.quorate.node.archive.format.ChangeSummary;
import io.quorate.node.archive.format.SegmentCodec;
import io.quorate.node.changes.ChangeReader;
import io.quorate.platform.Threads;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.LogHistory;
import io.quorate.store.ReadView;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.RetentionHold;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the entries that the primary of one epoch has applied. They are committed, so a deposed primary writes nothing
 * wrong, and needs no fencing. A retention hold records the progress for the next primary. One thread runs the rounds, and
 * the other methods are thread-safe.
 */
final class LogArchiver {
    static final String HOLD_NAME = "archive";

    private static final Logger LOG = LoggerFactory.getLogger(LogArchiver.class);
    private static final Duration HOLD_INTERVAL = Duration.ofSeconds(10);
    private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int READ_BYTES = 256 << 10;

    private final ArchiveHost host;
    private final long epoch;
    private final BooleanSupplier isActive;
    private final SegmentCodec segment;

    private @Nullable CommittedLogReader reader;
    private Deadline holdDeadline = Deadline.after(Duration.ZERO);
    private boolean isHoldOutdated = true;

    // Invariant: this archiver has uploaded every entry above runStartIndex and up to archivedIndex.
    private volatile long runStartIndex;
    private volatile long archivedIndex;
    private volatile long completeNanos = System.nanoTime();

    /** {@code isActive} is false once the node is no longer the primary of {@code epoch}, or the settings have changed. */
    LogArchiver(ArchiveHost host, Archive archive, long groupId, long epoch, BooleanSupplier isActive) {
        this.host = host;
        this.epoch = epoch;
        this.isActive = isActive;
        segment = new SegmentCodec(archive, groupId);
        RetentionHold hold = host.store().getRetentionHolds().get(HOLD_NAME);
        runStartIndex = hold == null ? host.store().getAppliedIndex() : hold.index();
        archivedIndex = runStartIndex;
    }

    long getArchivedIndex() {
        return archivedIndex;
    }

    /** Returns the index after which this archiver has left no gap. */
    long getRunStartIndex() {
        return runStartIndex;
    }

    Duration getLag() {
        return archivedIndex >= host.store().getAppliedIndex()
                ? Duration.ZERO
                : Duration.ofNanos(System.nanoTime() - completeNanos);
    }

    /** Records the progress, and returns an applied index whose commit time is the present. */
    long commitHold() {
        // The disk policy bounds the log that any reader holds.
        host.commitPayload(
                epoch, new RetentionHold.Change(HOLD_NAME, new RetentionHold(archivedIndex, Long.MAX_VALUE)).encode());
        return host.store().getAppliedIndex();
    }

    /** Uploads every applied entry. After a failure, the next round continues behind the last uploaded segment. */
    void runRound() {
        commitHoldIfDue();
        long startNanos = System.nanoTime();
        long lastIndex = host.store().getAppliedIndex();
        try {
            while (archivedIndex < lastIndex && isActive.getAsBoolean()) {
                uploadSegment(lastIndex);
                commitHoldIfDue();
            }
            completeNanos = startNanos;
        } finally {
            segment.discardEntries();
        }
    }

    private void commitHoldIfDue() {
        if (isHoldOutdated && holdDeadline.isExpired() && isActive.getAsBoolean()) {
            commitHold();
            isHoldOutdated = false;
            holdDeadline = Deadline.after(HOLD_INTERVAL);
        }
    }

    private void uploadSegment(long lastIndex) {
        if (reader == null || reader.getNextIndex() != archivedIndex + 1) {
            reader = host.logReaders().apply(archivedIndex + 1);
        }
        CommittedLogReader log = reader;
        try {
            while (log.getNextIndex() <= lastIndex && !segment.isFull()) {
                List<LogEntry> entries = log.readEntries(lastIndex, READ_BYTES);
                // After a recovery on this node, the entries would belong to another group id.
                if (!isActive.getAsBoolean()) {
                    return;
                }
                if (entries.isEmpty()) {
                    Threads.sleepUninterruptibly(SYNC_POLL_INTERVAL);
                }
                addEntries(log, entries);
            }
        } catch (CommittedLogReader.EntryTrimmedException _) {
            if (segment.isEmpty()) {
                skipTrimmedEntries(Math.max(log.getBaseIndex(), log.getNextIndex()));
                return;
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read the log", e);
        }
        archivedIndex = segment.writeSegment().lastIndex();
    }

    private void skipTrimmedEntries(long lastTrimmedIndex) {
        LOG.warn(
                "the archive may lack indexes {} to {}, which this node's log no longer has",
                archivedIndex + 1,
                lastTrimmedIndex);
        runStartIndex = lastTrimmedIndex;
        archivedIndex = lastTrimmedIndex;
    }

    private void addEntries(CommittedLogReader log, List<LogEntry> entries) {
        record Described(ArchivedEntry entry, List<ChangeSummary> summaries) {}
        List<Described> described = new ArrayList<>(entries.size());
        // No upload may run while the view pins table files.
        try (ReadView view = host.store().openReadView()) {
            LogHistory history = view.getHistory();
            ChangeSummarizer summarizer = new ChangeSummarizer(new ChangeReader(log), history);
            for (LogEntry entry : entries) {
                ArchivedEntry.Outcome outcome;
                if (entry.index() <= history.getStartIndex() || entry.index() > view.getAppliedIndex()) {
                    outcome = ArchivedEntry.Outcome.UNKNOWN;
                } else {
                    outcome = history.isRejected(entry.index())
                            ? ArchivedEntry.Outcome.REJECTED
                            : ArchivedEntry.Outcome.APPLIED;
                }
                described.add(new Described(
                        new ArchivedEntry(entry, outcome),
                        outcome == ArchivedEntry.Outcome.APPLIED ? summarizer.summarizeEntry(entry) : List.of()));
            }
        }
        for (Described next : described) {
            segment.addEntry(next.entry(), next.summaries());
            // Otherwise an idle group would commit a hold for each archived hold.
            isHoldOutdated = isHoldOutdated || !isHoldEntry(next.entry().entry());
        }
    }

    private static boolean isHoldEntry(LogEntry entry) {
        return entry.kind() == EntryKind.DATA
                && PayloadKind.readHeader(new ByteReader(entry.payload())) == PayloadKind.RETENTION_HOLD;
    }
}

package io.quorate.node.archive;

import io.quorate.base.ByteReader;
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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Uploads applied entries of this node's log, with their outcomes and summaries. Not thread-safe. */
final class SegmentUploader {
    private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int READ_BYTES = 256 << 10;

    private final ArchiveHost host;
    private final BooleanSupplier isActive;
    private final SegmentCodec segment;

    private @Nullable CommittedLogReader reader;
    private boolean hasReadChanges;

    /** {@code isActive} is false once the entries may belong to another group id. */
    SegmentUploader(ArchiveHost host, Archive archive, long groupId, BooleanSupplier isActive) {
        this.host = host;
        this.isActive = isActive;
        segment = new SegmentCodec(archive, groupId);
    }

    /** Returns whether an entry other than a retention hold was read since the last call. */
    boolean pollChanges() {
        boolean result = hasReadChanges;
        hasReadChanges = false;
        return result;
    }

    /**
     * Uploads one segment from {@code firstIndex} to at most {@code lastIndex}, which must be applied. Returns the last
     * uploaded index, or {@code firstIndex - 1} if it is no longer active.
     *
     * @throws CommittedLogReader.EntryTrimmedException if the log lacks {@code firstIndex}
     */
    long uploadSegment(long firstIndex, long lastIndex) throws CommittedLogReader.EntryTrimmedException {
        if (reader == null || reader.getNextIndex() != firstIndex) {
            reader = host.logReaders().apply(firstIndex);
        }
        CommittedLogReader log = reader;
        segment.discardEntries();
        try {
            while (log.getNextIndex() <= lastIndex && !segment.isFull()) {
                List<LogEntry> entries = log.readEntries(lastIndex, READ_BYTES);
                // After a recovery on this node, the entries would belong to another group id.
                if (!isActive.getAsBoolean()) {
                    return firstIndex - 1;
                }
                if (entries.isEmpty()) {
                    Threads.sleepUninterruptibly(SYNC_POLL_INTERVAL);
                }
                addEntries(log, entries);
            }
        } catch (CommittedLogReader.EntryTrimmedException e) {
            if (segment.isEmpty()) {
                throw e;
            }
        } catch (IOException e) {
            throw OperationException.ofFailure("cannot read the log", e);
        }
        return segment.writeSegment().lastIndex();
    }

    /** Omits the entries after the summaries have filled the segment. The next segment reads them again. */
    private void addEntries(CommittedLogReader log, List<LogEntry> entries) {
        record Described(ArchivedEntry entry, List<ChangeSummary> summaries) {}
        List<Described> described = new ArrayList<>(entries.size());
        // No upload may run while the view pins table files.
        try (ReadView view = host.store().openReadView()) {
            LogHistory history = view.getHistory();
            ChangeSummarizer summarizer = new ChangeSummarizer(new ChangeReader(log), history);
            long freeSummaryBytes = segment.getFreeSummaryBytes();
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
                freeSummaryBytes -=
                        ChangeSummary.estimateBytes(described.getLast().summaries());
                if (freeSummaryBytes <= 0) {
                    break;
                }
            }
        }
        for (Described next : described) {
            segment.addEntry(next.entry(), next.summaries());
            hasReadChanges = hasReadChanges || !isHoldEntry(next.entry().entry());
        }
    }

    private static boolean isHoldEntry(LogEntry entry) {
        return entry.kind() == EntryKind.DATA
                && PayloadKind.readHeader(new ByteReader(entry.payload())) == PayloadKind.RETENTION_HOLD;
    }
}

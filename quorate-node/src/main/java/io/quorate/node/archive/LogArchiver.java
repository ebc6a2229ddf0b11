package io.quorate.node.archive;

import io.quorate.base.Deadline;
import io.quorate.log.CommittedLogReader;
import io.quorate.node.archive.format.Archive;
import io.quorate.store.payload.RetentionHold;
import java.time.Duration;
import java.util.function.BooleanSupplier;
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

    private final ArchiveHost host;
    private final long epoch;
    private final BooleanSupplier isActive;
    private final SegmentUploader uploader;
    private final PeerUploadClient peers;

    private Deadline holdDeadline = Deadline.after(Duration.ZERO);
    private boolean isHoldOutdated = true;

    // Invariant: this archiver has uploaded every entry above runStartIndex and up to archivedIndex.
    private volatile long runStartIndex;
    private volatile long archivedIndex;
    private volatile long completeNanos = System.nanoTime();

    /** {@code isActive} is false once the node is no longer the primary of {@code epoch}, or the settings have changed. */
    LogArchiver(
            ArchiveHost host,
            Archive archive,
            ArchiveSettings settings,
            long groupId,
            long epoch,
            BooleanSupplier isActive) {
        this.host = host;
        this.epoch = epoch;
        this.isActive = isActive;
        uploader = new SegmentUploader(host, archive, groupId, isActive);
        peers = new PeerUploadClient(host, archive, settings, groupId);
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
        while (archivedIndex < lastIndex && isActive.getAsBoolean()) {
            uploadSegment(lastIndex);
            commitHoldIfDue();
        }
        completeNanos = startNanos;
    }

    private void commitHoldIfDue() {
        if (isHoldOutdated && holdDeadline.isExpired() && isActive.getAsBoolean()) {
            commitHold();
            isHoldOutdated = false;
            holdDeadline = Deadline.after(HOLD_INTERVAL);
        }
    }

    private void uploadSegment(long lastIndex) {
        try {
            archivedIndex = uploader.uploadSegment(archivedIndex + 1, lastIndex);
            // Otherwise an idle group would commit a hold for each archived hold.
            isHoldOutdated = uploader.pollChanges() || isHoldOutdated;
        } catch (CommittedLogReader.EntryTrimmedException _) {
            long firstIndex = archivedIndex + 1;
            PeerUploadClient.Result result = peers.uploadSegment(
                    firstIndex,
                    Math.max(firstIndex, host.logReaders().apply(firstIndex).getBaseIndex()));
            if (!result.isUploaded()) {
                LOG.warn(
                        "the archive may lack indexes {} to {}, which no reachable node can upload",
                        firstIndex,
                        result.lastIndex());
                runStartIndex = result.lastIndex();
            }
            archivedIndex = result.lastIndex();
            isHoldOutdated = true;
        }
    }
}

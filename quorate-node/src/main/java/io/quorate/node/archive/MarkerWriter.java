package io.quorate.node.archive;

import io.quorate.cluster.admin.GroupEvent;
import io.quorate.node.archive.format.Archive;
import io.quorate.node.archive.format.BaseManifest;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.check.Divergences;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: writes what a restore or another group must know about the timeline, even after this group is lost. One
 * thread runs the rounds, and the other methods are thread-safe.
 */
final class MarkerWriter {
    /** Clocks that differ by less are taken to be synchronized. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

    private final ArchiveHost host;
    private final Archive archive;
    private final ArchiveSettings settings;
    private final long groupId;

    private boolean isRetentionWritten;
    private ObjectName.@Nullable ClockConflict conflict;
    private ObjectName.@Nullable ClockConflict writtenConflict;
    private volatile List<GroupEvent> markedDivergences = List.of();

    MarkerWriter(ArchiveHost host, Archive archive, ArchiveSettings settings, long groupId) {
        this.host = host;
        this.archive = archive;
        this.settings = settings;
        this.groupId = groupId;
    }

    /** Returns the findings whose base backups are marked as damaged. */
    List<GroupEvent> listMarkedDivergences() {
        return markedDivergences;
    }

    /** Returns by how much the commit time is ahead of this node's clock, unless the two agree. */
    Optional<Duration> findClockDifference() {
        Instant commitTime = CommitTimes.toInstant(host.store().getCommitTimeMicros());
        return Optional.of(Duration.between(Instant.now(), commitTime))
                .filter(difference -> difference.compareTo(CLOCK_TOLERANCE) > 0);
    }

    /** Precedes each upload of the log, so that no segment is restorable without its markers. */
    void runRound() {
        markClockConflict();
        if (!isRetentionWritten) {
            // An idle group adds an entry only with each base backup.
            archive.writeRetention(groupId, settings.retention().plus(settings.backupInterval()));
            isRetentionWritten = true;
        }
        if (!markedDivergences.containsAll(readDivergences())) {
            markDamagedBases();
        }
    }

    /** The conflict is remembered through an outage of the archive, during which the clock can reach the commit time. */
    private void markClockConflict() {
        if (findClockDifference().isPresent()) {
            conflict = new ObjectName.ClockConflict(
                    groupId,
                    Math.min(CommitTimes.toMicros(Instant.now()), getUnwrittenStartMicros()),
                    host.store().getCommitTimeMicros());
        }
        if (conflict != null && (writtenConflict == null || conflict.lastMicros() > writtenConflict.lastMicros())) {
            archive.writeMarker(conflict);
            writtenConflict = conflict;
        }
        conflict = null;
    }

    private long getUnwrittenStartMicros() {
        return conflict == null ? Long.MAX_VALUE : conflict.firstMicros();
    }

    private List<GroupEvent> readDivergences() {
        return Divergences.readDivergences(host.store(), host.config().group());
    }

    /**
     * Nothing shows when a difference arose, so each earlier base backup of the node may have it. Call it also after each
     * backup, which can have begun before the finding. Thread-safe.
     */
    synchronized void markDamagedBases() {
        List<GroupEvent> divergences = readDivergences();
        for (ObjectName.Base base : divergences.isEmpty() ? List.<ObjectName.Base>of() : archive.listBases(groupId)) {
            List<String> nodes = divergences.stream()
                    .filter(event -> event.logIndex() >= base.index())
                    .map(GroupEvent::subject)
                    .toList();
            if (!nodes.isEmpty()
                    && archive.findIntactJson(base, BaseManifest.class)
                            .filter(manifest -> nodes.contains(manifest.node()))
                            .isPresent()) {
                archive.writeMarker(new ObjectName.DamagedBase(groupId, base.index()));
            }
        }
        markedDivergences = divergences;
    }
}

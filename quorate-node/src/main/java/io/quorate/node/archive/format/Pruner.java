package io.quorate.node.archive.format;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Deletes the objects that no point of the retention period needs. Manifests go first, so an interruption is harmless. */
public final class Pruner {
    private Pruner() {}

    /**
     * Prunes those of {@code ancestorIds} that {@code current} has replaced. One that has continued beside it belongs to
     * another running group, as after a test of a restore. A restore also brings back an old retention, so the longest
     * one in the archive applies, and an ancestor that has recorded none is kept.
     */
    public static void pruneAncestors(
            Archive archive, List<Timeline> timelines, Timeline current, Set<Long> ancestorIds, RetentionClock clock) {
        Duration retention = timelines.stream()
                .flatMap(timeline -> timeline.findRetention().stream())
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        for (Timeline timeline : timelines) {
            if (ancestorIds.contains(timeline.getGroupId())
                    && current.findRetention().isPresent()
                    && timeline.findRetention().isPresent()
                    && timeline.endsBefore(current)) {
                pruneAncestor(archive, timeline, clock.computeCutoffMicros(retention));
            }
        }
    }

    /** Keeps the last base backup at or before {@code cutoffMicros}, an intact one if possible, and all that follows it. */
    public static void pruneTimeline(Archive archive, Timeline timeline, long cutoffMicros) {
        Stream.concat(timeline.listIntactBases().reversed().stream(), timeline.listBases().reversed().stream())
                .filter(base -> base.timeMicros() <= cutoffMicros)
                .findFirst()
                .ifPresent(base -> deleteBefore(archive, timeline, base.index(), base.timeMicros()));
    }

    /** For a timeline that a recovery or restore has ended: also deletes all of it once its last entry has expired. */
    static void pruneAncestor(Archive archive, Timeline timeline, long cutoffMicros) {
        if (timeline.getLastTimeMicros() < cutoffMicros) {
            deleteBefore(archive, timeline, Long.MAX_VALUE, cutoffMicros);
            archive.deleteObjects(timeline.selectNames(ObjectName.Retention.class));
        } else {
            pruneTimeline(archive, timeline, cutoffMicros);
        }
    }

    /** A file that no manifest lists is kept from {@code uploadMicros} on, because its backup may be running. */
    private static void deleteBefore(Archive archive, Timeline timeline, long index, long uploadMicros) {
        // An unreadable manifest ends the pruning here, while the earlier base backups can still replace it.
        Set<ObjectName.FilePart> usedParts = timeline.listBases().stream()
                .filter(base -> base.index() >= index)
                .flatMap(base -> archive.readJson(base, BaseManifest.class).listParts(base.groupId()).stream())
                .collect(Collectors.toSet());
        archive.deleteObjects(timeline.listBases().stream().filter(base -> base.index() < index));
        archive.deleteObjects(timeline.selectNames(ObjectName.DamagedBase.class).filter(base -> base.index() < index));
        archive.deleteObjects(
                timeline.listClockConflicts().stream().filter(conflict -> conflict.lastMicros() < uploadMicros));
        archive.deleteObjects(timeline.listSegments().stream().filter(segment -> segment.lastIndex() <= index));
        archive.deleteObjects(timeline.selectNames(ObjectName.Changes.class).filter(name -> name.lastIndex() <= index));
        // The segment that spans the index is read from its first entry on.
        long firstReadIndex = timeline.listSegments().stream()
                .filter(segment -> segment.lastIndex() > index)
                .mapToLong(ObjectName.Segment::firstIndex)
                .reduce(index, Math::min);
        archive.deleteObjects(
                timeline.selectNames(ObjectName.EntryPart.class).filter(part -> part.index() < firstReadIndex));
        archive.deleteObjects(timeline.selectNames(ObjectName.FilePart.class)
                .filter(part -> part.uploadMicros() < uploadMicros && !usedParts.contains(part)));
    }
}

package io.quorate.node.archive.format;

import java.util.Set;
import java.util.stream.Collectors;

/** Deletes the objects that no point of the retention period needs. Manifests go first, so an interruption is harmless. */
public final class Pruner {
    private Pruner() {}

    /** Keeps the last base backup at or before {@code cutoffMicros}, and all that follows it. */
    public static void pruneTimeline(Archive archive, Timeline timeline, long cutoffMicros) {
        timeline.listBases().reversed().stream()
                .filter(base -> base.timeMicros() <= cutoffMicros)
                .findFirst()
                .ifPresent(base -> deleteBefore(archive, timeline, base.index(), base.timeMicros()));
    }

    /** For a timeline that a recovery or restore has ended: also deletes all of it once its last entry has expired. */
    public static void pruneAncestor(Archive archive, Timeline timeline, long cutoffMicros) {
        if (timeline.getLastTimeMicros() < cutoffMicros) {
            deleteBefore(archive, timeline, Long.MAX_VALUE, cutoffMicros);
        } else {
            pruneTimeline(archive, timeline, cutoffMicros);
        }
    }

    /** A file that no manifest lists is kept from {@code uploadMicros} on, because its backup may be running. */
    private static void deleteBefore(Archive archive, Timeline timeline, long index, long uploadMicros) {
        archive.deleteObjects(timeline.listBases().stream().filter(base -> base.index() < index));
        archive.deleteObjects(timeline.listSegments().stream().filter(segment -> segment.lastIndex() <= index));
        archive.deleteObjects(timeline.selectNames(ObjectName.Changes.class).filter(name -> name.lastIndex() <= index));
        // The segment that spans the index is read from its first entry on.
        long firstReadIndex = timeline.listSegments().stream()
                .filter(segment -> segment.lastIndex() > index)
                .mapToLong(ObjectName.Segment::firstIndex)
                .reduce(index, Math::min);
        archive.deleteObjects(
                timeline.selectNames(ObjectName.EntryPart.class).filter(part -> part.index() < firstReadIndex));
        Set<ObjectName.FilePart> usedParts = timeline.listBases().stream()
                .filter(base -> base.index() >= index)
                .flatMap(base -> archive.readJson(base, BaseManifest.class).listParts(base.groupId()).stream())
                .collect(Collectors.toSet());
        archive.deleteObjects(timeline.selectNames(ObjectName.FilePart.class)
                .filter(part -> part.uploadMicros() < uploadMicros && !usedParts.contains(part)));
    }
}

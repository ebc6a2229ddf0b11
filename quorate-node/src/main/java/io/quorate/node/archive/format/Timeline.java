package io.quorate.node.archive.format;

import io.quorate.cluster.admin.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The objects of one group id. A recovery or restore starts another timeline, because it reuses log indexes. Immutable. */
public final class Timeline {
    /** A base backup and the segments that continue it without a gap. Every point between its two ends can be restored. */
    public record Window(ObjectName.Base base, List<ObjectName.Segment> segments) {
        public long getLastIndex() {
            return segments.isEmpty() ? base.index() : segments.getLast().lastIndex();
        }

        public long getLastTimeMicros() {
            return segments.stream()
                    .mapToLong(ObjectName.Segment::lastTimeMicros)
                    .reduce(base.timeMicros(), Math::max);
        }

        @Override
        public String toString() {
            return "%s to %s (indexes %d to %d, group_id=%s)"
                    .formatted(
                            CommitTimes.toInstant(base.timeMicros()),
                            CommitTimes.toInstant(getLastTimeMicros()),
                            base.index(),
                            getLastIndex(),
                            NodeStatus.formatGroupId(base.groupId()));
        }
    }

    private final long groupId;
    private final List<ObjectName> names;
    private final List<ObjectName.Base> bases;
    private final List<ObjectName.Base> intactBases;
    private final List<ObjectName.Segment> segments;

    public Timeline(long groupId, List<ObjectName> names) {
        this.groupId = groupId;
        this.names = names;
        bases = selectNames(ObjectName.Base.class)
                .sorted(Comparator.comparingLong(ObjectName.Base::index))
                .toList();
        Set<Long> damagedIndexes = selectNames(ObjectName.DamagedBase.class)
                .map(ObjectName.DamagedBase::index)
                .collect(Collectors.toSet());
        intactBases = bases.stream()
                .filter(base -> !damagedIndexes.contains(base.index()))
                .toList();
        segments = selectNames(ObjectName.Segment.class)
                .sorted(Comparator.comparingLong(ObjectName.Segment::firstIndex))
                .toList();
    }

    public long getGroupId() {
        return groupId;
    }

    <T extends ObjectName> Stream<T> selectNames(Class<T> type) {
        return names.stream().filter(type::isInstance).map(type::cast);
    }

    /** Returns the base backups, oldest first. */
    public List<ObjectName.Base> listBases() {
        return bases;
    }

    /** Returns the base backups that are not {@link ObjectName.DamagedBase}, oldest first. */
    public List<ObjectName.Base> listIntactBases() {
        return intactBases;
    }

    /** Returns this timeline with every base backup counted as intact. */
    public Timeline ignoreDamage() {
        return new Timeline(
                groupId,
                names.stream()
                        .filter(name -> !(name instanceof ObjectName.DamagedBase))
                        .toList());
    }

    public List<ObjectName.ClockConflict> listClockConflicts() {
        return selectNames(ObjectName.ClockConflict.class).toList();
    }

    /** Returns the time for which the group needs each object, or nothing if only release 0.3.0 has written them. */
    public Optional<Duration> findRetention() {
        return selectNames(ObjectName.Retention.class)
                .map(retention -> Duration.ofSeconds(retention.seconds()))
                .max(Comparator.naturalOrder());
    }

    /** Returns the earliest time at which the group is known to have archived. */
    public OptionalLong findStartMicros() {
        return LongStream.concat(
                        selectNames(ObjectName.Retention.class).mapToLong(ObjectName.Retention::startMicros),
                        bases.stream().mapToLong(ObjectName.Base::timeMicros))
                .min();
    }

    public boolean startsBefore(Timeline other) {
        return findStartMicros().orElse(Long.MAX_VALUE)
                < other.findStartMicros().orElse(Long.MAX_VALUE);
    }

    /** Returns whether this timeline has no entry from after the start of {@code other}, which is so if that has replaced it. */
    public boolean endsBefore(Timeline other) {
        return getLastTimeMicros() < other.findStartMicros().orElse(Long.MAX_VALUE);
    }

    /** Returns the times of the base backups and of the segments' last entries. */
    public Stream<Long> streamTimes() {
        return Stream.concat(
                        bases.stream().map(ObjectName.Base::timeMicros),
                        segments.stream().map(ObjectName.Segment::lastTimeMicros))
                .filter(micros -> micros > 0);
    }

    /** Returns the segments by their first index. */
    public List<ObjectName.Segment> listSegments() {
        return segments;
    }

    /** Returns the highest archived index, which a gap may separate from every base backup. */
    public long getLastIndex() {
        return segments.stream()
                .mapToLong(ObjectName.Segment::lastIndex)
                .reduce(bases.isEmpty() ? 0 : bases.getLast().index(), Math::max);
    }

    public long getLastTimeMicros() {
        return segments.stream()
                .mapToLong(ObjectName.Segment::lastTimeMicros)
                .reduce(bases.isEmpty() ? 0 : bases.getLast().timeMicros(), Math::max);
    }

    public Window findWindow(ObjectName.Base base) {
        List<ObjectName.Segment> chain = new ArrayList<>();
        long nextIndex = base.index() + 1;
        for (ObjectName.Segment segment : segments) {
            if (segment.firstIndex() <= nextIndex && segment.lastIndex() >= nextIndex) {
                chain.add(segment);
                nextIndex = segment.lastIndex() + 1;
            }
        }
        return new Window(base, chain);
    }

    /** Returns the largest windows of the intact base backups, oldest first. */
    public List<Window> listWindows() {
        List<Window> windows = new ArrayList<>();
        for (ObjectName.Base base : intactBases) {
            if (windows.isEmpty() || base.index() > windows.getLast().getLastIndex()) {
                windows.add(findWindow(base));
            }
        }
        return windows;
    }

    /** Describes each run of missing entries that some later segment follows, and whose end is at or after {@code sinceMicros}. */
    public List<String> describeGaps(long sinceMicros) {
        List<String> gaps = new ArrayList<>();
        if (!bases.isEmpty()) {
            long nextIndex = bases.getFirst().index() + 1;
            for (ObjectName.Segment segment : segments) {
                if (segment.firstIndex() > nextIndex && segment.lastTimeMicros() >= sinceMicros) {
                    gaps.add("the log has a gap at indexes %d to %d of group_id=%s"
                            .formatted(nextIndex, segment.firstIndex() - 1, NodeStatus.formatGroupId(groupId)));
                }
                nextIndex = Math.max(nextIndex, segment.lastIndex() + 1);
            }
        }
        return gaps;
    }
}

package io.quorate.node.archive.restore;

import io.quorate.base.OperationException;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the objects that lead to a {@link RestorePoint}, from their names alone. */
public final class RestorePlanner {
    private RestorePlanner() {}

    /**
     * Returns every way to the point, the one with the newest base backup first, or refuses.
     *
     * @param currentGroupId the generation that is the group's data, or null if that is unknown
     */
    public static List<Timeline.Window> planRestore(
            List<Timeline> timelines, RestorePoint point, @Nullable Long currentGroupId) {
        Timeline timeline = selectTimeline(timelines, point, currentGroupId);
        checkClockConflicts(timeline, point);
        return timeline.listIntactBases().reversed().stream()
                .map(timeline::findWindow)
                .filter(window -> point.isWithin(timeline, window))
                .map(window -> limitWindow(window, point))
                .toList();
    }

    private static Timeline selectTimeline(
            List<Timeline> timelines, RestorePoint point, @Nullable Long currentGroupId) {
        Optional<Timeline> current = timelines.stream()
                .filter(timeline -> Objects.equals(timeline.getGroupId(), currentGroupId))
                .findFirst();
        if (current.filter(timeline -> hasPoint(timeline, point)).isPresent()) {
            return current.orElseThrow();
        }
        boolean isLatest = point.equals(RestorePoint.LATEST);
        // The point's own generation must not lose to another one merely because its base backups are damaged.
        List<Timeline> candidates = timelines.stream()
                .filter(timeline -> hasPoint(timeline.ignoreDamage(), point))
                .toList();
        if (candidates.isEmpty()) {
            throw OperationException.ofRefusal("cannot restore %s: %s".formatted(point, describeWindows(timelines)));
        }
        Timeline candidate = current.filter(candidates::contains).orElse(candidates.getFirst());
        if (!current.equals(Optional.of(candidate))) {
            if (currentGroupId != null
                    && (isLatest
                            || current.filter(own -> own.startsBefore(candidate))
                                    .isPresent())) {
                throw OperationException.ofRefusal(
                        "the group's generation has group_id=%s, which lacks %s in this archive; pass --from, or choose another generation with --group-id: %s"
                                .formatted(
                                        NodeStatus.formatGroupId(currentGroupId), point, describeWindows(timelines)));
            }
            if (candidates.size() > 1 || timelines.stream().anyMatch(other -> isRival(other, candidate, point))) {
                throw OperationException.ofRefusal(
                        "several generations of the group may have %s; choose one with --group-id: %s"
                                .formatted(point, describeWindows(timelines)));
            }
        }
        if (!hasPoint(candidate, point)) {
            throw OperationException.ofRefusal(
                    "cannot restore %s: its base backups are from a node that was later found to differ, and may lack rows; pass --allow-unconfirmed to use them"
                            .formatted(point));
        }
        return candidate;
    }

    /**
     * Refuses the timeline {@code selectedId} if it may be that of an earlier group with the same name. It must be {@code
     * currentId}, one of its {@code ancestorIds}, or follow an ancestor's timeline, as a generation does that a restore has replaced.
     */
    public static void checkLineage(List<Timeline> timelines, long selectedId, long currentId, List<Long> ancestorIds) {
        boolean followsAncestor = timelines.stream()
                .filter(selected -> selected.getGroupId() == selectedId)
                .anyMatch(selected -> timelines.stream()
                        .anyMatch(other -> ancestorIds.contains(other.getGroupId()) && other.startsBefore(selected)));
        if (selectedId != currentId && !ancestorIds.contains(selectedId) && !followsAncestor) {
            throw OperationException.ofRefusal(
                    "only group_id=%s has that point, and the group's group_id=%s does not descend from it, so it may be an earlier group with this name; to use it, pass --group-id: %s"
                            .formatted(
                                    NodeStatus.formatGroupId(selectedId),
                                    NodeStatus.formatGroupId(currentId),
                                    describeWindows(timelines)));
        }
    }

    /** Returns the id of the newest timeline that starts after the end of {@code selectedId}, and so has taken over its name. */
    public static Optional<Long> findLastSuccessorId(List<Timeline> timelines, long selectedId) {
        return timelines.stream()
                .filter(other ->
                        other.getGroupId() != selectedId && !other.listBases().isEmpty())
                .filter(other -> timelines.stream()
                        .anyMatch(selected -> selected.getGroupId() == selectedId && selected.endsBefore(other)))
                .max(Comparator.comparingLong(other -> other.findStartMicros().orElseThrow()))
                .map(Timeline::getGroupId);
    }

    private static boolean hasPoint(Timeline timeline, RestorePoint point) {
        return timeline.listWindows().stream().anyMatch(window -> point.isWithin(timeline, window));
    }

    /** Of two generations that ran side by side, either can be the copy of a restore test. */
    private static boolean isRival(Timeline other, Timeline candidate, RestorePoint point) {
        if (other.equals(candidate)) {
            return false;
        }
        if (point.equals(RestorePoint.LATEST)) {
            return true;
        }
        return other.startsBefore(candidate)
                ? !other.endsBefore(candidate)
                : !candidate.endsBefore(other)
                        && point.lastTimeMicros() >= other.findStartMicros().orElse(Long.MAX_VALUE);
    }

    /**
     * Returns whether the archive suggests that a cluster file which names {@code groupId} is from a restore test, because
     * an earlier generation continued beside it, or is outdated, because a later one began after its end.
     */
    public static boolean isDisputed(List<Timeline> timelines, long groupId) {
        return timelines.stream()
                .filter(named -> named.getGroupId() == groupId)
                .anyMatch(named -> timelines.stream()
                        .filter(other -> !other.equals(named))
                        .anyMatch(other ->
                                other.startsBefore(named) ? !other.endsBefore(named) : named.endsBefore(other)));
    }

    /** Refuses a time if the entries on either side of it may have been given the time of a wrong clock. */
    private static void checkClockConflicts(Timeline timeline, RestorePoint point) {
        if (point.lastTimeMicros() == Long.MAX_VALUE) {
            return;
        }
        NavigableSet<Long> times = timeline.streamTimes().collect(Collectors.toCollection(TreeSet::new));
        long previousMicros = Objects.requireNonNullElse(times.floor(point.lastTimeMicros()), point.lastTimeMicros());
        long nextMicros = Objects.requireNonNullElse(times.higher(point.lastTimeMicros()), point.lastTimeMicros());
        for (ObjectName.ClockConflict conflict : timeline.listClockConflicts()) {
            if (conflict.firstMicros() <= nextMicros && conflict.lastMicros() >= previousMicros) {
                throw OperationException.ofRefusal(
                        "cannot restore %s: the primaries' clocks disagreed, so the commit times from %s to %s may be wrong; pass --before-index with an index from 'quorate archive changes'"
                                .formatted(
                                        point,
                                        CommitTimes.toInstant(conflict.firstMicros()),
                                        CommitTimes.toInstant(conflict.lastMicros())));
            }
        }
    }

    /** Leaves out the segments after the point, so that their damage does not prevent the restore. */
    private static Timeline.Window limitWindow(Timeline.Window window, RestorePoint point) {
        List<ObjectName.Segment> segments = new ArrayList<>();
        boolean isReached = window.base().index() >= point.lastIndex();
        for (Iterator<ObjectName.Segment> remaining = window.segments().iterator();
                !isReached && remaining.hasNext(); ) {
            ObjectName.Segment segment = remaining.next();
            segments.add(segment);
            isReached = segment.lastIndex() >= point.lastIndex() || segment.lastTimeMicros() > point.lastTimeMicros();
        }
        return new Timeline.Window(window.base(), segments);
    }

    private static String describeWindows(List<Timeline> timelines) {
        String windows = timelines.stream()
                .flatMap(timeline -> timeline.listWindows().stream())
                .map(Timeline.Window::toString)
                .collect(Collectors.joining(", and "));
        return Stream.concat(
                        timelines.stream().flatMap(timeline -> timeline.describeGaps(0).stream()),
                        Stream.of(
                                windows.isEmpty() ? "the archive has no base backup" : "the archive covers " + windows))
                .collect(Collectors.joining("; "));
    }
}

package io.quorate.node.archive.restore;

import io.quorate.base.OperationException;
import io.quorate.node.archive.format.ObjectName;
import io.quorate.node.archive.format.Timeline;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the objects that lead to a {@link RestorePoint}, from their names alone. */
public final class RestorePlanner {
    private RestorePlanner() {}

    /**
     * Returns every way to the point, the one with the newest base backup first, or refuses.
     *
     * @param timelines ordered by their last time
     * @param currentGroupId the id of the running group, which is preferred if several timelines have the point
     */
    public static List<Timeline.Window> planRestore(
            List<Timeline> timelines, RestorePoint point, @Nullable Long currentGroupId) {
        List<Timeline> candidates = timelines.stream()
                .filter(timeline -> !point.equals(RestorePoint.LATEST) || timeline.equals(timelines.getLast()))
                .filter(timeline ->
                        timeline.listWindows().stream().anyMatch(window -> point.isWithin(timeline, window)))
                .toList();
        if (candidates.isEmpty()) {
            throw OperationException.ofRefusal("cannot restore %s: %s".formatted(point, describeWindows(timelines)));
        }
        Timeline timeline = candidates.stream()
                .filter(candidate -> candidates.size() == 1 || Objects.equals(candidate.getGroupId(), currentGroupId))
                .findFirst()
                .orElseThrow(() -> OperationException.ofRefusal(
                        "several generations of the group have %s; choose one with --group-id: %s"
                                .formatted(point, describeWindows(candidates))));
        return timeline.listBases().reversed().stream()
                .map(timeline::findWindow)
                .filter(window -> point.isWithin(timeline, window))
                .map(window -> limitWindow(window, point))
                .toList();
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

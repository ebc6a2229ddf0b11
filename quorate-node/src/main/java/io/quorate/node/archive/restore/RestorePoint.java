package io.quorate.node.archive.restore;

import io.quorate.node.archive.format.CommitTimes;
import io.quorate.node.archive.format.Timeline;
import java.time.Instant;

/** The state with every entry up to {@code lastIndex} whose commit time is at most {@code lastTimeMicros}. */
public record RestorePoint(long lastIndex, long lastTimeMicros) {
    /** The end of the archive. */
    public static final RestorePoint LATEST = new RestorePoint(Long.MAX_VALUE, Long.MAX_VALUE);

    public static RestorePoint ofTime(Instant time) {
        return new RestorePoint(Long.MAX_VALUE, Math.min(CommitTimes.toMicros(time), Long.MAX_VALUE - 1));
    }

    public static RestorePoint beforeIndex(long index) {
        return new RestorePoint(index - 1, Long.MAX_VALUE);
    }

    boolean includesEntry(long index, long timeMicros) {
        return index <= lastIndex && timeMicros <= lastTimeMicros;
    }

    /** {@code window} must be of {@code timeline}. */
    boolean isWithin(Timeline timeline, Timeline.Window window) {
        if (equals(LATEST)) {
            return window.getLastIndex() == timeline.getLastIndex();
        }
        return includesEntry(window.base().index(), window.base().timeMicros())
                && (lastIndex <= window.getLastIndex() || lastTimeMicros <= window.getLastTimeMicros());
    }

    @Override
    public String toString() {
        if (equals(LATEST)) {
            return "the latest point";
        }
        return lastIndex == Long.MAX_VALUE
                ? "time " + CommitTimes.toInstant(lastTimeMicros)
                : "the point before index " + (lastIndex + 1);
    }
}

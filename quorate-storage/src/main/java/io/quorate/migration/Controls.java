package io.quorate.migration;

/**
 * The settings that an operator can change while a migration is unfinished.
 *
 * @param maxRowsPerSecond the backfill rate limit on each node, or 0 for none
 */
public record Controls(boolean paused, long maxRowsPerSecond, boolean postponeCutOver) {
    public static final Controls DEFAULT = new Controls(false, 0, false);

    /** A change of one setting. The log stores the name. */
    public enum Action {
        PAUSE,
        RESUME,
        THROTTLE,
        COMPLETE
    }

    /** {@code rowsPerSecond} is used by {@link Action#THROTTLE} only. */
    Controls applyAction(Action action, long rowsPerSecond) {
        return switch (action) {
            case PAUSE -> new Controls(true, maxRowsPerSecond, postponeCutOver);
            case RESUME -> new Controls(false, maxRowsPerSecond, postponeCutOver);
            case THROTTLE -> new Controls(paused, rowsPerSecond, postponeCutOver);
            case COMPLETE -> new Controls(paused, maxRowsPerSecond, false);
        };
    }

    public boolean allowsCutOver() {
        return !paused && !postponeCutOver;
    }
}

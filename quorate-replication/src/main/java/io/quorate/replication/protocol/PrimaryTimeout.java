package io.quorate.replication.protocol;

import io.quorate.replication.ReplicationSettings;

/** Derives the tolerated silence of a primary from its recent silences (journal/failure-detection.md). */
final class PrimaryTimeout {
    /** A silence is remembered for one to two such windows. */
    private static final int WINDOW_MILLIS = 30_000;

    private static final int SILENCE_FACTOR = 3;
    private static final int CONTINUOUS_TRAFFIC_MILLIS = 1_000;

    /** Keeps a failover after the loss of a zone within a second. */
    private static final int MAX_TIMEOUT_MILLIS = 800;

    /** A silence of this many heartbeat intervals is a pause. */
    private static final int PAUSE_HEARTBEAT_COUNT = 4;

    /** The pauses of a primary that is short of processor time grow by up to this factor (journal/large-transactions.md). */
    private static final int PAUSE_FACTOR = 5;

    private final ReplicationSettings settings;
    private long windowNumber;
    private long maxSilenceMillis;
    private long previousMaxSilenceMillis;
    private int pauseCount;
    private int previousPauseCount;

    /** Every silence since this time was shorter than those of an idle primary. */
    private long trafficStartMillis;

    private long timeoutMillis;

    PrimaryTimeout(ReplicationSettings settings) {
        this.settings = settings;
        timeoutMillis = settings.primaryTimeoutMillis();
    }

    /** Records the first message of a primary, or the start of the wait for one. */
    void recordFirstContact(long nowMillis) {
        trafficStartMillis = nowMillis;
        recordSilence(0, nowMillis);
    }

    /** Records a message that came {@code silenceMillis} after the previous one of the same primary. */
    void recordSilence(long silenceMillis, long nowMillis) {
        long currentWindow = nowMillis / WINDOW_MILLIS;
        if (currentWindow != windowNumber) {
            previousMaxSilenceMillis = currentWindow == windowNumber + 1 ? maxSilenceMillis : 0;
            previousPauseCount = currentWindow == windowNumber + 1 ? pauseCount : 0;
            maxSilenceMillis = 0;
            pauseCount = 0;
            windowNumber = currentWindow;
        }
        maxSilenceMillis = Math.max(maxSilenceMillis, silenceMillis);
        if (silenceMillis >= (long) PAUSE_HEARTBEAT_COUNT * settings.heartbeatIntervalMillis()) {
            pauseCount++;
        }
        if (silenceMillis >= settings.heartbeatIntervalMillis() * 9L / 10) {
            trafficStartMillis = nowMillis;
        }
        timeoutMillis = Math.clamp(
                SILENCE_FACTOR * getLongestSilenceMillis(),
                nowMillis - trafficStartMillis >= CONTINUOUS_TRAFFIC_MILLIS
                        ? settings.busyPrimaryTimeoutMillis()
                        : settings.primaryTimeoutMillis(),
                MAX_TIMEOUT_MILLIS);
    }

    private long getLongestSilenceMillis() {
        return Math.max(maxSilenceMillis, previousMaxSilenceMillis);
    }

    long getTimeoutMillis() {
        return timeoutMillis;
    }

    /** Returns the timeout of a primary that has announced long pauses. Only repeated pauses extend it. */
    long getAnnouncedTimeoutMillis() {
        long extendedMillis = pauseCount + previousPauseCount > 1 ? PAUSE_FACTOR * getLongestSilenceMillis() : 0;
        return Math.max(settings.getMaxPrimaryTimeoutMillis(), Math.min(extendedMillis, settings.stallTimeoutMillis()));
    }
}

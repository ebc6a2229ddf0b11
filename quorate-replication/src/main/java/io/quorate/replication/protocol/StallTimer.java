package io.quorate.replication.protocol;

/** Measures how long an index has stayed below its target without advancing. */
final class StallTimer {
    private long lastIndex;
    private long lastProgressMillis;

    StallTimer(long nowMillis) {
        lastProgressMillis = nowMillis;
    }

    void recordProgress(long nowMillis) {
        lastProgressMillis = nowMillis;
    }

    long measureStallMillis(long index, long targetIndex, long nowMillis) {
        if (index != lastIndex || index >= targetIndex) {
            lastIndex = index;
            lastProgressMillis = nowMillis;
        }
        return nowMillis - lastProgressMillis;
    }
}

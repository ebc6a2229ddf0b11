package io.quorate.replication.protocol;

/**
 * Numbers the primary's heartbeats. A reply that echoes a round was sent after that round began, which orders replies
 * against events on the primary without a clock.
 */
final class Rounds {
    private long currentRound;
    private boolean requested = true;
    private long nextHeartbeatMillis;

    long getCurrentRound() {
        return currentRound;
    }

    long getNextHeartbeatMillis() {
        return nextHeartbeatMillis;
    }

    /** Returns the number of a round that begins at the next poll. */
    long requestRound() {
        requested = true;
        return currentRound + 1;
    }

    /** Begins a round if one was requested or a heartbeat is due, and returns whether a heartbeat is due. */
    boolean poll(long nowMillis, int heartbeatIntervalMillis) {
        boolean heartbeatDue = nowMillis >= nextHeartbeatMillis;
        if (heartbeatDue) {
            nextHeartbeatMillis = nowMillis + heartbeatIntervalMillis;
        }
        if (heartbeatDue || requested) {
            currentRound++;
            requested = false;
        }
        return heartbeatDue;
    }
}

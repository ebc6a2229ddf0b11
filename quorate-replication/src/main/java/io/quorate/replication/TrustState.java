package io.quorate.replication;

/** Whether a node is known to remember every promise and acknowledgement that it has made. */
public enum TrustState {
    /** Counts toward a majority. */
    VERIFIED,
    /** Its disk may have been rolled back undetectably. Counts only in a set one larger than a majority. */
    UNVERIFIED,
    /** Known to have lost state. Never counts. */
    STALE;

    /** Returns the state of a node that starts in {@code condition}. A start never raises trust. */
    public TrustState lowerFor(DiskCondition condition) {
        return switch (condition) {
            case MATCHES_WITNESS -> this;
            case NO_WITNESS -> this == STALE ? STALE : UNVERIFIED;
            case EMPTY, BEHIND_WITNESS, DAMAGED -> STALE;
        };
    }
}

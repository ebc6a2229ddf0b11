package io.quorate.replication;

/** What a starting node finds when it compares its disk with its disk witness. */
public enum DiskCondition {
    MATCHES_WITNESS,
    NO_WITNESS,
    BEHIND_WITNESS,
    /** Data that had been fsynced is unreadable. A torn tail is not damage. */
    DAMAGED,
    EMPTY
}

package io.quorate.replication;

/** How soon a node could serve as primary, from best to worst. */
public enum Readiness {
    READY,
    /** Set by the protocol, for a while, on a node that failed as candidate or primary. */
    RECENTLY_FAILED,
    /** Apply is blocked or delayed, for example by an unfinished shadow table. Nominated only if no node is ready. */
    DELAYED,
    /** The disk is full or stalled. Never nominated, and a primary steps down. */
    UNABLE
}

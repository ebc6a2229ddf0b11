package io.quorate.replication;

/** How soon a node could serve as primary, from best to worst. */
public enum Readiness {
    READY,
    /** Code or caches are still cold, so the node would be slow to work off the writes of a failover. */
    WARMING_UP,
    /** The node recently failed as candidate or primary, or its apply is seconds or megabytes behind. */
    DEPRIORITIZED,
    /** Apply is blocked or delayed, for example by an unfinished shadow table. Nominated only if no node is ready. */
    DELAYED,
    /** The disk is full or stalled, or a table is damaged or incomplete. Never nominated, and a primary steps down. */
    UNABLE
}

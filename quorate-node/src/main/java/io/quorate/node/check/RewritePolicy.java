package io.quorate.node.check;

/** What a step does with a position whose keyspace a rewrite has deleted. */
enum RewritePolicy {
    /** For a paced pass, which would never end if a large table were rewritten more often than it is compared. */
    SKIP,
    /** Compares the table's new keyspaces from their start. */
    RESTART,
    /** Like {@link #RESTART}, and delays the table's next rewrite through {@link RewriteDelays}. */
    RESTART_AND_DELAY
}

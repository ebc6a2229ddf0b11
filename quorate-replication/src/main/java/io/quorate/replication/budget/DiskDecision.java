package io.quorate.replication.budget;

/**
 * What a node does until its next measurement.
 *
 * @param trimIndex the index through which to trim the log, as far as the tables are flushed
 * @param reclaimsSpace whether to release the checkpoints of outgoing snapshots and to compact deleted rows
 * @param isFull whether so little growth is left that every deleted row is worth compacting
 * @param snapshotBytes the space for an incoming snapshot; one that the node requires may use half of the reserve
 * @param buildBytes the space for builds, which pause while it is negative
 * @param deletesBuild whether to delete one unfinished build now
 * @param growthBytes by how much the data may grow while this node is primary
 * @param deletionBytes the space for the log entries of deletions
 * @param replicationBytes the space for entries from the primary; unlimited while the majority needs this node
 */
public record DiskDecision(
        StorageReport report,
        long trimIndex,
        boolean reclaimsSpace,
        boolean isFull,
        long snapshotBytes,
        long buildBytes,
        boolean deletesBuild,
        long growthBytes,
        long deletionBytes,
        long replicationBytes,
        Participation participation) {
    /** A node reduces its part only while a majority of other voters has space, because a full group must delete. */
    public enum Participation {
        NORMAL,
        /** The node hands over the primary role, and a failover prefers other nodes. */
        REPLICA_ONLY,
        /** The node accepts no entries, so that its tables can still be flushed. */
        SUSPENDED
    }
}

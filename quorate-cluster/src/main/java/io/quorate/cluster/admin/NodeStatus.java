package io.quorate.cluster.admin;

import io.quorate.platform.HostLoad;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node reports about itself.
 *
 * @param group the group to which the node's data belongs
 * @param groupId null until the node has created or joined its group
 * @param drained whether an operator is about to stop the node, so that reads and the primary role avoid it
 * @param primary the primary that this node follows, or the node itself
 * @param groupVersion null on a node of release 0.1.0
 * @param applyLagSeconds the age of the oldest committed entry that is not applied
 * @param members empty until the node has created or joined its group
 * @param pendingMembers the members without which a recovered or restored group accepts no writes; null on a node of
 *     release 0.2.0
 * @param alerts conditions that only this node knows of, such as a verification mismatch
 * @param generation see {@link GenerationReport#namedGeneration}
 * @param health null on a node of release 0.2.0
 * @param dataState null on a node of release 0.3.0
 */
public record NodeStatus(
        String id,
        String group,
        @Nullable String groupId,
        Role role,
        State state,
        Trust trust,
        boolean drained,
        long epoch,
        @Nullable String primary,
        long logIndex,
        long commitIndex,
        long appliedIndex,
        long schemaVersion,
        @Nullable Versions groupVersion,
        double applyLagSeconds,

        List<GroupMember> members,
        @Nullable List<String> pendingMembers,
        List<Alert> alerts,
        Resources resources,
        Traffic traffic,
        @Nullable String generation,
        @Nullable Health health,
        @Nullable DataState dataState) {
    /** The epochs of a restored or recovered group start at a multiple of this one. */
    private static final long FIRST_RESTORED_EPOCH = 1_000_000;

    public enum Role {
        PRIMARY,
        REPLICA
    }

    public enum State {
        /** The data directory belongs to no group yet. */
        EMPTY,
        /** A primary that accepts writes, unless its group has pending members. */
        RUNNING,
        /** A primary that takes over or hands over its role, and accepts no writes meanwhile. */
        PROMOTING,
        /** A replica that follows a primary and serves reads. */
        STREAMING,
        /** Like {@code STREAMING}, with more than a second of apply lag. */
        LAGGING,
        /** A replica that follows a primary and serves no reads yet. */
        RECOVERING,
        /** A replica that has no contact with a primary. */
        NO_PRIMARY
    }

    /** Whether the node's disk is known to hold everything that it acknowledged. */
    public enum Trust {
        VERIFIED,
        UNVERIFIED,
        STALE
    }

    /** {@code command} shows the details of the condition. */
    public record Alert(String description, @Nullable String command) {}

    /** The group version that the node has applied, and the newest one that its release supports. */
    public record Versions(int applied, int supported) {}

    /**
     * The resources of the node and its host.
     *
     * @param diskAlmostFull whether less than the reserve is free, so that the node allows no growth
     * @param logStalled whether an fsync of the log hangs, so that the node acknowledges no writes
     * @param tablesStalled whether a read of the tables' disk hangs, so that routers avoid the node
     * @param hostLoad null if the node cannot measure it
     */
    public record Resources(
            long diskFreeBytes,
            long diskTotalBytes,
            boolean diskAlmostFull,
            boolean logStalled,
            boolean tablesStalled,
            Instant certificateExpiry,
            @Nullable HostLoad hostLoad) {}

    /**
     * The result of the node's comparison with its peers.
     *
     * @param slowResource {@code processor}, {@code disk_reads} or {@code log_syncs}; null unless the node is slow
     * @param recentlySlow whether the node is slow or has been so recently, and should not become the primary
     * @param divertsReads whether reads should go to other replicas
     */
    public record Health(@Nullable String slowResource, boolean recentlySlow, boolean divertsReads) {}

    /**
     * What the indexes do not say about the node's data.
     *
     * @param logEpoch the epoch of the entry at {@code logIndex}
     * @param appliedEpoch the epoch of an applied entry if it is above {@code logEpoch}, and otherwise 0
     * @param awaitingSnapshot whether entries are missing between the tables and the log
     */
    public record DataState(long logEpoch, long appliedEpoch, boolean awaitingSnapshot) {}

    /** Rates and latencies of the most recent sampling interval; a latency is null if there was no request. */
    public record Traffic(
            double writesPerSecond,
            double readsPerSecond,
            @Nullable Double writeP99Millis,
            @Nullable Double readP99Millis) {}

    /** Returns whether the node is the primary, or follows it and serves reads. */
    public boolean isServing() {
        return state == State.RUNNING || state == State.STREAMING || state == State.LAGGING;
    }

    /** Returns whether the node is a replica to which a load balancer should send reads. */
    public boolean acceptsRoutedReads() {
        return state == State.STREAMING && !drained && (health == null || !health.divertsReads());
    }

    /** Returns the epoch of the last log entry. A node of release 0.3.0 reports only an upper bound. */
    public long getLogEpoch() {
        return dataState == null ? epoch : dataState.logEpoch();
    }

    public boolean wasRecentlySlow() {
        return health != null && health.recentlySlow();
    }

    public boolean hasStalledLog() {
        return resources.logStalled();
    }

    public boolean hasStalledTables() {
        return resources.tablesStalled();
    }

    /** Returns whether the node is verified, serves and does not lag. */
    public boolean hasCaughtUp() {
        return isServing() && state != State.LAGGING && trust == Trust.VERIFIED;
    }

    /** Returns whether the group has yet to reach the newest version that this node supports. */
    public boolean isUpgradePending() {
        return groupVersion != null && groupVersion.applied() < groupVersion.supported();
    }

    public List<String> listPendingMembers() {
        return pendingMembers == null ? List.of() : pendingMembers;
    }

    public boolean isWritable() {
        return state == State.RUNNING;
    }

    /** Returns a number that is 0 for the epochs of a new group, and higher after each restore or recovery. */
    public static long computeEpochRange(long epoch) {
        return epoch / FIRST_RESTORED_EPOCH;
    }

    /** Returns a value that changes with each restore or recovery of the group, and is null before the first. */
    public @Nullable String getRestoreId() {
        return computeRestoreId(epoch, groupId);
    }

    public static @Nullable String computeRestoreId(long epoch, @Nullable String groupId) {
        return epoch < FIRST_RESTORED_EPOCH ? null : groupId;
    }

    public static String formatGroupId(long groupId) {
        return HexFormat.of().toHexDigits(groupId);
    }
}

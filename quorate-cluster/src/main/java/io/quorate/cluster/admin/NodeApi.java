package io.quorate.cluster.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin API of a node. An operation that needs the primary fails with {@code NOT_PRIMARY} on a replica. */
public final class NodeApi {
    /** Answered from memory by any node, whether or not its group has a majority. */
    public static final Endpoint<Empty, NodeStatus> STATUS = Endpoint.ofQuery("status", Empty.class, NodeStatus.class);

    public static final Endpoint<Empty, EventList> EVENTS = Endpoint.ofQuery("events", Empty.class, EventList.class);

    public static final Endpoint<Empty, WritePhases> WRITE_PHASES =
            Endpoint.ofQuery("write-phases", Empty.class, WritePhases.class);

    /** Sent to one member of a new group, which contacts the others. */
    public static final Endpoint<CreateGroupRequest, Empty> CREATE_GROUP =
            Endpoint.ofCommand("group/create", CreateGroupRequest.class, Empty.class);

    /** Sent to any reachable node; returns once a primary serves. */
    public static final Endpoint<FailoverRequest, PromotionResult> FAILOVER =
            Endpoint.ofCommand("failover", FailoverRequest.class, PromotionResult.class);

    /** Sent to the primary; returns once its successor serves. */
    public static final Endpoint<SwitchoverRequest, PromotionResult> SWITCHOVER =
            Endpoint.ofCommand("switchover", SwitchoverRequest.class, PromotionResult.class);

    /** Sets or clears the durable drain marker of the node that receives it. */
    public static final Endpoint<DrainRequest, Empty> DRAIN =
            Endpoint.ofCommand("drain", DrainRequest.class, Empty.class);

    public static final Endpoint<Empty, Empty> TRUST_DISK = Endpoint.ofCommand("trust-disk", Empty.class, Empty.class);

    public static final Endpoint<DelayApplyRequest, Empty> DELAY_APPLY =
            Endpoint.ofCommand("fault/delay-apply", DelayApplyRequest.class, Empty.class);

    public static final Endpoint<StallTableFilesRequest, Empty> STALL_TABLE_FILES =
            Endpoint.ofCommand("fault/stall-table-files", StallTableFilesRequest.class, Empty.class);

    public static final Endpoint<BlockPeersRequest, Empty> BLOCK_PEERS =
            Endpoint.ofCommand("fault/block-peers", BlockPeersRequest.class, Empty.class);

    public static final Endpoint<Empty, ResetResult> RESET_ROUTER_CONNECTIONS =
            Endpoint.ofCommand("fault/reset-router-connections", Empty.class, ResetResult.class);

    public static final Endpoint<LimitDiskRequest, Empty> LIMIT_DISK =
            Endpoint.ofCommand("fault/limit-disk", LimitDiskRequest.class, Empty.class);

    private NodeApi() {}

    /**
     * Limits the disk space that the node's migrations see; a negative value means that the log's reserve is in use.
     */
    public record LimitDiskRequest(long availableBytes) {}

    /** The writes that a node has traced since its start. {@code instanceId} changes with each start. */
    public record WritePhases(long instanceId, WritePhaseHistogram histogram) {}

    public record ResetResult(int connectionCount) {}

    public record EventList(List<GroupEvent> events) {}

    public record CreateGroupRequest(List<GroupMember> members) {}

    public record FailoverRequest(long timeoutMillis) {}

    /** Refused if {@code from} is not the primary. Without {@code to}, the primary chooses its successor. */
    public record SwitchoverRequest(
            @Nullable String from, @Nullable String to, long timeoutMillis) {}

    public record PromotionResult(String primary, long epoch) {}

    public record DrainRequest(boolean drained) {}

    /** Messages below {@code minMessageBytes} still pass. An empty {@code peers} clears the fault. */
    public record BlockPeersRequest(List<String> peers, int minMessageBytes) {}

    public static final Endpoint<LimitRetentionRequest, Empty> LIMIT_RETENTION =
            Endpoint.ofCommand("fault/limit-retention", LimitRetentionRequest.class, Empty.class);

    public record LimitRetentionRequest(long bytes) {}

    /** Stops flushes and compactions, or slows them if {@code intermittent}. A duration of 0 clears the fault. */
    public record StallTableFilesRequest(long durationMillis, boolean intermittent) {}

    /** A {@code delayMillis} of 0 clears the delay. */
    public record DelayApplyRequest(long delayMillis) {}
}

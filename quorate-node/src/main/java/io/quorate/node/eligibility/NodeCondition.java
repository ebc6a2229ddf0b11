package io.quorate.node.eligibility;

import io.quorate.commit.CommitService;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@link NodeEligibility#evaluate}.
 *
 * @param flags the masks of the {@link ConditionFlag}s that are set
 * @param closedEpoch the epoch in which this node, as the primary, committed the choice of another node's copy
 * @param exclusionReason why the replication protocol excludes the node from its group
 * @param quarantineReason the damage for which the node is quarantined
 */
public record NodeCondition(
        int flags,
        RoleState roleState,
        long closedEpoch,
        @Nullable String exclusionReason,
        @Nullable String quarantineReason) {
    /** Permits nothing, so that a component which starts before the markers are read cannot expose damaged tables. */
    public static final NodeCondition INITIAL = new NodeCondition(
            ConditionFlag.MARKERS_UNREAD.getMask() | ConditionFlag.NOT_CAUGHT_UP.getMask(),
            new RoleState(Role.REPLICA, 0, null),
            CommitService.NO_EPOCH,
            null,
            null);

    public boolean hasFlag(ConditionFlag flag) {
        return (flags & flag.getMask()) != 0;
    }

    public boolean isEpochClosed(long epoch) {
        return epoch != CommitService.NO_EPOCH && epoch == closedEpoch;
    }

    public NodeCondition withFlag(ConditionFlag flag, boolean isSet) {
        return withFlags(flag.getMask(), flag.getMaskIf(isSet));
    }

    /** Replaces the flags in {@code mask} with those in {@code values}. */
    public NodeCondition withFlags(int mask, int values) {
        return new NodeCondition(
                (flags & ~mask) | (values & mask), roleState, closedEpoch, exclusionReason, quarantineReason);
    }

    public NodeCondition withRoleState(RoleState state) {
        return new NodeCondition(flags, state, closedEpoch, exclusionReason, quarantineReason);
    }

    public NodeCondition withClosedEpoch(long epoch) {
        return new NodeCondition(flags, roleState, epoch, exclusionReason, quarantineReason);
    }

    public NodeCondition withExclusionReason(@Nullable String reason) {
        return new NodeCondition(flags, roleState, closedEpoch, reason, quarantineReason);
    }

    public NodeCondition withQuarantineReason(@Nullable String reason) {
        return new NodeCondition(flags, roleState, closedEpoch, exclusionReason, reason);
    }
}

package io.quorate.replication;

import org.jspecify.annotations.Nullable;

/**
 * What the operator has decided about the identities that recoveries and restores have given to a group.
 *
 * @param namedGroupId the only identity that an empty node joins, or {@link DurableState#NO_GROUP} if none is named.
 *     While one is named, the epoch of another identity retires no node.
 * @param refusedGroupId the identity to which {@code refusal} applies, so that a recovery ends the refusal
 * @param refusal why the node must have no role, serve no reads and exchange no message. Unlike a retirement, it
 *     changes nothing on disk.
 */
public record GroupSelection(
        long namedGroupId, long refusedGroupId, @Nullable String refusal) {
    public static final GroupSelection NONE = new GroupSelection(DurableState.NO_GROUP, DurableState.NO_GROUP, null);

    public boolean isNamed() {
        return namedGroupId != DurableState.NO_GROUP;
    }

    public boolean allowsJoining(long groupId) {
        return !isNamed() || groupId == namedGroupId;
    }

    public @Nullable String findRefusal(long groupId) {
        return groupId == refusedGroupId ? refusal : null;
    }
}

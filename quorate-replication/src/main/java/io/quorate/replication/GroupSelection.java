package io.quorate.replication;

import org.jspecify.annotations.Nullable;

/**
 * What the operator has decided about the identities that recoveries and restores have given to a group.
 *
 * @param namedGroupId the only identity that an empty node joins, or {@link DurableState#NO_GROUP} if none is named.
 *     While one is named, the epoch of another identity retires no node.
 * @param namedNumber the counter of the generation of {@code namedGroupId}, or 0
 * @param fileGroupId the identity that this node's own cluster file names, or {@link DurableState#NO_GROUP}
 * @param fileNumber the counter of the generation of {@code fileGroupId}, or 0
 * @param refusedGroupId the identity to which {@code refusal} applies, so that a recovery ends the refusal
 * @param refusal why the node must have no role, serve no reads and take part in no decision. Unlike a retirement, it
 *     changes nothing on disk.
 */
public record GroupSelection(
        long namedGroupId,
        long namedNumber,
        long fileGroupId,
        long fileNumber,
        long refusedGroupId,
        @Nullable String refusal) {
    public static final GroupSelection NONE =
            new GroupSelection(DurableState.NO_GROUP, 0, DurableState.NO_GROUP, 0, DurableState.NO_GROUP, null);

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

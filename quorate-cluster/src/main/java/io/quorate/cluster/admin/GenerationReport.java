package io.quorate.cluster.admin;

import io.quorate.cluster.GenerationId;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which data of a group a node holds, and which one it was told to use.
 *
 * @param groupId null if the node is empty
 * @param namedGeneration what the node's cluster file names, or a later recovery from that node
 */
public record GenerationReport(
        String nodeId,
        @Nullable String groupId,
        long epoch,
        Set<String> memberIds,
        @Nullable GenerationId namedGeneration) {
    public static GenerationReport fromStatus(NodeStatus status) {
        return new GenerationReport(
                status.id(),
                status.groupId(),
                status.epoch(),
                status.members().stream().map(GroupMember::id).collect(Collectors.toSet()),
                status.generation() == null ? null : GenerationId.parse(status.generation()));
    }

    /** A node takes the group id before it receives the membership and the data. */
    boolean hasData() {
        return groupId != null && !memberIds.isEmpty();
    }
}

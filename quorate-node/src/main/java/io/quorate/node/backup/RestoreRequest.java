package io.quorate.node.backup;

import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * The parameters of {@code quorate backup restore}.
 *
 * @param node the stopped, empty node whose data directory is filled
 * @param otherMembers the pending members of the restored group
 * @param allowOtherGroup whether the backup may be of a group or cluster other than that of {@code node}
 */
public record RestoreRequest(
        Path directory,
        NodeConfig node,
        UUID clusterId,
        MemoryProfile profile,
        List<GroupMember> otherMembers,
        boolean allowOtherGroup) {}

package io.quorate.cluster.admin;

import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;

/**
 * One node in the replicated membership of a group.
 *
 * @param voter false while the node catches up before a membership change
 * @param drained whether an operator is about to stop the node, so that reads and the primary role avoid it
 */
public record GroupMember(
        String id,
        String zone,
        Address peerAddress,
        Address sqlAddress,
        Address httpAddress,
        boolean voter,
        boolean drained) {
    public static GroupMember fromConfig(NodeConfig node) {
        return new GroupMember(
                node.id(), node.zone(), node.peerAddress(), node.sqlAddress(), node.httpAddress(), true, false);
    }
}

package io.quorate.cluster.admin;

import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;

/**
 * One node in the replicated membership of a group.
 *
 * @param voter false while the node catches up before a membership change
 */
public record GroupMember(
        String id, String zone, Address peerAddress, Address sqlAddress, Address httpAddress, boolean voter) {
    private static final String DESCRIPTOR_VERSION = "1";

    public static GroupMember fromConfig(NodeConfig node) {
        return new GroupMember(node.id(), node.zone(), node.peerAddress(), node.sqlAddress(), node.httpAddress(), true);
    }

    /** The inverse of {@link #encodeDescriptor}. */
    public static GroupMember decodeDescriptor(String id, String descriptor, boolean voter) {
        String[] fields = descriptor.split(" ", -1);
        if (!fields[0].equals(DESCRIPTOR_VERSION)) {
            throw new IllegalArgumentException(
                    "cannot decode the descriptor of node %s: format version=%s, supported version=%s; run a newer release"
                            .formatted(id, fields[0], DESCRIPTOR_VERSION));
        }
        if (fields.length != 5) {
            throw new IllegalArgumentException(
                    "cannot decode descriptor '%s' of node %s, expected a version, a zone and three addresses"
                            .formatted(descriptor, id));
        }
        return new GroupMember(
                id, fields[1], Address.parse(fields[2]), Address.parse(fields[3]), Address.parse(fields[4]), voter);
    }

    /** Returns the zone and addresses as the opaque text that the replication protocol stores for each member. */
    public String encodeDescriptor() {
        return String.join(
                " ", DESCRIPTOR_VERSION, zone, peerAddress.toString(), sqlAddress.toString(), httpAddress.toString());
    }
}

package io.quorate.router;

import java.net.InetSocketAddress;

/**
 * A node to which sessions can attach.
 *
 * @param epoch the epoch in which the node is primary, or 0 for a replica
 */
record Route(String nodeId, String zone, InetSocketAddress address, long epoch) {
    boolean isPrimary() {
        return epoch != 0;
    }
}

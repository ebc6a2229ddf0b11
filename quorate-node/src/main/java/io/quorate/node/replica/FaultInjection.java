package io.quorate.node.replica;

import io.quorate.replication.NodeId;
import java.time.Duration;
import java.util.Set;

/** The faults that {@code quorate fault} injects into a node started with {@code --enable-fault-injection}. */
public interface FaultInjection {
    /** Applies each entry {@code delay} after its commit while this node is a replica. Zero clears the fault. */
    void setApplyDelay(Duration delay);

    /**
     * Discards the bulk transfers of {@code peers} and their messages of at least {@code minMessageBytes}, and leaves
     * the replication connections open. An empty set clears the fault.
     */
    void setBlockedPeers(Set<NodeId> peers, int minMessageBytes);
}

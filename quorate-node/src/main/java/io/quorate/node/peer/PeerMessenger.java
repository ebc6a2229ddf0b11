package io.quorate.node.peer;

import io.quorate.replication.NodeId;
import java.util.function.BiConsumer;

/** Exchanges application messages, such as migration reports, with the other nodes of the group. Thread-safe. */
public interface PeerMessenger {
    /** Never blocks. The message is lost if {@code recipient} is unreachable or does not keep up. */
    void sendMessage(NodeId recipient, byte[] message);

    /** Sets the one receiver. It gets the authenticated sender, runs on the replication thread and must not block. */
    void setMessageHandler(BiConsumer<NodeId, byte[]> handler);
}

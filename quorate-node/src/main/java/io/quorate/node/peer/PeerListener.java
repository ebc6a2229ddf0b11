package io.quorate.node.peer;

import io.quorate.replication.NodeId;
import io.quorate.replication.message.Envelope;

/** Receives the events of a {@link PeerTransport} on the event loop, never from within a call to the transport. */
public interface PeerListener {
    void onMessage(NodeId sender, Envelope envelope);

    /** Messages now take another connection, and earlier ones may have been lost. */
    void onPeerConnected(NodeId peer);

    /** Part of a large message has been sent to or received from {@code peer}. */
    void onTransferProgress(NodeId peer);

    /** There is no connection to {@code peer}, and its host has refused a new one. */
    void onPeerDown(NodeId peer);
}

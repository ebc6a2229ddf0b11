package io.quorate.replication.message;

import io.quorate.replication.NodeId;

/** Sends messages to peers. It may lose, duplicate or reorder them, and never blocks or calls into the protocol. */
@FunctionalInterface
public interface Transport {
    void send(NodeId recipient, Envelope envelope);
}

package io.quorate.replication.protocol;

import io.quorate.replication.NodeId;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;

/**
 * The behavior of a node in one role and one epoch. Both inputs return the handler for the next input.
 *
 * <p>Transitions: replica to candidate on a nomination; candidate to primary on a sufficient set of promises;
 * candidate to candidate after it has copied a tail; any role to replica on a higher epoch or a failure.
 */
sealed interface RoleHandler permits ReplicaRole, CandidateRole, PrimaryRole {
    /** Handles a message of the node's group. Messages from and to a primary are of the node's epoch. */
    RoleHandler onMessage(NodeId sender, Envelope envelope);

    RoleHandler poll();

    /** Postpones the timeout for {@code peer}'s silence. */
    default void onTransferProgress(NodeId peer) {}

    /** Returns the time of the next timer that must not wait for a heartbeat interval. */
    long getDeadlineMillis();

    RoleState getState();

    /** Returns the reason for the current {@link #getState}. */
    String getCause();
}

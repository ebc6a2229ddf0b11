package io.quorate.mysql.relay;

import io.quorate.mysql.Packet;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.schema.ServerProperties;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message between a router and a node. The router logs in to the node's SQL port as {@link #ROUTER_USER}, with the
 * node's id as the database. It then opens streams on that connection, and starts each with {@link Watch} or {@link
 * Attach}. A MySQL error packet from the node ends the client's session; any other end of a stream lets the router
 * attach the session again.
 */
public sealed interface RelayMessage {
    String ROUTER_USER = "quorate_router";

    /** A message can carry a client's largest packet, or its largest streamed parameters, and more. */
    int MAX_BYTES = 2 * ServerProperties.MAX_PACKET_BYTES;

    /** Asks for a {@link NodeState} now, after each change of role, and periodically. */
    record Watch() implements RelayMessage {}

    /**
     * What a router needs to choose a node.
     *
     * @param writableEpoch the epoch in which the node accepts writes, or 0
     * @param members the descriptor of each member of the group, by node id
     * @param identity null from a node of release 0.2.0
     * @param isBusy whether the node asks routers to send its requests in batches; never set without {@code identity}
     */
    record NodeState(
            long writableEpoch,
            boolean servingReads,
            long appliedIndex,
            long applyLagMillis,
            Map<String, String> members,
            @Nullable NodeIdentity identity,
            boolean isBusy)
            implements RelayMessage {
        public static final Duration INTERVAL = Duration.ofMillis(100);
    }

    /**
     * Identifies the data of a group.
     *
     * @param id the group id of one generation; null on an empty node, or if the router does not know it
     */
    record GroupIdentity(String name, @Nullable String id) {
        /** Returns whether a router that asks for this group may use a node that holds {@code held}. */
        public boolean acceptsGroup(GroupIdentity held) {
            return name.equals(held.name) && (id == null || id.equals(held.id));
        }
    }

    /** What a node holds. {@code namedGeneration} is the one that it was told to use, in the text form of the cluster file. */
    record NodeIdentity(
            GroupIdentity group, long epoch, @Nullable String namedGeneration) {}

    /**
     * Opens or continues a client's session. The node answers {@link Attached} or {@link Refusal}.
     *
     * @param generation grows with each attachment of the session, so that a delayed one cannot replace a later one
     * @param epoch the only epoch in which this stream may run statements, or {@link #READ_ONLY}
     * @param proof checked at each attachment, so that a revoked password ends the session on every node
     * @param idleMillis for how long the client has had no command, which counts toward its wait_timeout
     * @param group the data that the node must hold; null from a router of release 0.2.0
     */
    record Attach(
            long sessionId,
            int generation,
            long epoch,
            Login login,
            PasswordProof proof,
            SessionState state,
            long idleMillis,
            @Nullable GroupIdentity group)
            implements RelayMessage {
        public static final long READ_ONLY = 0;

        public Attach(
                long sessionId, int generation, long epoch, Login login, PasswordProof proof, SessionState state) {
            this(sessionId, generation, epoch, login, proof, state, 0, null);
        }

        /**
         * Returns whether the attachment only lets the node apply KILL, wait_timeout and revoked passwords. It takes no
         * request; the router attaches again for that.
         */
        public boolean isIdle() {
            return idleMillis > 0 && !state.holdsResources();
        }

        /** Returns a copy to keep after the restoration, without the entries of the state, which can be large. */
        public Attach withoutEntries() {
            SessionState summary = new SessionState(
                    state.inTransaction(),
                    state.holdsResources(),
                    state.lastInsertId(),
                    state.observedIndex(),
                    Map.of());
            return new Attach(sessionId, generation, epoch, login, proof, summary, idleMillis, group);
        }
    }

    record Attached(String certificateSignature, SessionState update) implements RelayMessage {}

    /** Says that the client has disconnected, so that the node need not keep the session's named locks. */
    record Detach() implements RelayMessage {}

    /**
     * Runs one command, or one statement of a multi-statement query.
     *
     * @param sequence identifies the statement's commit; {@code sequence - 1} identifies an implicit commit before it
     * @param retryAfterIndex {@link #FIRST_ATTEMPT}, or a log index that was committed before the first attempt
     * @param statementOffset 0, or the {@link Response#nextStatementOffset} of the previous statement
     * @param command has an empty payload when it continues the previous command of this stream
     * @param executable false to fail the statement, instead of running it, unless an earlier attempt committed it
     */
    record Request(long sequence, long retryAfterIndex, int statementOffset, Packet command, boolean executable)
            implements RelayMessage {
        public static final long FIRST_ATTEMPT = -1;
        public static final long SEQUENCE_STEP = 2;

        public Request(long sequence, long retryAfterIndex, int statementOffset, Packet command) {
            this(sequence, retryAfterIndex, statementOffset, command, true);
        }
    }

    /**
     * Says that a repeated request starts to compute, or to wait for a lock, a commit or another event. The node has sent
     * the former before it computes, so the router has it even if the request kills the node.
     */
    record Activity(boolean computing) implements RelayMessage {}

    /** Bytes for the client, which precede the rest of a large response. An empty part says that the statement uses much memory. */
    record ResponsePart(byte[] packets) implements RelayMessage {}

    /**
     * Ends a request, also for a command to which the client expects no response.
     *
     * @param nextStatementOffset where the next statement of the query starts, or 0 if the command is complete
     */
    record Response(SessionState update, int nextStatementOffset, int nextSequenceId, byte[] packets)
            implements RelayMessage {}

    /** Says that this node cannot serve the session now, and that this attempt had no effect. */
    record Refusal(String reason) implements RelayMessage {}
}

package io.quorate.router;

import static java.util.Objects.requireNonNullElse;

import io.quorate.base.Deadline;
import io.quorate.base.SqlException;
import io.quorate.mysql.Command;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.ServerStatus;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.RelayMessage.Request;
import io.quorate.mysql.server.MemoryPool;
import io.quorate.mysql.statement.StatementScanner;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A command, or one statement of a query, from its arrival until its response; it spans all attempts. */
final class PendingRequest {
    /** A response reaches the client only when it is complete or exceeds this size, so that it can be retried. */
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    /** Stops a statement that ends every connection on which it runs. */
    private static final int MAX_ATTEMPTS = 100;

    /** The attempts after {@link #MAX_ATTEMPTS}, which only look up the outcome. */
    private static final int MAX_LOOKUP_ATTEMPTS = 10;

    /** The routing tables, one in each 100 ms, for which a KILL waits until its target has a node. */
    private static final int MAX_KILL_DELAYS = 30;

    /** The time in which the routing table shows whether a node has died, or has only lost a connection. */
    private static final Duration REACHABILITY_DELAY = RelayMessage.NodeState.INTERVAL.multipliedBy(3);

    private static final int HIGH_MEMORY_USAGE_BYTES = 1 << 20;
    private static final byte[] EMPTY = new byte[0];

    private final MemoryPool responseMemory;
    private final Packet command;
    private final int statementOffset;
    private final long sequence;
    private long indexBeforeFirstAttempt;
    private int attemptCount;
    private int refusedAttemptCount;
    private int killDelayCount;
    private byte[] bufferedResponse = EMPTY;
    private boolean streaming;
    private boolean running;
    private boolean computing;
    private @Nullable Deadline earliestAttempt;
    private boolean highMemoryUsage;
    private @Nullable ReplayLimit replayLimit;

    PendingRequest(Packet command, int statementOffset, long sequence, MemoryPool responseMemory) {
        this.responseMemory = responseMemory;
        this.command = command;
        this.statementOffset = statementOffset;
        this.sequence = sequence;
    }

    PendingRequest createContinuation(RelayMessage.Response response, long nextSequence) {
        return new PendingRequest(
                new Packet(command.payload(), response.nextSequenceId()),
                response.nextStatementOffset(),
                nextSequence,
                responseMemory);
    }

    /** Returns the message of the next attempt. A node keeps the text of a query between its statements. */
    Request startAttempt(RoutingTable table, boolean isNewConnection) {
        boolean executable = attemptCount < MAX_ATTEMPTS
                && (replayLimit == null || !replayLimit.isExceeded(table.reachableNodeIds()::contains));
        running = true;
        computing = false;
        discardBufferedParts();
        boolean isFirst = attemptCount++ == 0;
        if (isFirst) {
            indexBeforeFirstAttempt = table.committedIndex();
        }
        Packet sent = statementOffset == 0 || isNewConnection ? command : new Packet(EMPTY, command.nextSequenceId());
        return new Request(
                sequence, isFirst ? Request.FIRST_ATTEMPT : indexBeforeFirstAttempt, statementOffset, sent, executable);
    }

    void recordActivity(boolean isComputing) {
        computing = isComputing;
    }

    /** Returns whether the next attempt must wait, because the last one may have killed its node. */
    boolean isAwaitingReachability() {
        return earliestAttempt != null && !earliestAttempt.isExpired();
    }

    void recordRefusal() {
        refusedAttemptCount++;
        running = false;
    }

    /** Ends any running attempt. {@code table} may not show yet that the node has {@code disconnected}. */
    void recordNodeLoss(String nodeId, boolean disconnected, RoutingTable table) {
        if (running) {
            running = false;
            replayLimit = requireNonNullElse(replayLimit, new ReplayLimit());
            replayLimit.recordLostAttempt(
                    nodeId, disconnected, highMemoryUsage || getSizeBytes() >= HIGH_MEMORY_USAGE_BYTES);
            replayLimit.recordReachability(
                    id -> table.reachableNodeIds().contains(id) && !(disconnected && id.equals(nodeId)));
            if (computing) {
                replayLimit.recordComputation(nodeId);
                earliestAttempt = Deadline.after(REACHABILITY_DELAY);
            }
        }
    }

    boolean canRetry() {
        return !streaming && attemptCount < MAX_ATTEMPTS + MAX_LOOKUP_ATTEMPTS;
    }

    boolean isStreaming() {
        return streaming;
    }

    int getSizeBytes() {
        return command.payload().length;
    }

    OptionalLong findKillTarget() {
        return command.getType() == Command.QUERY
                ? StatementScanner.findKillTarget(command.payload(), Math.max(statementOffset, 1))
                : OptionalLong.empty();
    }

    /** Returns whether the command runs a statement, unlike COM_PING or COM_STMT_CLOSE. */
    boolean runsStatement() {
        return command.getType() == Command.QUERY || command.getType() == Command.STMT_EXECUTE;
    }

    /** Returns whether this KILL may wait once more for its target. */
    boolean tryDelayKill() {
        return killDelayCount++ < MAX_KILL_DELAYS;
    }

    /** Takes a leading part of the response, and returns the packets to forward now. */
    byte[] addResponsePart(byte[] packets) {
        highMemoryUsage |= packets.length == 0;
        byte[] received = prependBufferedParts(packets);
        discardBufferedParts();
        streaming = streaming
                || (received.length > 0 && isBinlogDump())
                || received.length > MAX_BUFFERED_BYTES
                || !responseMemory.tryReserveMemory(received.length);
        bufferedResponse = streaming ? EMPTY : received;
        return streaming ? received : EMPTY;
    }

    boolean isBinlogDump() {
        return Command.isBinlogDump(command.getType());
    }

    void discardBufferedParts() {
        responseMemory.releaseMemory(bufferedResponse.length);
        bufferedResponse = EMPTY;
    }

    byte[] prependBufferedParts(byte[] packets) {
        return bufferedResponse.length == 0
                ? packets
                : ByteBuffer.allocate(bufferedResponse.length + packets.length)
                        .put(bufferedResponse)
                        .put(packets)
                        .array();
    }

    /** Returns whether the session stays consistent if no node sees this command, unlike one that binds parameters. */
    boolean canBeDropped() {
        return switch (command.getType()) {
            case Command.QUERY, Command.STMT_PREPARE ->
                !StatementScanner.hasSessionReset(command.payload(), Math.max(statementOffset, 1));
            case Command.PING -> true;
            default -> false;
        };
    }

    boolean onlyDisablesAutocommit() {
        return command.getType() == Command.QUERY
                && statementOffset == 0
                && StatementScanner.isAutocommitOff(command.payload(), 1);
    }

    /** Returns whether an attempt ended without an answer. */
    boolean hasUnknownOutcome() {
        return attemptCount > refusedAttemptCount;
    }

    /** Returns an OK packet whose status has autocommit off and a transaction, so that no driver omits its COMMIT. */
    byte[] encodeAutocommitOff() {
        PacketWriter out = new PacketWriter().setSequenceId(command.nextSequenceId());
        Responses.writeOk(out, new Responses.Status(ServerStatus.IN_TRANSACTION, 0), 0, 0, "");
        return out.drainBytes();
    }

    byte[] encodeError(SqlException error) {
        PacketWriter out = new PacketWriter().setSequenceId(command.nextSequenceId());
        Responses.writeError(out, error);
        return out.drainBytes();
    }
}

package io.quorate.replication.message;

import io.quorate.replication.LogBase;
import io.quorate.replication.LogEntry;
import io.quorate.replication.LogPosition;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A protocol message. A {@code token} is a random number that ties a reply to one request of one process run. */
public sealed interface Message {
    /** A message that only the primary of the envelope's epoch sends. */
    sealed interface FromPrimary extends Message {}

    /**
     * Carries the entries after {@code previous}, or none. A new {@code round} is answered without waiting for fsync.
     */
    record Append(long round, LogPosition previous, List<LogEntry> entries, long commitIndex) implements FromPrimary {}

    /** Restarts the log of a replica that needs trimmed entries at the committed position {@code base}. */
    record ResetLog(LogBase base, List<NodeId> snapshotSources) implements FromPrimary {}

    /** Tells the process run {@code nonce} that it has lost state that the primary recorded. */
    record MarkStale(long nonce) implements FromPrimary {}

    /** Announces that the primary may soon pause for longer than usual, so that its silence is tolerated for longer. */
    record PauseWarning() implements FromPrimary {}

    /** Carries a commit index that was confirmed after the process run {@code nonce} started. */
    record ReadBarrier(long nonce, long index) implements FromPrimary {}

    /**
     * A replica's state.
     *
     * @param round the highest round received in this epoch
     * @param durableIndex the log is fsynced and equal to the primary's up to this index
     * @param mismatchHint if an append did not continue the log, the last position that the two logs may share
     */
    record AppendReply(
            long round,
            long durableIndex,
            @Nullable LogPosition mismatchHint,
            boolean needsReadBarrier,
            NodeReport report)
            implements Message {}

    /**
     * Asks whether the recipient has lost the primary. Changes no epoch. With the token of a {@link Fence}, it also tells the
     * candidate that the sender's promise awaits its fsync.
     */
    record Probe(long token) implements Message {}

    /** Answers a probe. {@code primaryLost} is false while the sender has a primary or takes part in a promotion. */
    record ProbeReply(long token, boolean primaryLost, NodeReport report) implements Message {}

    /** The primary's additional answer to a probe from a node that is not in its membership. */
    record NotMember() implements Message {}

    /** Asks the recipient to fence the epoch after the envelope's. */
    record Nominate(boolean switchover) implements Message {}

    /** Asks for the promise to reject every epoch below the envelope's, and every other candidate for it. */
    record Fence(long token) implements Message {}

    /** Answers a fence. If {@code promised}, the promise is durable. */
    record FenceReply(long token, boolean promised, NodeReport report) implements Message {}

    /** Asks a fenced node for its entries after {@code hint}, the last position that the two logs may share. */
    record TailRequest(long token, LogPosition hint) implements Message {}

    /** Carries one batch of a fenced node's log. */
    record TailReply(long token, LogPosition previous, List<LogEntry> entries) implements Message {}

    /** Makes an empty node a founding member, if {@code membership} holds its current nonce. */
    record CreateGroup(Membership membership) implements Message {}
}

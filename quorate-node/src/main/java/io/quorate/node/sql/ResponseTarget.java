package io.quorate.node.sql;

import io.netty.channel.ChannelFuture;
import io.quorate.base.SqlException;
import org.jspecify.annotations.Nullable;

/** Where the output of a {@link CommandProcessor} goes: to a client, or to the router that relays it. */
interface ResponseTarget {
    /**
     * The end of the response to one command or statement.
     *
     * @param nextStatementOffset where the next statement of the query starts, or 0 if the command is complete
     * @param error the error that {@code packets} report, if any
     */
    record Completion(
            byte[] packets,
            int nextSequenceId,
            int nextStatementOffset,
            @Nullable SqlException error) {}

    /** Sends leading bytes of a large response, which start inside a packet unless {@code startsPacket}. Thread-safe. */
    ChannelFuture sendPart(byte[] bytes, boolean startsPacket);

    /** Says that the running statement is about to use much memory. Thread-safe. */
    default void reportHighMemoryUsage() {}

    /** Says that the running statement starts to wait, or computes again. Thread-safe. */
    default void reportActivity(boolean computing) {}

    /** Called on the event loop, exactly once for each {@link CommandProcessor#executeCommand}. */
    void completeResponse(Completion completion);
}

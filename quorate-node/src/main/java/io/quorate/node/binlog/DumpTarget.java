package io.quorate.node.binlog;

import io.quorate.base.SqlException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The connection of a client that reads the binary log. Its stream's thread calls these methods. */
public interface DumpTarget {
    boolean isOpen();

    /**
     * Waits until the previous packets have entered the socket and starts to send {@code packets}, or throws {@code
     * SqlException} if it is closed. If {@code mustNotWait} holds during a wait, the unsent bytes go to a temporary file
     * instead, and the next call sends them first.
     */
    void sendPackets(byte[] packets, BooleanSupplier mustNotWait);

    /**
     * Ends the command.
     *
     * @param error null at the end of the log; error 1290 if the client should continue on another node
     */
    void finishStream(int nextSequenceId, @Nullable SqlException error);
}

package io.quorate.mysql.server;

import io.quorate.mysql.Packet;

/** Serves the packets of a {@link ClientConnection}. All methods are called on its event loop and must not block. */
public interface CommandHandler {
    /** Called once, before any command. */
    default void start() {}

    /** Starts a command. The next one follows only after {@link ClientConnection#finishCommand}. */
    void handleCommand(Packet packet);

    /** Releases the session, possibly while a command is running. */
    void close();
}

package io.quorate.mysql.server;

import io.quorate.mysql.Packet;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;

/** Serves one login of a {@link ClientConnection}. All methods are called on its event loop and must not block. */
public interface CommandHandler {
    /** Creates the handler of each login, which is the handshake or a COM_CHANGE_USER. */
    @FunctionalInterface
    interface Factory {
        /**
         * Either throws {@code SqlException}, or arranges one call, now or later, of {@link
         * ClientConnection#acceptLogin} or {@link ClientConnection#closeWithError}.
         */
        CommandHandler startLogin(ClientConnection connection, Login login, PasswordProof proof);
    }

    /** Starts a command. The next one follows only after {@link ClientConnection#finishCommand}. */
    void handleCommand(Packet packet);

    /** Releases the session, possibly while a command is running. */
    void close();
}

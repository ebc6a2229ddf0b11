package io.quorate.mysql.server;

import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;

/** Decides each login of a listener, which is a handshake or a COM_CHANGE_USER. */
@FunctionalInterface
public interface LoginHandler {
    /**
     * Either throws {@code SqlException}, or arranges one call, now or later, of {@link Handshake#acceptLogin} or
     * {@link ClientConnection#closeWithError}. It is called on the connection's event loop and must not block.
     */
    void startLogin(Handshake handshake, Login login, PasswordProof proof);
}

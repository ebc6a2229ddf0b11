package io.quorate.node.sql;

import io.quorate.mysql.Capabilities;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.account.Account;
import io.quorate.schema.Collation;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.Role;
import io.quorate.sql.Session;
import io.quorate.sql.SessionOptions;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;

/** The parts of a node that its SQL connections share. {@code relaySessions} has each session's latest attachment. */
record ListenerContext(
        SqlListener.Backend backend,
        ListenerLimits limits,
        ListenerStatistics statistics,
        OpenLogins openLogins,
        ConcurrentMap<Long, RelaySession> relaySessions) {
    /** Returns the account of {@code login}, or throws error 1045. */
    Account authenticateClient(Login login, PasswordProof proof) {
        Account account = backend.accounts().findAccount(login.user());
        if (account != null && account.getVerifier().verifyProof(proof)) {
            return account;
        }
        if (!backend.replica().isServingReads()) {
            throw new SqlException(
                    ErrorCode.WRITE_REFUSED, "This node cannot check the login until it has caught up with its group");
        }
        throw denyLogin(login);
    }

    SqlException denyLogin(Login login) {
        statistics.countDeniedLogin();
        return new SqlException(
                ErrorCode.ACCESS_DENIED, "Access denied for user '%s'@'%s'".formatted(login.user(), login.host()));
    }

    /** Opens a session in the character set of {@code login}; as in MySQL, an unknown one means the default. */
    Session openSession(Login login, Role role, Executor eventLoop, Runnable closeConnection) {
        boolean foundRows = Capabilities.hasFlag(login.capabilities(), Capabilities.FOUND_ROWS);
        Session session = backend.engine()
                .openSession(new SessionOptions(
                        login.connectionId(), login.user(), login.host(), role, foundRows, eventLoop, closeConnection));
        Collation.findById(login.collationId()).ifPresent(session::setConnectionCollation);
        return session;
    }
}

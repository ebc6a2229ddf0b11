package io.quorate.node.sql;

import io.quorate.base.ErrorCode;
import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.cluster.security.Credentials;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.SessionOptions;
import io.quorate.mysql.Capabilities;
import io.quorate.mysql.auth.Login;
import io.quorate.mysql.auth.PasswordProof;
import io.quorate.mysql.server.ClientConnection;
import io.quorate.mysql.server.ListenerLimits;
import io.quorate.node.account.Authenticator;
import io.quorate.schema.Collation;
import io.quorate.sql.api.Session;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The parts of a node that its SQL connections share.
 *
 * @param relaySessions each session's latest attachment
 * @param killedSessionIds the routers' sessions that this node has recently killed
 */
record ListenerContext(
        SqlListener.Backend backend,
        ListenerLimits limits,
        ListenerStatistics statistics,
        Authenticator authenticator,
        OpenLogins openLogins,
        ConcurrentMap<Long, RelaySession> relaySessions,
        Set<Long> killedSessionIds) {
    private static final int MAX_MYSQL_COLLATION_ID = 323;

    /** Checks a login, and then either runs {@code continuation} or closes {@code connection} with an error. */
    void authenticateClient(
            ClientConnection connection,
            Login login,
            PasswordProof proof,
            boolean isNewSession,
            Consumer<Authenticator.Acceptance> continuation) {
        requireCurrentAccounts(login);
        CompletableFuture<Optional<Authenticator.Acceptance>> outcome;
        try {
            outcome = isNewSession ? authenticator.checkLogin(login, proof) : authenticator.recheckLogin(login, proof);
        } catch (SqlException e) {
            statistics.countDeniedLogin();
            throw e;
        }
        CompletableFuture<Optional<Authenticator.Acceptance>> confirmed =
                outcome.thenCompose(acceptance -> isNewSession && acceptance.isPresent()
                        ? confirmIfMissing(login.database()).thenApply(_ -> acceptance)
                        : CompletableFuture.completedFuture(acceptance));
        connection.continueCommand(confirmed, acceptance -> {
            requireCurrentAccounts(login);
            continuation.accept(acceptance.orElseThrow(() -> denyLogin(login)));
        });
    }

    /**
     * Throws error 1290 on a node that serves no reads, whose accounts may lack a new password or a removal. The internal
     * account comes from the credentials, not from the log.
     */
    private void requireCurrentAccounts(Login login) {
        if (!login.user().equals(Credentials.INTERNAL_USER)) {
            backend.commits().checkAccountsAreCurrent();
        }
    }

    /** A deposed primary lacks the databases that its successor has created, and must not answer error 1049. */
    private CompletableFuture<?> confirmIfMissing(String database) {
        long epoch = backend.commits().getWritableEpoch();
        return epoch == CommitService.NO_EPOCH
                        || database.isEmpty()
                        || backend.store().getCatalog().findDatabase(database) != null
                ? Futures.COMPLETED
                : CommitService.adaptCallback(callback -> backend.commits().confirmQuery(epoch, callback));
    }

    SqlException denyLogin(Login login) {
        statistics.countDeniedLogin();
        return new SqlException(
                ErrorCode.ACCESS_DENIED, "Access denied for user '%s'@'%s'".formatted(login.user(), login.host()));
    }

    /** Opens a session in the character set of {@code login}; one that MySQL does not know means the default, as there. */
    Session openSession(Login login, Role role, Executor eventLoop, Runnable closeConnection) {
        Optional<Collation> collation = Collation.findById(login.collationId());
        if (collation.isEmpty() && login.collationId() > 0 && login.collationId() <= MAX_MYSQL_COLLATION_ID) {
            // The client would encode and escape its text for another character set than the server reads.
            throw SqlException.unsupported("the character set or collation of the connection: collation_id="
                    + login.collationId() + "; connect with utf8mb4");
        }
        boolean foundRows = Capabilities.hasFlag(login.capabilities(), Capabilities.FOUND_ROWS);
        Session session = backend.engine()
                .openSession(new SessionOptions(
                        login.connectionId(), login.user(), login.host(), role, foundRows, eventLoop, closeConnection));
        collation.ifPresent(session::setConnectionCollation);
        if (Capabilities.hasFlag(login.capabilities(), Capabilities.IGNORE_SPACE)) {
            session.enableIgnoreSpace();
        }
        return session;
    }
}

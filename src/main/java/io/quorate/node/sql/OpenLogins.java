package io.quorate.node.sql;

import io.quorate.mysql.server.ClientConnection;
import io.quorate.node.account.Account;
import io.quorate.node.account.AccountRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The authenticated connections of a node, which a step-down or a change of their account closes. Thread-safe. */
final class OpenLogins {
    /** Lets a request that is already in transit get error 1290 instead of a lost connection. */
    private static final Duration STEP_DOWN_IDLE_TIMEOUT = Duration.ofSeconds(1);

    /** {@code account} is the account as it was at the login. */
    record Entry(Account account, boolean relayed) {}

    private final Map<ClientConnection, Entry> entries = new ConcurrentHashMap<>();
    private final AccountRegistry accounts;

    OpenLogins(AccountRegistry accounts) {
        this.accounts = accounts;
    }

    void addLogin(ClientConnection connection, Entry entry) {
        entries.put(connection, entry);
        // The account may have changed since the password was checked.
        closeIfRevoked(connection, entry);
    }

    void removeLogin(ClientConnection connection) {
        entries.remove(connection);
    }

    void closeRevokedLogins() {
        entries.forEach(this::closeIfRevoked);
    }

    /** Makes connection pools reconnect. Routers move their sessions themselves. */
    void closeDirectConnections() {
        entries.forEach((connection, entry) -> {
            if (!entry.relayed()) {
                connection.getExecutor().execute(() -> connection.closeAfterResponse(STEP_DOWN_IDLE_TIMEOUT));
            }
        });
    }

    private void closeIfRevoked(ClientConnection connection, Entry entry) {
        String user = entry.account().user();
        if (!entry.account().equals(accounts.findAccount(user))) {
            // A router attaches the session again, and is then denied.
            connection.close();
        }
    }
}

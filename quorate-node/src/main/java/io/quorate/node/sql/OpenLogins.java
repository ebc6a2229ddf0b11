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
        closeIfRevoked(connection);
    }

    void removeLogin(ClientConnection connection) {
        entries.remove(connection);
    }

    void closeRevokedLogins() {
        entries.keySet().forEach(this::closeIfRevoked);
    }

    /** Makes connection pools reconnect. Routers move their sessions themselves. */
    void closeDirectConnections() {
        entries.forEach((connection, entry) -> {
            if (!entry.relayed()) {
                connection.getExecutor().execute(() -> connection.closeAfterResponse(STEP_DOWN_IDLE_TIMEOUT));
            }
        });
    }

    /** Returns whether the account of {@code connection} has changed since its login. */
    boolean isRevoked(ClientConnection connection) {
        Entry entry = entries.get(connection);
        return entry != null
                && !entry.account().equals(accounts.findAccount(entry.account().user()));
    }

    private void closeIfRevoked(ClientConnection connection) {
        if (isRevoked(connection)) {
            // A router attaches the session again, and is then denied.
            connection.close();
        }
    }
}

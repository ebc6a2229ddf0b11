package io.quorate.router;

import static io.quorate.testing.SqlAssertions.queryLong;

import io.quorate.cluster.Address;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.Future;

/** Connects to the router of a test cluster and changes the primary of its group g1. */
record RouterClient(ClusterFixture cluster) {
    static final String GROUP = "g1";

    enum Promotion {
        KILL,
        PAUSE,
        SWITCHOVER
    }

    static String formatUrl(Address address) {
        return "jdbc:mysql://%s/shop?useServerPrepStmts=true&useLocalSessionState=true&allowMultiQueries=true&socketTimeout=%d"
                .formatted(address, Polling.TIMEOUT.toMillis());
    }

    /** Recreates the database, with a table of counters 0 to 9 that are all zero. */
    void resetDatabase() throws SQLException {
        cluster.executeSql(
                GROUP,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.counters (id INT PRIMARY KEY, value INT NOT NULL DEFAULT 0)",
                "INSERT INTO shop.counters (id) VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)");
    }

    Connection connectTo(Address address) throws SQLException {
        return DriverManager.getConnection(
                formatUrl(address),
                Credentials.ADMIN_USER + "@" + GROUP,
                cluster.getCluster().getCredentials().adminPassword());
    }

    /** Connects to the write address as {@code user}, with the admin password and no database. */
    Connection connectAs(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + cluster.getConfig().getRouter(null).writeAddress(),
                user,
                cluster.getCluster().getCredentials().adminPassword());
    }

    Connection connectForWrites() throws SQLException {
        return connectTo(cluster.getConfig().getRouter(null).writeAddress());
    }

    Connection connectForReads() throws SQLException {
        return connectTo(cluster.getConfig().getRouter(null).readAddress());
    }

    /** Returns once another node is primary and the group is healthy again. */
    void replacePrimary(Promotion promotion) {
        String previous = cluster.waitForPrimary(GROUP);
        LocalProcess process = cluster.getProcess(previous);
        switch (promotion) {
            case KILL -> process.kill();
            case PAUSE -> process.pause();
            case SWITCHOVER -> cluster.runCommand("switchover", GROUP, "--yes").assertExitCode(0);
        }
        Polling.waitUntil(
                "another node is primary", () -> !cluster.waitForPrimary(GROUP).equals(previous));
        if (promotion == Promotion.PAUSE) {
            process.resume();
        }
        cluster.startProcess(previous);
        cluster.waitUntilHealthy(GROUP);
    }

    /** Waits until a session on the primary runs a statement that starts with {@code prefix}, for {@code caller}. */
    void waitForStatement(String prefix, Future<?> caller) {
        Polling.waitUntil("the primary runs " + prefix, () -> {
            if (caller.isDone()) {
                throw new AssertionError("the caller ended early with result=" + caller.get());
            }
            try (Connection connection = cluster.connectToPrimary(GROUP)) {
                return queryLong(
                                connection,
                                "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE '" + prefix + "%'")
                        > 0;
            }
        });
    }
}

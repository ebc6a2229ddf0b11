package io.quorate.testing;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Makes a MySQL server replicate from group g1, as the admin account. */
public record MysqlReplica(MysqlServer server, ClusterFixture cluster) {
    /** Starts after the transactions in {@code gtids}, whose effects the server must have. */
    public void startAfterGtids(Address source, String gtids) throws SQLException {
        startChannel(source, "SOURCE_AUTO_POSITION = 1", gtids);
    }

    public void startAtPosition(Address source, BinlogPosition position) throws SQLException {
        startChannel(
                source,
                "SOURCE_AUTO_POSITION = 0, SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %d"
                        .formatted(position.fileName(), position.offset()),
                position.gtids());
    }

    private void startChannel(Address source, String positionOptions, String gtids) throws SQLException {
        try (Connection connection = server.openConnection()) {
            executeSql(
                    connection,
                    "STOP REPLICA",
                    "RESET REPLICA ALL",
                    "SET GLOBAL gtid_purged = CONCAT('+', GTID_SUBTRACT('%s', @@gtid_executed))".formatted(gtids),
                    """
                    CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d, SOURCE_USER = 'admin', SOURCE_PASSWORD = '%s',
                    SOURCE_SSL = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 1000, SOURCE_HEARTBEAT_PERIOD = 0.1, %s""".formatted(
                                    source.host(),
                                    source.port(),
                                    cluster.getCluster().getCredentials().adminPassword(),
                                    positionOptions),
                    "START REPLICA");
        }
    }

    /** Returns a column of SHOW REPLICA STATUS. */
    public String readStatus(String column) throws SQLException {
        try (Connection connection = server.openConnection();
                Statement statement = connection.createStatement();
                ResultSet status = statement.executeQuery("SHOW REPLICA STATUS")) {
            assertThat(status.next()).isTrue();
            return status.getString(column);
        }
    }

    /** Waits for the transactions that {@code source} has now, and fails at once if the replica stops. */
    public void waitUntilCurrent(Connection source) throws SQLException {
        String gtids = queryString(source, "SELECT @@global.gtid_executed");
        try (Connection connection = server.openConnection()) {
            Polling.waitUntil("the replica has " + gtids, () -> {
                if (queryLong(connection, "SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 1)".formatted(gtids)) == 0) {
                    return true;
                }
                assertThat(String.join(
                                        "",
                                        queryColumn(
                                                connection,
                                                "SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker"))
                                + readStatus("Last_SQL_Error"))
                        .isEmpty();
                assertThat(readStatus("Replica_IO_Running"))
                        .as(readStatus("Last_IO_Error"))
                        .isNotEqualTo("No");
                return false;
            });
        }
    }

    /** Compares the definitions as well as the rows. */
    public void assertSameDatabase(String database) throws SQLException {
        try (Connection source = cluster.connectToPrimary("g1");
                Connection replica = server.openConnection()) {
            waitUntilCurrent(source);
            SchemaComparison.assertSameDefinitions(replica, source, database);
            TableComparison.assertSameTables(replica, source, database);
        }
    }

    /** Drops them on both sides, also after the replica has stopped at an error. */
    public void stopAndDropDatabases(String... databases) throws SQLException {
        try (Connection replica = server.openConnection()) {
            executeSql(replica, "STOP REPLICA", "RESET REPLICA ALL", "SET sql_log_bin = 0");
            for (String database : databases) {
                executeSql(replica, "DROP DATABASE IF EXISTS " + database);
                cluster.executeSql("g1", "DROP DATABASE IF EXISTS " + database);
            }
        }
    }

    public void assertSameTables(String database) throws SQLException {
        try (Connection source = cluster.connectToPrimary("g1");
                Connection replica = server.openConnection()) {
            waitUntilCurrent(source);
            TableComparison.assertSameTables(replica, source, database);
        }
    }
}

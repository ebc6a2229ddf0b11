package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.Packet;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Accounts, roles, certificates and limits, as a JDBC application meets them. */
class AccessControlIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static Connection connectAs(ClientTarget target, String user, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + target.getAddress(CLUSTER) + "/" + ClientTarget.DATABASE, user, password);
    }

    private static Connection connectAsAdmin(ClientTarget target, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mariadb://%s/%s?%s".formatted(target.getAddress(CLUSTER), ClientTarget.DATABASE, options),
                Credentials.ADMIN_USER,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }

    private static String runPasswordCommand(String... arguments) {
        return CLUSTER.runJsonCommand(arguments).get("password").asString();
    }

    @BeforeEach
    void createTable() throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
        CLUSTER.executeSql("g1", "CREATE TABLE shop.items (id INT PRIMARY KEY)");
    }

    @ParameterizedTest
    @EnumSource
    void enforcesRolesAndRevokesOpenConnections(ClientTarget target) throws SQLException {
        String readerPassword = runPasswordCommand("user", "add", "reporting");
        String writerPassword = runPasswordCommand("user", "add", "application", "--role=writer");
        try (Connection reader = connectAs(target, "reporting", readerPassword);
                Connection writer = connectAs(target, "application", writerPassword)) {
            executeSql(writer, "INSERT INTO items VALUES (1)");
            assertThat(queryLong(reader, "SELECT id FROM items")).isEqualTo(1);
            assertSqlError(1142, () -> executeSql(reader, "DELETE FROM items"));
            assertSqlError(1142, () -> executeSql(writer, "DROP TABLE items"));
            assertSqlError(1095, () -> executeSql(reader, "KILL " + queryLong(writer, "SELECT CONNECTION_ID()")));

            String newPassword = runPasswordCommand("user", "set-password", "application");
            CLUSTER.runCommand("user", "remove", "reporting").assertExitCode(0);
            ClusterFixture.waitUntil("both connections are closed", () -> !reader.isValid(0) && !writer.isValid(0));
            assertSqlError(1045, () -> connectAs(target, "reporting", readerPassword));
            assertSqlError(1045, () -> connectAs(target, "application", writerPassword));
            connectAs(target, "application", newPassword).close();
        }
        CLUSTER.runCommand("user", "remove", "application").assertExitCode(0);
    }

    @ParameterizedTest
    @EnumSource
    void deniesInvalidLogins(ClientTarget target) {
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        assertSqlError(1045, () -> connectAs(target, "admin", ""));
        assertSqlError(1045, () -> connectAs(target, "admin", password + "x"));
        assertSqlError(1045, () -> connectAs(target, "admin@unknown-group", password));
        assertSqlError(1045, () -> connectAs(target, RelayMessage.ROUTER_USER, password));
    }

    @Test
    void keepsAccountsAcrossRestartWithoutLoggingSecrets(@TempDir Path directory) throws Exception {
        String password = "a password with spaces, 'quotes' and é";
        Path file = Files.writeString(directory.resolve("password"), password + "\n");
        CLUSTER.runCommand("user", "add", "durable", "--password-file=" + file).assertExitCode(0);
        CLUSTER.getCluster().listProcesses().forEach(LocalProcess::kill);
        CLUSTER.getCluster().startAll(ClusterFixture.TIMEOUT);
        connectAs(ClientTarget.ROUTER, "durable", password).close();

        Credentials credentials = CLUSTER.getCluster().getCredentials();
        for (LocalProcess process : CLUSTER.getCluster().listProcesses()) {
            String visibleText = Files.readString(process.getLogFile())
                    + process.findHandle().orElseThrow().info().commandLine().orElseThrow();
            assertThat(visibleText).doesNotContain(password, credentials.adminPassword(), credentials.adminToken());
        }
    }

    @Test
    void refusesInvalidAccountChanges(@TempDir Path directory) throws IOException {
        Path shortPassword = Files.writeString(directory.resolve("password"), "short");
        CLUSTER.runCommand("user", "add", "other", "--password-file=" + shortPassword)
                .assertExitCode(2);
        CLUSTER.runCommand("user", "add", "name@group").assertExitCode(2);
        assertThat(CLUSTER.runCommand("user", "add", "admin").assertExitCode(3).stdout())
                .doesNotContain("password=");
        CLUSTER.runCommand("user", "remove", "admin").assertExitCode(3);
        CLUSTER.runCommand("user", "set-password", Credentials.INTERNAL_USER).assertExitCode(3);
        assertThat(CLUSTER.runCommand("user", "remove", "unknown")
                        .assertExitCode(1)
                        .stderr())
                .contains("does not exist");
    }

    @Test
    void servesNewAuthorityAfterRotationWithoutClosingConnections() throws SQLException {
        String verifyServer = "sslMode=verify-full&serverSslCert="
                + CLUSTER.getCluster().getCredentials().getAuthorityFile();
        try (Connection earlier = connectAsAdmin(ClientTarget.ROUTER, "sslMode=trust")) {
            for (String step : List.of("add-authority", "rotate", "remove-old-authorities")) {
                CLUSTER.runCommand("certificate", step).assertExitCode(0);
            }
            ClusterFixture.waitUntil("both listeners have a certificate of the new authority", () -> {
                try (Connection _ = connectAsAdmin(ClientTarget.DIRECT, verifyServer);
                        Connection _ = connectAsAdmin(ClientTarget.ROUTER, verifyServer)) {
                    return true;
                } catch (SQLException e) {
                    return false;
                }
            });
            executeSql(earlier, "INSERT INTO items VALUES (1)");
            assertThat(queryLong(earlier, "SELECT COUNT(*) FROM items")).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void transfersLargePacketAndRefusesOversizedOne(ClientTarget target) throws SQLException {
        try (Connection connection = connectAsAdmin(target, "sslMode=disable&maxAllowedPacket=1000000000")) {
            assertThat(queryLong(connection, "SELECT 1" + " ".repeat(17 << 20) + "+ 1"))
                    .isEqualTo(2);
            assertThat(queryString(connection, "SELECT REPEAT('x', 9000000), REPEAT('y', 9000000)")
                            .length())
                    .isEqualTo(9_000_000);
            assertThatThrownBy(() -> executeSql(connection, "SELECT 1" + " ".repeat(Packet.MAX_PAYLOAD_BYTES)))
                    .hasMessageContaining("limit=");
        }
    }

    /** The result is larger than the heaps of the node and the router. */
    @ParameterizedTest
    @EnumSource
    void streamsLargeResultToClientThatPausesReading(ClientTarget target) throws SQLException {
        int rowCount = 6_000;
        try (Connection slow = connectAsAdmin(target, "sslMode=disable");
                Statement statement = slow.createStatement();
                Connection other = connectAsAdmin(target, "")) {
            executeSql(
                    other,
                    IntStream.range(0, rowCount)
                            .mapToObj(id -> "(" + id + ")")
                            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT id, REPEAT('x', 100000) FROM items");
            executeSql(other, "DELETE FROM items", "ALTER TABLE items MODIFY id BIGINT NOT NULL");
            for (int id = 0; id < rowCount; id++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(id);
            }
            assertThat(rows.next()).isFalse();
        }
    }
}

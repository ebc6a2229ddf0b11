package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Accounts, roles and certificates, as a JDBC application meets them. */
class AccessControlIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static Connection connectAs(ClientTarget target, String user, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + target.getAddress(CLUSTER) + "/" + ClientTarget.DATABASE, user, password);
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
    void cancelsWaitingWriteOfRemovedAccountThatHoldsNamedLock(ClientTarget target) throws SQLException {
        String password = runPasswordCommand("user", "add", "worker", "--role=writer");
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection writer = connectAs(target, "worker", password);
                Connection blocker = CLUSTER.connectToPrimary("g1")) {
            executeSql(blocker, "BEGIN", "INSERT INTO shop.items VALUES (1)");
            Future<?> write = executor.submit(() -> {
                executeSql(writer, "SELECT GET_LOCK('job', 60)", "INSERT INTO items VALUES (1)");
                return null;
            });
            Polling.waitUntil(
                    "the write waits",
                    () -> queryLong(
                                    blocker,
                                    "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'INSERT%'")
                            == 1);

            CLUSTER.runCommand("user", "remove", "worker").assertExitCode(0);
            assertThat(write).failsWithin(Polling.TIMEOUT).withThrowableThat().withCauseInstanceOf(SQLException.class);
            executeSql(blocker, "ROLLBACK");

            assertThat(queryLong(blocker, "SELECT COUNT(*) FROM shop.items WHERE id = 1 FOR UPDATE"))
                    .isZero();
        }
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
            Polling.waitUntil("both connections are closed", () -> !reader.isValid(0) && !writer.isValid(0));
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

    @ParameterizedTest
    @EnumSource
    void limitsPasswordGuessesAndKeepsOpenSessions(ClientTarget target) throws SQLException {
        String user = "guessed-" + target;
        String password = runPasswordCommand("user", "add", user);
        try (Connection open = connectAs(target, user, password)) {
            Polling.waitUntil(
                    "the user is blocked",
                    () -> IntStream.range(0, 8)
                            .parallel()
                            .mapToObj(_ -> catchThrowableOfType(
                                    SQLException.class, () -> connectAs(target, user, Credentials.generateSecret())))
                            .anyMatch(error -> error.getErrorCode() == 3955));

            // A routed session must attach again, which the limit does not refuse.
            CLUSTER.createAdmin("g1").resetRouterConnections(CLUSTER.waitForPrimary("g1"));
            assertThat(queryLong(open, "SELECT COUNT(*) FROM items")).isZero();
            target.connectAsAdmin(CLUSTER, "").close();
        }
    }

    @Test
    void keepsAccountsAcrossRestartWithoutLoggingSecrets(@TempDir Path directory) throws Exception {
        String password = "a password with spaces, 'quotes' and é";
        Path file = Files.writeString(directory.resolve("password"), password + "\n");
        for (int repetition = 0; repetition < 2; repetition++) {
            CLUSTER.runCommand("user", "add", "durable", "--password-file=" + file)
                    .assertExitCode(0);
        }
        CLUSTER.getCluster().listProcesses().forEach(LocalProcess::kill);
        CLUSTER.getCluster().startAll(Polling.TIMEOUT);
        connectAs(ClientTarget.ROUTER, "durable", password).close();

        Credentials credentials = CLUSTER.getCluster().getCredentials();
        for (LocalProcess process : CLUSTER.getCluster().listProcesses()) {
            String visibleText = Files.readString(process.getLogFile())
                    + process.findHandle().orElseThrow().info().commandLine().orElseThrow();
            assertThat(visibleText).doesNotContain(password, credentials.adminPassword(), credentials.adminToken());
        }
    }

    @Test
    void refusesLoginOnNodeWhoseAccountsMayBeOutdated() {
        String replica = CLUSTER.listReplicas("g1").getFirst();
        CLUSTER.getConfig()
                .getGroup("g1")
                .nodes()
                .forEach(node -> CLUSTER.getProcess(node.id()).kill());
        CLUSTER.startProcess(replica);

        assertSqlError(1290, () -> CLUSTER.connectToNode(replica).close());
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
        try (Connection earlier = ClientTarget.ROUTER.connectAsAdmin(CLUSTER, "sslMode=trust")) {
            for (String step : List.of("add-authority", "rotate", "remove-old-authorities")) {
                CLUSTER.runCommand("certificate", step).assertExitCode(0);
            }
            Polling.waitUntil("both listeners have a certificate of the new authority", () -> {
                try (Connection _ = ClientTarget.DIRECT.connectAsAdmin(CLUSTER, verifyServer);
                        Connection _ = ClientTarget.ROUTER.connectAsAdmin(CLUSTER, verifyServer)) {
                    return true;
                } catch (SQLException e) {
                    return false;
                }
            });
            executeSql(earlier, "INSERT INTO items VALUES (1)");
            assertThat(queryLong(earlier, "SELECT COUNT(*) FROM items")).isEqualTo(1);
        }
    }
}

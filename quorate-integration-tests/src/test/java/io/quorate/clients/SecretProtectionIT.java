package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.AtomicFiles;
import io.quorate.base.ErrorCode;
import io.quorate.cluster.Address;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.ProcessApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.Packet;
import io.quorate.mysql.PacketWriter;
import io.quorate.mysql.Responses;
import io.quorate.mysql.SocketClient;
import io.quorate.mysql.auth.AuthenticationPlugin;
import io.quorate.mysql.auth.Greeting;
import io.quorate.mysql.auth.LoginRequest;
import io.quorate.mysql.auth.NativePassword;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import io.quorate.testing.SampleTable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who can obtain the cluster's secrets, or change its internal state. */
class SecretProtectionIT {
    private static final String ROLLOUTS = "quorate_coordinator.rollouts";
    private static final int TLS_HANDSHAKE_RECORD = 22;

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(2).withNodesPerGroup(1).withRouters(1).withCoordinators(1);

    @Test
    void refusesEveryChangeOfRolloutsByOtherAccounts() throws SQLException {
        runRollout();
        String password = CLUSTER.runJsonCommand("user", "add", "application", "--role=writer", "--groups=g1")
                .get("password")
                .asString();
        try (Connection writer = connectToRouter("application", password, "");
                Connection admin = CLUSTER.connectToPrimary("g1")) {
            for (String sql : List.of(
                    "INSERT INTO %s VALUES ('x', 1, 1, 0, 1, '{}')",
                    "INSERT IGNORE INTO %s SELECT 'x', 1, 1, 0, 1, '{}'",
                    "REPLACE INTO %s VALUES ('x', 1, 1, 0, 1, '{}')",
                    "UPDATE %s SET active = 1",
                    "DELETE FROM %s",
                    "SELECT id FROM %s FOR UPDATE",
                    "LOCK TABLES %s READ",
                    "LOCK TABLES %s WRITE")) {
                assertSqlError(1044, () -> executeSql(writer, sql.formatted(ROLLOUTS)));
                assertSqlError(1044, () -> executeSql(admin, sql.formatted(ROLLOUTS)));
            }
            for (String sql : List.of(
                    "TRUNCATE %s",
                    "DROP TABLE %s",
                    "RENAME TABLE %s TO shop.copy",
                    "RENAME TABLE shop.items TO %s2",
                    "ALTER TABLE %s RENAME TO shop.copy",
                    "ALTER TABLE shop.items RENAME TO %s2",
                    "ALTER TABLE %s ADD extra INT",
                    "CREATE INDEX extra ON %s (revision)",
                    "CREATE TABLE %s2 (id INT PRIMARY KEY)",
                    "CREATE TABLE %s2 LIKE shop.items",
                    "ALTER DATABASE quorate_coordinator CHARACTER SET latin1",
                    "DROP DATABASE quorate_coordinator")) {
                assertSqlError(1044, () -> executeSql(admin, sql.formatted(ROLLOUTS)));
            }
            assertThat(queryColumn(admin, "SHOW DATABASES")).contains("shop").doesNotContain("quorate_coordinator");
        }
        assertSqlError(1044, () -> CLUSTER.executeSql("g2", "CREATE DATABASE quorate_coordinator"));
        for (String sql : List.of("ALTER TABLE %s DROP active", "ALTER TABLE items ADD extra INT, RENAME TO %s2")) {
            assertThat(CLUSTER.runCommand(
                                    "migration", "start", sql.formatted(ROLLOUTS), "--database=shop", "--groups=g1")
                            .assertExitCode(3)
                            .stderr())
                    .contains("1044");
        }
    }

    @Test
    void startsTlsBeforeSendingAnySecretToPortsOfStoppedNode() throws Exception {
        connectToRouter("admin", readCredentials().adminPassword(), "").close();
        NodeConfig node = CLUSTER.getConfig().getNode("g1-n1");
        CLUSTER.getProcess(node.id()).kill();
        // The coordinator polls the HTTP port, and the router reconnects to the SQL port.
        try (ServerSocket listener = openMockListener(node.httpAddress());
                Socket coordinator = listener.accept()) {
            assertThat(coordinator.getInputStream().read()).isEqualTo(TLS_HANDSHAKE_RECORD);
        }
        try (ServerSocket listener = openMockListener(node.sqlAddress());
                Socket router = listener.accept()) {
            PacketWriter out = new PacketWriter();
            Greeting.create(1).write(out);
            router.getOutputStream().write(out.drainBytes());
            int length = router.getInputStream().readNBytes(Integer.BYTES)[0];
            assertThat(LoginRequest.isTlsRequest(
                            new Packet(router.getInputStream().readNBytes(length), 0)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void deniesRecordedAnswerOfEitherPlugin(ClientTarget target) throws IOException {
        String user = target == ClientTarget.ROUTER ? "admin@g1" : "admin";
        String password = readCredentials().adminPassword();
        LoginRequest recorded = LoginRequest.create(Greeting.create(1), user, password, "");
        for (AuthenticationPlugin plugin : AuthenticationPlugin.values()) {
            try (SocketClient client =
                    new SocketClient(target.getAddress(CLUSTER).port())) {
                PacketWriter out =
                        new PacketWriter().setSequenceId(client.readPacket().nextSequenceId());
                new LoginRequest(
                                recorded.capabilities(),
                                recorded.collationId(),
                                user,
                                recorded.nonceResponse(),
                                "",
                                plugin.getProtocolName())
                        .writeHandshakeResponse(out);
                Packet response;
                do {
                    client.sendBytes(out.drainBytes());
                    response = client.readPacket();
                    assertThat(response.getType()).isNotEqualTo(Responses.OK);
                    out.setSequenceId(response.nextSequenceId())
                            .beginPacket()
                            .writeBytes(NativePassword.computeProof(user, password))
                            .endPacket();
                } while (response.getType() != Responses.ERROR);
                assertThat(Responses.readError(response).getCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sslMode=REQUIRED", "sslMode=DISABLED&allowPublicKeyRetrieval=true"})
    void checksPasswordOfCachingSha2Client(String transport) throws SQLException {
        String options =
                "defaultAuthenticationPlugin=caching_sha2_password&disabledAuthenticationPlugins=mysql_native_password&"
                        + transport;
        try (Connection connection = connectToRouter("admin", readCredentials().adminPassword(), options)) {
            assertThat(queryLong(connection, "SELECT 1")).isEqualTo(1);
        }
        assertSqlError(1045, () -> connectToRouter("admin", "wrong", options));
        assertSqlError(1045, () -> connectToRouter("admin", "", options));
    }

    @Test
    void rotatesAdminTokenWithoutEndingTransactions() throws Exception {
        SampleTable.recreateTable(CLUSTER, "g1");
        Credentials old = readCredentials();
        String verifyServer = "sslMode=VERIFY_IDENTITY&trustCertificateKeyStoreUrl="
                + old.getTrustStoreFile().toUri();
        try (Connection application = connectToRouter("admin", old.adminPassword(), verifyServer);
                Connection internal = connectToRouter(Credentials.INTERNAL_USER, old.adminToken(), "")) {
            executeSql(application, "BEGIN", "INSERT INTO shop.items VALUES (0, 1)");
            CLUSTER.runCommand("credentials", "rotate-token", "--timeout=2m").assertExitCode(0);
            executeSql(application, "COMMIT");
            Polling.waitUntil("the session of the old token is closed", () -> !internal.isValid(0));
        }

        assertSqlError(1045, () -> connectToRouter(Credentials.INTERNAL_USER, old.adminToken(), ""));
        for (ProcessConfig process : CLUSTER.getConfig().listProcesses()) {
            assertThat(readHttpStatus(process, old.adminToken())).isEqualTo(401);
            assertThat(readHttpStatus(process, readCredentials().adminToken())).isEqualTo(200);
        }
        CLUSTER.createAdmin("g1").resetRouterConnections("g1-n1");
        connectToRouter("admin", old.adminPassword(), "").close();
        runRollout();
    }

    @Test
    void waitsAtEachRotationStepUntilFilesAreCopied(@TempDir Path operatorDirectory) throws IOException {
        CLUSTER.runCommand("credentials", "export", "--host=127.0.0.1", "--dir=" + operatorDirectory)
                .assertExitCode(0);
        String clusterOption = "--cluster=" + operatorDirectory.resolve("cluster.yaml");
        String oldToken = readCredentials().adminToken();
        Set<String> copiedVersions = new HashSet<>();

        Polling.waitUntil("the rotation has finished", () -> {
            CommandResult result =
                    CommandResult.runCommand("credentials", "rotate-token", "--timeout=300ms", clusterOption);
            if (result.exitCode() == 0) {
                return true;
            }
            result.assertExitCode(4);
            assertThat(CommandResult.runCommand("status", clusterOption).stdout())
                    .doesNotContain("unreachable");
            StringBuilder version = new StringBuilder();
            for (String name : List.of("accepted-admin-tokens", "admin-token")) {
                Path source = operatorDirectory.resolve("credentials", name);
                AtomicFiles.copyFile(
                        source, CLUSTER.getConfig().credentialsDirectory().resolve(name));
                version.append(Files.readString(source));
            }
            copiedVersions.add(version.toString());
            return false;
        });

        assertThat(copiedVersions).hasSize(3);
        assertThat(readHttpStatus(CLUSTER.getConfig().getNode("g1-n1"), oldToken))
                .isEqualTo(401);
    }

    /** A paused process keeps the old token if its host has other files, whereas a stopped one reads them at its start. */
    @Test
    void reportsRotationAsUnfinishedWhileProcessDoesNotAnswer() throws IOException {
        String coordinator = "c1";
        String oldToken = readCredentials().adminToken();
        CLUSTER.getProcess(coordinator).pause();
        try {
            CommandResult result = CLUSTER.runCommand("credentials", "rotate-token", "--timeout=2m");

            assertThat(result.assertExitCode(1).stderr()).contains("processes=[" + coordinator + "]");
        } finally {
            CLUSTER.getProcess(coordinator).kill();
        }
        assertThat(readHttpStatus(CLUSTER.getConfig().getRouter("r1"), oldToken))
                .isEqualTo(401);
        CLUSTER.runCommand("credentials", "rotate-token", "--timeout=2m").assertExitCode(0);
    }

    @Test
    void exportsOnlyKeysOfHost(@TempDir Path directory) throws IOException {
        String clusterOption =
                "--cluster=" + Files.copy(Path.of("../deploy/cluster.yaml"), directory.resolve("cluster.yaml"));
        Path output = directory.resolve("output");
        CommandResult.runCommand("init", clusterOption).assertExitCode(0);
        CommandResult.runCommand("credentials", "export", "--host=db1", "--dir=" + output, clusterOption)
                .assertExitCode(0);

        assertThat(output.resolve("credentials/identities").toFile().list())
                .containsExactlyInAnyOrder("g1-n1.pem", "r1.pem");
        assertThat(output.resolve("credentials").toFile().list()).doesNotContain("ca-key.pem", "dashboard-password");
        CommandResult.runCommand("credentials", "export", "--host=db2", "--dir=" + output, clusterOption)
                .assertExitCode(3);
        CommandResult.runCommand("credentials", "export", "--host=db9", "--dir=" + output, clusterOption)
                .assertExitCode(2);
    }

    private static Credentials readCredentials() {
        return Credentials.read(CLUSTER.getConfig());
    }

    private static void runRollout() throws SQLException {
        SampleTable.recreateTable(CLUSTER, "g1");
        SampleTable.recreateTable(CLUSTER, "g2");
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                SampleTable.NARROW_QUANTITY,
                "--database=shop",
                "--groups=all",
                "--wait",
                "--timeout=2m");
    }

    private static Connection connectToRouter(String user, String password, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://%s/?%s".formatted(ClientTarget.ROUTER.getAddress(CLUSTER), options),
                user + "@g1",
                password);
    }

    private static ServerSocket openMockListener(Address address) throws IOException {
        ServerSocket listener = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress());
        listener.setSoTimeout((int) Polling.TIMEOUT.toMillis());
        return listener;
    }

    private static int readHttpStatus(ProcessConfig process, String token) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create("http://" + process.httpAddress() + ProcessApi.IDENTIFY.path())
                        .toURL()
                        .openConnection();
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection.getResponseCode();
    }
}

package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFile;
import io.quorate.cluster.ClusterFileEditor;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.cluster.local.LocalCluster;
import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes of a first recovery return after a second recovery or restore. */
class RepeatedRecoveryIT {
    private static final String FIRST_ID = "g1-n1";
    private static final String SECOND_ID = "g1-n2";
    private static final String ADDED_ID = "g1-n3";
    private static final String ROUTER_ID = "r1";
    private static final String REPLACED = "the group was recovered or restored without node ";
    private static final int FIRST_ROW_COUNT = 5000;
    private static final int SECOND_ROW_COUNT = 5010;

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    private final List<LocalCluster> otherHosts = new ArrayList<>();
    private RecoveryFixture table;
    private String backup;

    /** Starts processes with the cluster file as it was after the first recovery. */
    private LocalCluster outdatedHosts;

    @BeforeEach
    void recoverFromFirstNode() throws SQLException {
        table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        backup = cluster.getCluster().getDirectory().resolve("backup").toString();
        cluster.runCommand("backup", "create", GROUP, backup).assertExitCode(0);
        table.listVoterIds().stream().filter(id -> !id.equals(FIRST_ID)).forEach(this::killProcess);
        recoverFrom(FIRST_ID).assertExitCode(0);
        outdatedHosts = openHosts("outdated", UnaryOperator.identity());
    }

    /** Returns hosts whose copy of the current cluster file has the result of {@code groupEditor} as its group. */
    private LocalCluster openHosts(String directoryName, UnaryOperator<GroupConfig> groupEditor) {
        Path directory = cluster.getCluster().getDirectory().resolve(directoryName);
        ClusterConfig config = ClusterFile.read(cluster.getConfig().file());
        ClusterFile.write(new ClusterConfig(
                directory.resolve("cluster.yaml"),
                config.credentialsDirectory(),
                config.memoryProfile(),
                config.nodeMemory(),
                config.logRetention(),
                config.binlogRetentionHours(),
                config.slowQueryMillis(),
                config.coordinatorGroup(),
                List.of(groupEditor.apply(config.getGroup(GROUP))),
                config.routers(),
                config.coordinators()));
        otherHosts.add(LocalCluster.open(directory, LaunchOptions.forTemporaryCluster()));
        return otherHosts.getLast();
    }

    @AfterEach
    void stopOtherHosts() {
        for (LocalCluster hosts : otherHosts) {
            hosts.listProcesses().forEach(LocalProcess::kill);
            hosts.close();
        }
    }

    @ParameterizedTest(name = "isRestore={0}")
    @ValueSource(booleans = {false, true})
    void followsOnlyGenerationOfClusterFile(boolean isRestore) throws SQLException {
        try (Connection session = connectToRouter()) {
            killProcess(FIRST_ID);
            createSecondGeneration(isRestore);

            waitForRowsThroughRouter(SECOND_ROW_COUNT);
            assertThat(catchThrowable(() -> countRows(session)))
                    .as("a session of the first generation")
                    .isInstanceOf(SQLException.class);
        }
        cluster.getProcess(SECOND_ID).pause();
        cluster.startProcess(FIRST_ID);

        assertRefused(FIRST_ID, REPLACED + FIRST_ID);
        assertSqlError(1290, () -> connectToRouter().close());

        cluster.getProcess(SECOND_ID).resume();

        waitForRowsThroughRouter(SECOND_ROW_COUNT);
        assertThat(readPrimaryStatus().id()).isEqualTo(SECOND_ID);
        assertThat(cluster.runCommand("status", GROUP).stdout())
                .contains("nodes=[" + FIRST_ID + "] hold the data of another recovery or restore");
        recoverFrom(FIRST_ID).assertExitCode(3);

        killProcess(SECOND_ID);
        recoverFrom(FIRST_ID).assertExitCode(0);
        cluster.startProcess(SECOND_ID);

        assertRefused(SECOND_ID, REPLACED + SECOND_ID);
        waitForRowsThroughRouter(FIRST_ROW_COUNT);
    }

    @Test
    void refusesRestartedSoleMemberWithOutdatedFile() throws SQLException {
        killProcess(FIRST_ID);
        createSecondGeneration(false);
        killProcess(SECOND_ID);

        outdatedHosts.startProcess(FIRST_ID, Polling.TIMEOUT);

        assertRefused(FIRST_ID, "has restarted as the only member");

        List.of(SECOND_ID, ADDED_ID).forEach(cluster::startProcess);

        assertRefused(FIRST_ID, REPLACED + FIRST_ID);
        waitForRowsThroughRouter(SECOND_ROW_COUNT);
    }

    @Test
    void refusesRebuiltGroupWithOutdatedFiles() throws SQLException {
        table.addEmptyNodes(List.of(ADDED_ID));
        List<String> memberIds = List.of(FIRST_ID, ADDED_ID);
        memberIds.forEach(this::killProcess);
        killProcess(ROUTER_ID);
        createSecondGeneration(true);

        memberIds.forEach(id -> outdatedHosts.startProcess(id, Polling.TIMEOUT));
        outdatedHosts.startProcess(ROUTER_ID, Polling.TIMEOUT);

        memberIds.forEach(id -> assertRefused(id, REPLACED + id));
        waitForRowsThroughRouter(SECOND_ROW_COUNT);
        assertThat(outdatedHosts
                        .getClient()
                        .readGroup(outdatedHosts.getConfig().getGroup(GROUP))
                        .findPrimary())
                .hasValueSatisfying(primary -> assertThat(primary.id()).isEqualTo(SECOND_ID));
    }

    /** The first node's file lists no other node, so both generations serve and only the router can choose. */
    @Test
    void routesOnlyToNewestGenerationWhileBothServe() throws SQLException {
        String firstGroupId = readPrimaryStatus().groupId();
        LocalCluster isolatedHost = openHosts(
                "isolated", group -> new GroupConfig(GROUP, group.nodes().subList(0, 1), group.generation()));
        List.of(FIRST_ID, ROUTER_ID).forEach(this::killProcess);
        createSecondGeneration(false);
        isolatedHost.startProcess(FIRST_ID, Polling.TIMEOUT);
        assertThat(table.waitForFirstRead(FIRST_ID)).hasSize(FIRST_ROW_COUNT);
        outdatedHosts.startProcess(ROUTER_ID, Polling.TIMEOUT);

        // The router monitors the group from its first login, at which the first node answers earlier.
        cluster.getProcess(SECOND_ID).pause();
        var resumption = CompletableFuture.runAsync(
                cluster.getProcess(SECOND_ID)::resume, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        waitForRowsThroughRouter(SECOND_ROW_COUNT);
        resumption.join();

        try (Connection session = connectToRouter();
                Connection waitingSession = connectToRouter();
                Connection lockHolder = cluster.connectToNode(SECOND_ID)) {
            executeSql(lockHolder, "BEGIN", "UPDATE shop.items SET label = 'held' WHERE id = 1");
            String update = "UPDATE shop.items SET label = 'waiting' WHERE id = 1";
            CompletableFuture<Throwable> updateError = CompletableFuture.supplyAsync(
                    () -> catchThrowable(() -> executeSql(waitingSession, update)), Thread::startVirtualThread);
            Polling.waitUntil(
                    "the update has reached the second generation",
                    () -> queryLong(
                                    lockHolder,
                                    "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'UPDATE %'")
                            == 1);

            // The first generation has the lower epochs, so its primary does not look like a successor.
            ClusterFileEditor.writeGeneration(
                    outdatedHosts.getConfig().file(), GROUP, new GenerationId(3, firstGroupId));
            Polling.waitUntil("a new session reads the first generation", () -> {
                try (Connection connection = connectToRouter()) {
                    return countRows(connection) == FIRST_ROW_COUNT;
                } catch (SQLException e) {
                    return false;
                }
            });

            executeSql(lockHolder, "ROLLBACK");
            assertThat(updateError.join())
                    .as("a write that the second generation had received")
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(1180));
            assertThat(catchThrowable(() -> executeSql(session, "DELETE FROM shop.items")))
                    .as("a write by a session of the second generation")
                    .isInstanceOf(SQLException.class);
        }
        assertThat(table.readRows(SECOND_ID)).hasSize(SECOND_ROW_COUNT);
    }

    /** Release 0.2.0 leaves such a file. */
    @Test
    void refusesBothGenerationsUntilFileNamesOne() throws SQLException, IOException {
        String firstGroupId = readPrimaryStatus().groupId();
        killProcess(FIRST_ID);
        createSecondGeneration(true);
        List.of(SECOND_ID, ROUTER_ID).forEach(this::killProcess);
        editClusterFile(text -> text.replaceAll(" *generation: .*\n", ""));

        List.of(FIRST_ID, SECOND_ID, ADDED_ID, ROUTER_ID).forEach(cluster::startProcess);

        String remedy = "set 'generation: 1-GROUP_ID'";
        List.of(FIRST_ID, SECOND_ID).forEach(id -> assertRefused(id, remedy));
        assertThat(catchThrowable(() -> connectToRouter().close())).hasMessageContaining(remedy);
        assertThat(cluster.runCommand("status", GROUP).stdout()).contains(remedy, firstGroupId);

        editClusterFile(text -> text.replace("    nodes:", "    generation: 1-" + firstGroupId + "\n    nodes:"));

        waitForRowsThroughRouter(FIRST_ROW_COUNT);
        assertRefused(SECOND_ID, REPLACED + SECOND_ID);
    }

    private void createSecondGeneration(boolean isRestore) throws SQLException {
        if (isRestore) {
            table.eraseNode(SECOND_ID);
            cluster.runCommand("backup", "restore", backup, "--to", SECOND_ID, "--single-copy")
                    .assertExitCode(0);
            cluster.startProcess(SECOND_ID);
        } else {
            cluster.startProcess(SECOND_ID);
            recoverFrom(SECOND_ID).assertExitCode(0);
        }
        table.insertRows(SECOND_ROW_COUNT - FIRST_ROW_COUNT);
    }

    private CommandResult recoverFrom(String id) {
        return cluster.runCommand("group", "recover", GROUP, "--from", id, "--accept-data-loss", "--single-copy");
    }

    private void editClusterFile(UnaryOperator<String> edit) throws IOException {
        Path file = cluster.getConfig().file();
        Files.writeString(file, edit.apply(Files.readString(file)));
    }

    private void killProcess(String id) {
        cluster.getProcess(id).kill();
    }

    private void assertRefused(String id, String expectedReason) {
        table.waitForReadRefusal(cluster.getConfig().getNode(id), expectedReason);
        assertSqlError(1290, () -> {
            try (Connection connection = cluster.connectToNode(id)) {
                executeSql(connection, "DELETE FROM shop.items");
            }
        });
    }

    /** The first answer that is no refusal must be the expected one. */
    private void waitForRowsThroughRouter(int expectedRowCount) {
        Polling.waitUntil("the router has a primary", () -> {
            try (Connection connection = connectToRouter()) {
                assertThat(countRows(connection)).isEqualTo(expectedRowCount);
                return true;
            } catch (SQLException e) {
                assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(1290);
                return false;
            }
        });
    }

    private static long countRows(Connection connection) throws SQLException {
        return queryLong(connection, "SELECT COUNT(*) FROM shop.items");
    }

    private Connection connectToRouter() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + cluster.getConfig().getRouter(ROUTER_ID).writeAddress(),
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword());
    }

    /** Uses a long-lived client, as a coordinator does. */
    private NodeStatus readPrimaryStatus() {
        return cluster.getCluster()
                .getClient()
                .callPrimary(cluster.getConfig().getGroup(GROUP), NodeApi.STATUS, Empty.INSTANCE, Polling.TIMEOUT);
    }
}

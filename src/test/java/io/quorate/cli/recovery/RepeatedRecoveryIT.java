package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.cluster.Deadline;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sole member of a recovery returns after a later recovery or restore. */
class RepeatedRecoveryIT {
    private static final String OLD_ID = "g1-n1";
    private static final String CURRENT_ID = "g1-n2";
    private static final String ABANDONED_ID = "g1-n2";
    private static final String ADDED_ID = "g1-n3";
    private static final Duration ROUTER_UPDATE_TIME = Duration.ofSeconds(2);

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    @ParameterizedTest(name = "isRestore={0}")
    @ValueSource(booleans = {false, true})
    void followsLatestRecoveryOrRestore(boolean isRestore) throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        String backup = cluster.getCluster().getDirectory().resolve("backup").toString();
        cluster.runCommand("backup", "create", GROUP, backup).assertExitCode(0);
        recoverAndKillOldNode(table);
        if (isRestore) {
            table.eraseNode(CURRENT_ID);
            cluster.runCommand("backup", "restore", backup, "--to", CURRENT_ID, "--single-copy")
                    .assertExitCode(0);
            cluster.startProcess(CURRENT_ID);
        } else {
            cluster.startProcess(CURRENT_ID);
            recoverFrom(CURRENT_ID);
        }
        table.insertRows(10);
        int expectedRowCount = table.readRows(CURRENT_ID).size();

        cluster.startProcess(OLD_ID);

        assertRetired(table, OLD_ID);
        assertNewRouterFindsCurrentGroup(expectedRowCount);
        assertThat(table.listVoterIds()).containsExactly(CURRENT_ID);
        assertThat(readPrimaryId()).isEqualTo(CURRENT_ID);
        assertThat(cluster.runCommand("status", GROUP).stdout())
                .contains("nodes=[" + OLD_ID + "] hold the data of another recovery or restore")
                .doesNotContain("empty");

        table.addEmptyNodes(List.of(ADDED_ID));

        assertRetired(table, OLD_ID);
        table.addEmptyNodes(List.of(OLD_ID));
        assertThat(table.listVoterIds()).hasSize(3);
        table.assertCompleteOnEveryMember();
        assertThat(countRowsThroughRouter()).isEqualTo(expectedRowCount);
    }

    /** The recovery from {@code ABANDONED_ID} is the latest, but the group continues on {@code OLD_ID}. */
    @Test
    void prefersRebuiltGroupToAbandonedRecovery() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        abandonLaterRecovery(table);
        table.addEmptyNodes(List.of(ADDED_ID));
        int expectedRowCount = table.readRows(OLD_ID).size();

        cluster.startProcess(ABANDONED_ID);

        assertThat(table.listVoterIds()).containsExactly(OLD_ID, ADDED_ID);
        assertThat(readPrimaryId()).isEqualTo(OLD_ID);
        assertThat(cluster.runCommand("status", GROUP).stdout())
                .contains("nodes=[" + ABANDONED_ID + "] hold the data of another recovery or restore");
        assertThat(countRowsThroughRouter()).as("the running router").isEqualTo(expectedRowCount);
        restartRouter();
        assertThat(countRowsWithDelayedReply(ABANDONED_ID)).as("a new router").isEqualTo(expectedRowCount);
        restartRouter();
        assertThat(countRowsThroughRouter()).as("a new router").isEqualTo(expectedRowCount);
        assertRetired(table, ABANDONED_ID);
    }

    @Test
    void keepsRouterOnWorkingSoleMember() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        abandonLaterRecovery(table);
        restartRouter();
        int expectedRowCount = table.readRows(OLD_ID).size();
        assertThat(countRowsThroughRouter()).isEqualTo(expectedRowCount);

        cluster.startProcess(ABANDONED_ID);

        Deadline deadline = Deadline.after(ROUTER_UPDATE_TIME);
        while (!deadline.isExpired()) {
            assertThat(countRowsThroughRouter()).isEqualTo(expectedRowCount);
            deadline.sleepAtMost(Duration.ofMillis(100));
        }
        restartRouter();
        assertThat(countRowsThroughRouter())
                .as("a new router beside two sole members")
                .isEqualTo(expectedRowCount);
        assertRetired(table, ABANDONED_ID);
        assertThat(table.listVoterIds()).containsExactly(OLD_ID);
    }

    @Test
    void keepsLastWrittenRecoveryAfterItsRestart() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        abandonLaterRecovery(table);
        Instant writeTime = Instant.now();
        Path marker = cluster.getConfig().getNode(OLD_ID).dataDirectory().resolve("last-use");
        ClusterFixture.waitUntil("a write's time is saved", () -> {
            table.insertRows(1);
            return Files.exists(marker)
                    && Instant.parse(Files.readString(marker)).isAfter(writeTime);
        });
        cluster.getProcess(OLD_ID).kill();
        startSoleMember(OLD_ID);

        cluster.startProcess(ABANDONED_ID);

        assertRetired(table, ABANDONED_ID);
        assertThat(table.listVoterIds()).containsExactly(OLD_ID);
        table.assertCompleteOnEveryMember();
    }

    @Test
    void retiresEarlierRecoveryThatStartsFirst() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        recoverAndKillOldNode(table);
        cluster.startProcess(CURRENT_ID);
        recoverFrom(CURRENT_ID);
        table.insertRows(10);
        cluster.getProcess(CURRENT_ID).kill();
        cluster.startProcess(OLD_ID);
        Throwable error = catchThrowable(() -> table.readRows(cluster.waitForPrimary(GROUP)));
        ExpectedFailure.assertStillFails(
                "bug-former-sole-member-stays-primary",
                () -> assertThat(error)
                        .as("the error of a read while the successor is unreachable")
                        .isNotNull());

        long commitIndex = readCommitIndex();
        ClusterFixture.waitUntil("the background check has committed", () -> readCommitIndex() > commitIndex);

        startSoleMember(CURRENT_ID);

        assertRetired(table, OLD_ID);
        table.assertCompleteOnEveryMember();
        cluster.getProcess(CURRENT_ID).kill();
        cluster.getProcess(OLD_ID).kill();
        cluster.startProcess(OLD_ID);
        assertSqlError(1290, () -> table.readRows(OLD_ID));
        recoverFrom(OLD_ID);
        assertThat(table.readRows(OLD_ID)).hasSize(5000);
    }

    @Test
    void retiresRestoreThatFirstStartsAfterLaterDdl() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        String backup = cluster.getCluster().getDirectory().resolve("backup").toString();
        cluster.runCommand("backup", "create", GROUP, backup).assertExitCode(0);
        recoverAndKillOldNode(table);
        table.eraseNode(ABANDONED_ID);
        cluster.runCommand("backup", "restore", backup, "--to", ABANDONED_ID, "--single-copy")
                .assertExitCode(0);
        startSoleMember(OLD_ID);
        cluster.executeSql(GROUP, "CREATE TABLE shop.added (id INT PRIMARY KEY)");

        cluster.startProcess(ABANDONED_ID);

        assertRetired(table, ABANDONED_ID);
        cluster.executeSql(GROUP, "SELECT * FROM shop.added");
    }

    /** The abandoned node takes a write while the rebuilt group is stopped, so both stay writable. */
    @Test
    void keepsRebuiltGroupBesideSoleMemberInUse() throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        abandonLaterRecovery(table);
        table.addEmptyNodes(List.of(ADDED_ID));
        int expectedRowCount = table.readRows(OLD_ID).size();
        List<String> memberIds = List.of(OLD_ID, ADDED_ID);
        memberIds.forEach(id -> cluster.getProcess(id).kill());
        startSoleMember(ABANDONED_ID);
        try (Connection connection = cluster.connectToNode(ABANDONED_ID)) {
            executeSql(connection, "DELETE FROM shop.items WHERE id = 1");
        }

        memberIds.forEach(cluster::startProcess);

        ClusterFixture.waitUntil(
                "commands choose the rebuilt group", () -> table.listVoterIds().equals(memberIds));
        table.assertCompleteOnEveryMember();
        restartRouter();
        assertThat(countRowsWithDelayedReply(ABANDONED_ID)).isEqualTo(expectedRowCount);
        restartRouter();
        cluster.getProcess(ABANDONED_ID).pause();
        long startNanos = System.nanoTime();
        assertThat(countRowsThroughRouter()).isEqualTo(expectedRowCount);
        Duration loginTime = Duration.ofNanos(System.nanoTime() - startNanos);
        cluster.getProcess(ABANDONED_ID).resume();
        assertThat(loginTime).as("the wait for a reply of " + ABANDONED_ID).isGreaterThan(Duration.ofMillis(2500));
        Deadline.after(ROUTER_UPDATE_TIME).sleepAtMost(ROUTER_UPDATE_TIME);
        assertThat(countRowsThroughRouter()).as("a router in use").isEqualTo(expectedRowCount);
    }

    private long readCommitIndex() {
        return cluster.getCluster()
                .getClient()
                .callPrimary(
                        cluster.getConfig().getGroup(GROUP), NodeApi.STATUS, Empty.INSTANCE, ClusterFixture.TIMEOUT)
                .commitIndex();
    }

    private void assertRetired(RecoveryFixture table, String id) {
        table.waitForReadRefusal(
                cluster.getConfig().getNode(id), "the group was recovered or restored without node " + id);
        assertSqlError(1290, () -> {
            try (Connection connection = cluster.connectToNode(id)) {
                executeSql(connection, "DELETE FROM shop.items");
            }
        });
    }

    /** Afterwards the router has last used {@code ABANDONED_ID}, which is stopped and lacks rows of {@code OLD_ID}. */
    private void abandonLaterRecovery(RecoveryFixture table) throws SQLException {
        table.assertCompleteOnEveryMember();
        recoverAndKillOldNode(table);
        cluster.startProcess(ABANDONED_ID);
        recoverFrom(ABANDONED_ID);
        countRowsThroughRouter();
        cluster.getProcess(ABANDONED_ID).kill();
        startSoleMember(OLD_ID);
        table.insertRows(10);
    }

    private void recoverAndKillOldNode(RecoveryFixture table) {
        table.listVoterIds().stream()
                .filter(id -> !id.equals(OLD_ID))
                .forEach(id -> cluster.getProcess(id).kill());
        recoverFrom(OLD_ID);
        assertThat(readPrimaryId()).isEqualTo(OLD_ID);
        cluster.getProcess(OLD_ID).kill();
    }

    private void startSoleMember(String id) {
        cluster.startProcess(id);
        ClusterFixture.waitUntil(
                id + " is a primary",
                () -> cluster.getCluster()
                        .getClient()
                        .getAdminClient()
                        .findStatus(cluster.getConfig().getNode(id).httpAddress(), ClusterFixture.TIMEOUT)
                        .orElseThrow()
                        .isWritable());
    }

    private void restartRouter() {
        String id = cluster.getConfig().getRouter(null).id();
        cluster.getProcess(id).kill();
        cluster.startProcess(id);
    }

    /** Pauses node {@code id} for a part of the time for which a router's first login waits. */
    private long countRowsWithDelayedReply(String id) throws SQLException {
        cluster.getProcess(id).pause();
        var resumption = CompletableFuture.runAsync(
                cluster.getProcess(id)::resume, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        try {
            return countRowsThroughRouter();
        } finally {
            resumption.join();
        }
    }

    /** The router monitors the group from its first login, at which only the old node answers. */
    private void assertNewRouterFindsCurrentGroup(int expectedRowCount) throws SQLException {
        cluster.getProcess(CURRENT_ID).pause();
        assertSqlError(1290, this::countRowsThroughRouter);
        cluster.getProcess(CURRENT_ID).resume();

        ClusterFixture.waitUntil(
                "the router has a primary", () -> catchThrowable(this::countRowsThroughRouter) == null);
        assertThat(countRowsThroughRouter())
                .as("a router that started without " + CURRENT_ID)
                .isEqualTo(expectedRowCount);
        restartRouter();
        assertThat(countRowsWithDelayedReply(CURRENT_ID)).isEqualTo(expectedRowCount);
    }

    private long countRowsThroughRouter() throws SQLException {
        RouterConfig router = cluster.getConfig().getRouter(null);
        try (Connection connection = DriverManager.getConnection(
                "jdbc:mysql://" + router.writeAddress(),
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword())) {
            return queryLong(connection, "SELECT COUNT(*) FROM shop.items");
        }
    }

    /** Uses a long-lived client, as a coordinator does. */
    private String readPrimaryId() {
        return cluster.getCluster()
                .getClient()
                .callPrimary(
                        cluster.getConfig().getGroup(GROUP), NodeApi.STATUS, Empty.INSTANCE, ClusterFixture.TIMEOUT)
                .id();
    }

    private void recoverFrom(String id) {
        cluster.runCommand("group", "recover", GROUP, "--from", id, "--accept-data-loss", "--single-copy")
                .assertExitCode(0);
    }
}

package io.quorate.cli.recovery;

import static io.quorate.cli.recovery.RecoveryFixture.GROUP;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sole member of a recovery returns after a later recovery or restore. */
class RepeatedRecoveryIT {
    private static final String OLD_ID = "g1-n1";
    private static final String CURRENT_ID = "g1-n2";
    private static final String ADDED_ID = "g1-n3";

    @RegisterExtension
    final ClusterFixture cluster = new ClusterFixture(1).withRouters(1);

    @ParameterizedTest(name = "isRestore={0}")
    @ValueSource(booleans = {false, true})
    void followsLatestRecoveryOrRestore(boolean isRestore) throws SQLException {
        RecoveryFixture table = new RecoveryFixture(cluster);
        table.assertCompleteOnEveryMember();
        String backup = cluster.getCluster().getDirectory().resolve("backup").toString();
        cluster.runCommand("backup", "create", GROUP, backup).assertExitCode(0);
        table.listVoterIds().stream()
                .filter(id -> !id.equals(OLD_ID))
                .forEach(id -> cluster.getProcess(id).kill());
        recoverFrom(OLD_ID);
        assertThat(readPrimaryId()).isEqualTo(OLD_ID);
        cluster.getProcess(OLD_ID).kill();
        if (isRestore) {
            table.eraseNode(CURRENT_ID);
            cluster.runCommand("backup", "restore", backup, "--to", CURRENT_ID).assertExitCode(0);
            cluster.startProcess(CURRENT_ID);
        } else {
            cluster.startProcess(CURRENT_ID);
            recoverFrom(CURRENT_ID);
        }
        table.insertRows(10);
        int expectedRowCount = table.readRows(CURRENT_ID).size();

        cluster.startProcess(OLD_ID);
        ClusterFixture.waitUntil(
                OLD_ID + " is a primary",
                () -> cluster.getCluster()
                        .getClient()
                        .getAdminClient()
                        .findStatus(cluster.getConfig().getNode(OLD_ID).httpAddress(), ClusterFixture.TIMEOUT)
                        .orElseThrow()
                        .isWritable());

        assertNewRouterFindsCurrentGroup(expectedRowCount);
        assertThat(table.listVoterIds()).containsExactly(CURRENT_ID);
        assertThat(readPrimaryId()).isEqualTo(CURRENT_ID);
        assertThat(cluster.runCommand("status", GROUP).stdout())
                .contains("nodes=[" + OLD_ID + "] serve the data of another recovery or restore")
                .doesNotContain("empty");
        Throwable readError = catchThrowable(() -> table.readRows(OLD_ID));
        ExpectedFailure.assertStillFails(
                "bug-former-sole-member-stays-primary",
                () -> assertThat(readError)
                        .as("the error of a read while the successor has one member")
                        .isNotNull());

        table.addEmptyNodes(List.of(ADDED_ID));

        String expectedReason = "the group was recovered or restored without node " + OLD_ID;
        table.waitForReadRefusal(cluster.getConfig().getNode(OLD_ID), expectedReason);
        assertSqlError(1290, () -> {
            try (Connection connection = cluster.connectToNode(OLD_ID)) {
                executeSql(connection, "DELETE FROM shop.items");
            }
        });
        table.addEmptyNodes(List.of(OLD_ID));
        assertThat(table.listVoterIds()).hasSize(3);
        table.assertCompleteOnEveryMember();
        assertThat(countRowsThroughRouter()).isEqualTo(expectedRowCount);
    }

    /** The router monitors the group from its first login, at which only the old primary answers. */
    private void assertNewRouterFindsCurrentGroup(int expectedRowCount) throws SQLException {
        cluster.getProcess(CURRENT_ID).pause();
        long startNanos = System.nanoTime();
        countRowsThroughRouter();
        Duration loginTime = Duration.ofNanos(System.nanoTime() - startNanos);
        cluster.getProcess(CURRENT_ID).resume();

        ClusterFixture.waitUntil("the router uses " + CURRENT_ID, () -> countRowsThroughRouter() == expectedRowCount);
        assertThat(loginTime).as("the wait for a reply of " + CURRENT_ID).isGreaterThan(Duration.ofMillis(2500));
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
        cluster.runCommand("group", "recover", GROUP, "--from", id, "--accept-data-loss")
                .assertExitCode(0);
    }
}

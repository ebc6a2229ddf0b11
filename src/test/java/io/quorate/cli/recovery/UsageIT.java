package io.quorate.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes count as the use of a group, which ranks its recoveries. The coordinator stores its state in g1. */
class UsageIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(3).withNodesPerGroup(1).withCoordinators(1);

    private static final String CREATE_TABLE =
            "CREATE TABLE IF NOT EXISTS shop.items (id INT AUTO_INCREMENT PRIMARY KEY, label VARCHAR(9) DEFAULT 'a')";

    @BeforeAll
    static void createTables() throws SQLException {
        CLUSTER.executeSql("g2", "CREATE DATABASE shop", CREATE_TABLE);
        CLUSTER.executeSql("g3", "CREATE DATABASE shop", CREATE_TABLE);
    }

    @Test
    void ignoresDdlWithoutEffect() throws SQLException {
        resetUsage();
        for (String statement : List.of(
                CREATE_TABLE,
                "DROP TABLE IF EXISTS shop.missing",
                "ALTER DATABASE shop CHARACTER SET utf8mb4",
                "ALTER TABLE shop.items MODIFY label VARCHAR(9) DEFAULT 'a'")) {
            CLUSTER.executeSql("g2", statement);
            assertThat(isUsed("g2-n1")).as(statement).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"MODIFY id INT NOT NULL AUTO_INCREMENT, false", "AUTO_INCREMENT = 50, true"})
    void countsMigrationOnlyWithEffect(String clause, boolean expectedUse) {
        resetUsage();

        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items " + clause,
                "--database=shop",
                "--groups=g2",
                "--wait",
                "--timeout=2m");

        assertThat(isUsed("g2-n1")).isEqualTo(expectedUse);
    }

    /** The predecessor changes the default of the column from 1 to 2. */
    @ParameterizedTest
    @CsvSource({"repeated, 2, false", "reversed, 1, true"})
    void countsQueuedMigrationOnlyWithEffect(String table, int defaultValue, boolean expectedUse) throws SQLException {
        CLUSTER.executeSql("g2", "CREATE TABLE shop." + table + " (id INT PRIMARY KEY, amount INT DEFAULT 1)");
        submitPostponed(table, "MODIFY amount INT DEFAULT 2, ADD KEY by_amount (amount)");
        submitPostponed(table, "ADD note INT, ADD KEY by_note (note)");
        resetUsage();

        assertThat(submitPostponed(table, "MODIFY note INT")).isEqualTo("queued");
        assertThat(submitPostponed(table, "ADD note INT")).isEqualTo("queued");
        assertThat(submitPostponed(table, "MODIFY note INT, MODIFY amount INT DEFAULT " + defaultValue))
                .isEqualTo("queued");

        assertThat(isUsed("g2-n1")).isEqualTo(expectedUse);
    }

    @ParameterizedTest
    @CsvSource({"identical, note, true", "unrelated, remark, false"})
    void countsCancellationThatGivesQueuedMigrationEffect(String table, String column, boolean expectedUse)
            throws SQLException {
        CLUSTER.executeSql("g2", "CREATE TABLE shop." + table + " (id INT PRIMARY KEY)");
        submitPostponed(table, table, "ADD note INT, ADD KEY (note)");
        assertThat(submitPostponed(table, "ADD %s INT, ADD KEY (%1$s)".formatted(column)))
                .isEqualTo("queued");
        resetUsage();

        CLUSTER.runJsonCommand("migration", "cancel", table, "--groups=g2");

        assertThat(isUsed("g2-n1")).isEqualTo(expectedUse);
    }

    private static String submitPostponed(String table, String clause) {
        return submitPostponed(UUID.randomUUID().toString(), table, clause);
    }

    /** Returns the state of the new migration. */
    private static String submitPostponed(String id, String table, String clause) {
        return CLUSTER.runJsonCommand(
                        "migration",
                        "start",
                        "ALTER TABLE " + table + " " + clause,
                        "--id=" + id,
                        "--database=shop",
                        "--groups=g2",
                        "--postpone-cut-over")
                .get("state")
                .asString();
    }

    @Test
    void ignoresRollout() {
        resetUsage();

        startMigration("rollout", "g2,g3");

        assertThat(List.of("g1-n1", "g2-n1")).noneMatch(UsageIT::isUsed);
    }

    @Test
    void countsNewMigrationOfOneGroup() {
        resetUsage();
        startMigration("direct", "g2");
        assertThat(isUsed("g2-n1")).as("the start").isTrue();

        resetUsage();
        startMigration("direct", "g2");
        assertThat(isUsed("g2-n1")).as("a repeated start").isFalse();

        CLUSTER.runJsonCommand("migration", "revert", "direct", "--groups=g2", "--wait", "--timeout=2m");
        assertThat(isUsed("g2-n1")).as("the revert").isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE shop.items", "ALTER TABLE shop.items AUTO_INCREMENT = 100"})
    void countsDdlThatChangesNoColumn(String statement) throws SQLException {
        resetUsage();

        CLUSTER.executeSql("g2", statement);

        assertThat(isUsed("g2-n1")).isTrue();
    }

    private static void startMigration(String id, String groups) {
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items ADD " + id + " INT",
                "--id=" + id,
                "--database=shop",
                "--groups=" + groups,
                "--wait",
                "--timeout=2m");
    }

    private static void resetUsage() {
        if (isUsed("g2-n1")) {
            CLUSTER.getProcess("g2-n1").kill();
            CLUSTER.startProcess("g2-n1");
            CLUSTER.waitForPrimary("g2");
        }
    }

    private static boolean isUsed(String nodeId) {
        return CLUSTER.getCluster()
                        .getClient()
                        .getAdminClient()
                        .findStatus(CLUSTER.getConfig().getNode(nodeId).httpAddress(), ClusterFixture.TIMEOUT)
                        .orElseThrow()
                        .usage()
                        .startTime()
                != null;
    }
}

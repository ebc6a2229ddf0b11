package io.quorate.node.migration;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.workload.group.GroupAdmin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ADD FOREIGN KEY validates under writes, controls and failovers. */
class ForeignKeyMigrationIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(3);

    private static final String ADD_KEY =
            "ADD CONSTRAINT owner FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE";
    private static final int ROW_COUNT = 2000;

    private static int testCount;
    private final String id = "keys" + ++testCount;

    @BeforeEach
    void createTables() throws SQLException {
        CLUSTER.waitUntilHealthy("g1");
        CLUSTER.executeSql("g1", "CREATE DATABASE " + id);
        executeOnPrimary(
                "CREATE TABLE parents (id INT PRIMARY KEY)",
                "CREATE TABLE children (id INT PRIMARY KEY, parent INT, note INT)",
                IntStream.rangeClosed(1, ROW_COUNT)
                        .mapToObj(key -> "(" + key + ")")
                        .collect(joining(", ", "INSERT INTO parents VALUES ", "")),
                "INSERT INTO children SELECT id, id, 0 FROM parents");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ADD KEY (parent) | COMMENT 'metadata' | INSERT INTO children VALUES (0, -1, 0)",
                "COMMENT 'none' | COMMENT 'index' | DELETE FROM parents WHERE id = 7",
                "COMMENT 'none' | DROP PRIMARY KEY, ADD PRIMARY KEY (note, id) | UPDATE children SET parent = 0 WHERE id = 7",
                "MODIFY parent VARCHAR(9) | MODIFY parent INT | UPDATE parents SET id = -7 WHERE id = 7"
            })
    void rollsBackAtAnOrphanThatIsWrittenAfterTheScan(String preparation, String otherClauses, String write)
            throws SQLException {
        executeOnPrimary("ALTER TABLE children " + preparation);
        String definition = readDefinition();
        startMigration(otherClauses + ", " + ADD_KEY, "--postpone-cut-over", "--wait");
        executeOnPrimary(write);

        assertThat(waitForState(State.ROLLED_BACK).error())
                .contains("1452", "CONSTRAINT `owner`", "row with primary key");
        assertThat(readDefinition()).isEqualTo(definition);
    }

    @Test
    void waitsForOrphansToBeRemovedAndCanBeReverted() throws SQLException {
        executeOnPrimary("DELETE FROM parents WHERE id IN (7, 1999)");
        startMigration(ADD_KEY, "--on-conflict=wait");
        assertThat(waitForState(State.BLOCKED).conflicts().toString()).contains("primary key 7");
        executeOnPrimary("DELETE FROM children WHERE id = 7");
        Polling.waitUntil(
                "the second orphan blocks",
                () -> showMigration().conflicts().toString().matches("[^,]*,[^,]*primary key 1999.*"));
        executeOnPrimary("INSERT INTO parents VALUES (1999)");
        waitForState(State.COMPLETED);
        assertSqlError(1452, () -> executeOnPrimary("INSERT INTO children VALUES (7, 7, 0)"));

        CLUSTER.runCommand("migration", "revert", id, "--wait").assertExitCode(0);
        executeOnPrimary("INSERT INTO children VALUES (7, 7, 0)");
        assertThat(readDefinition()).doesNotContain("owner");
    }

    @Test
    void refusesAMigrationWhoseCutOverWouldDeadlock() throws SQLException {
        executeOnPrimary(
                "ALTER TABLE children " + ADD_KEY,
                "ALTER TABLE parents ADD child INT, ADD FOREIGN KEY (child) REFERENCES children (id)",
                "SET foreign_key_checks = 0",
                "ALTER TABLE children MODIFY parent BIGINT",
                "ALTER TABLE parents MODIFY child BIGINT");
        startMigration("MODIFY id BIGINT, ADD KEY (note)", "--postpone-cut-over", "--wait");
        String statement = "ALTER TABLE parents MODIFY id BIGINT, ADD KEY (child, id)";

        assertThat(CLUSTER.runCommand("migration", "start", statement, "--database=" + id)
                        .stderr())
                .contains("would wait for each other");

        runControl("complete");
        waitForState(State.COMPLETED);
        executeOnPrimary(statement);
    }

    @Test
    void abortsAnOpenTransactionThatHasDeletedAParent() throws SQLException {
        executeOnPrimary("ALTER TABLE children ADD KEY (parent)");
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            executeSql(connection, "USE " + id, "BEGIN", "DELETE FROM parents WHERE id = 7");
            executeOnPrimary("ALTER TABLE children " + ADD_KEY);
            assertSqlError(1213, () -> executeSql(connection, "COMMIT"));
        }
    }

    /** The cut-over waits for the table lock, and starts as soon as the orphan is committed. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"children | INSERT INTO children VALUES (0, -1, 0)", "parents | DELETE FROM parents WHERE id = 7"})
    void rollsBackAtAnOrphanThatIsCommittedJustBeforeTheCutOver(String table, String write) throws SQLException {
        startMigration(ADD_KEY, "--postpone-cut-over", "--wait");
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            executeSql(connection, "USE " + id, "SET autocommit = 0", "LOCK TABLES " + table + " WRITE", write);
            runControl("complete");
            executeSql(connection, "UNLOCK TABLES");
        }

        assertThat(waitForState(State.ROLLED_BACK).error()).contains("1452");
    }

    @Test
    void continuesAfterAFailoverAndFindsAnOrphanBehindTheScan() throws SQLException {
        executeOnPrimary("ALTER TABLE children ADD KEY (parent)");
        startMigration(ADD_KEY, "--max-rows-per-second=20", "--postpone-cut-over", "--on-conflict=wait");
        Polling.waitUntil("the scan has passed 50 entries", () -> readScannedEntryCount() > 50);
        runControl("throttle", "--max-rows-per-second=1");
        long scannedCount = readScannedEntryCount();
        // At this rate, each batch is one entry and is followed by a checkpoint.
        Polling.waitUntil("the scan has stored its position", () -> readScannedEntryCount() > scannedCount + 4);
        String primary = CLUSTER.waitForPrimary("g1");
        runControl("pause");
        executeOnPrimary("DELETE FROM parents WHERE id = 3");
        CLUSTER.getProcess(primary).kill();
        CLUSTER.waitForPrimary("g1");
        CLUSTER.startProcess(primary);
        runControl("resume");

        assertThat(waitForState(State.BLOCKED).conflicts().toString()).contains("primary key 3");
        executeOnPrimary("DELETE FROM children WHERE id = 3");
        assertThat(waitForState(State.RUNNING).waitReason()).contains("scanned_entries");
        assertThat(readScannedEntryCount()).isGreaterThan(50);
        runControl("throttle", "--max-rows-per-second=0");
        runControl("complete", "--wait");
        executeOnPrimary("DELETE FROM parents WHERE id > 10");
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            assertThat(queryLong(connection, "SELECT COUNT(*) FROM " + id + ".children"))
                    .isEqualTo(9);
        }
    }

    @Test
    void rollsBackWhenTheParentIsTruncated() throws SQLException {
        startMigration(ADD_KEY, "--postpone-cut-over", "--wait");
        executeOnPrimary("TRUNCATE TABLE parents");
        assertThat(waitForState(State.ROLLED_BACK).error()).contains("1452");
    }

    @Test
    void rollsBackARewriteThatANewForeignKeyContradicts() throws SQLException {
        executeOnPrimary("ALTER TABLE children ADD UNIQUE KEY by_parent (parent)");
        startMigration("DROP KEY by_parent, FORCE", "--postpone-cut-over", "--wait");
        executeOnPrimary("CREATE TABLE later (a INT, FOREIGN KEY (a) REFERENCES children (parent))");
        runControl("complete");
        assertThat(waitForState(State.ROLLED_BACK).error()).contains("6125");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DROP parent, ADD parent INT UNIQUE | 1829",
                "DROP parent, CHANGE note parent INT | 1829",
                "MODIFY parent INT AS (-id) STORED | 1833"
            })
    void rollsBackARewriteThatChangesTheValuesOfANewlyReferencedColumn(String clauses, String expectedCode)
            throws SQLException {
        executeOnPrimary(
                "UPDATE children SET note = -id", "ALTER TABLE children ADD UNIQUE (parent), ADD UNIQUE (note)");
        startMigration(clauses, "--accept-data-loss", "--postpone-cut-over", "--wait");
        executeOnPrimary(
                "CREATE TABLE later (a INT, FOREIGN KEY (a) REFERENCES children (parent))",
                "INSERT INTO later VALUES (7)");
        runControl("complete");
        assertThat(waitForState(State.ROLLED_BACK).error()).contains(expectedCode);
    }

    @Test
    void leavesNoOrphanWhenTheOperandOfAGeneratedKeyColumnIsRounded() throws SQLException {
        String columns = "price DECIMAL(5,1), code INT AS (price * 10) STORED";
        executeOnPrimary(
                "CREATE TABLE codes (" + columns + " UNIQUE)",
                "CREATE TABLE uses (" + columns + ", FOREIGN KEY (code) REFERENCES codes (code))",
                "INSERT INTO codes (price) VALUES (1.5)",
                "INSERT INTO uses (price) VALUES (1.5)");

        assertSqlError(1452, () -> executeOnPrimary("ALTER TABLE uses MODIFY price DECIMAL(5,0)"));
        assertSqlError(1833, () -> executeOnPrimary("ALTER TABLE codes MODIFY price DECIMAL(5,0)"));
        executeOnPrimary("INSERT INTO codes (price) VALUES (2)", "ALTER TABLE uses MODIFY price DECIMAL(5,0)");
        assertSqlError(1451, () -> executeOnPrimary("DELETE FROM codes WHERE code = 20"));
    }

    @Test
    void enforcesTheKeyOnANodeThatWasLeftOutAndIsPromoted() throws SQLException {
        GroupAdmin admin = CLUSTER.createAdmin("g1");
        String leftOutNode = CLUSTER.listReplicas("g1").getFirst();
        admin.limitDisk(leftOutNode, -1);
        try {
            startMigration("MODIFY parent BIGINT, " + ADD_KEY + ", FORCE", "--max-rows-per-second=1");
            Polling.waitUntil(
                    "the node's build is suspended",
                    () -> showMigration().nodes().stream()
                            .anyMatch(node -> String.valueOf(node.waitReason()).contains("restarts when it fits")));
            runControl("throttle", "--max-rows-per-second=0");
            assertThat(waitForState(State.COMPLETED).leftOutNodes()).contains(leftOutNode);
            // Both statements change the definition of the table that the node has yet to build.
            executeOnPrimary(
                    "ALTER TABLE parents MODIFY id BIGINT",
                    "RENAME TABLE parents TO owners",
                    "DELETE FROM owners WHERE id > 10");
        } finally {
            admin.limitDisk(leftOutNode, Long.MAX_VALUE);
        }
        Polling.waitUntil(
                "the node is promoted",
                () -> CLUSTER.runCommand("switchover", "g1", "--to", leftOutNode, "--yes")
                                .exitCode()
                        == 0);

        assertSqlError(1452, () -> executeOnPrimary("INSERT INTO children VALUES (11, 11, 0)"));
        executeOnPrimary("DELETE FROM owners WHERE id = 1");
        try (Connection connection = CLUSTER.connectToNode(leftOutNode)) {
            assertThat(queryLong(connection, "SELECT COUNT(*) FROM " + id + ".children"))
                    .isEqualTo(9);
        }
        CLUSTER.runCommand("group", "check", "g1").assertExitCode(0);
    }

    private void executeOnPrimary(String... statements) throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            executeSql(connection, "USE " + id);
            executeSql(connection, statements);
        }
    }

    private String readDefinition() throws SQLException {
        try (Connection connection = CLUSTER.connectToPrimary("g1")) {
            return MigratingTable.queryRows(connection, "SHOW CREATE TABLE " + id + ".children")
                    .toString();
        }
    }

    private void startMigration(String clauses, String... options) {
        CLUSTER.runCommand(Stream.concat(
                                Stream.of(
                                        "migration",
                                        "start",
                                        "ALTER TABLE children " + clauses,
                                        "--database=" + id,
                                        "--id=" + id),
                                Stream.of(options))
                        .toArray(String[]::new))
                .assertExitCode(0);
    }

    private void runControl(String action, String... options) {
        CLUSTER.runCommand(Stream.concat(Stream.of("migration", action, id), Stream.of(options))
                        .toArray(String[]::new))
                .assertExitCode(0);
    }

    private GroupMigration showMigration() {
        return CLUSTER.createAdmin("g1").readMigration(id);
    }

    private long readScannedEntryCount() {
        Matcher count = Pattern.compile("scanned_entries=(\\d+)")
                .matcher(String.valueOf(showMigration().waitReason()));
        return count.find() ? Long.parseLong(count.group(1)) : 0;
    }

    private GroupMigration waitForState(State state) {
        Polling.waitUntil(
                "migration " + id + " is " + state, () -> showMigration().state() == state);
        return showMigration();
    }
}

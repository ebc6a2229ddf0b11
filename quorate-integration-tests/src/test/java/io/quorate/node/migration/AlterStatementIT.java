package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.node.migration.MigratingTable.queryRows;
import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.Parallel;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.security.Credentials;
import io.quorate.testing.ClusterFixture;
import io.quorate.workload.group.GroupAdmin;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a client sees of an ALTER TABLE statement that is killed, repeated, rounds values or sets a counter. */
class AlterStatementIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private static final String REWRITE = "MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY";
    private static final String POSTPONE = "--postpone-cut-over";

    @ParameterizedTest
    @CsvSource({"QUERY, false", "CONNECTION, false", "QUERY, true", "CONNECTION, true"})
    void cancelsMigrationWhenItsStatementIsKilled(String scope, boolean isRouted) throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        table.startMigration(REWRITE, POSTPONE);
        try (Connection connection = isRouted ? connectToRouter(table) : table.connectToPrimary()) {
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items DROP COLUMN zip, ALGORITHM=COPY");
            GroupAdmin admin = CLUSTER.createAdmin(GROUP);
            waitUntil(
                    "the statement is queued",
                    () -> admin.findLatestMigration().orElseThrow().state() == State.QUEUED);
            String id = admin.findLatestMigration().orElseThrow().id();
            admin.controlMigration(new MigrationApi.ControlRequest(id, MigrationApi.Action.THROTTLE, 1));
            table.runControl("complete", "--wait").assertExitCode(0);
            table.waitForState(id, State.RUNNING);

            table.executeSql("KILL " + scope + " " + waitForAlterSession(table));

            assertThat(table.waitForState(id, State.ROLLED_BACK).error()).contains("1317");
            if (scope.equals("QUERY")) {
                assertThat(errorCode.get()).isEqualTo(1317);
            }
        }
        table.assertEqualsExpected();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detachesKilledStatementThatHadAttached(boolean isRouted) throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        table.startMigration(REWRITE, POSTPONE);
        try (Connection connection = isRouted ? connectToRouter(table) : table.connectToPrimary()) {
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items " + REWRITE);
            table.waitForState(State.READY);
            table.executeSql("KILL QUERY " + waitForAlterSession(table));

            assertThat(errorCode.get()).isEqualTo(1180);
        }
        table.runControl("complete", "--wait").assertExitCode(0);
        table.assertEqualsExpected();
    }

    @Test
    void keepsReplayedStatementWaitingBehindTableLockUntilKilled() throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER, REWRITE);
        table.startMigration(REWRITE, POSTPONE);
        table.waitForState(State.READY);
        try (Connection connection = connectToRouter(table);
                Connection lockHolder = table.connectToPrimary()) {
            executeSql(connection, "SET lock_wait_timeout = 1");
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items DROP COLUMN zip, ALGORITHM=COPY");
            GroupAdmin admin = CLUSTER.createAdmin(GROUP);
            waitUntil(
                    "the statement is queued",
                    () -> admin.findLatestMigration().orElseThrow().state() == State.QUEUED);
            String id = admin.findLatestMigration().orElseThrow().id();
            executeSql(lockHolder, "LOCK TABLES items READ");

            admin.resetRouterConnections(admin.waitForPrimary());

            assertThatThrownBy(() -> errorCode.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            String query = "SELECT ID FROM information_schema.PROCESSLIST WHERE INFO LIKE 'ALTER%' AND TIME > 0";
            waitUntil(
                    "the statement waits again",
                    () -> !queryColumn(lockHolder, query).isEmpty());
            table.executeSql("KILL QUERY " + waitForAlterSession(table));
            assertThat(errorCode.get()).isEqualTo(1317);
            assertThat(table.waitForState(id, State.ROLLED_BACK).error()).contains("1317");
        }
        table.runControl("cancel").assertExitCode(0);
    }

    @Test
    void doesNotRunAttachedStatementAgainWhenRouterRepeatsIt() throws Exception {
        String change = "ADD INDEX (quantity)";
        MigratingTable table = new MigratingTable(CLUSTER, change);
        table.startMigration(change, POSTPONE);
        table.waitForState(State.READY);
        RouterConfig router = CLUSTER.getConfig().getRouter(null);
        try (Connection connection = connectToRouter(table)) {
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items " + change);
            waitForAlterSession(table);
            table.writeRandomRows();
            CLUSTER.getProcess(router.id()).pause();
            try {
                CLUSTER.runCommand("switchover", GROUP, "--yes").assertExitCode(0);
                table.runControl("complete", "--wait").assertExitCode(0);
            } finally {
                CLUSTER.getProcess(router.id()).resume();
            }

            assertThat(errorCode.get()).isNull();
            assertThat(queryColumn(
                            connection,
                            "SELECT INDEX_NAME FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = DATABASE()"
                                    + " AND TABLE_NAME = 'items' AND INDEX_NAME LIKE 'quantity%'"))
                    .containsExactly("quantity");
        }
    }

    @Test
    void refusesTheTextOfAMigrationThatConvertsInAnotherTimeZone() throws Exception {
        String statement = "ALTER TABLE t MODIFY d TIMESTAMP NULL";
        try (Connection connection = createTable("id INT PRIMARY KEY, d DATETIME")) {
            CLUSTER.runCommand("migration", "start", statement, "--database=scratch", "--id=in-utc", POSTPONE)
                    .assertExitCode(0);
            executeSql(connection, "SET time_zone = '+05:00'");
            try {
                Future<Integer> errorCode = startStatement(connection, statement);
                waitUntil("the statement has ended", errorCode::isDone);
                assertThat(errorCode.get()).isEqualTo(3572);
            } finally {
                CLUSTER.runCommand("migration", "cancel", "in-utc").assertExitCode(0);
            }
        }
    }

    @Test
    void queuesTheTextOfAMigrationThatALaterOneUndoes() throws Exception {
        String widening = "MODIFY zip VARCHAR(30) NOT NULL";
        MigratingTable table = new MigratingTable(CLUSTER, widening);
        table.startMigration(widening, POSTPONE);
        CLUSTER.runJsonCommand(
                "migration",
                "start",
                "ALTER TABLE items MODIFY zip VARCHAR(20) NOT NULL",
                "--database=" + table.getId());
        try (Connection connection = table.connectToPrimary()) {
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items " + widening);
            waitForAlterSession(table);

            table.runControl("complete", "--wait").assertExitCode(0);

            assertThat(errorCode.get()).isNull();
            GroupAdmin admin = CLUSTER.createAdmin(GROUP);
            table.waitForState(admin.findLatestMigration().orElseThrow().id(), State.COMPLETED);
            assertThat(
                            queryColumn(
                                    connection,
                                    "SELECT COLUMN_TYPE FROM information_schema.COLUMNS"
                                            + " WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 'items' AND COLUMN_NAME = 'zip'"))
                    .containsExactly("varchar(30)");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            MODIFY zip VARCHAR(30) NOT NULL DEFAULT '1', FORCE | ALTER zip SET DEFAULT '2' | COLUMN_DEFAULT   | 1
            MODIFY zip VARCHAR(30) NOT NULL FIRST, FORCE       | ADD color INT FIRST       | ORDINAL_POSITION | 1
            """)
    void queuesTheTextOfAMigrationThatAnOvertakingOneUndoes(
            String change, String overtakingChange, String property, String expectedValue) throws Exception {
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration(change, POSTPONE);
        table.waitUntilAllNodesAreReady();
        table.executeSql("ALTER TABLE items " + overtakingChange);
        try (Connection connection = table.connectToPrimary()) {
            Future<Integer> errorCode = startStatement(connection, "ALTER TABLE items " + change);
            waitForAlterSession(table);

            table.runControl("complete", "--wait").assertExitCode(0);

            assertThat(errorCode.get()).isNull();
            assertThat(
                            queryColumn(
                                    connection,
                                    "SELECT " + property + " FROM information_schema.COLUMNS"
                                            + " WHERE TABLE_SCHEMA = DATABASE() AND TABLE_NAME = 'items' AND COLUMN_NAME = 'zip'"))
                    .containsExactly(expectedValue);
        }
    }

    @Test
    void reservesTheCheckNamesOfARunningMigration() throws Exception {
        String check = "CONSTRAINT positive CHECK (price >= 0)";
        MigratingTable table = new MigratingTable(CLUSTER);
        table.startMigration("ADD " + check, POSTPONE);
        try (Connection connection = table.connectToPrimary()) {
            executeSql(connection, "CREATE TABLE altered (price INT PRIMARY KEY)");
            executeSql(connection, "CREATE DATABASE check_names");
            executeSql(connection, "CREATE TABLE check_names.moved (price INT PRIMARY KEY, " + check + ")");

            for (String statement : List.of(
                    "CREATE TABLE created (price INT PRIMARY KEY, " + check + ")",
                    "ALTER TABLE altered ADD " + check,
                    "RENAME TABLE check_names.moved TO moved")) {
                assertThat(startStatement(connection, statement).get())
                        .as(statement)
                        .isEqualTo(3822);
            }
            assertThat(startStatement(connection, "RENAME TABLE items TO old, check_names.moved TO items")
                            .get())
                    .isEqualTo(3572);
            table.runControl("complete", "--wait").assertExitCode(0);
        }
    }

    @Test
    void rejectsCheckOfInvalidNumbersLikeMysql() throws Exception {
        try (Connection connection = new MigratingTable(CLUSTER).connectToPrimary()) {
            executeSql(connection, "CREATE TABLE u (n BIGINT NOT NULL)", "INSERT INTO u VALUES (1)");
            int errorCode = startStatement(connection, "ALTER TABLE u ADD CHECK (NOT (n NOT IN ('_', '\\0')))")
                    .get();

            assertThat(errorCode).isEqualTo(1292);
        }
    }

    @Test
    void givesACheckNameToOnlyOneOfSeveralConcurrentMigrations() throws Exception {
        MigratingTable database = new MigratingTable(CLUSTER);
        List<String> tables = List.of("t1", "t2", "t3", "t4");
        for (String table : tables) {
            database.executeSql("CREATE TABLE " + table + " (id INT PRIMARY KEY)");
        }
        String query =
                "SELECT CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS WHERE TABLE_SCHEMA = DATABASE() AND CONSTRAINT_TYPE = 'CHECK'";
        try (Connection connection = database.connectToPrimary()) {
            runForEach(
                    tables,
                    "start",
                    "ALTER TABLE %s ADD CONSTRAINT started CHECK (id > 0)",
                    "--database=" + database.getId(),
                    "--wait");
            for (String table : tables) {
                CLUSTER.runJsonCommand(
                        "migration",
                        "start",
                        "ALTER TABLE " + table + " ADD c INT",
                        "--database=" + database.getId(),
                        "--id=head-" + table,
                        POSTPONE);
                CLUSTER.runJsonCommand(
                        "migration",
                        "start",
                        "ALTER TABLE " + table + " ADD CONSTRAINT queued CHECK (id > 0)",
                        "--database=" + database.getId(),
                        "--id=queued-" + table);
            }
            runForEach(tables, "cancel", "head-%s");
            runForEach(tables, "show", "queued-%s", "--wait");

            assertThat(queryColumn(connection, query)).containsExactlyInAnyOrder("started", "queued");
        }
    }

    /** Runs one migration command for each table concurrently, with the table's name in place of {@code %s}. */
    private static void runForEach(List<String> tables, String... arguments) {
        Parallel.runAll(
                tables,
                tables.size(),
                table -> CLUSTER.runCommand(Stream.concat(
                                Stream.of("migration"),
                                Stream.of(arguments).map(argument -> argument.replace("%s", table)))
                        .toArray(String[]::new)));
    }

    @Test
    void countsChangedValuesInDryRun() throws SQLException {
        try (Connection connection = createTable("id INT PRIMARY KEY, c DECIMAL(8,3), d DATETIME")) {
            executeSql(
                    connection,
                    "INSERT INTO t VALUES (1, 1.25, '2020-01-01'), (2, 1.2, NULL), (3, 0.001, '2020-01-01 1:00')");
        }

        assertThat(CLUSTER.runCommand(
                                "migration",
                                "start",
                                "ALTER TABLE t MODIFY c DECIMAL(8,1), MODIFY d DATE",
                                "--database=scratch",
                                "--accept-data-loss",
                                "--dry-run")
                        .assertExitCode(0)
                        .stdout())
                .contains("would change 2 values of column c", "would change 1 values of column d");
    }

    @ParameterizedTest
    @CsvSource({"125, 0", "126, 1"})
    void predictsInDryRunWhetherRowNumbersFit(int firstNumber, int expectedExitCode) throws SQLException {
        try (Connection connection = createTable("c INT PRIMARY KEY")) {
            executeSql(connection, "INSERT INTO t VALUES (1), (2), (3)");
        }
        String statement = "ALTER TABLE t ADD id TINYINT AUTO_INCREMENT UNIQUE, AUTO_INCREMENT=" + firstNumber;

        for (String mode : List.of("--dry-run", "--wait")) {
            CLUSTER.runCommand("migration", "start", statement, "--database=scratch", mode)
                    .assertExitCode(expectedExitCode);
        }
    }

    /** The expected notes are those of MySQL 8.4. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DECIMAL(8,3) | 1.255                     | DECIMAL(8,1) | 1265 | Data truncated
            DECIMAL(8,3) | 1.200                     | DECIMAL(8,1) |      |
            DECIMAL(8,3) | 1.255                     | INT          |      |
            FLOAT        | 1.1                       | DECIMAL(8,1) | 1265 | Data truncated
            TEXT         | '1.255'                   | DECIMAL(8,1) | 1265 | Data truncated
            TIME(3)      | '1:2:3.456'               | DECIMAL(9,1) | 1265 | Data truncated
            TEXT         | 'ab    '                  | VARCHAR(3)   | 1265 | Data truncated
            TEXT         | 'ab    '                  | CHAR(3)      |      |
            DATETIME(3)  | '2020-01-02 03:04:05.678' | DATE         | 1292 | Incorrect date value: '2020-01-02 03:04:06'
            DATETIME(3)  | '2020-01-02 00:00:00.4'   | DATE         |      |
            VARCHAR(30)  | '2020-1-2 3:4:5'          | TIME         | 1292 | Incorrect time value: '2020-1-2 3:4:5'
            VARCHAR(30)  | '10:11:12'                | TIME         |      |
            BIGINT       | 20200102030405            | DATE         | 1292 | Incorrect date value: '20200102030405'
            """)
    void givesNotesForRoundedValues(String source, String value, String target, String code, String message)
            throws SQLException {
        try (Connection connection = createTable("id INT PRIMARY KEY, c " + source)) {
            executeSql(
                    connection,
                    "INSERT INTO t VALUES (1, NULL), (2, " + value + ")",
                    "ALTER TABLE t MODIFY c " + target);

            assertThat(queryRows(connection, "SHOW WARNINGS"))
                    .isEqualTo(
                            code == null
                                    ? List.of()
                                    : List.of(List.of("Note", code, message + " for column 'c' at row 2")));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            AUTO_INCREMENT=2                  | 6
            AUTO_INCREMENT=0                  | 6
            AUTO_INCREMENT=50                 | 50
            AUTO_INCREMENT=50, ALGORITHM=COPY | 50
            ALGORITHM=COPY                    | 9001
            DROP id; ADD id INT AUTO_INCREMENT UNIQUE | 2
            DROP id; ADD id INT NOT NULL DEFAULT 7 UNIQUE; MODIFY id INT AUTO_INCREMENT | 8
            MODIFY id INT NOT NULL; MODIFY id INT AUTO_INCREMENT | 6
            """)
    void restartsAutoIncrementCounter(String changes, long expectedId) throws SQLException {
        try (Connection connection = createTable("k INT PRIMARY KEY, id INT AUTO_INCREMENT UNIQUE")) {
            executeSql(connection, "INSERT INTO t VALUES (1, 5), (2, 9000)", "DELETE FROM t WHERE k = 2");
            for (String change : changes.split(";", -1)) {
                executeSql(connection, "ALTER TABLE t " + change);
            }
            executeSql(connection, "INSERT INTO t (k) VALUES (3)");

            assertThat(queryLong(connection, "SELECT id FROM t WHERE k = 3")).isEqualTo(expectedId);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DECIMAL(10,2) | DECIMAL(14,4) | 1.25                  | 0.0049
            INT           | DECIMAL(14,2) | 3                     | 3.5
            DATE          | DATETIME      | '2020-01-02'          | '2020-01-02 03:04:05'
            DATETIME      | DATETIME(3)   | '2020-01-02 03:04:05' | '2020-01-02 03:04:05.1'
            TIME          | TIME(6)       | '03:04:05'            | '03:04:05.000001'
            FLOAT         | DOUBLE        | 0.5                   | 0.1
            INT           | VARCHAR(20)   | '7'                   | '007'
            CHAR(5)       | VARCHAR(5)    | 'a'                   | 'a '
            BINARY(2)     | VARBINARY(4)  | 'ab'                  | 'a'
            ENUM('a','b') | VARCHAR(5)    | 'b'                   | 'B'
            JSON          | LONGTEXT      | '[1, 2]'              | '[1,2]'
            """)
    void revertsOnlyIfNoValueWouldChange(String source, String target, String exactValue, String inexactValue)
            throws SQLException {
        try (Connection connection = createTable("id INT PRIMARY KEY, c " + source)) {
            executeSql(
                    connection,
                    "INSERT INTO t VALUES (1, " + exactValue + ")",
                    "ALTER TABLE t MODIFY c " + target,
                    "INSERT INTO t VALUES (2, " + exactValue + "), (3, " + inexactValue + ")");
            List<String> values = queryColumn(connection, "SELECT c FROM t");
            String id = CLUSTER.createAdmin(GROUP)
                    .findLatestMigration()
                    .orElseThrow()
                    .id();

            assertThat(CLUSTER.runCommand("migration", "revert", id, "--wait")
                            .assertExitCode(1)
                            .stderr())
                    .contains("1265", "would become", "primary key 3")
                    .doesNotContainPattern("('.*') would become \\1");
            assertThat(queryColumn(connection, "SELECT c FROM t")).isEqualTo(values);

            executeSql(connection, "DELETE FROM t WHERE id = 3");
            CLUSTER.runCommand("migration", "retry", id + "-revert", "--wait").assertExitCode(0);
            assertThat(queryColumn(connection, "SELECT c FROM t")).hasSize(2).containsOnly(exactValue.replace("'", ""));
        }
    }

    private static Connection createTable(String columns) throws SQLException {
        Connection connection = CLUSTER.connectToPrimary(GROUP);
        executeSql(
                connection,
                "DROP DATABASE IF EXISTS scratch",
                "CREATE DATABASE scratch",
                "USE scratch",
                "CREATE TABLE t (" + columns + ")");
        return connection;
    }

    /** Returns a future of the statement's error code, which is null on success. */
    private static Future<Integer> startStatement(Connection connection, String sql) {
        FutureTask<Integer> task = new FutureTask<>(() -> {
            try {
                executeSql(connection, sql);
                return null;
            } catch (SQLException e) {
                return e.getErrorCode();
            }
        });
        Thread.ofPlatform().start(task);
        return task;
    }

    private static Connection connectToRouter(MigratingTable table) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + CLUSTER.getConfig().getRouter(null).writeAddress() + "/" + table.getId(),
                Credentials.ADMIN_USER,
                CLUSTER.getCluster().getCredentials().adminPassword());
    }

    private static String waitForAlterSession(MigratingTable table) throws SQLException {
        String query = "SELECT ID FROM information_schema.PROCESSLIST WHERE INFO LIKE 'ALTER%' AND DB = DATABASE()";
        try (Connection connection = table.connectToPrimary()) {
            waitUntil(
                    "the statement runs", () -> !queryColumn(connection, query).isEmpty());
            return queryColumn(connection, query).getFirst();
        }
    }
}

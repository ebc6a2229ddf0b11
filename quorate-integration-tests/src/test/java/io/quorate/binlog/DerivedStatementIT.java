package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryString;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import io.quorate.testing.TableComparison;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that a MySQL replica would refuse, or run with another result, if the log had them in their plainest form. */
class DerivedStatementIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    private static final String ZONE = "Europe/Berlin";
    private static final String NUMBERING =
            "ALTER TABLE country RENAME COLUMN id TO code, ADD number INT AUTO_INCREMENT UNIQUE";
    private static final String COUNTRY_TABLES = """
            SET foreign_key_checks = 0;
            CREATE TABLE city (id INT PRIMARY KEY, country CHAR(2), FOREIGN KEY (country) REFERENCES country (id));
            CREATE TABLE country (id CHAR(2) PRIMARY KEY); INSERT INTO country VALUES ('de'), ('fr')""";

    private final MysqlReplica replica = new MysqlReplica(MYSQL, CLUSTER);

    @BeforeAll
    static void loadTimeZone() throws SQLException {
        MYSQL.loadTimeZone(ZONE);
    }

    @BeforeEach
    void startReplica() throws SQLException {
        try (Connection source = CLUSTER.connectToPrimary("g1")) {
            replica.startAfterGtids(
                    CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).sqlAddress(),
                    BinlogPosition.read(source).gtids());
            executeSql(source, "CREATE DATABASE shop");
        }
    }

    @AfterEach
    void dropDatabases() throws SQLException {
        try (Connection mysql = MYSQL.openConnection()) {
            executeSql(mysql, "STOP REPLICA", "DROP DATABASE IF EXISTS shop");
        }
        CLUSTER.executeSql("g1", "DROP DATABASE shop");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MODIFY paid TIMESTAMP NULL",
                "MODIFY paid TIMESTAMP NULL, MODIFY created TIMESTAMP(3) NOT NULL, ADD CHECK (paid > created), RENAME TO u",
                "MODIFY paid TIMESTAMP NULL, ADD due TIMESTAMP DEFAULT '2024-10-27 01:45:00+00:00'",
                "MODIFY changed DATETIME, CHANGE created made TIMESTAMP",
                "ADD day DATE DEFAULT (CURDATE())",
                "ADD a TIMESTAMP DEFAULT ('2024-07-01 00:00:00'), ADD b TIMESTAMP DEFAULT ('2024-01-01 00:00:00')",
                "ADD seen DATETIME DEFAULT CURRENT_TIMESTAMP, MODIFY id BIGINT",
                "ADD a BINARY(30) DEFAULT (NOW(6))",
                "ADD a BLOB DEFAULT (UNIX_TIMESTAMP())"
            })
    void keepsTimestampsOfRepeatedHour(String clauses) throws SQLException {
        executeScript("""
                SET time_zone = '+00:00';
                CREATE TABLE t (id INT PRIMARY KEY, created TIMESTAMP UNIQUE DEFAULT '2024-10-27 01:15:00', paid DATETIME,
                  changed TIMESTAMP DEFAULT NOW() ON UPDATE NOW());
                INSERT INTO t (id, created, paid, changed) VALUES (1, '2024-10-27 01:30:00', '2024-10-27 03:45:00', '2024-10-27 01:30:00'),
                  (2, '2024-10-27 00:30:00', '2024-10-27 02:40:00', NULL)""");
        executeScript("SET time_zone = '%s'; ALTER TABLE t %s".formatted(ZONE, clauses));

        assertSameState();
    }

    @Test
    void keepsTimestampsInKeysAndExpressions() throws SQLException {
        executeScript("""
                SET time_zone = '+00:00';
                CREATE TABLE t (created TIMESTAMP PRIMARY KEY, ended TIMESTAMP, paid DATETIME, CHECK (ended > created),
                  latest TIMESTAMP AS (ended) STORED, is_open INT AS (ended IS NULL));
                CREATE TABLE child (created TIMESTAMP PRIMARY KEY, paid DATETIME, FOREIGN KEY (created) REFERENCES t (created));
                INSERT INTO t (created, ended, paid) VALUES ('2024-10-27 00:30:00', '2024-10-27 01:10:00', '2024-07-01'), ('2024-10-27 01:30:00', NULL, NULL);
                INSERT INTO child SELECT created, paid FROM t;
                SET time_zone = '%s'; ALTER TABLE t MODIFY paid TIMESTAMP; ALTER TABLE child MODIFY paid TIMESTAMP""".formatted(ZONE));

        assertSameState();
    }

    @Test
    void numbersParentWhoseChildIsOlder() throws SQLException {
        executeScript(COUNTRY_TABLES);
        executeScript(NUMBERING);

        assertSameState();
    }

    @Test
    void stopsAtNumbersOutOfOrderWhoseChildWasAltered() throws SQLException {
        executeScript(COUNTRY_TABLES);
        CLUSTER.runCommand(
                        "migration", "start", NUMBERING, "--database=shop", "--id=n", "--postpone-cut-over", "--wait")
                .assertExitCode(0);
        executeScript("INSERT INTO country VALUES ('at'); ALTER TABLE city ADD name TEXT");
        CLUSTER.runCommand("migration", "complete", "n", "--wait").assertExitCode(0);

        Polling.waitUntil(
                "the replica stops",
                () -> replica.readStatus("Replica_IO_Running").equals("No"));
        assertThat(replica.readStatus("Last_IO_Error")).contains("1236", "adds an AUTO_INCREMENT column");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "child RENAME COLUMN code TO owner, RENAME INDEX by_code TO by_owner",
                "parent RENAME COLUMN code TO owner, RENAME INDEX by_code TO by_owner",
                "child RENAME COLUMN code TO owner, ADD details JSON DEFAULT (JSON_OBJECT())",
                "child RENAME COLUMN code TO owner, DROP doubled",
                "child RENAME COLUMN code TO owner, ADD code INT AS (id * 3) FIRST",
                "child ADD next INT AS (code + 1), ADD UNIQUE (id, next); ALTER TABLE child DROP next, RENAME COLUMN code TO owner",
                "child ADD owner INT, ADD number INT; ALTER TABLE child ADD UNIQUE (number), ADD FOREIGN KEY (owner) REFERENCES child (number)",
                "child MODIFY code INT AFTER doubled"
            })
    void changesColumnOfForeignKey(String change) throws SQLException {
        executeScript("""
                CREATE TABLE parent (id INT PRIMARY KEY, code INT, UNIQUE by_code (code)); INSERT INTO parent VALUES (1, 5);
                CREATE TABLE child (id INT PRIMARY KEY, code INT, doubled INT AS (id * 2), KEY by_code (code),
                  FOREIGN KEY (code) REFERENCES parent (code));
                INSERT INTO child (id, code) VALUES (1, 5); ALTER TABLE\s""" + change);

        assertSameState();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE other (id INT PRIMARY KEY); RENAME TABLE other TO parent, child TO renamed",
                "CREATE TABLE parent (id BIGINT PRIMARY KEY); RENAME TABLE child TO parked, parent TO other, parked TO child"
            })
    void renamesChildWithItsParent(String script) throws SQLException {
        executeScript("SET foreign_key_checks = 0;"
                + "CREATE TABLE child (id BIGINT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id));" + script);

        replica.assertSameTables("shop");
    }

    /** The replica's table stands for that of an import's source, in which MySQL has generated the index. */
    @ParameterizedTest
    @ValueSource(
            strings = {"ADD KEY longer (parent, id)", "ADD CONSTRAINT second FOREIGN KEY (parent) REFERENCES t (id)"})
    void keepsIndexThatMysqlHasGenerated(String clause) throws SQLException {
        String definition =
                "CREATE TABLE shop.t (id INT PRIMARY KEY, parent INT, %s CONSTRAINT fk FOREIGN KEY (parent) REFERENCES shop.t (id))";
        executeScript(definition.formatted("KEY fk (parent),"));
        replica.assertSameTables("shop");
        try (Connection mysql = MYSQL.openConnection()) {
            executeSql(mysql, "DROP TABLE shop.t", definition.formatted(""));
        }

        executeScript("ALTER TABLE t " + clause + "; ALTER TABLE t ADD n INT; ALTER TABLE t FORCE");
        assertSameState();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RENAME COLUMN parent TO owner",
                "RENAME COLUMN parent TO note, RENAME COLUMN note TO parent",
                "DROP note, RENAME COLUMN parent TO note",
                "DROP CHECK positive, RENAME COLUMN parent TO owner"
            })
    void renamesColumnOfForeignKeyBesideChecks(String clauses) throws SQLException {
        executeScript("""
                CREATE TABLE t (id INT PRIMARY KEY, parent INT, note INT DEFAULT (2), day DATE, CHECK (day > '2000-01-01'),
                  FOREIGN KEY (parent) REFERENCES t (id));
                INSERT INTO t VALUES (1, 1, 3, '2024-01-01')""");
        if (clauses.contains("positive")) {
            executeScript("ALTER TABLE t ADD CONSTRAINT positive CHECK (parent > 0)");
        }
        executeScript("ALTER TABLE t " + clauses);

        assertSameState();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MODIFY ID INT NOT NULL, MODIFY amount BIGINT",
                "RENAME COLUMN code TO Code",
                "MODIFY ID INT NOT NULL, MODIFY Quantity INT, ADD CHECK (amount > 0)",
                "MODIFY ID INT NOT NULL, CHANGE quantity total BIGINT, MODIFY doubled INT AS (total * 2)"
            })
    void changesCaseOfReferencedColumn(String clauses) throws SQLException {
        executeScript("""
                CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE CHECK (code > 0), amount INT, quantity INT,
                  doubled INT AS (quantity * 2));
                CREATE TABLE child (id INT PRIMARY KEY, code INT, FOREIGN KEY (id) REFERENCES parent (id),
                  FOREIGN KEY (code) REFERENCES parent (code));
                INSERT INTO parent (id, code, amount, quantity) VALUES (1, 5, 2, 3); INSERT INTO child VALUES (1, 5);
                ALTER TABLE parent\s""" + clauses);

        assertSameState();
    }

    @Test
    void movesUniqueValuesInTableWithoutKey() throws SQLException {
        executeScript("""
                CREATE TABLE seat (id INT, number INT UNIQUE); INSERT INTO seat VALUES (1, 1), (2, 2), (3, 3);
                BEGIN; UPDATE seat SET number = number + 1 ORDER BY number DESC; COMMIT""");

        assertSameState();
    }

    @Test
    void convertsTextToJsonExactly() throws SQLException {
        String number = "-9.091608338027143";
        executeScript(
                "CREATE TABLE t (id INT PRIMARY KEY, document TEXT); INSERT INTO t VALUES (1, '%s')".formatted(number));
        executeScript("ALTER TABLE t MODIFY document JSON");

        try (Connection source = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            assertThat(queryString(source, "SELECT document FROM shop.t")).isEqualTo(number);
            replica.waitUntilCurrent(source);
            String replicated = queryString(mysql, "SELECT document FROM shop.t");
            ExpectedFailure.assertStillFails(
                    "bug-json-doubles-differ-on-replica",
                    () -> assertThat(replicated).isEqualTo(number));
        }
    }

    @ParameterizedTest
    @CsvSource({"ENUM, 256", "SET, 9"})
    void omitsForeignKeyWhileLabelsHaveDifferentSizes(String kind, int labelCount) throws SQLException {
        String longType =
                IntStream.range(0, labelCount).mapToObj("'v%d'"::formatted).collect(joining(",", kind + "(", ")"));
        executeScript("""
                CREATE TABLE parent (code %1$s('v0') PRIMARY KEY);
                CREATE TABLE child (code %1$s('v0'), FOREIGN KEY (code) REFERENCES parent (code));
                CREATE TABLE other (code %2$s, FOREIGN KEY (code) REFERENCES parent (code));
                SET foreign_key_checks = 0; ALTER TABLE child MODIFY code %2$s""".formatted(kind, longType));
        replica.assertSameTables("shop");
        executeScript("SET foreign_key_checks = 0; ALTER TABLE parent MODIFY code " + longType);

        assertSameState();
    }

    /** The replica's table stands for that of an import's source. */
    @ParameterizedTest
    @CsvSource({
        "ROW_FORMAT=COMPACT, ADD KEY (email)",
        "ROW_FORMAT=REDUNDANT, MODIFY name VARCHAR(192)",
        "KEY_BLOCK_SIZE=8, ADD KEY (email(192))"
    })
    void indexesLongColumnInAnyRowFormat(String option, String clause) throws SQLException {
        executeScript("CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(255), name VARCHAR(191) UNIQUE)");
        replica.assertSameTables("shop");
        try (Connection mysql = MYSQL.openConnection()) {
            executeSql(mysql, "ALTER TABLE shop.t " + option);
        }

        executeScript("ALTER TABLE t " + clause);
        assertSameState();
    }

    @Test
    void replicatesRowAboveHalfOfAnInnodbPage() throws SQLException {
        executeScript(IntStream.range(0, 60)
                .mapToObj("c%d VARCHAR(60)"::formatted)
                .collect(joining(", ", "CREATE TABLE t (", ")")));
        replica.assertSameTables("shop");
        executeScript("INSERT INTO t VALUES (" + String.join(", ", Collections.nCopies(60, "REPEAT('€', 60)")) + ")");

        Throwable failure = catchThrowable(() -> replica.assertSameTables("shop"));
        ExpectedFailure.assertStillFails(
                "bug-wide-row-stops-replica", () -> assertThat(failure).isNull());
        assertThat(replica.readStatus("Last_SQL_Errno")).isEqualTo("1118");
    }

    private static void executeScript(String script) throws SQLException {
        CLUSTER.executeSql("g1", ("USE shop;" + script).split(";", -1));
    }

    private void assertSameState() throws SQLException {
        replica.assertSameTables("shop");
        try (Connection mysql = MYSQL.openConnection();
                Connection source = CLUSTER.connectToPrimary("g1")) {
            for (String query : List.of(
                    "SELECT TABLE_NAME, COLUMN_NAME, ORDINAL_POSITION, COLUMN_TYPE, IS_NULLABLE FROM information_schema.COLUMNS",
                    "SELECT TABLE_NAME, INDEX_NAME, COLUMN_NAME FROM information_schema.STATISTICS",
                    "SELECT TABLE_NAME, CONSTRAINT_NAME FROM information_schema.TABLE_CONSTRAINTS")) {
                TableComparison.assertSameRows(mysql, source, query + " WHERE TABLE_SCHEMA = 'shop'");
            }
        }
    }
}

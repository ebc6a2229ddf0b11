package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.BinlogPosition;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlReplica;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import io.quorate.testing.TableComparison;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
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
        try (Connection mysql = MYSQL.openConnection()) {
            executeSql(
                    mysql,
                    "USE mysql",
                    "INSERT INTO time_zone VALUES (1, 'N')",
                    "INSERT INTO time_zone_name VALUES ('%s', 1)".formatted(ZONE),
                    "INSERT INTO time_zone_transition_type VALUES (1, 0, 3600, 0, 'CET'), (1, 1, 7200, 1, 'CEST')");
            ZoneRules rules = ZoneId.of(ZONE).getRules();
            Instant time = Instant.parse("2020-01-01T00:00:00Z");
            for (int count = 0; count < 34; count++) {
                ZoneOffsetTransition transition = rules.nextTransition(time);
                time = transition.getInstant();
                executeSql(
                        mysql,
                        "INSERT INTO time_zone_transition VALUES (1, %d, %d)"
                                .formatted(time.getEpochSecond(), transition.isGap() ? 1 : 0));
            }
        }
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

    @Test
    void movesUniqueValuesInTableWithoutKey() throws SQLException {
        executeScript("""
                CREATE TABLE seat (id INT, number INT UNIQUE); INSERT INTO seat VALUES (1, 1), (2, 2), (3, 3);
                BEGIN; UPDATE seat SET number = number + 1 ORDER BY number DESC; COMMIT""");

        assertSameState();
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

package io.quorate.importer;

import static io.quorate.importer.TestImport.executeOn;
import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.cluster.Address;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.BinlogDecoder;
import io.quorate.importer.source.BinlogStream;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceConnection;
import io.quorate.schema.SqlQuoting;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an import refuses, what stops it, and what clients and other programs can do meanwhile. */
class ImportFailureIT {
    @RegisterExtension
    @Order(1)
    static final MysqlServer SOURCE = new MysqlServer().withBinaryLog(1);

    @RegisterExtension
    @Order(2)
    static final MysqlServer OTHER_SERVER = new MysqlServer().withBinaryLog(2);

    @RegisterExtension
    @Order(3)
    static final MysqlServer FILTERED_SOURCE =
            new MysqlServer().withBinaryLog(3).withIgnoredDatabase("mysql");

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final String[] SCHEMA = {
        "DROP DATABASE IF EXISTS app",
        "CREATE DATABASE app",
        "CREATE TABLE app.items (id INT PRIMARY KEY, code INT, day DATE, data LONGBLOB, document JSON, UNIQUE (code))",
        "INSERT INTO app.items (id, code, document) VALUES (1, 1, JSON_ARRAY(1, REPEAT('x', 99), '2020-01-01', 1e0 / 3, 1.5e0)), (2, 2, '7'), (3, 3, NULL)",
        "CREATE TABLE app.keyless (n INT)",
        "INSERT INTO app.keyless VALUES (1), (1), (2)"
    };
    private static final int DATABASE_ACCESS_DENIED = 1044;

    private final TestImport app = new TestImport(CLUSTER, "app");

    @BeforeAll
    static void createAccounts() throws SQLException {
        TestImport.createAccount(SOURCE);
        TestImport.createAccount(OTHER_SERVER);
        TestImport.createAccount(FILTERED_SOURCE);
    }

    @BeforeEach
    void createSourceTables() throws SQLException {
        executeOn(SOURCE, SCHEMA);
    }

    @AfterEach
    void removeImport() throws SQLException {
        app.runCommand("cancel");
        CLUSTER.executeSql("g1", "DROP DATABASE IF EXISTS app");
    }

    @Test
    void listsEveryObstacleBeforeChangingAnything() throws Exception {
        executeOn(
                SOURCE,
                "SET foreign_key_checks = 0",
                "CREATE TABLE app.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES elsewhere.items (id))",
                "SET foreign_key_checks = 1",
                "CREATE TABLE app.places (id INT PRIMARY KEY, location POINT)",
                "CREATE TABLE app.old (id INT PRIMARY KEY) ENGINE=MyISAM",
                "CREATE TABLE app.moods (mood ENUM('😀') PRIMARY KEY)",
                "CREATE TABLE app.accents (accent ENUM(x'c3a9') CHARSET ascii PRIMARY KEY)",
                "CREATE TABLE app.checked (a TEXT CHECK (a <> '😀'))",
                "CREATE TABLE app.computed (a TEXT CHARSET latin1, b TEXT AS (CONCAT(a, 'é')))",
                "CREATE TABLE app.defaults (a TEXT DEFAULT ('😀'))",
                "CREATE TABLE app.questions (a TEXT DEFAULT ('?'), b TEXT AS (CONCAT(a, '?')), CHECK (a <> 'é?'), CHECK (a <> CONVERT(x'f09f9880' USING utf8mb4)))",
                "CREATE VIEW app.recent AS SELECT 1",
                "CREATE TRIGGER app.audit BEFORE INSERT ON app.items FOR EACH ROW SET @n = 1",
                "SET GLOBAL binlog_row_image = MINIMAL");
        CommandResult refusal = app.startImport(SOURCE);
        executeOn(
                SOURCE,
                "SET GLOBAL binlog_row_image = FULL",
                "DROP TABLE app.child, app.places, app.old, app.moods, app.accents, app.checked, app.computed, app.defaults");

        assertThat(readOutput(refusal.assertExitCode(3)))
                .contains(
                        "table child",
                        "table places",
                        "table old",
                        "table moods",
                        "table accents",
                        "table checked",
                        "table computed",
                        "table defaults",
                        "view recent",
                        "trigger audit",
                        "binlog_row_image='MINIMAL'");
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            assertThat(queryColumn(target, "SHOW DATABASES")).doesNotContain("app");
        }
        assertThat(app.startImport(SOURCE, "--tables-only", "--wait")
                        .assertExitCode(0)
                        .stdout())
                .contains("view recent is not imported");
    }

    @Test
    void needsPrivilegesOnWholeDatabaseButNoTlsWithoutPassword() throws Exception {
        executeOn(SOURCE, "CREATE USER partial", "GRANT SELECT ON app.items TO partial");
        String options = "[client]\nhost=127.0.0.1\nuser=partial\nport=" + SOURCE.getPort();
        CommandResult result = app.startImport(options);
        assertThat(readOutput(result.assertExitCode(3))).contains("privilege SELECT", "privilege REPLICATION SLAVE");

        executeOn(
                SOURCE,
                "GRANT ALL ON app.* TO partial",
                "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO partial");
        app.startImport(options, "--wait").assertExitCode(0);
        executeOn(SOURCE, "DELETE FROM app.items WHERE id = 1");
        app.completeImport(SOURCE).assertExitCode(0);
        app.assertSameTables(SOURCE);
    }

    @Test
    void keepsTablesReadOnlyUntilCompletion() throws Exception {
        startAndFollow();
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            for (String statement : List.of(
                    "INSERT INTO app.items (id) VALUES (9)",
                    "DELETE FROM app.keyless",
                    "TRUNCATE app.items",
                    "ALTER TABLE app.items ADD extra INT",
                    "DROP TABLE app.items",
                    "RENAME TABLE app.items TO app.other",
                    "CREATE TABLE app.other (id INT PRIMARY KEY)",
                    "DROP DATABASE app")) {
                assertSqlError(DATABASE_ACCESS_DENIED, () -> executeSql(target, statement))
                        .hasMessageContaining("import complete app");
            }
        }
        assertThat(readOutput(app.runCommand("complete").assertExitCode(3))).contains("super_read_only=OFF");
        executeOn(
                SOURCE,
                "CREATE DATABASE application",
                "CREATE TABLE application.items SELECT POINT(1, 1) AS p",
                "CREATE TABLE application.app (app INT)",
                "USE app",
                "ANALYZE TABLE items",
                "REPAIR TABLE items",
                "CREATE USER unrelated",
                "FLUSH BINARY LOGS",
                "/*!80300 SET gtid_next = 'AUTOMATIC:tagged' */",
                "BEGIN",
                "UPDATE items SET id = 7 WHERE id = 1",
                "SAVEPOINT s",
                "DELETE FROM items",
                "ROLLBACK TO s",
                "DELETE FROM keyless LIMIT 1",
                "COMMIT");
        app.runCommand("verify").assertExitCode(0);
        app.runCommand("verify").assertExitCode(0);

        app.completeImport(SOURCE).assertExitCode(0);
        app.assertSameTables(SOURCE);
        app.runCommand("complete").assertExitCode(0);
        app.runCommand("cancel").assertExitCode(3);
        assertThat(readOutput(app.startImport(SOURCE).assertExitCode(3))).contains("already has tables");
        assertSqlError(1062, () -> CLUSTER.executeSql("g1", "INSERT INTO app.items (id, code) VALUES (9, 1)"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE app.items ADD extra INT | DDL ran on the source
            USE app; TRUNCATE keyless | DDL ran on the source: TRUNCATE
            SET sql_mode = ''; UPDATE app.items SET day = '2020-00-00' WHERE id = 2 | column day of the row (id=2)
            UPDATE app.items SET data = REPEAT('x', 5 << 20) WHERE id = 2 | too large
            UPDATE app.items SET data = REPEAT('x', 60 << 20) WHERE id = 2 | too large
            SET binlog_transaction_compression = ON; UPDATE app.items SET data = REPEAT('x', 60 << 20) WHERE id = 2 | too large
            UPDATE app.items SET document = JSON_ARRAY(NOW()) | --json-as-text
            UPDATE app.items SET document = JSON_ARRAY(1.5) | --json-as-text
            SET binlog_row_image = MINIMAL; UPDATE app.items SET code = 9 WHERE id = 2 | binlog_row_image=FULL
            SET binlog_format = STATEMENT; UPDATE app.items SET code = 9 WHERE id = 2 | binlog_format=ROW
            SET binlog_row_value_options = PARTIAL_JSON; UPDATE app.items SET document = JSON_SET(document, '$[0]', 2) | partial update
            XA START 'x'; DELETE FROM app.items; XA END 'x'; XA PREPARE 'x'; XA ROLLBACK 'x' | XA transaction
            """)
    void stopsAtTransactionThatItCannotApplyExactly(String statements, String expectedCause) throws Exception {
        startAndFollow();
        executeOn(SOURCE, statements.split(";", -1));

        assertThat(app.waitForError()).contains(expectedCause);
        app.completeImport(SOURCE).assertExitCode(1);
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            assertThat(queryColumn(target, "SELECT code FROM app.items WHERE day IS NULL AND data IS NULL"))
                    .containsExactly("1", "2", "3");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            document = JSON_ARRAY('a', CURDATE()) | --json-as-text
            document = CAST(x'00' AS JSON) | --json-as-text
            document = JSON_ARRAY(1.50) | --json-as-text
            document = JSON_OBJECT('a', JSON_ARRAY(JSON_OBJECT('b', 1.5))) | --json-as-text
            day = '0000-00-00' | 0000-00-00 is not a valid date
            data = REPEAT('x', 20 << 20) | too large
            """)
    void stopsAtCopiedValueThatItCannotStore(String assignment, String expectedCause) throws Exception {
        executeOn(SOURCE, "SET sql_mode = ''", "UPDATE app.items SET " + assignment + " WHERE id = 2");
        assertThat(app.startImport(SOURCE, "--wait").assertExitCode(1).stdout()).contains(expectedCause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE app.items SET code = 9 WHERE id = 2 | (id=2) of table app.items differs from the source in column code
            DELETE FROM app.items WHERE id = 3 | (id=3) of table app.items is not on the source
            INSERT INTO app.items (id) VALUES (0) | (id=0) of table app.items is only on the source
            UPDATE app.keyless SET n = 2 LIMIT 1 | app.keyless differ from the source
            ALTER TABLE app.items MODIFY code BIGINT | app.items was created, altered or dropped
            """)
    void verificationFindsChangeThatBypassedBinaryLog(String statement, String expectedCause) throws Exception {
        startAndFollow();
        executeOn(SOURCE, "SET sql_log_bin = 0", statement);
        assertThat(app.runCommand("verify").assertExitCode(1).stdout()).contains(expectedCause);
    }

    @Test
    void stopsAtDocumentThatSourceCannotReturnAndResumes() throws Exception {
        executeOn(
                SOURCE,
                "UPDATE app.items SET document = JSON_ARRAY(REPEAT('x', 70000))",
                "SET GLOBAL max_allowed_packet = 65536");
        CommandResult result = app.startImport(SOURCE, "--wait");
        executeOn(SOURCE, "SET GLOBAL max_allowed_packet = DEFAULT");
        assertThat(result.assertExitCode(1).stdout()).contains("max_allowed_packet");

        startAndFollow();
        app.assertSameTables(SOURCE);
    }

    @Test
    void completionComparesKeylessTableThatChangedSinceVerification() throws Exception {
        startAndFollow();
        executeOn(
                SOURCE,
                "INSERT INTO app.keyless VALUES (8)",
                "SET sql_log_bin = 0",
                "DELETE FROM app.keyless WHERE n = 8");
        assertThat(app.completeImport(SOURCE, "--trust-binlog")
                        .assertExitCode(1)
                        .stdout())
                .contains("app.keyless differ");
    }

    @Test
    void completionComparesRowThatChangedSinceVerification() throws Exception {
        startAndFollow();
        executeWhileDisconnected(
                "UPDATE app.items SET code = 8 WHERE id = 2",
                "SET sql_log_bin = 0",
                "UPDATE app.items SET code = 9 WHERE id = 2");
        assertThat(app.completeImport(SOURCE, "--trust-binlog")
                        .assertExitCode(1)
                        .stdout())
                .contains("(id=2) of table app.items differs");
    }

    @Test
    void stopsAtDuplicateInUniqueKey() throws Exception {
        startAndFollow();
        executeOn(
                SOURCE,
                "SET sql_log_bin = 0",
                "DELETE FROM app.items WHERE id = 1",
                "SET sql_log_bin = 1",
                "UPDATE app.items SET code = 1 WHERE id = 2");
        assertThat(app.waitForError()).contains("duplicate entry for key code");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id INT PRIMARY KEY", "id INT"})
    void verificationFindsDuplicateInUniqueKey(String idColumn) throws Exception {
        executeOn(
                SOURCE,
                "CREATE TABLE app.codes (" + idColumn + ", code INT UNIQUE)",
                "INSERT INTO app.codes VALUES (2, 7), (3, 8)");
        startAndFollow();
        executeOn(
                SOURCE,
                "SET sql_log_bin = 0",
                "DELETE FROM app.codes WHERE id = 2",
                "SET sql_log_bin = 1",
                "INSERT INTO app.codes VALUES (1, 7)");
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            Polling.waitUntil(
                    "the duplicate is applied", () -> queryLong(target, "SELECT COUNT(*) FROM app.codes") == 3);
        }
        if (idColumn.contains("PRIMARY")) {
            app.waitForError();
        }

        assertThat(app.runCommand("verify").assertExitCode(1).stdout()).contains("duplicate entry for key code");
    }

    @Test
    void checksSettingsOfSourceAfterStartAndVerifiesAgain() throws Exception {
        startAndFollow();
        executeOn(SOURCE, "SET GLOBAL binlog_order_commits = OFF");
        try {
            assertThat(readOutput(app.startImport(SOURCE).assertExitCode(3))).contains("binlog_order_commits='OFF'");
            assertThat(app.completeImport(SOURCE).assertExitCode(1).stdout()).contains("binlog_order_commits='OFF'");
        } finally {
            executeOn(SOURCE, "SET GLOBAL binlog_order_commits = ON");
        }
        executeOn(SOURCE, "SET sql_log_bin = 0", "INSERT INTO app.items (id) VALUES (4)");

        assertThat(app.startImport(SOURCE, "--wait").assertExitCode(1).stdout()).contains("is only on the source");
    }

    @Test
    void checksUniquenessAfterCopy() throws Exception {
        executeOn(
                SOURCE,
                "INSERT INTO app.items (id) WITH RECURSIVE s (n) AS (SELECT 10 UNION SELECT n + 1 FROM s WHERE n < 999) SELECT n FROM s");
        app.startImport(SOURCE, "--max-rows-per-second=5").assertExitCode(0);
        app.waitForStatus(
                "the first item is copied", status -> status.get("copied_rows").asLong() > 3);
        executeOn(
                SOURCE,
                "SET sql_log_bin = 0",
                "DELETE FROM app.items WHERE id = 1",
                "UPDATE app.items SET code = 1 WHERE id = 999");
        app.runCommand("throttle", "--max-rows-per-second=0").assertExitCode(0);
        assertThat(app.waitForError()).contains("cannot add the indexes of table items", "Duplicate entry");
    }

    @Test
    void stopsAtPurgedBinaryLog() throws Exception {
        startAndFollow();
        pointAtServerWithoutTransactions();
        try (Connection source = SOURCE.openConnection()) {
            executeSql(source, "DELETE FROM app.items", "FLUSH LOCAL BINARY LOGS");
            purgeBinaryLogs(source);
        }
        app.startImport(SOURCE);
        assertThat(app.waitForError()).contains("purged binary logs");
    }

    private static void purgeBinaryLogs(Connection source) {
        Polling.waitUntil("the binary log is purged", () -> {
            executeSql(
                    source,
                    "PURGE BINARY LOGS TO '"
                            + queryColumn(source, "SHOW BINARY LOGS").getLast() + "'");
            return queryLong(source, "SELECT GTID_SUBSET(@@gtid_executed, @@gtid_purged)") == 1;
        });
    }

    /** The test takes the samples itself, because the commit and the purge must lie between two of them. */
    @Test
    void waitsForPurgedTransactionWhileApplyLags() throws Exception {
        SourceOptions options = new SourceOptions(
                Address.ofLoopback(SOURCE.getPort()),
                "importer",
                TestImport.PASSWORD,
                Files.readString(SOURCE.getAuthorityFile()),
                false);
        try (SourceConnection connection = new SourceConnection(options, ImportRun.RESPONSE_TIMEOUT);
                Connection source = SOURCE.openConnection()) {
            BinlogPosition position = new BinlogPosition(
                    new ImportProgress.Position(connection.readExecutedGtids().toString(), Map.of()));
            UnloggedGtidMonitor laggingMonitor = new UnloggedGtidMonitor(connection, position);
            UnloggedGtidMonitor idleMonitor = new UnloggedGtidMonitor(connection, position);
            executeSql(source, "DELETE FROM app.items", "FLUSH LOCAL BINARY LOGS");
            purgeBinaryLogs(source);
            laggingMonitor.checkSource(false);
            idleMonitor.checkSource(true);

            Thread.sleep(Duration.ofSeconds(11));

            assertThatCode(() -> laggingMonitor.checkSource(false)).doesNotThrowAnyException();
            assertThatThrownBy(() -> idleMonitor.checkSource(true)).isInstanceOf(ImportException.class);
        }
    }

    @Test
    void stopsAtTransactionsThatWereNeverLogged() throws Exception {
        // The source itself reports the GTIDs to a reader that is still connecting. Readers of earlier tests have lower
        // ids.
        try (Connection source = SOURCE.openConnection()) {
            startAndFollow();
            String idleReaderQuery = "SELECT COUNT(*) FROM information_schema.processlist"
                    + " WHERE id > CONNECTION_ID() AND state LIKE 'Source has sent all binlog%'";
            Polling.waitUntil("both binary log readers wait for events", () -> queryLong(source, idleReaderQuery) == 2);
        }
        String gtids = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1-5";

        executeOn(SOURCE, "SET GLOBAL gtid_purged = '+" + gtids + "'");

        assertThat(app.waitForError()).contains("never had: gtids=" + gtids);
    }

    @Test
    void readsLogFilesWithAndWithoutChecksums() throws Exception {
        startAndFollow();
        try {
            executeWhileDisconnected(
                    "INSERT INTO app.keyless VALUES (71)",
                    "SET GLOBAL binlog_checksum = NONE",
                    "INSERT INTO app.keyless VALUES (72)");

            Polling.waitUntil("both rows are imported", () -> {
                try (Connection target = CLUSTER.connectToNode(CLUSTER.waitForPrimary("g1"))) {
                    return queryColumn(target, "SELECT * FROM app.keyless").containsAll(List.of("71", "72"));
                }
            });
        } finally {
            executeOn(SOURCE, "SET GLOBAL binlog_checksum = CRC32");
        }
    }

    /** A GTID that is damaged into an applied one is never sent, so only its absence shows. */
    @ParameterizedTest
    @CsvSource({"TABLE_MAP, OFF, fails its checksum", "PAYLOAD, ON, fails its checksum", "GTID, OFF, lacks executed"})
    void stopsAtDamagedBinaryLog(String eventType, String compression, String expectedCause) throws Exception {
        startAndFollow();
        TestImport.runWhileDisconnected(SOURCE, () -> {
            try (Connection source = SOURCE.openConnection()) {
                executeSql(
                        source,
                        "FLUSH LOCAL BINARY LOGS",
                        "SET binlog_transaction_compression = " + compression,
                        "INSERT INTO app.items (id, data) VALUES (4, REPEAT('x', 1000))");
                String fileName = queryColumn(source, "SHOW BINARY LOGS").getLast();
                executeSql(source, "FLUSH LOCAL BINARY LOGS", "INSERT INTO app.items (id) VALUES (5)");
                damageEvent(source, fileName, eventType);
            }
        });

        assertThat(app.waitForError()).contains("binary log of the source is damaged", expectedCause);
    }

    /** Sets the transaction number of a GTID event to 1, or changes a byte of another event. */
    private static void damageEvent(Connection source, String fileName, String eventType)
            throws SQLException, IOException {
        Path file = Path.of(queryString(source, "SELECT @@datadir"), fileName);
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        try (Statement statement = source.createStatement();
                ResultSet events = statement.executeQuery("SHOW BINLOG EVENTS IN '" + fileName + "'")) {
            do {
                assertThat(events.next()).isTrue();
            } while (!events.getString("Event_type").toUpperCase(Locale.ROOT).endsWith(eventType));
            int bodyOffset = events.getInt("Pos") + 19;
            if (eventType.equals("GTID")) {
                content.putLong(bodyOffset + 17, 1);
            } else {
                content.put(bodyOffset + 9, (byte) (content.get(bodyOffset + 9) ^ 1));
            }
        }
        Files.write(file, content.array());
    }

    @Test
    void followsFailoverOfSource() throws Exception {
        try (Connection source = SOURCE.openConnection()) {
            executeOn(
                    OTHER_SERVER,
                    "SET GLOBAL gtid_purged = '" + queryString(source, "SELECT @@gtid_executed") + "'",
                    "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_SSL = 1"
                            .formatted(SOURCE.getPort()),
                    "START REPLICA USER = 'importer' PASSWORD = " + SqlQuoting.quoteString(TestImport.PASSWORD));
            executeSql(source, SCHEMA);
            startAndFollow();
            executeSql(source, "INSERT INTO app.keyless VALUES (1)");
            executeOn(
                    OTHER_SERVER,
                    "DO WAIT_FOR_EXECUTED_GTID_SET('" + queryString(source, "SELECT @@gtid_executed") + "')");
        }
        app.startImport(OTHER_SERVER).assertExitCode(0);
        assertThat(readOutput(app.completeImport(OTHER_SERVER).assertExitCode(3)))
                .contains("running replica");
        executeOn(
                OTHER_SERVER,
                "STOP REPLICA",
                "INSERT INTO app.keyless VALUES (1)",
                "DELETE FROM app.items WHERE id = 1");

        app.completeImport(OTHER_SERVER).assertExitCode(0);
        app.assertSameTables(OTHER_SERVER);
    }

    @Test
    void sendsPasswordOnlyToVerifiedServer() throws Exception {
        String options = TestImport.formatOptions(SOURCE);
        assertThat(readOutput(app.startImport(options.replaceAll("ssl-ca=.*", "ssl-mode=REQUIRED"))
                        .assertExitCode(2)))
                .contains("ssl-ca");
        for (String option : List.of("ssl-ca=" + OTHER_SERVER.getAuthorityFile(), "ssl-mode=VERIFY_IDENTITY")) {
            // A server that received this password would deny the access.
            assertThat(readOutput(app.startImport(options + "password=wrong\n" + option)
                            .assertExitCode(3)))
                    .containsIgnoringCase("certific")
                    .doesNotContain("Access denied");
        }
        for (MysqlServer authority : List.of(OTHER_SERVER, SOURCE)) {
            SourceOptions source = new SourceOptions(
                    Address.ofLoopback(SOURCE.getPort()),
                    "importer",
                    "wrong",
                    Files.readString(authority.getAuthorityFile()),
                    authority.equals(SOURCE));
            try (BinlogStream stream = new BinlogStream(source)) {
                assertThatThrownBy(() -> stream.readEvents("", new BinlogDecoder("app", List.of(), _ -> {})))
                        .hasMessageContaining("SSLHandshakeException");
            }
        }
    }

    @Test
    void storesPasswordEncryptedAcrossTokenRotation() throws Exception {
        startAndFollow();
        CLUSTER.runCommand("credentials", "rotate-token").assertExitCode(0);
        app.runCommand("verify").assertExitCode(0);
        CLUSTER.getCluster().stopAll();
        try (Stream<Path> files = Files.walk(CLUSTER.getCluster().getDirectory().resolve("nodes"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, ISO_8859_1).contains("s3cret"))
                        .as("%s has the password", file)
                        .isFalse();
            }
        }
        executeOn(SOURCE, "DELETE FROM app.items WHERE id = 1");
        CLUSTER.getCluster().startAll(Polling.TIMEOUT);

        app.completeImport(SOURCE).assertExitCode(0);
        app.assertSameTables(SOURCE);
    }

    /** The key of 'a  b' is that of 'a', which sorts before a tab although its untrimmed prefix sorts after one. */
    @ParameterizedTest
    @ValueSource(strings = {"utf8mb4_0900_ai_ci", "utf8mb4_0900_bin", "utf8mb4_bin"})
    void importsCharPrefixKeyWithTrailingSpaces(String collation) throws Exception {
        executeOn(
                SOURCE,
                "CREATE TABLE app.names (name CHAR(10) COLLATE " + collation + ", PRIMARY KEY (name(3)))",
                "INSERT INTO app.names VALUES ('a  b'), ('a\\t'), ('b  c'), ('c')");
        startAndFollow();
        executeOn(
                SOURCE,
                "BEGIN",
                "UPDATE app.names SET name = 'b' WHERE name = 'b  c'",
                "UPDATE app.names SET name = 'c  d' WHERE name = 'c'",
                "COMMIT");

        app.completeImport(SOURCE).assertExitCode(0);
        app.assertSameTables(SOURCE);
    }

    @Test
    void keepsColumnWithoutDefault() throws Exception {
        executeOn(
                SOURCE,
                "CREATE TABLE app.notes (id INT PRIMARY KEY, n INT DEFAULT 1, other INT, body TEXT, doc JSON,"
                        + " changed TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP, twice INT AS (2 * other), KEY (n))",
                "ALTER TABLE app.notes ALTER n DROP DEFAULT",
                "INSERT INTO app.notes (id, n) VALUES (1, NULL)");
        startAndFollow();
        app.completeImport(SOURCE).assertExitCode(0);

        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            executeSql(target, "INSERT INTO app.notes (id, n) VALUES (2, NULL)");
            assertThatThrownBy(() -> executeSql(target, "INSERT INTO app.notes (id) VALUES (3)"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            e -> assertThat(e.getErrorCode()).isEqualTo(1364));
        }
    }

    @Test
    void keepsEveryDigitOfFloatDefault() throws Exception {
        String columns =
                "(id INT PRIMARY KEY, a FLOAT DEFAULT 1.2345678, `b $1` FLOAT NOT NULL DEFAULT -3.4567891e20, c FLOAT UNSIGNED DEFAULT 16777215";
        executeOn(
                SOURCE,
                "CREATE TABLE app.ratios " + columns + ")",
                "CREATE TABLE app.indexed_ratios " + columns + ", KEY (a))",
                "INSERT INTO app.indexed_ratios VALUES (2, 2, 2, 2)");
        startAndFollow();
        app.completeImport(SOURCE).assertExitCode(0);
        try (Connection source = SOURCE.openConnection();
                Connection target = CLUSTER.connectToPrimary("g1")) {
            for (String table : List.of("app.ratios", "app.indexed_ratios")) {
                String insert = "INSERT INTO " + table + " (id) VALUES (1)";
                String query = "SELECT CONCAT_WS(' ', a * 1e0, `b $1` * 1e0, c * 1e0) FROM " + table + " WHERE id = 1";
                executeSql(source, insert);
                executeSql(target, insert);

                assertThat(queryString(target, query)).isEqualTo(queryString(source, query));
            }
        }
    }

    /** The rows exceed all buffers of the import, so some have committed when it reads the zero date. */
    @Test
    void showsNoPartOfLargeTransaction() throws Exception {
        startAndFollow();
        try (Connection source = SOURCE.openConnection()) {
            executeSql(source, "SET sql_mode = ''", "BEGIN");
            for (int id = 100; id < 500; id++) {
                executeSql(source, "INSERT INTO app.items (id, data) VALUES (" + id + ", REPEAT('x', 200000))");
            }
            executeSql(source, "INSERT INTO app.items (id, day) VALUES (500, '0000-00-00')", "COMMIT");
        }
        assertThat(app.waitForError()).contains("column day");
        assertThat(app.completeImport(SOURCE).exitCode()).isNotZero();
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            String query = "SELECT COUNT(*) FROM app.items WHERE id >= 100";
            executeSql(target, "SET innodb_lock_wait_timeout = 1");

            assertSqlError(ErrorCode.LOCK_WAIT_TIMEOUT.getNumber(), () -> queryLong(target, query));
            executeSql(target, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
            assertSqlError(ErrorCode.DEADLOCK.getNumber(), () -> queryLong(target, query));
        }
    }

    @Test
    void showsLargeTransactionsWhole() throws Exception {
        startAndFollow();
        try (Connection source = SOURCE.openConnection();
                Connection target = CLUSTER.connectToPrimary("g1")) {
            for (int firstId = 100; firstId < 400; firstId += 100) {
                executeSql(source, "BEGIN");
                for (int id = firstId; id < firstId + 100; id++) {
                    executeSql(source, "INSERT INTO app.items (id, data) VALUES (" + id + ", REPEAT('x', 100000))");
                }
                executeSql(source, "COMMIT");
                long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
                long rowCount = 0;
                while (rowCount == 0 && System.nanoTime() < deadlineNanos) {
                    rowCount = queryLong(target, "SELECT COUNT(*) FROM app.items WHERE id >= " + firstId);
                }
                assertThat(rowCount).isEqualTo(100);
            }
        }
    }

    @Test
    void refusesGeneratedPrimaryKeyThatSourceHides() throws Exception {
        executeOn(
                SOURCE,
                "SET sql_generate_invisible_primary_key = ON",
                "CREATE TABLE app.hidden_key (n INT)",
                "SET GLOBAL show_gipk_in_create_table_and_information_schema = OFF");
        CommandResult refusal = app.startImport(SOURCE);
        executeOn(SOURCE, "SET GLOBAL show_gipk_in_create_table_and_information_schema = ON");

        assertThat(readOutput(refusal.assertExitCode(3))).contains("table hidden_key", "INVISIBLE");
    }

    @Test
    void takesOverCounterAboveSignedRange() throws Exception {
        executeOn(
                SOURCE,
                "CREATE TABLE app.counted (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY)",
                "INSERT INTO app.counted VALUES (18446744073709551000)",
                "DELETE FROM app.counted");
        startAndFollow();
        app.completeImport(SOURCE).assertExitCode(0);
        try (Connection target = CLUSTER.connectToPrimary("g1")) {
            executeSql(target, "INSERT INTO app.counted VALUES ()");

            assertThat(queryString(target, "SELECT id FROM app.counted")).isEqualTo("18446744073709551001");
        }
    }

    @Test
    void findsTruncateThatBinaryLogOmits() throws Exception {
        executeOn(FILTERED_SOURCE, SCHEMA);
        app.startImport(FILTERED_SOURCE, "--wait").assertExitCode(0);
        executeOn(FILTERED_SOURCE, "USE mysql", "TRUNCATE app.items", "INSERT INTO app.items (id) VALUES (4)");

        assertThat(app.completeImport(FILTERED_SOURCE, "--trust-binlog").exitCode())
                .isNotZero();
        assertThat(app.waitForError()).contains("(id=1) of table app.items is not on the source");
    }

    @Test
    void completesWithFilteredBinaryLog() throws Exception {
        executeOn(FILTERED_SOURCE, SCHEMA);
        app.startImport(FILTERED_SOURCE, "--wait").assertExitCode(0);
        executeOn(FILTERED_SOURCE, "USE mysql", "INSERT INTO app.items (id) VALUES (4)");

        app.completeImport(FILTERED_SOURCE, "--trust-binlog").assertExitCode(0);
        app.assertSameTables(FILTERED_SOURCE);
    }

    @Test
    void showsOneStateUnderReadLocks() throws Exception {
        startAndFollow();
        try (Connection holder = CLUSTER.connectToPrimary("g1");
                Connection other = CLUSTER.connectToPrimary("g1")) {
            String query = "SELECT COUNT(*) FROM app.items";
            executeSql(holder, "LOCK TABLES app.items READ, app.keyless READ");
            executeOn(SOURCE, "INSERT INTO app.items (id) VALUES (4)");
            Polling.waitUntil("the row is imported", () -> queryLong(other, query) == 4);

            assertThat(queryLong(holder, query)).isEqualTo(3);
            executeSql(holder, "UNLOCK TABLES");
            assertThat(queryLong(holder, query)).isEqualTo(4);
        }
    }

    @Test
    void showsOneStateUnderGlobalReadLock() throws Exception {
        startAndFollow();
        try (Connection holder = CLUSTER.connectToPrimary("g1");
                Connection other = CLUSTER.connectToPrimary("g1")) {
            String query = "SELECT COUNT(*) FROM app.items";
            executeSql(holder, "FLUSH TABLES WITH READ LOCK");
            executeOn(SOURCE, "INSERT INTO app.items (id) VALUES (4)");
            Polling.waitUntil("the row is imported", () -> queryLong(other, query) == 4);

            long rowCount = queryLong(holder, query);
            executeSql(holder, "UNLOCK TABLES");

            assertThat(rowCount).isEqualTo(3);
            assertThat(queryLong(holder, query)).isEqualTo(4);
        }
    }

    private void startAndFollow() throws IOException {
        app.startImport(SOURCE, "--wait").assertExitCode(0);
    }

    private void pointAtServerWithoutTransactions() throws IOException {
        app.startImport(OTHER_SERVER);
        assertThat(app.waitForError()).contains("lacks transactions that are already imported");
    }

    private static void executeWhileDisconnected(String... statements) throws Exception {
        TestImport.runWhileDisconnected(SOURCE, () -> executeOn(SOURCE, statements));
    }

    private static String readOutput(CommandResult result) {
        return result.stdout() + result.stderr();
    }
}

package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random schemas, writes, queries and ALTERs on a five-node group and on a real MySQL server. */
class StatementDifferentialIT {

    private static final int CONCURRENT_SEED_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 6);

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void answersAsMysqlOrRefuses() {
        ComparisonReport report = new ComparisonReport();
        long completedCount = Seeds.listSeeds()
                .boxed()
                .gather(Gatherers.mapConcurrent(CONCURRENT_SEED_COUNT, seed -> runSeed(seed, report)))
                .filter(Boolean::booleanValue)
                .count();

        report.assertAgreement();
        assertThat(completedCount).isGreaterThanOrEqualTo(Seeds.listSeeds().count() * 9 / 10);
    }

    @Test
    void parsesAsMysqlOrRefuses() throws IOException, SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            Seeds.listSeeds().forEach(new SyntaxRun(quorate, mysql, report)::compareServers);
        }

        report.assertAgreement();
    }

    @Test
    void matchesRegularExpressionsAsMysqlOrRefuses() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            RegularExpressionRun run = new RegularExpressionRun(quorate, mysql, report);
            run.compareCharacters();
            Seeds.listSeeds().forEach(run::compareRandomPatterns);
        }

        report.assertAgreement();
    }

    @Test
    void generatesIdsAsMysql() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, "generated_ids", report);
            Seeds.listSeeds().forEach(seed -> GeneratedIdStatements.compareServers(servers, seed));
        }

        report.assertAgreement();
    }

    @Test
    void refusesEveryUnsafeUpdateThatMysqlRefuses() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            SafeUpdatesRun run = new SafeUpdatesRun(quorate, mysql);
            Seeds.listSeeds().forEach(run::compareServers);
            run.assertAgreement();
        }
    }

    /** The scripts have DDL as applications and frameworks write it, so error 1235 is not accepted. */
    @ParameterizedTest
    @ValueSource(strings = {"combinations", "expressions", "keyless", "museum", "orders", "orm", "shop"})
    void evolvesApplicationSchemaAsMysql(String name) throws IOException, SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ComparisonReport report = new ComparisonReport();
            ServerPair servers = new ServerPair(quorate, mysql, name, report);
            for (String sql : Files.readString(Path.of("src/test/resources/schemas", name + ".sql"))
                    .strip()
                    .split(";\n", -1)) {
                Outcome outcome = servers.compareStatement(sql, false, name);
                assertThat(outcome.hasErrorCode(ErrorCode.NOT_SUPPORTED.getNumber()))
                        .as("%s: %s", sql, outcome)
                        .isFalse();
            }
            for (ResultSet tables = mysql.getMetaData().getTables(name, null, "%", null); tables.next(); ) {
                String table = tables.getString("TABLE_NAME");
                ServerPair.listMetadataQueries(table).forEach(query -> servers.compareStatement(query, false, name));
                servers.compareStatement("SELECT * FROM " + table, false, name);
            }

            report.assertAgreement();
        }
    }

    @Test
    void answersAsEquivalentStatementWhereMysqlContradictsItself() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, "contradictions", new ComparisonReport());
            """
            CREATE TABLE t (id INT PRIMARY KEY, d DECIMAL(1,0), m TIME, s TEXT COLLATE utf8mb4_unicode_ci)
            INSERT INTO t VALUES (1, 0, 0, ''), (2, -1, 1, '\\0 \\0'), (3, NULL, NULL, NULL)
            SELECT * FROM t WHERE d < -0.27e0 ORDER BY id
            SELECT * FROM t WHERE m BETWEEN DATE '1970-01-01' AND DATE '1970-01-01' ORDER BY id
            SELECT COUNT(*) a, COUNT(s) b, COUNT(DISTINCT s) c FROM t WHERE id > 0
            """.lines().forEach(sql -> assertThat(servers.compareStatement(sql, false, ""))
                    .as(sql)
                    .isNotInstanceOf(Outcome.Failure.class));

            assertThat(servers.getDifferenceCount()).isZero();
        }
    }

    /** The driver sends UTF-8 under each setting. */
    @Test
    void convertsStringAfterIntroducedLiteralAsMysql() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, "introduced_literals", report);
            for (String setting :
                    List.of("character_set_connection = latin1", "CHARACTER SET latin1", "NAMES latin1")) {
                servers.compareStatement("SET " + setting, false, setting);
                for (String literal : List.of("'a' 'é'", "'é''é' /* c */ 'é''é'", "'é'\"é\"")) {
                    servers.compareStatement("SELECT HEX(_binary" + literal + ") h, HEX('é') i", false, setting);
                }
            }
        }

        report.assertAgreement();
    }

    /** Here MySQL chooses its own algorithms. */
    @Test
    void reportsAffectedRowsOfAlterTableAsMysql() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            """
            CREATE DATABASE affected_rows
            USE affected_rows
            CREATE TABLE t (id INT PRIMARY KEY, amount DECIMAL(8,2), name VARCHAR(20), size ENUM('s', 'm'), KEY (name), KEY (amount))
            INSERT INTO t VALUES (1, 1, 'a', 's'), (2, 2, 'b', 'm'), (3, 3, 'c', 's')
            ALTER TABLE t MODIFY amount DECIMAL(10,3)
            ALTER TABLE t MODIFY amount DECIMAL(10,3) NOT NULL
            ALTER TABLE t MODIFY name VARCHAR(10)
            ALTER TABLE t MODIFY name VARCHAR(30) NOT NULL
            ALTER TABLE t MODIFY name VARCHAR(300) NOT NULL, FORCE
            ALTER TABLE t MODIFY name VARCHAR(300) COLLATE utf8mb4_bin NOT NULL
            ALTER TABLE t MODIFY size ENUM('s', 'm', 'l'), ADD KEY (size)
            ALTER TABLE t MODIFY size ENUM('l', 'm', 's')
            ALTER TABLE t ADD note INT
            ALTER TABLE t DROP note, ALGORITHM=COPY
            ALTER TABLE t ENGINE=InnoDB
            ALTER TABLE t ADD CHECK (amount > 0)
            ALTER TABLE t ADD doubled INT AS (amount * 2) STORED
            ALTER TABLE t ADD tripled INT AS (amount * 3) VIRTUAL
            ALTER TABLE t CONVERT TO CHARACTER SET latin1
            ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (name)
            ALTER TABLE t DROP PRIMARY KEY
            ALTER TABLE t ADD number INT AUTO_INCREMENT PRIMARY KEY
            ALTER TABLE t DROP number
            ALTER TABLE t ADD PRIMARY KEY (id), ADD UNIQUE (amount)
            ALTER TABLE t DROP PRIMARY KEY
            ALTER TABLE t MODIFY id INT AUTO_INCREMENT UNIQUE
            """.lines().forEach(sql -> assertThat(Outcome.executeStatement(quorate, sql))
                    .as(sql)
                    .isInstanceOf(Outcome.Update.class)
                    .isEqualTo(Outcome.executeStatement(mysql, sql)));
        }
    }

    private static boolean runSeed(long seed, ComparisonReport report) {
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            boolean completed = new DifferentialRun(quorate, mysql, seed, report).compareServers();
            if (!completed) {
                MYSQL.restartAfterCrash();
            }
            return completed;
        } catch (SQLException | IOException | InterruptedException | AssertionError e) {
            throw new AssertionError("seed " + seed, e);
        }
    }
}

package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares random generated columns, CHECK constraints and JSON operations with a real MySQL server. */
class ExpressionDifferentialIT {
    private static final int JSON_ROW_COUNT = 12;
    private static final int JSON_QUERY_COUNT = 80;

    @RegisterExtension
    @Order(1)
    static final MysqlServer MYSQL = new MysqlServer();

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void evaluatesStoredExpressionsAsMysqlOrRefuses() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            for (long seed : Seeds.listSeeds().toArray()) {
                new StoredExpressionRun(quorate, mysql, seed, report).compareServers();
            }
        }
        report.assertAgreement();
    }

    @Test
    void readsJsonAsMysqlOrRefuses() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, "documents", report);
            servers.compareStatement(
                    "CREATE TABLE t (id INT PRIMARY KEY, j JSON, k JSON, n INT, d DECIMAL(8,2), f FLOAT, s VARCHAR(20))",
                    false,
                    "");
            Seeds.listSeeds()
                    .forEach(seed -> listJsonStatements(new JsonGenerator(Seeds.createRandom(seed)))
                            .forEach(sql -> servers.compareStatement(sql, false, "seed " + seed)));
        }
        report.assertAgreement();
    }

    @Test
    void convertsStringParametersAsMysqlOrRefuses() throws SQLException {
        ComparisonReport report = new ComparisonReport();
        try (Connection quorate = CLUSTER.connectToPrimary("g1");
                Connection mysql = MYSQL.openConnection()) {
            ServerPair servers = new ServerPair(quorate, mysql, "parameters", report);
            StringParameterRun.createTable(servers);
            Seeds.listSeeds().forEach(seed -> new StringParameterRun(servers, seed).compareServers());
        }
        report.assertAgreement();
    }

    @Test
    void keepsSignednessOfPreparedResult() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1")) {
            SqlAssertions.executeSql(
                    quorate,
                    "CREATE DATABASE signedness",
                    "CREATE TABLE signedness.t (u BIGINT UNSIGNED, i INT UNSIGNED)",
                    "INSERT INTO signedness.t VALUES (18446744073709551000, NULL)");
            Outcome outcome = ParameterizedStatement.extractLiterals(
                            "SELECT u + 1, COALESCE(i, -1), COALESCE(u, NULL) FROM signedness.t")
                    .executeOn(quorate);

            assertThat(outcome)
                    .isInstanceOfSatisfying(
                            Outcome.Rows.class,
                            result -> assertThat(result.rows())
                                    .containsExactly(List.of("18446744073709551001", "-1", "18446744073709551000")));
        }
    }

    private static List<String> listJsonStatements(JsonGenerator json) {
        List<String> statements = new ArrayList<>();
        for (int id = 0; id < JSON_ROW_COUNT; id++) {
            statements.add("REPLACE INTO t (id, j, k) VALUES (%d, '%s', '%s')"
                    .formatted(id, json.generateDocument(), json.generateDocument()));
            statements.add("UPDATE t SET %s = %s WHERE id = %d"
                    .formatted("ndfs".charAt(id % 4), json.generateJsonExpression(), id));
        }
        statements.add("SELECT * FROM t ORDER BY id");
        for (int i = 0; i < JSON_QUERY_COUNT; i++) {
            statements.add("SELECT " + json.generateExpression() + " AS e FROM t ORDER BY id");
        }
        return statements;
    }
}

package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MysqlServer;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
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

    @Test
    void keepsSignednessOfParameterFromNestedQuery() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1")) {
            SqlAssertions.executeSql(
                    quorate,
                    "CREATE DATABASE nested",
                    "CREATE TABLE nested.t (u INT UNSIGNED)",
                    "INSERT INTO nested.t VALUES (4000000000)");
            for (String query : List.of(
                    "SELECT ? AS v UNION ALL SELECT u FROM nested.t",
                    "SELECT COALESCE(v, u) FROM nested.t, (SELECT ? AS v) AS d UNION ALL SELECT u FROM nested.t",
                    "SELECT COALESCE((SELECT ?), u) FROM nested.t UNION ALL SELECT u FROM nested.t")) {
                try (PreparedStatement statement =
                        quorate.unwrap(JdbcConnection.class).serverPrepareStatement(query)) {
                    statement.setLong(1, -1);
                    assertThat(readFirstColumn(statement)).as(query).containsExactly("-1", "4000000000");
                    statement.setNull(1, java.sql.Types.BIGINT);
                    assertThat(readFirstColumn(statement)).as(query).hasSize(2).endsWith("4000000000");
                }
            }
        }
    }

    private static List<String> readFirstColumn(PreparedStatement statement) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }

    /** PREPARE describes each of these results as signed, which it is for an integer parameter. */
    @Test
    void sendsSelectedUnsignedValueThatDriverReadsCorrectly() throws SQLException {
        try (Connection quorate = CLUSTER.connectToPrimary("g1")) {
            SqlAssertions.executeSql(
                    quorate,
                    "CREATE DATABASE selection",
                    "USE selection",
                    "CREATE TABLE t (tiny TINYINT UNSIGNED, u INT UNSIGNED, b BIGINT UNSIGNED)",
                    "INSERT INTO t VALUES (200, 4000000000, 1)");

            for (String column : List.of("tiny", "u")) {
                for (String form : List.of("COALESCE(?, %s)", "MAX(IFNULL(%s, ?))", "IF(b, %s, ?)")) {
                    assertThat(queryWithParameter(quorate, form.formatted(column), null))
                            .as(form)
                            .isEqualTo(column.equals("u") ? "4000000000" : "200");
                }
            }
            for (String expression : List.of(
                    "IF(b, ?, u)", "GREATEST(tiny, ?)", "COALESCE(ABS(?), u) + 0", "CASE WHEN b THEN ? ELSE u END")) {
                assertThat(queryWithParameter(quorate, expression, "18446744073709551615"))
                        .as(expression)
                        .contains("18446744073709551615");
            }

            assertThat(queryWithParameter(quorate, "NULLIF(?, b)", "18446744073709551615"))
                    .isEqualTo("error 1235");

            assertThat(queryWithParameter(quorate, "CAST(COALESCE(?, u) * 2 AS UNSIGNED)", "9223372036854775807"))
                    .isEqualTo("18446744073709551614");

            assertThat(queryWithParameter(quorate, "COALESCE(?, u) * 2", "9223372036854775807"))
                    .isEqualTo("error 1235");
            assertThat(queryWithParameter(quorate, "COALESCE(?, u) * 4000000000", null))
                    .isEqualTo("error 1235");
            assertThat(queryWithParameter(quorate, "COALESCE(?, u) * 2", "21")).isEqualTo("42");
        }
    }

    private static String queryWithParameter(Connection connection, String expression, String parameter) {
        Outcome outcome = new ParameterizedStatement(
                        "SELECT " + expression + " FROM t", Collections.singletonList(parameter))
                .executeOn(connection);
        return outcome instanceof Outcome.Failure failure
                ? "error " + failure.errorCode()
                : ((Outcome.Rows) outcome).rows().getFirst().getFirst();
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

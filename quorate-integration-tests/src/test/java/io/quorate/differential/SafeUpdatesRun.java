package io.quorate.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.testing.SqlAssertions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** Runs random predicates under {@code sql_safe_updates}. Quorate must refuse each one that MySQL always refuses, except for one empty range. */
final class SafeUpdatesRun {
    private static final int STATEMENTS_PER_SEED = 50;
    private static final int REFUSAL_CODE = ErrorCode.UPDATE_WITHOUT_KEY.getNumber();

    /** MySQL proves more predicates false, or deduces a key's value from them, and then accepts them. */
    private static final double MAX_ADDITIONAL_REFUSAL_FRACTION = 0.05;

    /** Only Quorate proves {@link #EMPTY_RANGE} false for an integer column other than the primary key. */
    private static final double MAX_ADDITIONAL_ACCEPTANCE_FRACTION = 0.002;

    private static final String EMPTY_RANGE = "BETWEEN 1.5 AND 1.5";

    private static final Pattern OPERAND = Pattern.compile("\\{(.)}");
    private static final Map<String, String> TEMPLATES = Map.of(
            "p",
            "{a}; {a}; {a}; {a}; ({p} AND {a}); ({p} OR {a}); (NOT {p})",
            "a",
            """
                    ({c} {o} {v}); ({c} {o} {v}); ({c} {o} {v}); ({v} {o} {c}); ({c} {o} {c}); ({c} IS {n} NULL); ({c} {n} IN ({v}, {v})); \
                    ({c} {n} BETWEEN {v} AND {v}); (({c}, {c}) {o} ({v}, {v})); (({c}, {c}) {n} IN (({i}, {i}), ({i}, {i}))); \
                    ({c} IS {n} TRUE); {c}; ({c} + 1 {o} {v}); (s {o} {s}); (s {n} LIKE {s}); (s {n} IN ({s}, {s}))""",
            "c",
            "id; k; n; v; a; b",
            "o",
            "=; =; <>; <; <=; >; >=; <=>",
            "v",
            "{i}; {i}; {i}; {i}; {i}; 1.5; LAST_INSERT_ID(2)",
            // In a list of rows, MySQL rounds a fraction before it compares it with an integer column.
            "i",
            "0; 1; 1; 2; 2; 3; 3; -1; '2'; NULL; 2147483647; 99999999999",
            "s",
            "''; '1'; '1%'; '%1'",
            "n",
            "; ; NOT");

    private final Connection quorate;
    private final Connection mysql;
    private final List<String> unsafeStatements = new ArrayList<>();
    private int statementCount;
    private int additionalRefusalCount;
    private int additionalAcceptanceCount;

    SafeUpdatesRun(Connection quorate, Connection mysql) throws SQLException {
        this.quorate = quorate;
        this.mysql = mysql;
        for (Connection connection : List.of(quorate, mysql)) {
            SqlAssertions.executeSql(
                    connection,
                    "CREATE DATABASE safe_updates",
                    "USE safe_updates",
                    "CREATE TABLE t (id INT PRIMARY KEY, k INT, n INT NOT NULL, v INT, s VARCHAR(10), a INT, b INT, x INT, KEY (k), KEY (n), KEY (s), KEY (a, b))",
                    "INSERT INTO t VALUES (1, 1, 1, 1, 1, 1, 1, 0), (2, 2, 2, 2, 2, 2, 2, 0), (3, 3, 3, 3, 3, 3, 3, 0)",
                    "SET sql_safe_updates = 1");
        }
    }

    void compareServers(long seed) {
        Random random = Seeds.createRandom(seed);
        for (int i = 0; i < STATEMENTS_PER_SEED; i++) {
            String sql = "UPDATE t SET x = 0 WHERE " + expandTemplate("{p}", random);
            Outcome expected = executeWithoutInsertId(mysql, sql);
            Outcome actual = executeWithoutInsertId(quorate, sql);
            statementCount++;
            if (!expected.matches(actual) && actual.hasErrorCode(REFUSAL_CODE)) {
                additionalRefusalCount++;
            } else if (expected.hasErrorCode(REFUSAL_CODE)
                    && actual instanceof Outcome.Update
                    && ((actual.equals(new Outcome.Update(0)) && sql.contains(EMPTY_RANGE))
                            || actual.equals(executeWithoutInsertId(mysql, replaceFractionalBounds(sql))))) {
                additionalAcceptanceCount++;
            } else if (!expected.matches(actual)) {
                unsafeStatements.add("%s: mysql=%s quorate=%s".formatted(sql, expected, actual));
            }
        }
    }

    /** Returns an equivalent statement. MySQL refuses {@code id < 1.5 OR id >= 2}, but not {@code id <= 1 OR id >= 2}. */
    private static String replaceFractionalBounds(String sql) {
        return sql.replaceAll(" <=? 1\\.5", " <= 1")
                .replaceAll(" >=? 1\\.5", " >= 2")
                .replaceAll("1\\.5 <=? ", "2 <= ")
                .replaceAll("1\\.5 >=? ", "1 >= ");
    }

    /** Whether a predicate's LAST_INSERT_ID(2) is evaluated at all depends on the plan. */
    private static Outcome executeWithoutInsertId(Connection connection, String sql) {
        Outcome outcome = Outcome.executeStatement(connection, sql);
        return outcome instanceof Outcome.Update update ? new Outcome.Update(update.affectedRows()) : outcome;
    }

    void assertAgreement() {
        System.out.printf(
                "compared=%d additional_refusals=%d additional_acceptances=%d%n",
                statementCount, additionalRefusalCount, additionalAcceptanceCount);
        assertThat(unsafeStatements).isEmpty();
        assertThat((double) additionalRefusalCount / statementCount)
                .isLessThanOrEqualTo(MAX_ADDITIONAL_REFUSAL_FRACTION);
        assertThat((double) additionalAcceptanceCount / statementCount)
                .isLessThanOrEqualTo(MAX_ADDITIONAL_ACCEPTANCE_FRACTION);
    }

    private static String expandTemplate(String template, Random random) {
        return OPERAND.matcher(template).replaceAll(operand -> {
            String[] choices = TEMPLATES.get(operand.group(1)).split("; ", -1);
            return expandTemplate(choices[random.nextInt(choices.length)], random);
        });
    }
}

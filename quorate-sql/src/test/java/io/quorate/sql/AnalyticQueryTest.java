package io.quorate.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.api.PreparedStatement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits, plans and parameters of WITH, LATERAL, window functions and JSON aggregates. */
class AnalyticQueryTest extends EngineTestBase {
    /** Returns a join of 2 to the power of {@code tableCount} rows, with the aliases t0, t1 and so on. */
    private static String createProduct(int tableCount) {
        return IntStream.range(0, tableCount).mapToObj(index -> "t t" + index).collect(joining(", "));
    }

    @Test
    void refusesExponentialWith() {
        String definitions = IntStream.range(0, 40)
                .mapToObj(index -> ", c%d AS (SELECT * FROM c%d UNION SELECT * FROM c%2$d)".formatted(index + 1, index))
                .collect(joining());
        assertThat(first.execute("WITH c0 AS (SELECT 1)" + definitions + " SELECT * FROM c40"))
                .isEqualTo("error 1041");
        assertThat(first.execute("WITH c0 AS (SELECT 1)" + definitions + " SELECT * FROM c4"))
                .isEqualTo("1");
    }

    @Test
    void refusesDeepChainOfWith() {
        String definitions = IntStream.range(0, 5000)
                .mapToObj(index -> ", c%d AS (SELECT * FROM c%d)".formatted(index + 1, index))
                .collect(joining());
        assertThat(first.execute("WITH c0 AS (SELECT 1)" + definitions + " SELECT * FROM c5000"))
                .isEqualTo("error 1436");
        assertThat(first.execute("WITH c0 AS (SELECT 1)" + definitions + " SELECT * FROM c30"))
                .isEqualTo("1");
    }

    @Test
    void refusesWindowThatNamesItself() {
        assertThat(first.execute("SELECT RANK() OVER w FROM t WINDOW w AS (ORDER BY RANK() OVER w)"))
                .isEqualTo("error 1436");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ROW_NUMBER() OVER ()",
                "JSON_ARRAYAGG(REPEAT(t0.name, 1000))",
                "JSON_OBJECTAGG(UUID(), REPEAT(t0.name, 1000))"
            })
    void stopsAtMemoryLimit(String item) {
        assertThat(first.execute("SELECT " + item + " FROM " + createProduct(30)))
                .isEqualTo("error 1038");
    }

    @Test
    void releasesMemoryOfLateralTableForEachRow() {
        assertThat(first.execute("SELECT COUNT(*) FROM " + createProduct(12)
                        + ", LATERAL (SELECT REPEAT(t0.name, 100000) s FROM t ORDER BY 1) l"))
                .isEqualTo("8192");
    }

    @Test
    void endsMovingFrameWhenKilled() {
        var query = first.startStatement(
                "SELECT SUM(id) OVER (ROWS BETWEEN CURRENT ROW AND 1000000 FOLLOWING) FROM (SELECT t0.id FROM "
                        + createProduct(17) + ") x");
        assertNoReply(query);
        second.executeAll("KILL QUERY 1");
        assertThat(getSummary(query)).isEqualTo("error 1317");
    }

    @Test
    void readsEachRowOnceForFrameWithFixedEnd() {
        assertThat(first.execute(
                        "SELECT MAX(n), MIN(n) FROM (SELECT COUNT(*) OVER (ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) n"
                                + " FROM (SELECT t0.id FROM " + createProduct(18) + ") x) y"))
                .isEqualTo("262143|0");
    }

    @Test
    void bindsParametersOfEachReference() {
        PreparedStatement query = first.prepare("WITH c AS (SELECT id FROM t WHERE id >= ?)"
                + " SELECT a.id, LAG(b.id, ?, 0) OVER (ORDER BY a.id) FROM c a JOIN c b USING (id) ORDER BY 1");
        assertThat(first.execute(query, 1L, 1L)).isEqualTo("1|0; 2|1");
        assertThat(first.execute(query, 2L, 0L)).isEqualTo("2|2");
        assertThat(first.execute(query, 1L, -1L)).isEqualTo("error 1210");
    }

    @Test
    void admitsTablesOfWith() {
        log.loseMajority();
        assertThat(first.execute("WITH c AS (SELECT id FROM t) SELECT * FROM c"))
                .isEqualTo("error 1290");
    }

    @Test
    void explainsNewNodes() {
        assertThat(first.execute("EXPLAIN FORMAT=TREE WITH c AS (SELECT id FROM t) SELECT RANK() OVER (ORDER BY l.n)"
                        + " FROM c, LATERAL (SELECT n FROM t WHERE id = c.id) l"))
                .isEqualTo("""
                        -> Window functions: RANK
                            -> Nested loop inner join
                                -> Derived table c
                                    -> Index scan on t using name, covering
                                -> Lateral table, run for each row
                                    -> Derived table l
                                        -> Single-row index lookup on t using PRIMARY
                        """);
    }
}

package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.SqlLimits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans that joins and subqueries get, and their limits. */
class JoinPlanTest extends EngineTestBase {
    private static final int ROW_COUNT = 4096;

    @BeforeEach
    void createTables() {
        first.executeAll(
                "CREATE TABLE big (id INT PRIMARY KEY, t INT, v INT, KEY t (t))", "INSERT INTO big VALUES (0, 1, 0)");
        growBigTable(1, ROW_COUNT);
    }

    private void growBigTable(int currentRowCount, int targetRowCount) {
        for (int count = currentRowCount; count < targetRowCount; count *= 2) {
            first.executeAll("INSERT INTO big SELECT id + %1$d, id + %1$d, id + %1$d FROM big".formatted(count));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            big JOIN t ON big.t = t.id;                                     t index, big ref t
            big STRAIGHT_JOIN t ON big.t = t.id;                            big index, t eq_ref PRIMARY
            t JOIN big ON big.t = t.id WHERE big.id = 5;                    big const PRIMARY, t eq_ref PRIMARY
            big LEFT JOIN t ON big.t = t.id;                                big index, t eq_ref PRIMARY
            big LEFT JOIN t ON big.t = t.id WHERE t.name = 'a';             t const name, big ref t
            big a JOIN big b ON a.v = b.v + 1 WHERE b.id < 9 AND b.id > 1;  a ALL, b range PRIMARY
            big a JOIN big b ON b.id = a.v ORDER BY a.id DESC LIMIT 3;      a ALL, b eq_ref PRIMARY
            big WHERE id IN (SELECT id FROM t);                             big range PRIMARY, t index, t eq_ref PRIMARY
            big WHERE id = (SELECT id FROM t WHERE name = 'a');             big const PRIMARY, t const name
            t WHERE n = 0 AND id IN (SELECT t FROM big WHERE v < 9);        t ref n, big ALL, big ref t, big ref t
            t WHERE EXISTS (SELECT 1 FROM big WHERE big.t = t.id);          t index, big ref t
            """)
    void choosesOrderAndIndexes(String source, String expected) {
        assertThat(first.startStatement("EXPLAIN SELECT 1 FROM " + source).join().rows().stream()
                        .map(row -> row.split("\\|", -1))
                        .map(row -> row[2] + " " + row[4] + (row[4].matches("ALL|index") ? "" : " " + row[6]))
                        .collect(Collectors.joining(", ")))
                .isEqualTo(expected);
    }

    @Test
    void prefersSelectiveIndexToScanInOrderOfLimit() {
        growBigTable(ROW_COUNT, 16 * ROW_COUNT);
        assertThat(first.execute("""
                        EXPLAIN FORMAT=TREE SELECT a.v FROM big a JOIN big b ON b.id = a.t WHERE b.t = 7
                        ORDER BY a.id LIMIT 3""")).containsSubsequence("on b using t", "on a using t");
    }

    @ParameterizedTest
    @CsvSource({"ASC, 0|0; 1|2", "DESC, 4095|1; 4094|1"})
    void readsOnlyGroupsWithinLimit(String direction, String expected) {
        first.executeAll("SET @row_count = 0");
        assertThat(first.execute("""
                        SELECT a.id, COUNT(b.id + (@row_count := @row_count + 1)) FROM big a LEFT JOIN big b ON a.id = b.t
                        GROUP BY a.id ORDER BY a.id %s LIMIT 2""".formatted(direction))).isEqualTo(expected);
        assertThat(Integer.parseInt(first.execute("SELECT @row_count"))).isBetween(1, 3);
    }

    @Test
    void findsNoDateForDatetimeWithTime() {
        first.executeAll(
                "CREATE TABLE days (d DATE PRIMARY KEY, w DATETIME)",
                "INSERT INTO days VALUES ('2024-01-01', '2024-01-02 10:00'), ('2024-01-02', '2024-01-01')");
        assertThat(first.execute("SELECT b.d FROM days a STRAIGHT_JOIN days b ON b.d = a.w"))
                .isEqualTo("2024-01-01");
        assertThat(first.execute("SELECT d FROM days WHERE d IN (SELECT w FROM days)"))
                .isEqualTo("2024-01-01");
    }

    @Test
    void printsTree() {
        assertThat(first.execute("""
                        EXPLAIN FORMAT=TREE SELECT a.v FROM big a LEFT JOIN big b ON b.v = a.t
                        WHERE EXISTS (SELECT 1 FROM t WHERE t.id = b.id) ORDER BY a.id DESC LIMIT 2""")).isEqualTo("""
                        -> Limit
                            -> Filter
                                -> Nested loop left join
                                    -> Table scan on a using PRIMARY, reverse
                                    -> Hash lookup
                                        -> Table scan on b using PRIMARY
                        -> Subquery, run for each row
                            -> Limit
                                -> Single-row index lookup on t using PRIMARY
                        """);
    }

    @Test
    void releasesMemoryOfEachRunOfSubquery() {
        assertThat(first.execute("""
                        SELECT SUM((SELECT LENGTH(CONCAT(REPEAT('x', 100000), b.v)) > 0 FROM big b WHERE b.t = a.id
                        GROUP BY b.v, CONCAT(REPEAT('x', 100000), b.v) COLLATE utf8mb4_bin LIMIT 1)) FROM big a""")).isEqualTo(Integer.toString(ROW_COUNT - 1));
    }

    @Test
    void refusesDerivedTableBeyondMemory() {
        assertThat(first.execute(
                        "SELECT COUNT(*) FROM t STRAIGHT_JOIN (SELECT REPEAT(v, 100000) r FROM big) x ON x.r > t.name"))
                .isEqualTo("error 1041");
    }

    @Test
    void scansTableThatExceedsHashMemoryForFewOuterRows() {
        String join = "SELECT COUNT(*) FROM big a STRAIGHT_JOIN big b"
                + " ON CAST(b.v AS BINARY(40000)) = CAST(a.v AS BINARY(40000)) WHERE a.id < ";
        assertThat(first.execute(join + 3)).isEqualTo("3");
        assertThat(first.execute(join + 100)).isEqualTo("error 1038");
    }

    @Test
    void refusesTooManyTables() {
        assertThat(first.execute(createJoin(SqlLimits.MAX_JOIN_TABLE_COUNT, "TRUE")))
                .isEqualTo("2");
        assertThat(first.execute(createJoin(SqlLimits.MAX_JOIN_TABLE_COUNT + 1, "TRUE")))
                .isEqualTo("error 1116");
        assertThat(first.execute(createJoin(61, createNestedCondition(6)))).isEqualTo("2");
        assertThat(first.execute(createJoin(61, createNestedCondition(7)))).isEqualTo("error 1116");
    }

    @Test
    void plansEachNestedSubqueryOnce() {
        String query = "SELECT 1";
        for (int depth = 0; depth < 50; depth++) {
            query = "SELECT id FROM t WHERE id = (" + query + ")";
        }
        assertThat(first.execute(query)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM big a, big b, big c",
                "SELECT COUNT(*) FROM big a WHERE (SELECT COUNT(*) FROM big b, big c WHERE b.v + c.v > a.v)"
            })
    void killsLongJoin(String query) {
        var join = first.startStatement(query);
        assertNoReply(join);
        assertThat(second.execute("KILL QUERY 1")).isEqualTo("ok 0");
        assertThat(getSummary(join)).isEqualTo("error 1317");
    }

    private static String createNestedCondition(int innerTableCount) {
        return "(" + createJoin(61, "(" + createJoin(innerTableCount, "TRUE") + ")") + ")";
    }

    private static String createJoin(int tableCount, String condition) {
        return IntStream.range(1, tableCount)
                .mapToObj(index -> " JOIN t t%d ON t%1$d.id = t%d.id".formatted(index, index - 1))
                .collect(Collectors.joining("", "SELECT COUNT(*) FROM t t0", " WHERE t0.id + " + condition));
    }
}

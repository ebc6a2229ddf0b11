package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPathTest extends EngineTestBase {
    private static final List<String> INDEXES = List.of(
            "PRIMARY",
            "by_text",
            "by_decimal",
            "by_bytes",
            "by_padded",
            "by_prefixes",
            "by_unique_prefix",
            "by_descending_text",
            "by_descending_number");
    private static final List<String> NUMBERS = List.of("-1", "0", "1", "2", "3", "1.5", "1.25", "2e0", "'2'", "NULL");
    private static final List<String> STRINGS = List.of(
            "''", "'a'", "'A'", "'a '", "'a b'", "'ab'", "'á'", "'b'", "'æ'", "'ae'", "'\\0a'", "'a\\t'", "'中'", "'a%'",
            "'a _'", "'%'", "NULL");
    private static final List<String> COLUMNS = List.of("a", "b", "d", "s", "p", "v");

    @BeforeEach
    void createTable() {
        first.executeAll("""
                CREATE TABLE k (a INT, b INT, d DECIMAL(4,1), s VARCHAR(9), p VARCHAR(9) COLLATE utf8mb4_general_ci,
                  v VARBINARY(9), PRIMARY KEY (a, b), KEY by_text (s, d), UNIQUE KEY by_decimal (d, b),
                  KEY by_bytes (v), KEY by_padded (p), KEY by_prefixes (s(1), p(2) DESC, v(1)), UNIQUE KEY by_unique_prefix (s(1) DESC, a, b),
                  KEY by_descending_text (p DESC, v DESC), KEY by_descending_number (d DESC, b))""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            * FROM k WHERE b = 1 AND a = 2; const; PRIMARY; Using where
            * FROM k WHERE (a, b) > (1, 2) ORDER BY a, b LIMIT 9; range; PRIMARY; Using where
            * FROM k WHERE s = 'a' ORDER BY d DESC LIMIT 9; ref; by_text; "Using where; Backward index scan"
            * FROM k WHERE s LIKE 'a%' ORDER BY v; range; by_text; "Using where; Using filesort"
            * FROM k WHERE d IN (1, 2) AND a > 0; range; by_decimal; Using where
            d, b, a FROM k FORCE INDEX (by_decimal) ORDER BY d, b; index; by_decimal; Using index
            s FROM k FORCE INDEX (by_text) ORDER BY s; index; by_text; NULL
            MAX(a) FROM k; range; PRIMARY; Backward index scan
            * FROM k ORDER BY d, b DESC LIMIT 9; index; by_descending_number; Backward index scan
            * FROM k WHERE s = 1; ALL; NULL; Using where
            """)
    void choosesIndex(String query, String type, String index, String extra) {
        assertThat(first.execute("EXPLAIN SELECT " + query))
                .isEqualTo("1|SIMPLE|k|NULL|%s|%s|%s|NULL|NULL|NULL|NULL|%s", type, index, index, extra);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void findsSameRowsThroughEveryIndexAsInFullScan(long seed) {
        Random random = new Random(seed);
        first.executeAll("SET autocommit = 0");
        int nonEmptyCount = 0;
        for (int round = 0; round < 600; round++) {
            first.executeAll(generateWrite(random));
            List<String> directions = List.of(random.nextBoolean() ? " DESC" : "", random.nextBoolean() ? " DESC" : "");
            String order = Stream.of(
                            selectRandomElement(random, COLUMNS), selectRandomElement(random, COLUMNS), "a", "b")
                    .map(column -> column + selectRandomElement(random, directions))
                    .collect(Collectors.joining(", "));
            String prefix = "SELECT " + selectRandomElement(random, List.of("*", "a, b", "d, a")) + " FROM k ";
            String suffix = " WHERE " + generatePredicate(random, 2) + " ORDER BY " + order
                    + selectRandomElement(random, List.of("", " LIMIT 3", " LIMIT 1, 2 FOR UPDATE"));
            String expected = first.execute(prefix + "USE INDEX ()" + suffix);
            assertThat(expected).as(suffix).doesNotStartWith("error");
            nonEmptyCount += expected.isEmpty() ? 0 : 1;
            assertThat(first.execute(prefix + suffix)).as(suffix).isEqualTo(expected);
            INDEXES.forEach(index -> assertThat(first.execute(prefix + "FORCE INDEX (" + index + ")" + suffix))
                    .as(index + suffix)
                    .isEqualTo(expected));
        }
        assertThat(nonEmptyCount).isGreaterThan(150);
    }

    @Test
    void scansSmallerIndexForValuesOfEachExecution() {
        first.executeAll(
                "CREATE TABLE skewed (id INT AUTO_INCREMENT PRIMARY KEY, x INT, y INT, KEY (x), KEY (y))",
                "INSERT INTO skewed (x, y) VALUES (0, 1), (1, 0)" + ", (0, 0)".repeat(2000));
        for (String predicate : List.of("x = 0 AND y = 1", "x = 1 AND y = 0")) {
            first.executeAll(
                    "SET @examined = 0", "SELECT * FROM skewed WHERE (@examined := @examined + 1) AND " + predicate);
            assertThat(first.execute("SELECT @examined")).as(predicate).isEqualTo("1");
        }
    }

    @Test
    void locksRowsWhenPrimaryKeyHasTooManyCombinationsToEnumerate() {
        String values = IntStream.range(0, 400).mapToObj(Integer::toString).collect(Collectors.joining(",", "(", ")"));
        String predicate = " WHERE a IN " + values + " AND b IN " + values;
        first.executeAll("INSERT INTO k (a, b) VALUES (1, 2), (3, 4), (3, 400)");
        assertThat(first.execute("SELECT a, b FROM k" + predicate + " FOR UPDATE"))
                .isEqualTo("1|2; 3|4");
        assertThat(first.execute("UPDATE k SET d = 1" + predicate)).isEqualTo("ok 2");
        assertThat(first.execute("DELETE FROM k" + predicate)).isEqualTo("ok 2");
    }

    @Test
    void returnsDeterminedColumnWithExtremumOfOnlyNullValues() {
        first.executeAll("INSERT INTO k (a, b, s) VALUES (1, 2, 'x')");
        assertThat(first.execute("SELECT s, MAX(d) FROM k WHERE s = 'x'")).isEqualTo("x|NULL");
    }

    private static String generateWrite(Random random) {
        return switch (random.nextInt(20)) {
            case 0, 1, 2 -> "COMMIT";
            case 3 -> "ROLLBACK";
            case 4 -> "DELETE FROM k WHERE " + generatePredicate(random, 1) + " LIMIT 1";
            case 5, 6 -> "UPDATE IGNORE k SET b = 3 - b, s = p WHERE " + generatePredicate(random, 1);
            default ->
                COLUMNS.stream()
                        .map(column -> "ab".contains(column)
                                ? Integer.toString(random.nextInt(-1, 5))
                                : generateValue(random, column))
                        .collect(Collectors.joining(", ", "REPLACE INTO k VALUES (", ")"));
        };
    }

    private static String generatePredicate(Random random, int depth) {
        if (depth > 0 && random.nextInt(3) > 0) {
            return "(" + generatePredicate(random, depth - 1) + (random.nextBoolean() ? " AND " : " OR ")
                    + generatePredicate(random, depth - 1) + ")";
        }
        String column = selectRandomElement(random, COLUMNS);
        String form = selectRandomElement(
                random,
                List.of(
                        "= %s",
                        "<=> %s",
                        "> %s",
                        ">= %s",
                        "< %s",
                        "<= %s",
                        "LIKE %s",
                        "IS NOT NULL",
                        "IN (%s, %s)",
                        "BETWEEN %s AND %s"));
        return column + " " + form.formatted(generateValue(random, column), generateValue(random, column));
    }

    private static String generateValue(Random random, String column) {
        return selectRandomElement(random, "abd".contains(column) ? NUMBERS : STRINGS);
    }

    private static String selectRandomElement(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

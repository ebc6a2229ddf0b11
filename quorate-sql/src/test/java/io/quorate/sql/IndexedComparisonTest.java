package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An index changes no result, also for numbers that have more digits than a double. */
class IndexedComparisonTest extends EngineTestBase {
    private static final int STATEMENT_COUNT = 400;
    private static final List<String> CENTERS = List.of(
            "0",
            "0.1",
            "5",
            "1234.123456789012345678",
            "9007199254740992",
            "1152921504606846976",
            "1500000000000000000",
            "9223372036854775807",
            "18446744073709551615");
    private static final List<String> OFFSETS = List.of("0", "0", "1", "-1", "24", "0.5", "1e-18", "-1e-18");

    private final List<Object> parameters = new ArrayList<>();
    private Random random;

    /** The expected rows are those of MySQL 8.4 with an index. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            BIGINT;        n BETWEEN 2e0 AND 9007199254740993;                    9007199254740992,9007199254740993
            BIGINT;        n BETWEEN 2e0 AND 9007199254740992;                    9007199254740992
            BIGINT;        n BETWEEN 1499999999999999999 AND 9e18;                1499999999999999999
            BIGINT;        n IN (1152921504606846976e0, 2);                       1152921504606846976
            DECIMAL(20);   n BETWEEN '2' AND 9007199254740993;                    9007199254740992,9007199254740993
            DECIMAL(20);   n IN ('9007199254740993', '2');                        9007199254740993
            DECIMAL(30,1); n BETWEEN 9007199254740993 AND 1e17;                   9007199254740993.0
            """)
    void findsRowsAtBounds(String type, String condition, String expectedValues) {
        createTables(
                type,
                "KEY (n)",
                List.of(
                        "9007199254740992",
                        "9007199254740993",
                        "1152921504606846976",
                        "1499999999999999998",
                        "1499999999999999999"));

        for (String table : List.of("indexed", "plain")) {
            assertThat(first.execute("SELECT GROUP_CONCAT(n ORDER BY n) FROM " + table + " WHERE " + condition))
                    .as(table)
                    .isEqualTo(expectedValues);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            1; BIGINT;          KEY (n)
            2; BIGINT UNSIGNED; UNIQUE KEY (n DESC, id)
            3; DECIMAL(20);     KEY (n)
            4; DECIMAL(38,18);  KEY (n)
            5; DECIMAL(18,2);   KEY (n DESC)
            6; DECIMAL(15,2);   KEY (n)
            7; INT;             KEY (n)
            8; DOUBLE;          KEY (n)
            9; FLOAT;           KEY (n)
            """)
    void readsAndWritesSameRowsWithAndWithoutIndex(long seed, String type, String index) {
        random = new Random(seed);
        createTables(
                type,
                index,
                Stream.concat(
                                Stream.of("NULL"),
                                Stream.generate(() -> generateNumber().toPlainString())
                                        .limit(150))
                        .toList());
        first.executeAll("SET autocommit = 0");
        int nonEmptyCount = 0;
        for (int round = 0; round < STATEMENT_COUNT; round++) {
            parameters.clear();
            boolean isPrepared = random.nextBoolean();
            String statement = selectElement(List.of(
                            "SELECT GROUP_CONCAT(id ORDER BY id) FROM %s", "UPDATE %s SET m = 1", "DELETE FROM %s"))
                    + " WHERE " + generateCondition(isPrepared, 2);
            String expected = executeAndRollBack(statement, "plain", isPrepared);
            if (expected.startsWith("error 1235")) {
                // A list of signed and unsigned integers is refused only for a row that needs the comparison.
                continue;
            }

            assertThat(executeAndRollBack(statement, "indexed", isPrepared))
                    .as(
                            "%s with parameters=%s and variables=%s",
                            statement, parameters, first.execute("SELECT @v0, @v1"))
                    .isEqualTo(expected)
                    .doesNotContain("error");
            nonEmptyCount += expected.startsWith("NULL") || expected.startsWith("ok 0") ? 0 : 1;
        }
        assertThat(nonEmptyCount).isGreaterThan(STATEMENT_COUNT / 3);
    }

    private void createTables(String type, String index, List<String> values) {
        first.executeAll(
                "CREATE TABLE plain (id INT AUTO_INCREMENT PRIMARY KEY, n " + type + ", m INT)",
                "CREATE TABLE indexed (id INT PRIMARY KEY, n " + type + ", m INT, " + index + ")",
                "INSERT IGNORE INTO plain (n) VALUES (" + String.join("), (", values) + ")",
                "INSERT INTO indexed SELECT * FROM plain");
    }

    /** Returns the reply, and the rows that the statement has not changed. */
    private String executeAndRollBack(String statement, String table, boolean isPrepared) {
        String text = statement.formatted(table);
        String reply = isPrepared ? first.execute(first.prepare(text), parameters.toArray()) : first.execute(text);
        String unchangedRows = first.execute("SELECT id FROM " + table + " WHERE m IS NULL ORDER BY id");
        first.executeAll("ROLLBACK");
        return reply + " " + unchangedRows;
    }

    private String generateCondition(boolean isPrepared, int depth) {
        String operator = selectElement(List.of("=", "<=>", "<", "<=", ">", ">=", "<>"));
        return switch (random.nextInt(depth == 0 ? 6 : 8)) {
            case 0 -> "n " + operator + " " + generateOperand(isPrepared);
            case 1 -> generateOperand(isPrepared) + " " + operator + " n";
            case 2, 3 -> "n BETWEEN " + generateOperand(isPrepared) + " AND " + generateOperand(isPrepared);
            case 4, 5 ->
                Stream.generate(() -> generateOperand(isPrepared))
                        .limit(random.nextInt(1, 5))
                        .collect(Collectors.joining(", ", "n IN (", ")"));
            case 6 -> "NOT (" + generateCondition(isPrepared, depth - 1) + ")";
            default ->
                "(" + generateCondition(isPrepared, depth - 1) + selectElement(List.of(" AND ", " OR "))
                        + generateCondition(isPrepared, depth - 1) + ")";
        };
    }

    /** Returns a literal, a placeholder or a variable that has an exact number, a double, a string or NULL. */
    private String generateOperand(boolean isPrepared) {
        BigDecimal number = generateNumber();
        String digits = number.toPlainString();
        int form = random.nextInt(10);
        if (isPrepared && random.nextBoolean()) {
            Number exact = number.scale() == 0 && number.toBigInteger().bitLength() < Long.SIZE
                    ? Numbers.narrowInteger(number.toBigInteger())
                    : number;
            parameters.add(
                    form < 3 ? exact : form < 6 ? (Object) number.doubleValue() : form < 9 ? Text.of(digits) : null);
            return "?";
        }
        String literal = form < 3 ? digits : form < 6 ? digits + "e0" : form < 9 ? "'" + digits + "'" : "NULL";
        if (random.nextInt(4) > 0) {
            return literal;
        }
        String variable = "@v" + random.nextInt(2);
        first.executeAll("SET " + variable + " = " + literal);
        return variable;
    }

    private BigDecimal generateNumber() {
        BigDecimal number = new BigDecimal(selectElement(CENTERS)).add(new BigDecimal(selectElement(OFFSETS)));
        return random.nextInt(8) == 0 ? number.negate() : number;
    }

    private String selectElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

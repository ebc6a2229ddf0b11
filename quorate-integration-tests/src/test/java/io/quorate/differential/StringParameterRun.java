package io.quorate.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares prepared statements whose numbers and dates are bound as strings, with every operator and function. */
final class StringParameterRun {
    private static final int STATEMENT_COUNT = 75;
    private static final Pattern HOLE = Pattern.compile("[#$]n|\\?|[#~][dt]");

    /** {@code #n} is any number, {@code $n} a small one, {@code #d} a date, {@code #t} a time, and {@code ~d} or {@code ~t} a placeholder for one. */
    private static final List<String> NUMERIC_FORMS = splitForms("""
            (#n + #n); (#n - #n); (#n * #n); (#n / #n); (#n DIV #n); (#n MOD #n); (- #n); ABS(#n); FLOOR(#n); CEIL(#n);
            (#n + #n); (#n - #n); (#n * #n); ROUND(#n); ROUND(#n, $n); ROUND(#n, 2); TRUNCATE(#n, $n); TRUNCATE(#n, 1);
            SIGN(#n); GREATEST(#n, #n); LEAST(#n, #n, #n); COALESCE(#n, #n); IFNULL(#n, #n); NULLIF(#n, #n);
            IF(#n, #n, #n); CASE WHEN #n THEN #n ELSE #n END; CASE #n WHEN #n THEN #n WHEN #n THEN #n END;
            (#n = #n); (#n <> #n); (#n < #n); (#n <= #n); (#n > #n); (#n >= #n); (#n <=> #n); (#n BETWEEN #n AND #n);
            (#n IN (#n, #n)); (#n NOT IN (#n, #n, #n)); (NOT #n); (#n AND #n); (#n OR #n); (#n XOR #n); (#n IS TRUE);
            (#n IS FALSE); (#n IS NULL); CAST(#n AS SIGNED); CAST(#n AS DECIMAL(30, 3)); CAST(#n AS DOUBLE)""");

    private static final List<String> OUTER_FORMS = splitForms("""
            POW($n, 2); SQRT(#n); EXP($n) > 3; LN(#n) > 1; LOG($n, #n) > 1; LOG10(#n) > 1; u & $n; $n | i; u ^ $n; i << $n; u >> $n;
            ~ $n; BIT_COUNT($n); CAST($n AS UNSIGNED); CAST($n AS CHAR); FIELD(#n, #n, #n); ELT($n, 'a', 'b', 'c');
            STRCMP(?, s); CONCAT($n + $n); CONCAT(d * ?); HEX(i + ?); CONV(?, 16, 10); CONV('ff', 16, $n + 8); SHA2(s, $n * 256);
            LEFT(s, $n); RIGHT(s, $n); SUBSTRING(s, $n, $n); SUBSTRING_INDEX(s, '0', $n); REPEAT(s, $n); SPACE($n);
            LPAD(s, $n, 'x'); RPAD(s, $n, 'x'); LOCATE('0', s, $n); s LIKE ?; i LIKE ?; s = ?; s + ?; e = ?; y = ?; y + ?; bits = ?;
            bits | ?; YEAR(dt) = ?; MONTH(dt) + ?; j = ?; j ->> '$' = ?; j + ?; (i, d) = (?, ?); (i, d) > (?, ?);
            (?, ?) IN ((i, d), (d, i)); ? IN (SELECT i); (SELECT d) * ?; (SELECT ?) + i; LEAST(#n, #n, #n, #n);
            FROM_UNIXTIME($n); SEC_TO_TIME($n); WEEK(dt, $n); YEARWEEK(dt, $n); dt + INTERVAL $n DAY; ts - INTERVAL $n SECOND;
            ts + INTERVAL $n HOUR; ts + INTERVAL ? HOUR_MINUTE; ~d + INTERVAL 1 DAY; ~d - INTERVAL 1 HOUR; DATEDIFF(#d, #d);
            #d = #d; #d < #d; #d BETWEEN #d AND #d; COALESCE(~d, #d); IF(i > 0, #d, ~d); GREATEST(~d, #d); LEAST(#d, ~d) < ~d;
            IFNULL(dt, ~d) >= ~d; #t = ~t; #t < ~t; COALESCE(~t, tm); GREATEST(tm, ~t)""");

    private static final List<String> NUMERIC_COLUMNS = List.of("i", "u", "b", "ub", "d", "w", "f");
    private static final List<String> SMALL_NUMBERS = List.of(
            "0", "1", "2", "3", "9", "10", "-1", "-3", "1.5", "2.50", "0.10", "1.15", "-0.5", "1e1", " 7", "+4", "007");
    private static final List<String> OTHER_NUMBERS = List.of(
            "0.20",
            "10.10",
            "2010",
            "1500000000000000001",
            "9007199254740993",
            "9223372036854775807",
            "18446744073709551615",
            "-9223372036854775808",
            "99999999999999999999999",
            "1234.123456789012345678",
            "1e100",
            "1.5e-3");
    private static final List<String> INVALID_NUMBERS = List.of("", "x", "7x", "1.5x", "-2 apples");
    private static final List<String> DATES = List.of(
            "2020-01-02",
            "2020-1-2",
            "20200102",
            "2020-01-02 00:00:00",
            "2020-01-02 03:04:05",
            "2020-01-02 3:4:5.5",
            "20200102030405",
            "2021-12-31");
    private static final List<String> TIMES = List.of("03:04:05", "3:4:5", "10:00", "-01:00:00", "100:00:00.25");

    private final ServerPair servers;
    private final long seed;
    private final Random random;
    private final List<Object> values = new ArrayList<>();

    StringParameterRun(ServerPair servers, long seed) {
        this.servers = servers;
        this.seed = seed;
        random = Seeds.createRandom(seed);
    }

    static void createTable(ServerPair servers) {
        Stream.of("SET time_zone = '+00:00'", """
                CREATE TABLE t (id INT PRIMARY KEY, i INT, u INT UNSIGNED, b BIGINT, ub BIGINT UNSIGNED, d DECIMAL(12,2),
                  w DECIMAL(36,18), f DOUBLE, s VARCHAR(80), e ENUM('9', '1'), y YEAR, bits BIT(8), j JSON, dt DATE,
                  ts DATETIME, tm TIME, KEY (b), KEY (w), KEY (i, d))""", """
                INSERT INTO t VALUES
                  (1, 10, 10, 1500000000000000001, 1500000000000000001, 10.10, 1234.123456789012345678, 1.5, '10203', '9',
                    2010, 10, '9', '2020-01-02', '2020-01-02 03:04:05', '03:04:05'),
                  (2, -3, 0, 9007199254740992, 2, 0.30, 0.1, -0.5, '9', '1', 0, 1, '"1"', '2021-12-31', '2020-01-02', '10:00'),
                  (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""").forEach(sql -> servers.compareStatement(sql, false, ""));
    }

    void compareServers() {
        for (int index = 0; index < STATEMENT_COUNT; index++) {
            values.clear();
            String text = expandForm(generateStatement(), 2, true);
            // Beside another parameter, an invalid number is a string in MySQL whenever it prepares the statement
            // again.
            // Whether a write fails for it depends on the operands that a server skips.
            if (values.size() == 1 && text.matches("SELECT (?!.*(dt|ts|tm|INTERVAL)).*") && random.nextInt(3) == 0) {
                values.set(0, selectElement(INVALID_NUMBERS));
            }
            servers.compareParameters(new ParameterizedStatement(text, values), "seed " + seed);
        }
    }

    private String generateStatement() {
        String column = random.nextInt(8) == 0 ? "s" : selectElement(NUMERIC_COLUMNS);
        String operand = selectElement(NUMERIC_COLUMNS);
        return switch (random.nextInt(16)) {
            case 0, 1, 2 -> "UPDATE t SET " + column + " = #n WHERE id = 1";
            case 3 -> "INSERT INTO t (id, " + column + ") VALUES (4, #n)";
            case 4 -> "INSERT INTO t (id, " + column + ") SELECT 4, #n FROM t WHERE id = 1";
            case 5 -> "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE " + column + " = #n";
            case 6 ->
                selectElement(List.of("SELECT COUNT(*) AS v FROM t WHERE ", "DELETE FROM t WHERE ")) + operand + " "
                        + selectElement(splitForms("= ?; <= ?; > ?; IN (?, ?); BETWEEN ? AND ?; - ? >= ?"));
            case 7 -> selectElement(splitForms("""
                        SELECT SUM(#n) AS v FROM t; SELECT AVG(#n) AS v FROM t; SELECT MAX(d) * ? AS v FROM t;
                        SELECT MIN(i + ?) AS v FROM t; SELECT BIT_OR(u + $n) AS v FROM t; SELECT SUM(?) AS v FROM t;
                        SELECT id AS v FROM t GROUP BY id HAVING SUM(w) - ? >= ? ORDER BY id;
                        SELECT id AS v FROM t ORDER BY GREATEST(i, ?), id DESC"""));
            default ->
                "SELECT " + (random.nextBoolean() ? "#n" : selectElement(OUTER_FORMS)) + " AS v FROM t ORDER BY id";
        };
    }

    private String expandForm(String form, int depth, boolean requiresCall) {
        return HOLE.matcher(form)
                .replaceAll(hole -> Matcher.quoteReplacement(
                        switch (hole.group()) {
                            case "#n" -> generateNumber(depth, requiresCall);
                            case "$n" -> addParameter(SMALL_NUMBERS);
                            case "#d" ->
                                random.nextBoolean()
                                        ? addParameter(DATES)
                                        : selectElement(List.of("dt", "ts", "DATE(ts)"));
                            case "#t" -> selectElement(List.of("tm", "TIME(ts)"));
                            case "~d" -> addParameter(DATES);
                            case "~t" -> addParameter(TIMES);
                            default -> addNumericParameter();
                        }));
    }

    private String generateNumber(int depth, boolean requiresCall) {
        if (depth > 0 && (requiresCall || random.nextInt(3) == 0)) {
            return expandForm(selectElement(NUMERIC_FORMS), depth - 1, false);
        }
        return switch (random.nextInt(10)) {
            case 0 -> selectElement(List.of("2", "0.25", "1e0"));
            case 1, 2, 3, 4 -> selectElement(NUMERIC_COLUMNS);
            default -> addNumericParameter();
        };
    }

    private String addNumericParameter() {
        return addParameter(random.nextInt(3) == 0 ? OTHER_NUMBERS : SMALL_NUMBERS);
    }

    private String addParameter(List<String> candidates) {
        values.add(selectElement(candidates));
        return "?";
    }

    private String selectElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> splitForms(String text) {
        return Stream.of(text.split(";", -1)).map(String::strip).toList();
    }
}

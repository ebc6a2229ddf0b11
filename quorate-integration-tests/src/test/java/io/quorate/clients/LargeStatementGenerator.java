package io.quorate.clients;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates statements that are large, or that expand to much memory or work, on both sides of the limits. */
final class LargeStatementGenerator {
    static final int INDEX_COUNT = 8;
    private static final int BLOB_COLUMN_COUNT = 40;
    private static final int NUMBER_COUNT = 100_000;
    private static final List<String> CHARACTERS = List.of("a", "ab", ",", " ", "7", "%", "é", "漢", "😀", "\uFDFA");

    enum Kind {
        STRING_FUNCTIONS,
        PREDICATE,
        VALUE_LIST,
        NESTING,
        WIDE_SELECT,
        SORT,
        GROUP,
        VARIABLES,
        LITERAL_INSERT,
        QUERY_INSERT,
        UPDATE,
        DELETE,
        LARGE_ROW
    }

    private final Random random;

    LargeStatementGenerator(long seed) {
        random = new Random(seed);
    }

    /** Returns the statements that create the tables. */
    static List<String> listSetupStatements() {
        return List.of(
                "CREATE TABLE numbers (n INT PRIMARY KEY)",
                "INSERT INTO numbers VALUES " + joinTerms(NUMBER_COUNT, ",", "(#)"),
                "CREATE TABLE indexed (id VARCHAR(180) PRIMARY KEY, %s, note TEXT, %s)"
                        .formatted(joinTerms(INDEX_COUNT, ",", "k# INT"), joinTerms(INDEX_COUNT, ",", "KEY (k#)")),
                formatQueryInsert(0, 20_000),
                "CREATE TABLE documents (id INT PRIMARY KEY, " + joinTerms(BLOB_COLUMN_COUNT, ",", "c# LONGTEXT")
                        + ")");
    }

    /** Joins {@code count} copies of {@code template}, with each {@code #} replaced by the index of the copy. */
    static String joinTerms(int count, String separator, String template) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(separator));
    }

    String generateStatement(Kind kind) {
        return switch (kind) {
            case STRING_FUNCTIONS -> "SELECT " + selectAny("LENGTH", "MD5", "") + "(" + generateString(4) + ")";
            case PREDICATE -> generatePredicate();
            case VALUE_LIST -> generateValueList();
            case NESTING -> generateNesting();
            case WIDE_SELECT ->
                "SELECT %s FROM indexed WHERE k0 < 10 LIMIT %d"
                        .formatted(
                                joinTerms(
                                        drawSize(30_000),
                                        ",",
                                        selectAny("indexed.*", "k0 + #", "MAX(CONCAT(id, #))", "REPEAT(id, 500)")),
                                drawSize(10));
            case SORT ->
                "SELECT n, REPEAT(n, %d) FROM numbers WHERE n < %d ORDER BY 2 DESC LIMIT %d, 1"
                        .formatted(drawSize(2_000), drawSize(NUMBER_COUNT), drawSize(NUMBER_COUNT));
            case GROUP ->
                "SELECT LENGTH(%s REPEAT(id, %d))) FROM indexed WHERE k0 < %d GROUP BY k1 %% %d LIMIT 5"
                        .formatted(
                                selectAny("MAX(", "COUNT(DISTINCT", "GROUP_CONCAT("),
                                drawSize(100),
                                drawSize(NUMBER_COUNT),
                                drawSize(NUMBER_COUNT));
            case VARIABLES -> "SET " + joinTerms(drawSize(50), ",", "@v# = " + generateString(1));
            case LITERAL_INSERT ->
                "REPLACE INTO indexed (id, k0, k1, note) VALUES "
                        + joinTerms(
                                drawSize(40_000),
                                ",",
                                "('#', #, %s, '%s')".formatted(selectAny("#", "# + 1"), "n".repeat(drawSize(200))));
            case QUERY_INSERT -> formatQueryInsert(random.nextInt(NUMBER_COUNT), drawSize(NUMBER_COUNT));
            case UPDATE ->
                "UPDATE indexed SET %s WHERE %s"
                        .formatted(
                                selectAny(
                                        joinTerms(INDEX_COUNT, ",", "k# = k# + 1"),
                                        "note = REPEAT('u', " + drawSize(2_000) + ")"),
                                generateRange());
            case DELETE -> "DELETE FROM indexed WHERE " + generateRange();
            case LARGE_ROW ->
                selectAny(
                        "REPLACE INTO documents (id, c0) VALUES (%d, %s)"
                                .formatted(random.nextInt(4), generateString(0)),
                        "UPDATE documents SET " + joinTerms(drawSize(BLOB_COLUMN_COUNT), ",", "c# = c0"),
                        "SELECT * FROM documents" + selectAny("", " ORDER BY c0", " FOR UPDATE"));
        };
    }

    private static String formatQueryInsert(int firstNumber, int rowCount) {
        return "REPLACE INTO indexed (id, %s) SELECT RPAD(MD5(n), 180, 'k')%s FROM numbers WHERE n >= %d LIMIT %d"
                .formatted(joinTerms(INDEX_COUNT, ",", "k#"), ", n".repeat(INDEX_COUNT), firstNumber, rowCount);
    }

    private String generateRange() {
        int start = random.nextInt(NUMBER_COUNT / 2);
        return "k0 BETWEEN %d AND %d".formatted(start, start + drawSize(NUMBER_COUNT));
    }

    private String generateString(int maxDepth) {
        if (maxDepth == 0 || random.nextInt(4) == 0) {
            return "REPEAT('%s', %d)".formatted(selectCharacter(), drawSize(16_000_000));
        }
        String operand = generateString(maxDepth - 1);
        return selectAny(
                selectAny("CONCAT(", "CONCAT_WS('-',", "GREATEST('',")
                        + joinTerms(drawSize(maxDepth == 1 ? 70 : 3), ",", operand) + ")",
                "REPLACE(%s, '%s', %s)".formatted(operand, selectCharacter(), generateString(0)),
                "REPLACE(%s, %s, 'é')".formatted(operand, generateString(0)),
                "REPEAT(%s, %d)".formatted(operand, drawSize(1_000)),
                "LPAD(%s, %d, '%s')".formatted(operand, drawSize(16_000_000), selectCharacter()),
                "CAST(%s AS %s)".formatted(operand, selectAny("BINARY", "CHAR", "BINARY(16000000)")),
                selectAny("UPPER(", "REVERSE(", "HEX(", "TO_BASE64(", "TRIM(") + operand + ")");
    }

    private String generatePredicate() {
        String left = generateString(1);
        String right = generateString(1);
        return "SELECT "
                + selectAny(
                        left + selectAny(" = ", " LIKE ", " REGEXP ", " + ") + right,
                        selectAny("STRCMP(", "FIND_IN_SET(", "LOCATE(", "NULLIF(", "DATE_FORMAT(") + left + ", " + right
                                + ")",
                        "DATE_FORMAT(NOW(), REPEAT('%W', " + drawSize(8_000_000) + "))",
                        "CAST(" + left + " AS " + selectAny("DATETIME)", "DECIMAL)", "SIGNED)"));
    }

    private String generateValueList() {
        return "SELECT COUNT(*) FROM indexed WHERE "
                + selectAny(
                        "k0 IN (" + joinTerms(drawSize(300_000), ",", "#") + ")",
                        "id IN (" + joinTerms(drawSize(30_000), ",", "RPAD(MD5(#), " + drawSize(100_000) + ", 'k')")
                                + ")",
                        "(k0, k1) IN (" + joinTerms(drawSize(30_000), ",", "(#, #)") + ")",
                        joinTerms(drawSize(30_000), " OR ", "k0 BETWEEN # AND # + 1"));
    }

    private String generateNesting() {
        int depth = drawSize(100);
        String expression = "n";
        String template = selectAny(
                "(# IN (n + 1, n + 2))",
                "NULLIF(#, n)",
                "IF(REPEAT(n, 4000000) = #, 'a', 'b')",
                "CASE # WHEN 1 THEN 1.5 WHEN 'a' THEN 2 ELSE n END",
                "(# BETWEEN n AND 7)",
                "COALESCE(#, 1e0, 2)",
                "((#, 1) < (n, 2))");
        for (int level = 0; level < depth; level++) {
            expression = template.replace("#", expression);
        }
        return "SELECT " + expression + " FROM numbers WHERE n = 5";
    }

    /** Returns a number from 1 to {@code maxSize}, half the time from the top two orders of magnitude. */
    private int drawSize(int maxSize) {
        return Math.max(1, (int)
                (maxSize / Math.pow(random.nextBoolean() ? Math.min(maxSize, 100) : maxSize, random.nextDouble())));
    }

    private String selectCharacter() {
        return CHARACTERS.get(random.nextInt(CHARACTERS.size()));
    }

    private String selectAny(String... alternatives) {
        return alternatives[random.nextInt(alternatives.length)];
    }
}

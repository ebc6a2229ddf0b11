package io.quorate.importer;

import static io.quorate.testing.SqlAssertions.executeSql;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The database {@code shop} on a source: every supported type and kind of key, with random values and writes. */
final class SourceDatabase {
    /** {@code valueExpression} gives a new random value each time that the source evaluates it. */
    private record TestColumn(String type, String valueExpression) {}

    /** The columns are {@code c0}, {@code c1} and so on, and the first {@code keyColumnCount} identify a row. */
    private record TestTable(String name, int keyColumnCount, List<TestColumn> columns, String otherDefinitions) {
        String formatCreate() {
            return "CREATE TABLE shop.%s (%s %s)"
                    .formatted(
                            name,
                            formatColumns(0, (index, column) -> "c" + index + " " + column.type),
                            otherDefinitions);
        }

        String formatInsert(int rowCount) {
            return "INSERT IGNORE INTO shop.%s (%s) SELECT %s FROM other.numbers WHERE n <= %d"
                    .formatted(
                            name,
                            formatColumns(0, (index, _) -> "c" + index),
                            formatColumns(0, (_, column) -> column.valueExpression),
                            rowCount);
        }

        String formatUpdate(int firstColumn) {
            return "UPDATE IGNORE shop.%s SET %s WHERE RAND() < 0.01 LIMIT 3"
                    .formatted(
                            name,
                            formatColumns(
                                    firstColumn, (index, column) -> "c" + index + " = " + column.valueExpression));
        }

        private String formatColumns(int firstColumn, BiFunction<Integer, TestColumn, String> formatter) {
            return IntStream.range(firstColumn, columns.size())
                    .mapToObj(index -> formatter.apply(index, columns.get(index)))
                    .collect(joining(", "));
        }
    }

    static final String CREATE_ORDERS = """
                CREATE TABLE shop.orders (id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY, customer_id INT NOT NULL,
                  status TINYINT NOT NULL, amount DECIMAL(10,2) NOT NULL, revision INT NOT NULL,
                  created_at DATETIME(3) NOT NULL, reference VARCHAR(24) NOT NULL, instructions VARCHAR(255))""";
    static final String ADD_ORDER_INDEXES =
            "ALTER TABLE shop.orders ADD KEY by_customer (customer_id, created_at), ADD UNIQUE KEY by_reference (reference)";

    private static final int ORDER_COUNT = 30_000;
    private static final int ROWS_PER_TABLE = 400;
    private static final String RANDOM_BITS = "CAST(CONV(LEFT(SHA2(RAND(), 256), 16), 16, 10) AS UNSIGNED)";
    private static final String RANDOM_TEXT = "LEFT(SHA2(RAND(), 256), RAND() * 8)";
    private static final TestColumn NUMBER = new TestColumn("INT NOT NULL", "RAND() * 2000 - 1000");
    private static final List<TestTable> TABLES = listTables();

    private SourceDatabase() {}

    static void createTables(Connection source) throws SQLException {
        executeSql(
                source,
                "CREATE DATABASE shop",
                "CREATE DATABASE other",
                "CREATE TABLE other.numbers (n INT PRIMARY KEY)",
                "SET cte_max_recursion_depth = " + ORDER_COUNT,
                "INSERT INTO other.numbers WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d) SELECT n FROM s"
                        .formatted(ORDER_COUNT),
                CREATE_ORDERS,
                ADD_ORDER_INDEXES,
                formatOrderInsert(ORDER_COUNT));
        for (TestTable table : TABLES) {
            executeSql(source, table.formatCreate(), table.formatInsert(ROWS_PER_TABLE));
        }
    }

    /** Returns the statements of one random transaction. */
    static String[] generateTransaction(Random random) {
        TestTable table = TABLES.get(random.nextInt(3) == 0 ? 0 : random.nextInt(TABLES.size()));
        int orderId = 1 + random.nextInt(random.nextBoolean() ? 3 : ORDER_COUNT);
        String write = switch (random.nextInt(8)) {
            case 0, 1 -> table.formatInsert(2);
            case 2, 3 -> table.formatUpdate(table.keyColumnCount);
            case 4 -> table.formatUpdate(0);
            case 5 -> "DELETE FROM shop." + table.name + " WHERE RAND() < 0.01 LIMIT 3";
            case 6 -> formatOrderInsert(2);
            default -> "DELETE FROM shop.orders WHERE id = " + (orderId + 3);
        };
        return new String[] {
            "SET binlog_transaction_compression = " + (random.nextInt(4) == 0),
            "BEGIN",
            write,
            "UPDATE shop.orders SET revision = revision + 1 WHERE id = " + orderId,
            "COMMIT"
        };
    }

    /** Returns a transaction that takes several log entries. */
    static String[] generateLargeTransaction() {
        return new String[] {
            "BEGIN",
            "UPDATE shop.orders SET revision = revision + 1 WHERE id % 3 = 0",
            TABLES.getLast().formatInsert(6000),
            "COMMIT"
        };
    }

    private static String formatOrderInsert(int rowCount) {
        return """
                INSERT INTO shop.orders SELECT NULL, RAND() * 1000, RAND() * 5, RAND() * 1e6, 0, NOW(3), LEFT(SHA2(UUID(), 256), 24),
                  IF(RAND() < 0.2, NULL, SHA2(RAND(), 512)) FROM other.numbers WHERE n <=\s""" + rowCount;
    }

    private static List<TestTable> listTables() {
        List<TestColumn> keyTypes = listKeyTypes();
        List<TestColumn> allTypes = Stream.of(List.of(NUMBER), keyTypes, listLargeTypes())
                .flatMap(List::stream)
                .toList();
        TestColumn text = new TestColumn("VARCHAR(20) NOT NULL", RANDOM_TEXT);
        List<TestTable> tables = new ArrayList<>(List.of(
                new TestTable("all_types", 1, allTypes, ", PRIMARY KEY (c0), KEY (c1, c2 DESC)"),
                new TestTable("`odd ``name`", 1, List.of(text, NUMBER), ", PRIMARY KEY (c0(3))"),
                new TestTable(
                        "descending", 2, List.of(text, NUMBER, NUMBER), ", PRIMARY KEY (c0 DESC, c1), UNIQUE (c2, c1)"),
                new TestTable(
                        "unique_only",
                        1,
                        List.of(NUMBER, text),
                        ", id INT NOT NULL AUTO_INCREMENT, UNIQUE KEY (c0), KEY (id)")));
        for (int index = 0; index < keyTypes.size(); index++) {
            tables.add(new TestTable(
                    "key_" + index, 2, List.of(keyTypes.get(index), NUMBER, NUMBER), ", PRIMARY KEY (c0, c1)"));
        }
        List<TestColumn> operands = List.of(NUMBER, new TestColumn("JSON", "JSON_OBJECT('name', " + RANDOM_TEXT + ")"));
        String expressions =
                ", name VARCHAR(9) AS (c1->>'$.name'), twice INT AS (c0 * 2) STORED, hex TEXT AS (HEX(c0)), KEY (name), CHECK (c0 < 2000)";
        tables.add(new TestTable("generated_columns", 1, operands, expressions + ", PRIMARY KEY (c0)"));
        tables.add(new TestTable("keyless_generated", 0, operands, expressions));
        tables.add(new TestTable("keyless_types", 0, allTypes, ""));
        tables.add(new TestTable(
                "keyless_duplicates",
                0,
                List.of(
                        new TestColumn("INT", choose("NULL", "RAND() * 5")),
                        new TestColumn("VARCHAR(2)", choose("'a'", "'A'", "'a '"))),
                ", KEY (c0)"));
        return tables;
    }

    private static List<TestColumn> listKeyTypes() {
        List<TestColumn> columns = new ArrayList<>();
        for (String type : List.of("TINYINT", "SMALLINT", "MEDIUMINT", "INT", "BIGINT")) {
            // IGNORE turns a value outside the range into the minimum or the maximum.
            String value = choose("-1e30", "1e30", "RAND() * 200 - 100", RANDOM_BITS + " >> (RAND() * 64)");
            columns.add(new TestColumn(type, value));
            columns.add(new TestColumn(type + " UNSIGNED", value));
        }
        for (String type : List.of("DECIMAL(65,30)", "DECIMAL(10,0)", "DECIMAL(9,9)", "FLOAT", "DOUBLE")) {
            columns.add(new TestColumn(
                    type, choose("-0e0", "1e300", "(RAND() - 0.5) * POW(10, RAND() * 80 - 40)", "RAND() - 0.5")));
        }
        for (int scale : List.of(0, 1, 4, 6)) {
            String fraction = " + INTERVAL RAND() * 2e15 MICROSECOND";
            columns.add(new TestColumn(
                    "TIME(" + scale + ")", choose("'-838:59:59'", "'-00:00:00.1'", "SEC_TO_TIME(RAND() * 6e6 - 3e6)")));
            columns.add(new TestColumn(
                    "DATETIME(" + scale + ")",
                    choose("'0001-01-01'", "'1582-10-10'", "'9999-12-31 23:59:59'", "'1950-01-01'" + fraction)));
            columns.add(new TestColumn(
                    "TIMESTAMP(" + scale + ")",
                    choose("'1970-01-01 00:00:01'", "'2038-01-19 03:14:07'", "'1971-01-01'" + fraction)));
        }
        for (String collation : List.of(
                "utf8mb4_0900_ai_ci",
                "utf8mb4_bin",
                "utf8mb4_unicode_ci",
                "utf8mb3_general_ci",
                "latin1_swedish_ci",
                "ascii_bin")) {
            String value = "CONCAT(%s, %s, %s)"
                    .formatted(
                            choose("''", "'Ä€'", "'ß😀'", "'\\0\\''"),
                            RANDOM_TEXT,
                            choose("''", "' '", "'\\t'", "'Z'"));
            columns.add(new TestColumn("CHAR(70) COLLATE " + collation, value));
            columns.add(new TestColumn("VARCHAR(100) COLLATE " + collation, value));
        }
        String bytes = choose("x''", "x'0020'", "x'ff00'", "UNHEX(LEFT(SHA2(RAND(), 256), 10))");
        columns.addAll(List.of(
                new TestColumn("BINARY(6)", bytes),
                new TestColumn("VARBINARY(300)", bytes),
                new TestColumn("VARCHAR(9) COLLATE latin1_bin", "CONVERT(" + bytes + " USING latin1)"),
                new TestColumn("BOOLEAN", "RAND() * 2"),
                new TestColumn("BIT(9)", RANDOM_BITS + " >> 55"),
                new TestColumn("BIT(64)", RANDOM_BITS),
                new TestColumn("YEAR", choose("0", "1901 + FLOOR(RAND() * 255)")),
                new TestColumn(
                        "DATE", choose("'0001-01-01'", "'9999-12-31'", "'1500-01-01' + INTERVAL RAND() * 2e5 DAY")),
                new TestColumn("ENUM('z', 'é', 'a')", "FLOOR(RAND() * 4)"),
                new TestColumn("ENUM" + formatLabels(300), "1 + FLOOR(RAND() * 300)"),
                new TestColumn("SET" + formatLabels(20), RANDOM_BITS + " >> 44"),
                new TestColumn("SET" + formatLabels(63), RANDOM_BITS + " >> 1")));
        return columns;
    }

    private static List<TestColumn> listLargeTypes() {
        List<TestColumn> columns = new ArrayList<>();
        for (String size : List.of("TINY", "", "MEDIUM", "LONG")) {
            columns.add(new TestColumn(size + "TEXT", choose("NULL", "REPEAT('é😀 ', RAND() * 60)")));
            columns.add(new TestColumn(
                    size + "BLOB", choose("NULL", "REPEAT(x'00ff80', IF(RAND() < 0.01, 100000, RAND() * 100))")));
        }
        columns.add(
                new TestColumn(
                        "JSON",
                        choose(
                                "NULL",
                                "'null'",
                                "'\"text\"'",
                                "'-0.0'",
                                "'{\"\": [], \"é\\\\n\\\\u0001\\\\\"😀\": {\"b\": true, \"aa\": -32769}, \"n\": [1e20, 1e-7, 3.0, 18446744073709551615]}'")));
        columns.add(new TestColumn("JSON", """
                JSON_ARRAY(RAND() * POW(10, RAND() * 60 - 30), -1.50, 0.0, NOW(6), CURDATE(), TIME '-100:00:00.5', x'00ff', b'101',
                  CAST(REPEAT('x', 80) AS BINARY), 70000, CAST(65535 AS UNSIGNED), -5, NULL,
                  JSON_OBJECT('large', REPEAT('x', IF(RAND() < 0.05, 70000, 200)), 'inline', -70000))"""));
        return columns;
    }

    private static String formatLabels(int count) {
        return IntStream.range(0, count).mapToObj(index -> "'l" + index + "'").collect(joining(",", "(", ")"));
    }

    private static String choose(String... expressions) {
        String choice = expressions[0];
        for (int index = 1; index < expressions.length; index++) {
            choice = "IF(RAND() * %d < 1, %s, %s)".formatted(index + 1, expressions[index], choice);
        }
        return choice;
    }
}

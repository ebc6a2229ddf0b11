package io.quorate.binlog;

import static io.quorate.testing.SqlAssertions.executeSql;
import static java.util.stream.Collectors.joining;

import io.quorate.cluster.security.Credentials;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Threads that write to {@code shop.items}, which has every column type, through the router until closed. */
final class ShopWorkload implements AutoCloseable {
    private record TestColumn(String type, String... literals) {}

    static final int ROW_COUNT = 100;

    private static final int THREAD_COUNT = 3;
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final List<TestColumn> COLUMNS = listColumns();

    private final ClusterFixture cluster;
    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    private final List<Future<?>> results = new ArrayList<>();
    private final AtomicLong commitCount = new AtomicLong();

    ShopWorkload(ClusterFixture cluster) {
        this.cluster = cluster;
        for (int seed = 0; seed < THREAD_COUNT; seed++) {
            Random random = new Random(seed);
            results.add(executor.submit(() -> runTransactions(random)));
        }
    }

    static Connection connectToRouter(ClusterFixture cluster) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://" + cluster.getConfig().getRouter(null).writeAddress() + "/",
                Credentials.ADMIN_USER,
                cluster.getCluster().getCredentials().adminPassword());
    }

    static void createTables(ClusterFixture cluster) throws SQLException {
        Random random = new Random(THREAD_COUNT);
        cluster.executeSql(
                "g1",
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, code INT UNIQUE, amount INT NOT NULL DEFAULT 1, twice BIGINT AS (id * 2), %s)"
                        .formatted(formatColumns(
                                index -> "c" + index + " " + COLUMNS.get(index).type())),
                "CREATE TABLE shop.visits (id INT AUTO_INCREMENT PRIMARY KEY, item_id INT)");
        cluster.executeSql(
                "g1",
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(id -> formatInsert(id, random))
                        .toArray(String[]::new));
    }

    /** Changes the schema in every way, between writes and kills of the primary. */
    void changeSchemaAndKillPrimaries() throws SQLException {
        executeDdl(
                "ALTER TABLE items MODIFY amount DECIMAL(14,4) NOT NULL DEFAULT 2.5, ADD note VARCHAR(9) DEFAULT 'é' AFTER id, ADD KEY (amount)");
        killPrimary();
        executeDdl(
                "ALTER TABLE items RENAME COLUMN note TO remark, MODIFY amount VARCHAR(20) NOT NULL DEFAULT '3' FIRST");
        cluster.runCommand(
                        "migration",
                        "start",
                        "ALTER TABLE visits MODIFY item_id VARCHAR(11)",
                        "--database=shop",
                        "--id=" + getMigrationId(),
                        "--wait")
                .assertExitCode(0);
        waitForCommits();
        cluster.runCommand("migration", "revert", getMigrationId(), "--wait").assertExitCode(0);
        executeDdl("CREATE TABLE earlier_visits LIKE visits");
        executeDdl("RENAME TABLE visits TO exchanged, earlier_visits TO visits, exchanged TO earlier_visits");
        killPrimary();
        executeDdl("ALTER TABLE items DROP COLUMN remark, ALGORITHM=COPY");
        executeDdl("TRUNCATE TABLE visits");
    }

    private String getMigrationId() {
        return "visits-" + System.identityHashCode(this);
    }

    private void executeDdl(String statement) throws SQLException {
        try (Connection connection = connectToRouter(cluster)) {
            executeSql(connection, "USE shop", statement);
        }
        waitForCommits();
    }

    private void killPrimary() {
        String primary = cluster.waitForPrimary("g1");
        cluster.getProcess(primary).kill();
        waitForCommits();
        cluster.startProcess(primary);
        cluster.waitUntilHealthy("g1");
    }

    void waitForCommits() {
        long expectedCount = commitCount.get() + 30;
        Polling.waitUntil(
                "the group commits",
                () -> commitCount.get() >= expectedCount || results.stream().anyMatch(Future::isDone));
    }

    private Void runTransactions(Random random) throws SQLException, InterruptedException {
        try (Connection connection = connectToRouter(cluster)) {
            while (!executor.isShutdown()) {
                try {
                    executeSql(connection, "BEGIN");
                    executeSql(connection, generateWrites(random));
                    executeSql(
                            connection,
                            "INSERT INTO shop.visits (item_id) VALUES (" + random.nextInt(ROW_COUNT) + ")",
                            "COMMIT");
                    commitCount.incrementAndGet();
                } catch (SQLTransactionRollbackException | SQLIntegrityConstraintViolationException _) {
                    executeSql(connection, "ROLLBACK");
                }
                Thread.sleep(PAUSE);
            }
        }
        return null;
    }

    private static String[] generateWrites(Random random) {
        int id = random.nextInt(ROW_COUNT);
        int other = random.nextInt(ROW_COUNT);
        return switch (random.nextInt(6)) {
            case 0 -> new String[] {"DELETE FROM shop.items WHERE id = " + id};
            case 1, 2 -> new String[] {formatInsert(id, random)};
            case 3 -> new String[] {"UPDATE shop.items SET id = %d WHERE id = %d".formatted(other, id)};
            case 4 ->
                new String[] {
                    "UPDATE shop.items SET code = -1 - code WHERE code = " + id,
                    "UPDATE shop.items SET code = %d WHERE code = %d".formatted(id, other),
                    "UPDATE shop.items SET code = %d WHERE code = %d".formatted(other, -1 - id)
                };
            default ->
                new String[] {"UPDATE shop.items SET %s WHERE id = %d".formatted(generateAssignments(random), id)};
        };
    }

    private static String formatInsert(int id, Random random) {
        return "REPLACE INTO shop.items SET id = %1$d, code = %1$d, %2$s".formatted(id, generateAssignments(random));
    }

    private static String generateAssignments(Random random) {
        return formatColumns(index -> {
            String[] literals = COLUMNS.get(index).literals();
            int choice = random.nextInt(literals.length + 1);
            return "c" + index + " = " + (choice == literals.length ? "NULL" : literals[choice]);
        });
    }

    private static String formatColumns(IntFunction<String> formatter) {
        return IntStream.range(0, COLUMNS.size()).mapToObj(formatter).collect(joining(", "));
    }

    private static List<TestColumn> listColumns() {
        List<TestColumn> columns = new ArrayList<>();
        for (TypeKind kind :
                List.of(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.MEDIUMINT, TypeKind.INT, TypeKind.BIGINT)) {
            for (ColumnType type :
                    List.of(ColumnType.of(kind), ColumnType.of(kind).withUnsigned(true))) {
                columns.add(new TestColumn(
                        type.toSql(),
                        type.getMinValue().toString(),
                        type.getMaxValue().toString(),
                        "7"));
            }
            if (kind == TypeKind.SMALLINT) {
                columns.add(new TestColumn("YEAR", "1901", "2155"));
                columns.add(new TestColumn("BIT(10)", "0", "513"));
            }
        }
        for (String size : List.of("TINY", "", "MEDIUM", "LONG")) {
            columns.add(new TestColumn(size + "TEXT", "''", "REPEAT('é😀 ', 30)"));
            columns.add(new TestColumn(size + "BLOB", "''", "REPEAT(x'00ff80', 80)"));
        }
        for (int scale : List.of(0, 2, 3, 6)) {
            columns.add(new TestColumn("TIME(" + scale + ")", "'838:59:59'", "'00:00:00'", "'12:34:56.789012'"));
            columns.add(new TestColumn("DATETIME(" + scale + ")", "'1900-01-01'", "'2024-02-29 23:59:58.123456'"));
            columns.add(new TestColumn(
                    "TIMESTAMP(" + scale + ") NULL", "'1970-01-01 00:00:01'", "'2038-01-19 03:14:06.987654'"));
        }
        columns.addAll(List.of(
                new TestColumn("BOOLEAN", "0", "1"),
                new TestColumn("BIT(1)", "0", "1"),
                new TestColumn(
                        "DECIMAL(65,30)", "0", "-0.000000001", "12345678901234567890123456789012345.1234567890123"),
                new TestColumn("DECIMAL(9,0)", "-999999999", "1"),
                new TestColumn("FLOAT", "1.5", "-1024.25"),
                new TestColumn("DOUBLE", "1e300", "-0.1"),
                new TestColumn("CHAR(70)", "''", "'ß😀'"),
                new TestColumn("VARCHAR(300)", "'a '", "REPEAT('😀', 300)"),
                new TestColumn("VARCHAR(9) CHARACTER SET latin1", "'Ä€'", "''"),
                new TestColumn("BINARY(4)", "x'01'", "x'ff00ff01'"),
                new TestColumn("VARBINARY(300)", "x''", "x'0020'"),
                new TestColumn("DATE", "'1900-01-01'", "'9999-12-31'"),
                new TestColumn("ENUM('z', 'é', 'a')", "'z'", "'é'"),
                new TestColumn("SET('a','b','c','d','e','f','g','h','i')", "''", "'a,i'"),
                new TestColumn(
                        "JSON",
                        "'null'",
                        "'[]'",
                        "'{\"é\": [1, -70000, 5000000000, 1.5, true, \"x\"], \"aa\": {\"b\": null}}'")));
        return columns;
    }

    @Override
    public void close() throws ExecutionException {
        executor.close();
        for (Future<?> result : results) {
            if (result.state() == Future.State.FAILED) {
                throw new ExecutionException(result.exceptionNow());
            }
        }
    }
}

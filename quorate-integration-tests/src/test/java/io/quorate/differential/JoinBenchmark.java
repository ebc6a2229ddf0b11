package io.quorate.differential;

import io.quorate.base.ErrorCode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times the joins of TPC-C and a few large ones on several servers alternately, from one connection, and checks that
 * their results agree. The arguments are JDBC URLs with {@code useServerPrepStmts=true}.
 */
public final class JoinBenchmark {
    private static final int ROUND_COUNT = 3;
    private static final int BATCH_ROW_COUNT = 2000;

    private record Query(String name, int executionCount, String sql, Function<Random, List<Integer>> parameters) {}

    private static final List<Query> QUERIES = List.of(
            new Query(
                    "point (one table)",
                    5000,
                    "SELECT c_last FROM customer WHERE c_w_id = 1 AND c_d_id = ? AND c_id = ?",
                    JoinBenchmark::chooseCustomer),
            new Query("new-order", 5000, """
                    SELECT c_last, w_tax FROM customer, warehouse
                    WHERE w_id = 1 AND c_w_id = w_id AND c_d_id = ? AND c_id = ?""", JoinBenchmark::chooseCustomer),
            new Query("stock-level", 500, """
                    SELECT COUNT(DISTINCT s_i_id) FROM order_line, stock WHERE ol_w_id = 1 AND ol_d_id = ? AND ol_o_id < ? + 20
                    AND ol_o_id >= ? AND s_w_id = 1 AND s_i_id = ol_i_id AND s_quantity < 15""", JoinBenchmark::chooseOrderRange),
            new Query("stock-level (IN)", 500, """
                    SELECT COUNT(*) FROM stock WHERE s_w_id = 1 AND s_quantity < 15 AND s_i_id IN (SELECT ol_i_id FROM order_line
                    WHERE ol_w_id = 1 AND ol_d_id = ? AND ol_o_id < ? + 20 AND ol_o_id >= ?)""", JoinBenchmark::chooseOrderRange),
            new Query("order-status", 3000, """
                    SELECT o_id, ol_i_id, ol_amount FROM orders JOIN order_line ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
                    WHERE o_w_id = 1 AND o_d_id = ? AND o_id = (SELECT MAX(o_id) FROM orders m WHERE m.o_w_id = 1 AND m.o_d_id = orders.o_d_id
                    AND m.o_c_id = orders.o_c_id) AND o_c_id = ? ORDER BY ol_number""", JoinBenchmark::chooseCustomer),
            new Query("latest page", 500, """
                    SELECT ol_o_id, s_quantity FROM order_line JOIN stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id
                    ORDER BY ol_w_id DESC, ol_d_id DESC, ol_o_id DESC, ol_number DESC LIMIT 50""", _ -> List.of()),
            new Query("IN of a large table", 500, """
                    SELECT COUNT(*) FROM order_line WHERE ol_w_id = 1 AND ol_d_id = ? AND ol_o_id = ?
                    AND ol_i_id IN (SELECT i_id FROM item WHERE i_price > 50)""", JoinBenchmark::chooseCustomer),
            new Query(
                    "large, by key",
                    1,
                    "SELECT SUM(i_price * ol_amount) FROM order_line JOIN item ON i_id = ol_i_id",
                    _ -> List.of()),
            new Query(
                    "large, by hash",
                    1,
                    "SELECT COUNT(*) FROM order_line JOIN item ON i_image = ol_i_id",
                    _ -> List.of()),
            new Query("large, grouped", 1, """
                    SELECT c_d_id, SUM(ol_amount) FROM customer JOIN orders ON o_w_id = c_w_id AND o_d_id = c_d_id AND o_c_id = c_id
                    JOIN order_line ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id GROUP BY c_d_id ORDER BY 1""", _ -> List.of()),
            new Query(
                    "large, NOT EXISTS",
                    1,
                    "SELECT COUNT(*) FROM item WHERE NOT EXISTS (SELECT 1 FROM order_line WHERE ol_i_id = i_id)",
                    _ -> List.of()));

    private JoinBenchmark() {}

    public static void main(String[] urls) throws SQLException {
        List<Connection> connections = new ArrayList<>();
        for (String url : urls) {
            connections.add(DriverManager.getConnection(url));
            loadTables(connections.getLast());
        }
        for (Query query : QUERIES) {
            StringBuilder line = new StringBuilder("%-20s us:".formatted(query.name()));
            // Round 0 warms the servers up.
            for (int round = 0; round <= ROUND_COUNT; round++) {
                Set<Long> digests = new HashSet<>();
                for (Connection connection : connections) {
                    long startNanos = System.nanoTime();
                    digests.add(runQuery(connection, query, new Random(round)));
                    if (round > 0) {
                        line.append(" %8d".formatted((System.nanoTime() - startNanos) / 1000 / query.executionCount()));
                    }
                }
                line.append(" |");
                if (digests.size() > 1) {
                    throw new IllegalStateException("the servers disagree: query=" + query.name());
                }
            }
            System.out.println(line);
        }
    }

    private static List<Integer> chooseCustomer(Random random) {
        return List.of(random.nextInt(10), random.nextInt(3000));
    }

    private static List<Integer> chooseOrderRange(Random random) {
        int firstOrder = random.nextInt(2980);
        return List.of(random.nextInt(10), firstOrder, firstOrder);
    }

    private static long runQuery(Connection connection, Query query, Random random) throws SQLException {
        long digest = 0;
        try (PreparedStatement statement = connection.prepareStatement(query.sql())) {
            for (int count = 0; count < query.executionCount(); count++) {
                List<Integer> parameters = query.parameters().apply(random);
                for (int index = 0; index < parameters.size(); index++) {
                    statement.setInt(index + 1, parameters.get(index));
                }
                try (ResultSet result = statement.executeQuery()) {
                    while (result.next()) {
                        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                            digest = 31 * digest + Objects.hashCode(result.getString(column));
                        }
                    }
                }
            }
        }
        return digest;
    }

    /** Loads the keys and the compared columns of one warehouse. */
    private static void loadTables(Connection connection) throws SQLException {
        Random random = new Random(1);
        String padding = "'" + "x".repeat(100) + "'";
        try (Statement statement = connection.createStatement()) {
            statement.execute("DROP DATABASE IF EXISTS join_benchmark");
            statement.execute("CREATE DATABASE join_benchmark");
            statement.execute("USE join_benchmark");
            loadTable(statement, "warehouse", "w_id INT PRIMARY KEY, w_tax DECIMAL(4,2)", 1, _ -> "1, 0.1");
            loadTable(
                    statement,
                    "item",
                    "i_id INT PRIMARY KEY, i_image INT, i_price DECIMAL(5,2), i_data VARCHAR(100)",
                    100_000,
                    row -> "%d, %d, %d, %s".formatted(row, random.nextInt(100_000), random.nextInt(100), padding));
            loadTable(
                    statement,
                    "stock",
                    "s_w_id INT, s_i_id INT, s_quantity INT, s_data VARCHAR(100), PRIMARY KEY (s_w_id, s_i_id)",
                    100_000,
                    row -> "1, %d, %d, %s".formatted(row, random.nextInt(100), padding));
            loadTable(
                    statement,
                    "customer",
                    "c_w_id INT, c_d_id INT, c_id INT, c_last VARCHAR(16), c_data VARCHAR(100), PRIMARY KEY (c_w_id, c_d_id, c_id)",
                    30_000,
                    row -> "1, %d, %d, 'name%d', %s".formatted(row / 3000, row % 3000, row, padding));
            loadTable(
                    statement,
                    "orders",
                    "o_w_id INT, o_d_id INT, o_id INT, o_c_id INT, PRIMARY KEY (o_w_id, o_d_id, o_id), KEY (o_w_id, o_d_id, o_c_id, o_id)",
                    30_000,
                    row -> "1, %d, %d, %d".formatted(row / 3000, row % 3000, random.nextInt(3000)));
            loadTable(
                    statement,
                    "order_line",
                    "ol_w_id INT, ol_d_id INT, ol_o_id INT, ol_number INT, ol_i_id INT, ol_amount DECIMAL(6,2), PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number)",
                    300_000,
                    row -> "1, %d, %d, %d, %d, %d"
                            .formatted(
                                    row / 30_000,
                                    row / 10 % 3000,
                                    row % 10,
                                    random.nextInt(100_000),
                                    random.nextInt(100)));
        }
    }

    private static void loadTable(
            Statement statement, String name, String columns, int rowCount, IntFunction<String> rows)
            throws SQLException {
        statement.execute("CREATE TABLE %s (%s)".formatted(name, columns));
        for (int start = 0; start < rowCount; start += BATCH_ROW_COUNT) {
            statement.execute(IntStream.range(start, Math.min(rowCount, start + BATCH_ROW_COUNT))
                    .mapToObj(rows)
                    .collect(Collectors.joining("), (", "INSERT INTO " + name + " VALUES (", ")")));
        }
        try {
            statement.execute("ANALYZE TABLE " + name);
        } catch (SQLException e) {
            // Only MySQL needs the statement, without which it plans for empty tables.
            if (e.getErrorCode() != ErrorCode.NOT_SUPPORTED.getNumber()) {
                throw e;
            }
        }
    }
}

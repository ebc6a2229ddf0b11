package io.quorate.testing;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table {@code shop.items}, with ids from 1 and the same {@code quantity} as {@code id}. */
public final class SampleTable {
    /** Needs a rewrite, and every initial row fits. */
    public static final String NARROW_QUANTITY = "ALTER TABLE items ALGORITHM=COPY, MODIFY quantity SMALLINT NOT NULL";

    private static final int ROW_COUNT = 5_000;

    private SampleTable() {}

    public static void recreateTable(ClusterFixture cluster, String group) throws SQLException {
        cluster.executeSql(
                group,
                "DROP DATABASE IF EXISTS shop",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY, quantity INT NOT NULL)",
                IntStream.rangeClosed(1, ROW_COUNT)
                        .mapToObj(id -> "(" + id + "," + id + ")")
                        .collect(Collectors.joining(",", "INSERT INTO shop.items VALUES ", "")));
    }

    public static String readQuantityType(ClusterFixture cluster, String group) throws SQLException {
        try (Connection connection = cluster.connectToPrimary(group);
                ResultSet rows = connection.createStatement().executeQuery("SELECT quantity FROM shop.items LIMIT 1")) {
            return rows.getMetaData().getColumnTypeName(1);
        }
    }
}

package io.quorate.testing;

import static io.quorate.testing.SqlAssertions.assertSqlError;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The database {@code billing} of the archived data directories and backups, which has what group version 4 adds to the
 * store: a foreign key, decimals of two scales in one column, validated constraints and superseded definitions.
 */
public final class BillingSample {
    /** The value of a dropped column, which only a superseded definition decodes. */
    public static final String DROPPED_VALUE = "dropped remark";

    private static final Set<String> EARLIER_ARCHIVES = Set.of("0.1.0", "0.1.0-cut-over", "6b45cd6", "0.2.0");

    private BillingSample() {}

    public static boolean isInArchive(String archiveName) {
        return !EARLIER_ARCHIVES.contains(archiveName);
    }

    public static void createTables(Connection connection) throws SQLException {
        executeSql(
                connection,
                "CREATE DATABASE billing",
                "CREATE TABLE billing.customers (id INT PRIMARY KEY)",
                "CREATE TABLE billing.invoices (id INT PRIMARY KEY, customer_id INT, total DECIMAL(8,2), remark TEXT)",
                "INSERT INTO billing.customers VALUES (1), (2)",
                "INSERT INTO billing.invoices VALUES (1, 1, 1.25, '%s'), (2, 2, 2.5, NULL)".formatted(DROPPED_VALUE),
                "ALTER TABLE billing.invoices DROP remark",
                "ALTER TABLE billing.invoices MODIFY total DECIMAL(12,4), ALGORITHM=INSTANT",
                "ALTER TABLE billing.invoices MODIFY total DECIMAL(12,4) NOT NULL, ADD CHECK (total > 0)",
                "ALTER TABLE billing.invoices ADD FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE CASCADE",
                "INSERT INTO billing.invoices VALUES (3, 1, 3.0625)");
    }

    /** Deletes rows, so it passes only once. */
    public static void verifyTables(Connection connection) throws SQLException {
        assertThat(readInvoices(connection)).containsExactly("1|1|1.2500", "2|2|2.5000", "3|1|3.0625");
        assertSqlError(1452, () -> executeSql(connection, "INSERT INTO billing.invoices VALUES (4, 9, 1)"));
        assertSqlError(1048, () -> executeSql(connection, "INSERT INTO billing.invoices VALUES (4, 1, NULL)"));
        assertSqlError(3819, () -> executeSql(connection, "INSERT INTO billing.invoices VALUES (4, 1, 0)"));
        executeSql(connection, "DELETE FROM billing.customers WHERE id = 1");
        assertThat(readInvoices(connection)).containsExactly("2|2|2.5000");
    }

    private static List<String> readInvoices(Connection connection) throws SQLException {
        return queryColumn(
                connection, "SELECT CONCAT_WS('|', id, customer_id, total) FROM billing.invoices ORDER BY id");
    }
}

package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteSize;
import io.quorate.base.Parallel;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.SqlAssertions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MemoryBudgetIT {
    private static final String GROUP = "g1";
    private static final ByteSize BUDGET = ByteSize.parse("1GiB");
    private static final int CLIENT_COUNT = 16;
    private static final int ROW_BYTES = 2000;
    private static final int ROWS_PER_INSERT = 500;

    /** The rows take 60% of the budget, which is several times the caches. */
    private static final long ROWS_PER_CLIENT = BUDGET.byteCount() * 6 / 10 / ROW_BYTES / CLIENT_COUNT;

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(1).withNodeMemory(BUDGET);

    @Test
    void staysWithinTheBudgetWhileWritesAndScansFillEveryCache() throws Exception {
        CLUSTER.executeSql(GROUP, "CREATE DATABASE shop");

        Parallel.runAll(
                IntStream.range(0, CLIENT_COUNT).mapToObj("shop.t%d"::formatted).toList(),
                CLIENT_COUNT,
                MemoryBudgetIT::fillAndScanTable);

        long pid = CLUSTER.getProcess(CLUSTER.waitForPrimary(GROUP))
                .findHandle()
                .orElseThrow()
                .pid();
        String peakKib =
                Files.readString(Path.of("/proc/" + pid + "/status")).replaceAll("(?s).*VmHWM:\\s+(\\d+).*", "$1");
        assertThat(1024 * Long.parseLong(peakKib)).isLessThan(BUDGET.byteCount() * 115 / 100);
    }

    private static void fillAndScanTable(String table) {
        try (Connection connection = CLUSTER.connectToPrimary(GROUP)) {
            SqlAssertions.executeSql(
                    connection, "CREATE TABLE %s (id INT AUTO_INCREMENT PRIMARY KEY, content BLOB)".formatted(table));
            String rows = String.join(",", Collections.nCopies(ROWS_PER_INSERT, "(REPEAT('x', " + ROW_BYTES + "))"));
            long rowCount = 0;
            for (; rowCount < ROWS_PER_CLIENT; rowCount += ROWS_PER_INSERT) {
                SqlAssertions.executeSql(connection, "INSERT INTO %s (content) VALUES %s".formatted(table, rows));
            }
            assertThat(SqlAssertions.queryLong(connection, "SELECT SUM(LENGTH(content)) FROM " + table))
                    .isEqualTo(rowCount * ROW_BYTES);
        } catch (SQLException e) {
            throw new AssertionError("cannot fill " + table, e);
        }
    }
}

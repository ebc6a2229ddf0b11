package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.language.runtime.SqlLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeLockingReadTest extends EngineTestBase {
    private static final int ROW_BYTES = 100_000;

    /** Locks on all rows would exceed the memory limit of a transaction. */
    private static final long ROW_COUNT = SqlLimits.MAX_TRANSACTION_MEMORY_BYTES / ROW_BYTES + 100;

    @Test
    void holdsOnlyRowsWithinLimitOfSort() {
        first.executeAll("CREATE TABLE jobs (id INT PRIMARY KEY, priority INT, state INT, body MEDIUMBLOB)");
        for (int id = 1; id <= ROW_COUNT; id++) {
            first.executeAll(
                    "INSERT INTO jobs VALUES (%d, %d, 0, REPEAT('x', %d))".formatted(id, ROW_COUNT - id, ROW_BYTES));
        }
        assertThat(first.execute("SELECT COUNT(*) FROM jobs FOR UPDATE")).isEqualTo(String.valueOf(ROW_COUNT));

        int lowestPriority = 0;
        for (String isolation : List.of("REPEATABLE READ", "READ COMMITTED")) {
            first.executeAll("SET SESSION TRANSACTION ISOLATION LEVEL " + isolation);
            assertThat(first.execute("UPDATE jobs SET state = 1 ORDER BY priority LIMIT 10"))
                    .isEqualTo("ok 10");
            assertThat(first.execute("SELECT priority, state FROM jobs ORDER BY 1 LIMIT 9, 2 FOR UPDATE"))
                    .isEqualTo("%d|1; %d|0", lowestPriority + 9, lowestPriority + 10);
            assertThat(first.execute("DELETE FROM jobs ORDER BY priority LIMIT 10"))
                    .isEqualTo("ok 10");
            assertThat(first.execute("SELECT SUM(state) FROM jobs")).isEqualTo("0");
            lowestPriority += 10;
        }
    }
}

package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import javax.management.JMException;
import org.junit.jupiter.api.Test;

/** A garbage collection pauses a node in proportion to the objects that its open transactions keep. */
class LargeTransactionHeapTest extends EngineTestBase {
    private static final int ROW_COUNT = 1 << 15;
    private static final String UPDATE = "UPDATE large SET n = n + 1";

    @Test
    void keepsSevenObjectsForEachUpdatedRow() throws JMException {
        first.executeAll("CREATE TABLE large (id INT PRIMARY KEY, n INT)", "INSERT INTO large VALUES (0, 0)");
        for (int rowCount = 1; rowCount < ROW_COUNT; rowCount *= 2) {
            first.executeAll("INSERT INTO large SELECT id + " + rowCount + ", 0 FROM large");
        }
        first.executeAll("BEGIN", UPDATE, "ROLLBACK", "BEGIN", "SELECT 1");
        long initialCount = LiveObjects.countAll();

        first.executeAll(UPDATE);

        assertThat((double) (LiveObjects.countAll() - initialCount) / ROW_COUNT).isLessThan(8);
        first.executeAll("COMMIT");
        assertThat(first.execute("SELECT SUM(n) FROM large")).isEqualTo(Integer.toString(ROW_COUNT));
    }
}

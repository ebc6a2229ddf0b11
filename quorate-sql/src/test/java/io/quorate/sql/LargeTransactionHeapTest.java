package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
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
        long initialCount = countLiveObjects();

        first.executeAll(UPDATE);

        assertThat((double) (countLiveObjects() - initialCount) / ROW_COUNT).isLessThan(8);
        first.executeAll("COMMIT");
        assertThat(first.execute("SELECT SUM(n) FROM large")).isEqualTo(Integer.toString(ROW_COUNT));
    }

    private static long countLiveObjects() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return Long.parseLong(
                histogram.substring(histogram.lastIndexOf("Total")).split(" +", -1)[1]);
    }
}

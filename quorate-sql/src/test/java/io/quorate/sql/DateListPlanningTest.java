package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class DateListPlanningTest extends EngineTestBase {
    /** A scan of the list for each candidate ends at the column, so it is quadratic only if that comes last. */
    @Test
    void plansListThatEndsInColumnInLinearTime() {
        engine.raiseGroupVersion();
        first.executeAll("CREATE TABLE u (d DATE, e DATE)");
        String dates = "'2020-01-02',".repeat(30_000);

        // The first statement includes the JVM's warm-up.
        measureProcessorNanos("d, " + dates + "e");
        long baselineNanos = measureProcessorNanos("e, " + dates + "e");

        assertThat(measureProcessorNanos(dates + "e")).isLessThan(5 * baselineNanos);
    }

    /** Returns the time of the busiest thread, because the session runs the statement on its own. */
    private long measureProcessorNanos(String list) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Long, Long> startNanos = Arrays.stream(threads.getAllThreadIds())
                .boxed()
                .collect(Collectors.toMap(id -> id, threads::getThreadCpuTime));
        assertThat(first.execute("SELECT COUNT(*) FROM u WHERE d IN (" + list + ")"))
                .isEqualTo("0");
        return Arrays.stream(threads.getAllThreadIds())
                .map(id -> threads.getThreadCpuTime(id) - startNanos.getOrDefault(id, 0L))
                .max()
                .orElseThrow();
    }
}

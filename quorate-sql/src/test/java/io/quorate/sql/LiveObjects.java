package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;

/** Counts the objects that survive a garbage collection. */
final class LiveObjects {
    private LiveObjects() {}

    static long countAll() throws JMException {
        long count = countInstances("Total");
        assertThat(count).isPositive();
        return count;
    }

    static long countInstances(Class<?> type) throws JMException {
        return countInstances(type.getName());
    }

    private static long countInstances(String label) throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return histogram
                .lines()
                .map(line -> List.of(line.strip().split(" +", -1)))
                .filter(fields -> fields.contains(label))
                .mapToLong(fields -> Long.parseLong(fields.get(1)))
                .sum();
    }
}

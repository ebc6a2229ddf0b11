package io.quorate.workload.group;

import java.util.HashMap;
import java.util.Map;

/**
 * One scrape of a node's metrics, without the buckets of its histograms.
 *
 * @param valuesBySeries has keys such as {@code name} and {@code name{label="value"}}
 */
public record MetricValues(Map<String, Double> valuesBySeries) {
    public static final MetricValues EMPTY = new MetricValues(Map.of());

    static MetricValues parseMetrics(String text) {
        Map<String, Double> values = new HashMap<>();
        text.lines()
                .filter(line -> !line.isEmpty() && !line.startsWith("#") && !line.contains("_bucket{"))
                .forEach(line -> {
                    int separatorIndex = line.lastIndexOf(' ');
                    values.put(
                            line.substring(0, separatorIndex).intern(),
                            Double.parseDouble(
                                    line.substring(separatorIndex + 1).replace("Inf", "Infinity")));
                });
        return new MetricValues(values);
    }

    /** Returns one series for each of {@code names} that the node has: the sum of its series. */
    public MetricValues retainSums(String... names) {
        Map<String, Double> sums = new HashMap<>();
        for (String name : names) {
            sums.put(name, sumSeries(name));
        }
        sums.values().removeIf(sum -> sum.isNaN());
        return new MetricValues(Map.copyOf(sums));
    }

    /** Returns the sum of the series of metric {@code name}, or NaN if the node's release does not have it. */
    public double sumSeries(String name) {
        return valuesBySeries.entrySet().stream()
                .filter(entry -> entry.getKey().equals(name) || entry.getKey().startsWith(name + "{"))
                .mapToDouble(Map.Entry::getValue)
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }
}

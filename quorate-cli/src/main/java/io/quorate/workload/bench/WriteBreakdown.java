package io.quorate.workload.bench;

import static java.util.stream.Collectors.joining;

import io.quorate.base.WritePhase;
import io.quorate.cluster.admin.WritePhaseHistogram;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where the traced writes of a period spent their time on the primary. Unlike the client's latency, this excludes the
 * wait for a connection, the network and the time before an event loop reads the request.
 *
 * @param meanMs by phase, followed by their total
 * @param slowestMeanMs the same for the slowest 1%
 */
public record WriteBreakdown(long tracedWrites, Map<String, Double> meanMs, Map<String, Double> slowestMeanMs) {
    private static final String TOTAL = "total";

    static final String HEADER = formatRow(
            "write phases, ms",
            Stream.concat(Stream.of(WritePhase.values()).map(WritePhase::getLabel), Stream.of(TOTAL)));

    /** Returns nothing for a histogram without writes. */
    static Optional<WriteBreakdown> computeBreakdown(WritePhaseHistogram histogram) {
        return histogram.countWrites() == 0
                ? Optional.empty()
                : Optional.of(new WriteBreakdown(
                        histogram.countWrites(),
                        computeMeanMillis(histogram, 1),
                        computeMeanMillis(histogram, WritePhaseHistogram.SLOWEST_SHARE)));
    }

    String formatRows(String period) {
        return formatRow(period + ", all", meanMs.values().stream().map("%.2f"::formatted))
                + formatRow(
                        period + ", slowest 1%", slowestMeanMs.values().stream().map("%.2f"::formatted));
    }

    private static Map<String, Double> computeMeanMillis(WritePhaseHistogram histogram, double share) {
        Map<String, Double> meanNanos = histogram.computeMeanNanos(share);
        Map<String, Double> meanMillis = new LinkedHashMap<>();
        for (WritePhase phase : WritePhase.values()) {
            meanMillis.put(phase.getLabel(), toMillis(meanNanos.getOrDefault(phase.getLabel(), 0.0)));
        }
        meanMillis.put(
                TOTAL,
                toMillis(meanNanos.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum()));
        return meanMillis;
    }

    private static double toMillis(double nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }

    private static String formatRow(String title, Stream<String> cells) {
        return "  %-18s %s%n".formatted(title, cells.map("%11s"::formatted).collect(joining(" ")));
    }
}

package io.quorate.replication.simulation;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Runs ranges of seeds. {@code bin/simulate} is its command line. */
public final class Simulator {
    private Simulator() {}

    /** Runs the seeds in order, throws at the first that fails, and returns counts of what they exercised. */
    static Map<String, Long> runSeeds(long firstSeed, long seedCount) {
        Map<String, Long> totals = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            RandomRun.runSeed(seed).forEach((name, count) -> totals.merge(name, count, Long::sum));
        }
        return totals;
    }

    /** Returns the first violation of a promise, if any. A defect may also cause other failures, which are skipped. */
    public static Optional<String> findViolatedPromise(long seedCount) {
        for (long seed = 0; seed < seedCount; seed++) {
            try {
                RandomRun.runSeed(seed);
            } catch (AssertionError e) {
                if (e.getMessage().matches("(?s).*: P[1-5]: .*")) {
                    return Optional.of(e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    /** Takes the first seed and the seed count, and reports every seed that fails. */
    public static void main(String[] arguments) {
        long firstSeed = Long.parseLong(arguments[0]);
        Map<String, Long> totals = LongStream.range(firstSeed, firstSeed + Long.parseLong(arguments[1]))
                .parallel()
                .mapToObj(Simulator::runAndReportSeed)
                .flatMap(counts -> counts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));
        System.out.println(totals);
        System.exit(totals.containsKey("failed seeds") ? 1 : 0);
    }

    private static Map<String, Long> runAndReportSeed(long seed) {
        try {
            return RandomRun.runSeed(seed);
        } catch (AssertionError e) {
            System.out.println(e.getMessage() + "\n\tat "
                    + Arrays.stream(e.getCause().getStackTrace()).limit(8).toList());
            return Map.of("failed seeds", 1L);
        }
    }
}

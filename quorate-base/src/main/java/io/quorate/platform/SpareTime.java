package io.quorate.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The time since boot of the processors that this process may use.
 *
 * @param spareTicks the time that was idle or went to threads with a positive nice value
 * @param idleTicks the time that was idle
 */
record SpareTime(long spareTicks, long idleTicks, long totalTicks, int processorCount) {
    static final SpareTime UNKNOWN = new SpareTime(0, 0, 0, 0);

    private static final Pattern PROCESSOR_LINE = Pattern.compile("cpu(\\d+) (.*)");
    private static final String AFFINITY_PREFIX = "Cpus_allowed:";

    // The columns of /proc/stat. Later ones repeat time that these include.
    private static final int NICE_COLUMN = 1;
    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final int COLUMN_COUNT = 8;

    static SpareTime readCurrent() throws IOException {
        BigInteger affinity = readAffinity();
        // Under a CPU quota, the idle time of the processors is not available to this process.
        return Runtime.getRuntime().availableProcessors() < affinity.bitCount() ? UNKNOWN : readStatistics(affinity);
    }

    /** Returns a bit for each processor on which this process may run. */
    static BigInteger readAffinity() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(AFFINITY_PREFIX))
                .map(line -> new BigInteger(
                        line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.ZERO);
    }

    static SpareTime readStatistics(BigInteger affinity) throws IOException {
        return parseStatistics(Files.readAllLines(Path.of("/proc/stat")), affinity);
    }

    /** Sums the lines of {@code /proc/stat} for the processors whose bit is set in {@code affinity}. */
    static SpareTime parseStatistics(List<String> lines, BigInteger affinity) {
        long spareTicks = 0;
        long idleTicks = 0;
        long totalTicks = 0;
        int processorCount = 0;
        for (String line : lines) {
            Matcher processor = PROCESSOR_LINE.matcher(line);
            if (processor.matches() && affinity.testBit(Integer.parseInt(processor.group(1)))) {
                long[] ticks = Arrays.stream(processor.group(2).split(" "))
                        .limit(COLUMN_COUNT)
                        .mapToLong(Long::parseLong)
                        .toArray();
                spareTicks += ticks[NICE_COLUMN] + ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
                idleTicks += ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
                processorCount++;
                totalTicks += Arrays.stream(ticks).sum();
            }
        }
        return new SpareTime(spareTicks, idleTicks, totalTicks, processorCount);
    }

    /** Returns the mean number of idle processors since {@code earlier}, or 0 if the set of processors has changed. */
    double countIdleProcessorsSince(SpareTime earlier) {
        double share = (double) (idleTicks - earlier.idleTicks) / Math.max(1, totalTicks - earlier.totalTicks);
        return processorCount == earlier.processorCount ? processorCount * Math.clamp(share, 0, 1) : 0;
    }

    /** Returns the spare share of the time since {@code earlier}, or 0 if the system counts no time. */
    double computeShareSince(SpareTime earlier) {
        return (double) (spareTicks - earlier.spareTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    }
}

package io.quorate.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Measures the {@link HostLoad} between its calls, at most once a second. Thread-safe. */
public final class HostLoadSampler {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final BigInteger ALL_PROCESSORS = BigInteger.valueOf(-1);
    private static final Pattern RECENT_PRESSURE = Pattern.compile("some avg10=([\\d.]+)");
    private static final Pattern QUOTA_AND_PERIOD = Pattern.compile("(\\d+) (\\d+)");

    private SpareTime previousTime = SpareTime.UNKNOWN;
    private long sampleNanos = System.nanoTime() - MIN_INTERVAL_NANOS;
    private @Nullable HostLoad load;

    /** Returns null if the system provides no statistics. */
    public synchronized @Nullable HostLoad sampleLoad() {
        if (System.nanoTime() - sampleNanos >= MIN_INTERVAL_NANOS) {
            sampleNanos = System.nanoTime();
            List<String> lines = readOptionalFile("/proc/stat").lines().toList();
            SpareTime time = SpareTime.parseStatistics(lines, ALL_PROCESSORS);
            double processorCount =
                    lines.stream().filter(line -> line.startsWith("cpu")).count() - 1.0;
            double quota = Math.min(processorCount, readProcessorQuota());
            load = time.totalTicks() == 0
                    ? null
                    : new HostLoad(
                            quota,
                            Math.min(quota, processorCount * time.computeShareSince(previousTime)),
                            Math.max(readPressure("io"), readPressure("memory")));
            previousTime = time;
        }
        return load;
    }

    /** Returns the share of the last 10 s in which some task waited for {@code resource}, or 0 if the kernel does not count it. */
    static double readPressure(String resource) {
        Matcher matcher = RECENT_PRESSURE.matcher(readOptionalFile("/proc/pressure/" + resource));
        return matcher.find() ? Double.parseDouble(matcher.group(1)) / 100 : 0;
    }

    static double readProcessorQuota() {
        Matcher matcher = QUOTA_AND_PERIOD.matcher(readOptionalFile("/sys/fs/cgroup/cpu.max"));
        return matcher.find()
                ? Double.parseDouble(matcher.group(1)) / Double.parseDouble(matcher.group(2))
                : Double.MAX_VALUE;
    }

    static String readOptionalFile(String path) {
        try {
            return Files.readString(Path.of(path));
        } catch (IOException e) {
            return "";
        }
    }
}

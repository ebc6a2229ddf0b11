package io.quorate.platform;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The processor time that the control groups of this process allow, which the JVM rounds up to whole processors. Thread-safe. */
final class ProcessorQuota {
    /** A group without a limit has the quota {@code max} or -1. */
    private static final Pattern QUOTA_AND_PERIOD = Pattern.compile("(\\d+)\\s+(\\d+)\\s*");

    private final List<ControlGroup> groups;

    ProcessorQuota() {
        this(Path.of("/"));
    }

    ProcessorQuota(Path root) {
        groups = ControlGroup.listGroups(root, "cpu");
    }

    /** Returns the lowest quota in processors, or {@link Double#MAX_VALUE} if there is none. */
    double readProcessorCount() {
        double processorCount = Double.MAX_VALUE;
        for (ControlGroup group : groups) {
            Matcher matcher = QUOTA_AND_PERIOD.matcher(
                    group.isVersion2()
                            ? readFile(group, "cpu.max")
                            : readFile(group, "cpu.cfs_quota_us") + readFile(group, "cpu.cfs_period_us"));
            if (matcher.matches()) {
                processorCount = Math.min(
                        processorCount, Double.parseDouble(matcher.group(1)) / Double.parseDouble(matcher.group(2)));
            }
        }
        return processorCount;
    }

    private static String readFile(ControlGroup group, String name) {
        return HostLoadSampler.readOptionalFile(group.directory().resolve(name).toString());
    }
}

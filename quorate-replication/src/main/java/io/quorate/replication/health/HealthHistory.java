package io.quorate.replication.health;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The last samples of one node. */
final class HealthHistory {
    private static final int MAX_SAMPLE_COUNT = 10;
    private static final int SUMMARY_SAMPLE_COUNT = 6;

    /** One long pause of the process is one sample, however long it is. */
    private static final int MIN_SAMPLE_COUNT = 4;

    private record TimedSample(HealthSample sample, long endMillis) {}

    /** The newest is first. */
    private final Deque<TimedSample> samples = new ArrayDeque<>();

    void addSample(HealthSample sample, long nowMillis) {
        samples.addFirst(new TimedSample(sample, nowMillis));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeLast();
        }
    }

    /** Returns the medians of the slow samples if {@code resource} is slow now and has been for long enough. */
    @Nullable
    HealthSample findSlowPeriod(Resource resource) {
        List<HealthSample> slowSamples = new ArrayList<>();
        int remainingGapCount = 0;
        for (TimedSample timed : samples) {
            if (resource.isSlowIn(timed.sample)) {
                remainingGapCount = resource.maxGapSampleCount;
                slowSamples.add(timed.sample);
                if (slowSamples.size() >= MIN_SAMPLE_COUNT
                        && samples.getFirst().endMillis - timed.endMillis >= resource.minDurationMillis) {
                    return selectByRank(slowSamples, slowSamples.size() / 2, slowSamples.size() / 2);
                }
            } else if (remainingGapCount-- == 0) {
                break;
            }
        }
        return null;
    }

    /** Returns the second highest of each recent delay, the slowest read and the median load, or null if there are too few samples. */
    @Nullable
    HealthSample summarizeSamples() {
        List<HealthSample> recent = samples.stream()
                .limit(SUMMARY_SAMPLE_COUNT)
                .map(TimedSample::sample)
                .toList();
        // A sample has only one read, and on a shared disk with a long tail some peer would often look faster by
        // chance.
        return recent.size() < MIN_SAMPLE_COUNT ? null : selectByRank(recent, recent.size() - 2, recent.size() - 1);
    }

    private static HealthSample selectByRank(List<HealthSample> selection, int delayRank, int readRank) {
        int medianRank = selection.size() / 2;
        return new HealthSample(
                selectValue(selection, delayRank, HealthSample::delayedPercent),
                selectValue(selection, delayRank, HealthSample::syncMicros),
                selectValue(selection, readRank, HealthSample::readMicros),
                new HealthSample.Load(
                        selectValue(
                                selection, medianRank, sample -> sample.load().usedMillicores()),
                        selectValue(
                                selection, medianRank, sample -> sample.load().availableMillicores()),
                        selectValue(
                                selection, medianRank, sample -> sample.load().readsPerSecond()),
                        selectValue(
                                selection, medianRank, sample -> sample.load().bytesPerSecond())));
    }

    private static long selectValue(List<HealthSample> selection, int rank, ToLongFunction<HealthSample> field) {
        long[] values = selection.stream().mapToLong(field).toArray();
        Arrays.sort(values);
        return values[rank];
    }
}

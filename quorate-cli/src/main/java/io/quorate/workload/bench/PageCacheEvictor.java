package io.quorate.workload.bench;

import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.NodeControl;
import io.quorate.workload.group.TableFiles;
import io.quorate.workload.group.TargetGroup;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Keeps the table files of every node out of the page cache until it is closed (journal/cold-benchmark.md). */
public final class PageCacheEvictor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /**
     * How cold the nodes were, and at what cost.
     *
     * @param meanCachedBytes of a node's table files just before an eviction; null if the kernel does not tell
     * @param busyThreads the time spent in the evictions of all nodes over the elapsed time
     */
    public record Summary(
            @Nullable Long meanCachedBytes, @Nullable Long peakCachedBytes, double busyThreads) {
        String formatText() {
            return "cold: %sevictions took %.2f threads"
                    .formatted(
                            meanCachedBytes == null || peakCachedBytes == null
                                    ? ""
                                    : "a node had %d MiB of table files cached before an eviction, at most %d MiB; "
                                            .formatted(meanCachedBytes >> 20, peakCachedBytes >> 20),
                            busyThreads);
        }
    }

    private record Sample(long nanos, TableFiles.Eviction eviction) {}

    private final Tasks tasks = new Tasks();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final boolean isCold;

    /** Returns after the first eviction, which takes longest. Does nothing unless {@code isCold}. */
    PageCacheEvictor(TargetGroup group, boolean isCold) {
        this.isCold = isCold;
        if (!isCold) {
            return;
        }
        NodeControl control = group.getNodeControl();
        List<String> nodeIds = group.getAdmin().listNodeIds();
        nodeIds.forEach(control::evictTableFiles);
        for (String nodeId : nodeIds) {
            Duration offset = INTERVAL.multipliedBy(nodeIds.indexOf(nodeId)).dividedBy(nodeIds.size());
            tasks.startOnPlatformThread("evict-" + nodeId, () -> {
                Timing.sleep(offset);
                while (tasks.isRunning()) {
                    long startNanos = Timing.getNanos();
                    samples.add(new Sample(startNanos, control.evictTableFiles(nodeId)));
                    Timing.sleepUntil(startNanos + INTERVAL.toNanos());
                }
            });
        }
    }

    /** Returns null for a run that is not cold. */
    @Nullable
    Summary summarize(TimeRange range) {
        if (!isCold) {
            return null;
        }
        List<TableFiles.Eviction> evictions = samples.stream()
                .filter(sample -> range.contains(sample.nanos()))
                .map(Sample::eviction)
                .toList();
        LongSummaryStatistics cachedBytes = evictions.stream()
                .map(TableFiles.Eviction::cachedBytes)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .summaryStatistics();
        boolean isCounted = cachedBytes.getCount() > 0;
        return new Summary(
                isCounted ? Math.round(cachedBytes.getAverage()) : null,
                isCounted ? cachedBytes.getMax() : null,
                (double) evictions.stream()
                                .mapToLong(TableFiles.Eviction::elapsedNanos)
                                .sum()
                        / Math.max(1, range.getLengthNanos()));
    }

    @Override
    public void close() {
        tasks.close();
    }
}

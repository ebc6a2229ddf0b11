package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.Report;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.LatencySummary;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Load with no migration and no fault: at one rate, or at rising rates until the group no longer holds them. */
public final class LoadBench {
    private static final double GROWTH_FACTOR = 1.5;
    private static final int BISECTION_COUNT = 3;
    private static final int ROUTED_REQUESTS_PER_DIRECT_REQUEST = 50;
    private static final Duration STEP_WARM_UP = Duration.ofSeconds(3);

    /** The rate that a search raises. */
    public enum RequestKind {
        WRITES,
        READS
    }

    /** A small additional load that bypasses the router at the same time, which shows the latency that it adds. */
    public record DirectLatency(LatencySummary writes, LatencySummary reads) {
        String formatText() {
            return "  direct writes: %s%n  direct reads:  %s%n".formatted(writes.formatText(), reads.formatText());
        }
    }

    /**
     * One offered load.
     *
     * @param direct null unless the load goes through a router
     * @param cpuCores the average cores in use by the load generator and by each local process
     * @param diskReads of each node of a temporary or supervised group
     * @param eviction null unless the run is cold
     */
    public record Step(
            boolean held,
            int writesPerSecond,
            int readsPerSecond,
            LatencySummary writes,
            LatencySummary reads,
            @Nullable DirectLatency direct,
            Map<String, Double> cpuCores,
            Map<String, DiskReads> diskReads,
            PageCacheEvictor.@Nullable Summary eviction,
            List<Check> checks,
            List<TimelinePoint> timeline) {
        String formatText() {
            return "writes=%d/s reads=%d/s: %s%n  writes: %s%n  reads:  %s%n%s  cores: %s%n%s%s%s"
                    .formatted(
                            writesPerSecond,
                            readsPerSecond,
                            held ? "held" : "NOT HELD",
                            writes.formatText(),
                            reads.formatText(),
                            direct == null ? "" : direct.formatText(),
                            cpuCores,
                            diskReads.entrySet().stream()
                                    .map(entry -> "  %s: %s%n"
                                            .formatted(
                                                    entry.getKey(),
                                                    entry.getValue().formatText()))
                                    .collect(Collectors.joining()),
                            eviction == null ? "" : "  %s%n".formatted(eviction.formatText()),
                            Check.formatTable(checks));
        }
    }

    /**
     * The steps of a run.
     *
     * @param writesPerSecond the highest rate held, or 0
     * @param readsPerSecond the highest rate held, or 0
     */
    public record Result(
            boolean valid,
            int writesPerSecond,
            int readsPerSecond,
            List<Step> steps,
            List<Check> checks,
            Correctness correctness)
            implements Report {
        @Override
        public String formatText() {
            return steps.stream().map(Step::formatText).collect(Collectors.joining())
                    + correctness.formatText()
                    + Check.formatTable(checks)
                    + "highest load held: writes=%d/s reads=%d/s, %s%n"
                            .formatted(writesPerSecond, readsPerSecond, valid ? "valid" : "NOT VALID");
        }
    }

    private final TargetGroup group;
    private final BenchSettings settings;
    private final TableWorkload workload;
    private final Duration stepLength;
    private final List<Step> steps = new ArrayList<>();

    private LoadBench(TargetGroup group, BenchSettings settings, TableWorkload workload, Duration stepLength) {
        this.group = group;
        this.settings = settings;
        this.workload = workload;
        this.stepLength = stepLength;
    }

    /**
     * Offers the load of {@code settings}; if {@code raised} is given, searches for the highest such rate from there.
     */
    public static Result measureLoad(
            TargetGroup group, BenchSettings settings, Duration stepLength, @Nullable RequestKind raised) {
        try (TableWorkload workload = settings.loadTable(group.getEndpoints())) {
            CompactionWait.waitForCompactions(group, settings);
            LoadBench bench = new LoadBench(group, settings, workload, stepLength);
            Optional<Long> initialEpoch = group.findAdmin().map(GroupAdmin::readEpoch);
            if (raised == null) {
                bench.runStep(settings.load());
            } else {
                bench.searchHighestRate(raised);
            }
            return bench.createResult(initialEpoch
                    .map(epoch -> Check.requireAtMost(
                            "promotions", (double) (group.getAdmin().readEpoch() - epoch), 0))
                    .stream()
                    .toList());
        }
    }

    private void searchHighestRate(RequestKind raised) {
        LoadSettings load = settings.load();
        IntFunction<LoadSettings> createLoad =
                rate -> raised == RequestKind.WRITES ? load.withRates(rate, 0) : load.withRates(0, rate);
        int heldRate = 0;
        int rate = Math.max(2, raised == RequestKind.WRITES ? load.writesPerSecond() : load.readsPerSecond());
        while (runStep(createLoad.apply(rate))) {
            heldRate = rate;
            rate = (int) (rate * GROWTH_FACTOR);
        }
        for (int index = 0; index < BISECTION_COUNT; index++) {
            int middleRate = (heldRate + rate) / 2;
            if (runStep(createLoad.apply(middleRate))) {
                heldRate = middleRate;
            } else {
                rate = middleRate;
            }
        }
    }

    /** Returns whether the group held {@code load}. */
    private boolean runStep(LoadSettings load) {
        TimeRange range;
        Map<String, Double> cpuCores = new TreeMap<>();
        UsageSampler usage = new UsageSampler(group);
        PageCacheEvictor evictor = new PageCacheEvictor(group, settings.isCold());
        Traffic direct;
        Traffic traffic;
        try (evictor;
                Traffic startedDirect = group.getEndpoints().router() == null
                        ? null
                        : workload.startDirectTraffic(load.divideBy(ROUTED_REQUESTS_PER_DIRECT_REQUEST));
                Traffic started = workload.startTraffic(load);
                Tasks tasks = new Tasks()) {
            direct = startedDirect;
            traffic = started;
            usage.startSampling(tasks);
            if (steps.isEmpty()) {
                settings.withLoad(load).waitForWarmUp(traffic);
            } else {
                Timing.sleep(STEP_WARM_UP);
            }
            Map<String, Duration> initialCpuTimes = readCpuTimes();
            range = TimeRange.startAt(Timing.getNanos(), stepLength);
            while (Timing.getNanos() < range.endNanos()) {
                Timing.sleepUntil(Math.min(range.endNanos(), Timing.getNanos() + TimeUnit.SECONDS.toNanos(2)));
                settings.log().accept(TimelinePoint.formatRecentLoad(traffic));
            }
            readCpuTimes()
                    .forEach((process, time) -> cpuCores.put(
                            process,
                            Math.round(100.0
                                            * time.minus(initialCpuTimes.getOrDefault(process, Duration.ZERO))
                                                    .toNanos()
                                            / range.getLengthNanos())
                                    / 100.0));
            traffic.waitForReplies(range);
        }
        List<Check> checks = LoadLimits.checkLoad(traffic, workload.getMonitor(), range, TimeRange.EMPTY);
        steps.add(new Step(
                Check.areAllPassed(checks),
                load.writesPerSecond(),
                load.readsPerSecond(),
                traffic.writes().summarize(range),
                traffic.reads().summarize(range),
                direct == null
                        ? null
                        : new DirectLatency(
                                direct.writes().summarize(range), direct.reads().summarize(range)),
                cpuCores,
                usage.summarizeDiskReads(range),
                evictor.summarize(range),
                checks,
                TimelinePoint.computeTimeline(traffic, workload.getMonitor(), range, range.startNanos())));
        return steps.getLast().held();
    }

    private Map<String, Duration> readCpuTimes() {
        Map<String, Duration> cpuTimes = new HashMap<>(group.readCpuTimes());
        ProcessHandle.current().info().totalCpuDuration().ifPresent(time -> cpuTimes.put("client", time));
        return cpuTimes;
    }

    private Result createResult(List<Check> promotionChecks) {
        Correctness correctness = settings.verifyWorkload(workload, workload.isMigrated());
        List<Check> checks = correctness.listChecks(promotionChecks);
        List<Step> held = steps.stream().filter(Step::held).toList();
        return new Result(
                !held.isEmpty() && Check.areAllPassed(checks),
                held.stream().mapToInt(Step::writesPerSecond).max().orElse(0),
                held.stream().mapToInt(Step::readsPerSecond).max().orElse(0),
                steps,
                checks,
                correctness);
    }
}

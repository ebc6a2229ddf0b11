package io.quorate.migration.sort;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.pacing.WorkerPool;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Merges sorted runs in parallel key ranges.
 *
 * <p>If one task cannot read all runs, the keys are divided into large ranges first. In each of those in turn, groups
 * of runs are combined into intermediate runs, which are merged in the same way and then deleted. Neither the size of a
 * task nor the share of the data in intermediate runs therefore grows with the table (journal/large-tables.md).
 */
public final class RunMerger {
    /**
     * The merged entries of one key range.
     *
     * @param name the same after a restart
     * @param fraction the approximate share of all entries
     */
    public record Partition(String name, double fraction, Supplier<EntryCursor> cursorFactory) {}

    /** Consumes a partition on a worker thread. */
    @FunctionalInterface
    public interface PartitionJob<T> {
        /** If the merge is resumed, it must not open a partition that it has consumed: its runs may be deleted. */
        T run(Partition partition) throws IOException;
    }

    /** Consumes a key range whose runs one task can read. */
    @FunctionalInterface
    public interface SectionConsumer {
        /** The runs of an intermediate section are deleted on return, so a resumed merge must not read them again. */
        void consumeSection(Section section) throws IOException;
    }

    /** Consecutive ranges of {@code runs}, each of the size of one task. */
    public record Section(
            String name, double fraction, boolean isIntermediate, List<SortedRun> runs, List<KeyRange> ranges) {}

    private record Input(String name, List<SortedRun> runs, double fraction, boolean isIntermediate) {}

    private final Path directory;
    private final Throttle throttle;
    private final WorkerPool workers;
    private final StepRunner steps;

    /** Intermediate runs are written to {@code directory}. */
    public RunMerger(Path directory, Throttle throttle, WorkerPool workers, StepRunner steps) {
        this.directory = directory;
        this.throttle = throttle;
        this.workers = workers;
        this.steps = steps;
    }

    /**
     * Submits {@code job} for each partition of {@code runs}, and returns the results in key order. Entries with equal
     * keys are in one partition. Blocks while intermediate runs exist, so a worker must not call it.
     */
    public <T> List<CompletableFuture<T>> submitMerge(
            String name, List<SortedRun> runs, MergeLimits limits, PartitionJob<T> job) throws IOException {
        List<CompletableFuture<T>> results = new ArrayList<>();
        visitSections(name, runs, limits, section -> {
            List<CompletableFuture<T>> sectionResults = workers.submitAll(
                    section.ranges(),
                    (number, range) -> job.run(new Partition(
                            section.name() + "-" + number,
                            section.fraction() / section.ranges().size(),
                            () -> RunReader.openRuns(section.runs(), range))));
            if (section.isIntermediate()) {
                workers.awaitAll(sectionResults);
            }
            results.addAll(0, sectionResults);
        });
        return results;
    }

    /** Passes the sections of {@code runs} to {@code consumer} on the calling thread, from the highest keys down. */
    public void visitSections(String name, List<SortedRun> runs, MergeLimits limits, SectionConsumer consumer)
            throws IOException {
        visitSections(new Input(name, runs, 1, false), limits, consumer);
    }

    private void visitSections(Input input, MergeLimits limits, SectionConsumer consumer) throws IOException {
        ByteReader plan = steps.runStep(input.name() + "-plan", result -> writePlan(input, limits, result));
        int groupSize = plan.readVarInt();
        List<KeyRange> ranges = KeyRange.readRanges(plan);
        double fraction = input.fraction() / ranges.size();
        if (groupSize >= input.runs().size()) {
            consumer.consumeSection(
                    new Section(input.name(), input.fraction(), input.isIntermediate(), input.runs(), ranges));
            return;
        }
        List<List<SortedRun>> groups =
                input.runs().stream().gather(Gatherers.windowFixed(groupSize)).toList();
        for (int number = ranges.size() - 1; number >= 0; number--) {
            String name = input.name() + "-" + number;
            List<SortedRun> combined = combineGroups(name, groups, ranges.get(number));
            visitSections(new Input(name, combined, fraction, true), limits, consumer);
            SortedRun.deleteRuns(combined, throttle);
        }
    }

    /** The plan includes the group size, because {@code limits} can differ after a restart. */
    private static void writePlan(Input input, MergeLimits limits, ByteWriter result) throws IOException {
        int runCount = Math.max(1, input.runs().size());
        int fanIn = limits.getFanIn(input.runs());
        int groupSize = runCount <= fanIn ? runCount : Math.min(fanIn, (int) Math.sqrt(runCount) + 1);
        long rangeBytes = Math.ceilDiv(runCount, groupSize) * limits.getTaskBytes(groupSize);
        result.writeVarInt(groupSize);
        KeyRange.writeRanges(RunPartitioner.partitionRuns(input.runs(), rangeBytes), result);
    }

    /** Returns one run for each group that has entries in {@code range}. */
    private List<SortedRun> combineGroups(String namePrefix, List<List<SortedRun>> groups, KeyRange range) {
        return workers.awaitConcatenation(workers.submitAll(groups, (number, group) -> {
            String name = namePrefix + "-group-" + number;
            ByteReader references = steps.runStep(
                    name,
                    result -> SortedRun.writeReferences(
                            combineRuns(group, range, directory.resolve(name + ".run")), result));
            return SortedRun.readReferences(references, directory);
        }));
    }

    private List<SortedRun> combineRuns(List<SortedRun> runs, KeyRange range, Path outputPath) throws IOException {
        try (WorkMeter meter = throttle.startTask();
                RowMemory.Scope _ = meter.openRowScope();
                EntryCursor entries = RunReader.openRuns(runs, range)) {
            if (!entries.advance()) {
                return List.of();
            }
            try (RunWriter writer = new RunWriter(meter.createFile(outputPath))) {
                entries.copyTo(writer);
                entries.copyRemainingTo(writer, meter::recordEntry);
                return List.of(writer.finish());
            }
        }
    }
}

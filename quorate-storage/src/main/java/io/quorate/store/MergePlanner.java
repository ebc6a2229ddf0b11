package io.quorate.store;

import io.quorate.store.TreeShape.File;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the compactions of a keyspace that uses the levels between 0 and the last as tiers (journal/sustained-compaction.md).
 * The files of level 0 enter the deepest free level. When none is free, the newest levels are merged into one, on the
 * schedule that rewrites the fewest bytes for a fixed number of sorted runs: with five levels, the rewrites of an entry
 * grow with the fifth root of the written volume. Only a request to reclaim space rewrites the last level.
 *
 * <p>Every decision follows from the sizes of the levels, so a new planner can continue any tree. Not thread-safe.
 */
final class MergePlanner {
    /** A further file in level 0 costs the lookups about as much as it saves the merges. */
    static final int LEVEL_0_FILE_COUNT = 6;

    /** A step may exceed its target by this factor, because it takes whole files. */
    static final int MAX_STEP_FACTOR = 3;

    /** A sweep leaves out the levels that hold less than this part of it. They take the flushes while it runs. */
    private static final int MIN_SWEEP_PART = 20;

    /** Half the distance between two ranks, because overwritten entries make a merged level smaller than its inputs. */
    private static final double RANK_TOLERANCE = 0.5;

    /** One compaction. RocksDB adds the files of the levels down to {@code outputLevel} that overlap {@code files}. */
    record Step(List<File> files, int outputLevel, long movedBytes) {}

    /** A merge that is too large for one step. It ends when it has moved as much as its upper levels held at first. */
    private static final class Sweep {
        private final int firstLevel;
        private final int outputLevel;

        /** A level above the sweep is merged into the sweep's levels only if its rank exceeds this. */
        private final double blockingRank;

        private long remainingBytes;

        Sweep(int firstLevel, int outputLevel, double blockingRank, long remainingBytes) {
            this.firstLevel = firstLevel;
            this.outputLevel = outputLevel;
            this.blockingRank = blockingRank;
            this.remainingBytes = remainingBytes;
        }
    }

    private final long stepBytes;

    /** The first sweep is the newest, and has the highest output level. */
    private final Deque<Sweep> sweeps = new ArrayDeque<>();

    private long totalBatchBytes;
    private long batchCount;

    /** {@code stepBytes} is the target for the input of one step. */
    MergePlanner(long stepBytes) {
        this.stepBytes = stepBytes;
    }

    /** Returns the next merge of upper levels, or null if none is due before level 0 is. */
    @Nullable
    Step planMerge(TreeShape tree) {
        if (tree.levels().getFirst().size() >= LEVEL_0_FILE_COUNT) {
            totalBatchBytes += tree.sumBytes(0, 0);
            batchCount++;
            int outputLevel = startSweeps(tree);
            return new Step(tree.listFiles(0, outputLevel - 1), outputLevel, tree.sumBytes(0, outputLevel - 1));
        }
        if (batchCount > 0) {
            // A sweep that begins now may have freed its levels when the next batch arrives.
            startSweeps(tree);
        }
        for (; !sweeps.isEmpty(); sweeps.removeFirst()) {
            Sweep sweep = sweeps.getFirst();
            Step step = sweep.remainingBytes > 0 ? planStep(tree, sweep.firstLevel, sweep.outputLevel) : null;
            if (step != null) {
                sweep.remainingBytes -= step.movedBytes();
                return step;
            }
        }
        return null;
    }

    /** Returns a step into the last level, or null if every such step is too large or the upper levels are empty. */
    @Nullable
    Step planReclamation(TreeShape tree) {
        return planStep(tree, 1, tree.getLastLevel());
    }

    /** Starts the sweeps that the next batch of level 0 makes due, and returns the level that takes this batch in one step. */
    private int startSweeps(TreeShape tree) {
        double batchBytes = Math.max(1, (double) totalBatchBytes / batchCount);
        Sweep running = sweeps.peekFirst();
        int maxLevel = (running == null ? tree.getLastLevel() : running.outputLevel) - 1;
        int level = 1;
        for (; level < maxLevel; level++) {
            double maxRank = running != null && level + 1 >= running.firstLevel
                    ? running.blockingRank
                    : computeRank(level + 1, tree.sumBytes(level + 1, level + 1) / batchBytes) + RANK_TOLERANCE;
            if (computeRank(level, 1 + tree.sumBytes(1, level) / batchBytes) <= maxRank) {
                break;
            }
        }
        if (batchBytes + tree.sumBytes(1, level) <= stepBytes || tree.sumBytes(1, level - 1) == 0) {
            return level;
        }
        int firstLevel = 1;
        while (firstLevel < level - 1
                && tree.sumBytes(firstLevel, level) > MIN_SWEEP_PART * tree.sumBytes(firstLevel, firstLevel)) {
            firstLevel++;
        }
        double blockingRank = 1 + computeRank(level, tree.sumBytes(1, level) / batchBytes);
        sweeps.addFirst(new Sweep(firstLevel, level, blockingRank, tree.sumBytes(firstLevel, level - 1)));
        return startSweeps(tree);
    }

    /**
     * Returns the r for which {@code batchCount} is C(r + level - 1, level), approximately. In the cheapest schedule, no
     * level has a higher rank than the one below it, and an entry is rewritten at most r times.
     */
    private static double computeRank(int level, double batchCount) {
        int factorial = IntStream.rangeClosed(1, level).reduce(1, Math::multiplyExact);
        return Math.pow(batchCount * factorial, 1.0 / level) - (level - 1) / 2.0;
    }

    /**
     * Returns the step that moves the most into {@code outputLevel} for its input, or null if there is none. A file whose
     * step would be too large stays, until later merges make its key range denser.
     */
    private @Nullable Step planStep(TreeShape tree, int firstLevel, int outputLevel) {
        Step bestStep = null;
        double bestYield = 0;
        for (int level = firstLevel; level < outputLevel; level++) {
            List<File> files = tree.levels().get(level);
            for (int start = 0; start < files.size(); start++) {
                int end = start + 1;
                while (end < files.size()
                        && measureInput(tree, files.subList(start, end + 1), level, outputLevel) <= stepBytes) {
                    end++;
                }
                List<File> stepFiles = files.subList(start, end);
                long inputBytes = measureInput(tree, stepFiles, level, outputLevel);
                List<File> moved = tree.listInputFiles(stepFiles, level, outputLevel - 1);
                double yield = moved.stream()
                                .mapToDouble(file -> file.bytes() + file.deletedBytes())
                                .sum()
                        / inputBytes;
                if (yield > bestYield && inputBytes <= MAX_STEP_FACTOR * stepBytes) {
                    bestYield = yield;
                    bestStep = new Step(stepFiles, outputLevel, TreeShape.sumBytes(moved));
                }
            }
        }
        return bestStep;
    }

    private static long measureInput(TreeShape tree, List<File> files, int level, int outputLevel) {
        return TreeShape.sumBytes(tree.listInputFiles(files, level, outputLevel));
    }
}

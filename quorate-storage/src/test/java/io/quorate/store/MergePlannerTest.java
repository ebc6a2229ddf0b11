package io.quorate.store;

import static io.quorate.store.TreeModel.LAST_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the planner on a {@link TreeModel} with the sizes of a node of 2 GiB. */
class MergePlannerTest {
    private static final long MIB = 1 << 20;
    private static final long FILE_BYTES = 15 * MIB;
    private static final long FLUSH_BYTES = 22 * MIB;
    private static final long STEP_BYTES = 20 * FILE_BYTES;
    private static final long ROW_BYTES = 205;

    /** The merges may write this much in the time between two flushes, so that sweeps overlap with merges of level 0. */
    private static final long BYTES_PER_FLUSH = 20 * FLUSH_BYTES;

    private MergePlanner planner = new MergePlanner(STEP_BYTES);
    private long flushedBytes;
    private long maxUpperBytes;

    @ParameterizedTest
    @CsvSource({
        "32000000, 10, 2",
        "32000000, 50, 4",
        "300000000, 10, 5.5",
        "3000000000, 10, 12",
    })
    void rewritesAnEntryOnlyAFewTimesAndNeverTheLastLevel(long rowCount, int writtenPercent, double maxRewriteCount) {
        long tableBytes = rowCount * ROW_BYTES;
        TreeModel model = new TreeModel(tableBytes, FILE_BYTES);
        List<TreeShape.File> lastLevel = List.copyOf(model.getShape().levels().getLast());

        writeEntries(model, tableBytes / 100 * writtenPercent, Long.MAX_VALUE, Integer.MAX_VALUE);

        assertThat((double) model.getWrittenBytes() / flushedBytes).isBetween(0.5, maxRewriteCount);
        assertThat(model.getShape().levels().getLast().equals(lastLevel)).isTrue();
        assertThat(model.getMaxInputBytes()).isLessThanOrEqualTo(2 * MergePlanner.MAX_STEP_FACTOR * STEP_BYTES);
    }

    @Test
    void continuesTheTreeOfAnEarlierPlanner() {
        long tableBytes = 1_000_000_000 * ROW_BYTES;
        TreeModel model = new TreeModel(tableBytes, FILE_BYTES);

        writeEntries(model, tableBytes / 10, Long.MAX_VALUE, 100);

        assertThat((double) model.getWrittenBytes() / flushedBytes).isLessThan(9);
    }

    @ParameterizedTest
    @CsvSource({"32000000, 300, 8", "300000000, 60, 11"})
    void reclaimsSpaceAsFastAsWritesTakeIt(long rowCount, int writtenPercent, double maxRewriteCount) {
        long tableBytes = rowCount * ROW_BYTES;
        long allowedBytes = tableBytes / 100 * 17;
        TreeModel model = new TreeModel(tableBytes, FILE_BYTES);

        writeEntries(model, tableBytes / 100 * writtenPercent, allowedBytes, Integer.MAX_VALUE);

        assertThat(maxUpperBytes).isBetween(allowedBytes, allowedBytes + tableBytes / 25);
        assertThat((double) model.getWrittenBytes() / flushedBytes).isLessThan(maxRewriteCount);
    }

    @Test
    void refusesAStepThatWouldRewriteMostOfTheLastLevel() {
        TreeShape leveled = new TreeModel(300_000_000 * ROW_BYTES, FILE_BYTES).getShape();
        List<TreeShape.File> lastLevel = leveled.levels().getLast();
        TreeShape.File sparseFile = new TreeShape.File(
                "sparse",
                lastLevel.getFirst().smallestKey(),
                lastLevel.getLast().largestKey(),
                MIB,
                0,
                false);

        assertThat(planner.planReclamation(leveled)).isNotNull();
        assertThat(planner.planReclamation(new TreeShape(List.of(List.of(), List.of(sparseFile), lastLevel))))
                .isNull();
    }

    private void writeEntries(TreeModel model, long totalBytes, long allowedUpperBytes, int flushesPerRestart) {
        long writeLimit = 0;
        for (int flushCount = 1; flushedBytes < totalBytes; flushCount++) {
            model.flushFile(FLUSH_BYTES);
            flushedBytes += FLUSH_BYTES;
            if (flushCount % flushesPerRestart == 0) {
                planner = new MergePlanner(STEP_BYTES);
            }
            writeLimit = Math.min(writeLimit, model.getWrittenBytes()) + BYTES_PER_FLUSH;
            while (model.getWrittenBytes() < writeLimit && runStep(model, allowedUpperBytes)) {
                maxUpperBytes = Math.max(maxUpperBytes, model.getShape().sumBytes(1, LAST_LEVEL - 1));
            }
            assertThat(model.getShape().levels().getFirst().size()).isLessThan(TieredMerger.MAX_LEVEL_0_FILE_COUNT / 2);
        }
    }

    private boolean runStep(TreeModel model, long allowedUpperBytes) {
        TreeShape tree = model.getShape();
        MergePlanner.Step step = planner.planMerge(tree);
        if (step == null && tree.sumBytes(1, LAST_LEVEL - 1) > allowedUpperBytes) {
            step = planner.planReclamation(tree);
            assertThat(step).isNotNull();
        }
        if (step != null) {
            model.runStep(step);
        }
        return step != null;
    }
}

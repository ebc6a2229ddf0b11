package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.schema.TableDefinition;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Checks that the start of a build reads table files, and no RocksDB iterator, if it has a worker or is under load. */
class BuildStartTest {
    private static final long ROWS_KEYSPACE_ID = 100;

    /** Lets a build that does not wait for its initial flush prepare a task. The expected result holds for any value. */
    private static final Duration FLUSH_DELAY = Duration.ofMillis(500);

    /** Records the inputs of the scan. */
    private static final class RecordingTaskRunner implements TaskRunner {
        final Queue<TaskInput> scanInputs = new ConcurrentLinkedQueue<>();
        volatile boolean hasWorker;
        volatile boolean isWorkerRequested;

        @Override
        public boolean canUseWorker(long tableBytes) {
            isWorkerRequested = true;
            return hasWorker;
        }

        @Override
        public TaskResult runTask(PreparedTask task, TaskJob job, Path buildDirectory, WorkMeter meter)
                throws IOException {
            if (task.getInput().task().kind() == Task.Kind.SCAN) {
                scanInputs.add(task.getInput());
            }
            return task.runInNode(job, buildDirectory, meter);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scansTableFilesAlthoughSourceHasUnflushedDeletions(boolean hasWorker, @TempDir Path directory)
            throws RocksDBException {
        RecordingTaskRunner runner = new RecordingTaskRunner();
        runner.hasWorker = hasWorker;
        Pacer pacer = new Pacer(2);
        if (!hasWorker) {
            pacer.recordAppliedEntries(
                    1000, System.nanoTime() + Duration.ofHours(1).toNanos());
        }
        BuildLimits limits = new BuildLimits(16 << 10, 64 << 20, 8 << 20, 2048, 512, 1000, 10_000, Long.MAX_VALUE);
        try (BuildScenario scenario = new BuildScenario(
                directory, new Random(1), ScaleTable.createTable(), BuildStartTest::replaceKeyspaces, false)) {
            TestNode node = scenario.node;
            ScaleTable table = new ScaleTable();
            table.insertRows(20_000, scenario.writer);
            table.changeRows(1000, scenario.writer);
            node.setTaskRunner(runner);

            try (ReadView view = node.getStore().openReadView()) {
                RocksDB rocksDb = view.getKeyspace(node.getSource().primaryKey().keyspaceId())
                        .getRocksDb();
                rocksDb.pauseBackgroundWork();
                try {
                    node.openBuilder(scenario.plan, limits, new Throttle(pacer), () -> {});
                    scenario.waitUntil(() -> runner.isWorkerRequested);
                    Deadline flushDeadline = Deadline.after(FLUSH_DELAY);
                    scenario.waitUntil(() -> flushDeadline.isExpired() || !runner.scanInputs.isEmpty());
                } finally {
                    rocksDb.continueBackgroundWork();
                }
            }
            scenario.waitUntil(node::confirmReady);

            assertThat(runner.scanInputs).isNotEmpty().allMatch(input -> input.entries() != null);
            table.assertStoreHasRows(node.getStore(), scenario.plan.target());
        }
    }

    private static TableDefinition replaceKeyspaces(TableDefinition source) {
        return source.withIndexes(List.of(
                ScaleTable.createPrimaryKey(ROWS_KEYSPACE_ID, ScaleTable.ID),
                ScaleTable.createCategoryIndex(ROWS_KEYSPACE_ID + 1)));
    }
}

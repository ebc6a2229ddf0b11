package io.quorate.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.Deadline;
import io.quorate.cluster.NodeMemory;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.migration.worker.WorkerSettings;
import io.quorate.platform.IoBudget;
import io.quorate.store.StoreFixture;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryGovernorTest {
    /** A worker that never answers and is never blocked, so the dispatcher would wait for it indefinitely. */
    private static final WorkerSettings BUSY_WORKER =
            new WorkerSettings(List.of("sh", "-c", "while :; do :; done"), 1, 0, 0);

    /** Its result is whether it has run in the node. */
    private record EmptyTask(Path getOutputDirectory, Deadline deadline) implements BuildWorker.Task<Boolean> {
        @Override
        public byte[] encodeJob() {
            return new byte[0];
        }

        @Override
        public byte[] encodeInput() {
            return new byte[0];
        }

        @Override
        public boolean isWithdrawn() {
            return deadline.isExpired();
        }

        @Override
        public Boolean acceptResult(byte[] result, long processorNanos) {
            return false;
        }

        @Override
        public Boolean runInNode() {
            return true;
        }
    }

    @Test
    void killsTheWorkerOfANodeThatExceedsItsBudget(@TempDir Path directory) throws IOException {
        NodeMemory exceededBudget = new NodeMemory(1 << 20, NodeMemory.MIN_BUDGET_BYTES);
        try (StoreFixture fixture = new StoreFixture(directory.resolve("tables"));
                BuildWorker worker = new BuildWorker(BUSY_WORKER, directory.resolve("worker"), IoBudget.UNLIMITED);
                MemoryGovernor governor =
                        new MemoryGovernor(exceededBudget, fixture.getStore(), new PrometheusRegistry())) {
            governor.includeWorker(worker);

            assertThat(worker.runTask(new EmptyTask(directory, Deadline.after(Polling.TIMEOUT))))
                    .isTrue();

            assertThat(worker.getStatistics().failureCount()).isOne();
        }
    }
}

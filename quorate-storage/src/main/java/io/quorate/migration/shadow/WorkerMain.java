package io.quorate.migration.shadow;

import io.quorate.base.RowMemory;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.IdleBuffers;
import io.quorate.migration.worker.WorkerJob;
import io.quorate.migration.worker.WorkerServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * The entry point of a node's worker process. On a busy machine each idle-class thread gets only a fifth of a processor,
 * so it runs as many tasks at once as fit in its heap.
 */
public final class WorkerMain {
    /** The rest is the young generation, the definitions, and arrays that are being grown. */
    private static final double TASK_HEAP_SHARE = 0.6;

    /** Blocks, indexes and filters of the table files. */
    private static final long TASK_OVERHEAD_BYTES = 1 << 20;

    private final int taskHeapKib =
            (int) (TASK_HEAP_SHARE * Runtime.getRuntime().maxMemory() / 1024);
    private final Semaphore freeKib = new Semaphore(taskHeapKib, true);

    private WorkerMain() {}

    public static void main(String[] arguments) {
        WorkerServer.serveNode(new WorkerMain()::decodeJob);
    }

    private WorkerJob decodeJob(byte[] encoded) {
        TaskJob job = TaskJob.decode(encoded);
        return new WorkerJob(
                job.getFileAccess(), (input, outputDirectory, meter) -> runTask(job, input, outputDirectory, meter));
    }

    private byte[] runTask(TaskJob job, byte[] encodedInput, Path outputDirectory, WorkMeter meter) throws IOException {
        TaskInput input = TaskInput.decode(encodedInput);
        if (!input.runs().isEmpty()) {
            IdleBuffers.PROCESS.discardSortBuffers();
        }
        // The input is held both encoded and decoded.
        long taskBytes = TASK_OVERHEAD_BYTES + 2L * encodedInput.length + job.estimateBufferBytes(input);
        int taskKib = Math.clamp(taskBytes / 1024, 1, taskHeapKib);
        freeKib.acquireUninterruptibly(taskKib);
        RowAccount rows = new RowAccount();
        try (RowMemory.Scope _ = RowMemory.openScope(rows)) {
            return job.runTask(input, outputDirectory, meter).encode();
        } finally {
            freeKib.release(taskKib + rows.reservedKib);
        }
    }

    /** Never waits, because the node runs a task that fails here. */
    private final class RowAccount implements RowMemory.Account {
        private int reservedKib;

        @Override
        public void reserveRow(long rowBytes) {
            int addedKib = Math.clamp(RowMemory.COPY_COUNT * rowBytes / 1024 - reservedKib, 0, Integer.MAX_VALUE);
            if (!freeKib.tryAcquire(addedKib)) {
                throw new RowMemory.RefusedException("the worker has no memory for a row: row_bytes=" + rowBytes);
            }
            reservedKib += addedKib;
        }
    }
}

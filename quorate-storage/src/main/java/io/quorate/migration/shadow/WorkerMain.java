package io.quorate.migration.shadow;

import io.quorate.migration.worker.WorkerJob;
import io.quorate.migration.worker.WorkerServer;

/** The entry point of a node's worker process, which runs the tasks of builds. */
public final class WorkerMain {
    /** The arrays of a sort buffer take up to twice its entries, and the task's input as much again. */
    private static final int SORT_BUFFERS_PER_TASK = 3;

    private WorkerMain() {}

    public static void main(String[] arguments) {
        WorkerServer.serveNode(WorkerMain::decodeJob);
    }

    /** In the node: returns how many of its {@code workerCount} concurrent tasks fit in the worker's heap. */
    public static int computeMaxTaskCount(long heapBytes, int workerCount) {
        long taskBytes =
                SORT_BUFFERS_PER_TASK * BuildLimits.createDefault(workerCount).sortBufferBytes();
        return Math.clamp(heapBytes / taskBytes, 1, workerCount);
    }

    private static WorkerJob decodeJob(byte[] encoded) {
        TaskJob job = TaskJob.decode(encoded);
        return (encodedInput, outputDirectory, meter) -> {
            TaskInput input = TaskInput.decode(encodedInput);
            if (!input.runs().isEmpty()) {
                job.discardSortBuffers();
            }
            return job.runTask(input, outputDirectory, meter).encode();
        };
    }
}

package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.sort.SortBuffer;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.store.entry.EntryCursor;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The worker process. It reads requests from its standard input and ends when that is closed, so it ends with its node.
 * A request is an id, a length and a {@link WorkerRequest}. A response is the id, the CPU time, a length and a
 * {@link TaskResult}, which is empty after a failure. The id 0 announces that the process has started.
 */
public final class WorkerMain {
    private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

    private final Pacer unusedPacer = new Pacer(1);
    private final Map<Integer, Queue<SortBuffer[]>> idleBuffersByPartCount = new ConcurrentHashMap<>();
    private final DataOutputStream responses =
            new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));

    private WorkerMain() {}

    public static void main(String[] arguments) throws IOException {
        System.setOut(System.err);
        BackgroundScheduler.assumeSpareTime();
        new WorkerMain().serveRequests();
        System.exit(0);
    }

    private void serveRequests() throws IOException {
        ExecutorService threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("task").daemon().factory());
        DataInputStream requests = new DataInputStream(new BufferedInputStream(System.in));
        var _ = Digest.hashBytes(new byte[256], 0, 256);
        sendResponse(0, 0, new byte[0]);
        try {
            while (true) {
                int id = requests.readInt();
                byte[] request = new byte[requests.readInt()];
                requests.readFully(request);
                threads.execute(() -> answerRequest(id, request));
            }
        } catch (EOFException _) {
            threads.shutdownNow();
        }
    }

    private void answerRequest(int id, byte[] request) {
        long startNanos = CLOCK.getCurrentThreadCpuTime();
        byte[] result;
        try {
            result = runTask(WorkerRequest.decode(request)).encode();
        } catch (IOException | RuntimeException e) {
            System.err.println("build worker: request " + id + " failed: " + e);
            result = new byte[0];
        }
        sendResponse(id, CLOCK.getCurrentThreadCpuTime() - startNanos, result);
    }

    private TaskResult runTask(WorkerRequest request) throws IOException {
        Throttle throttle = new Throttle(unusedPacer);
        throttle.setControls(false, 0, true);
        throttle.setFileAccess(request.access());
        throttle.setFixedRangeBytes(request.rangeBytes());
        Task task = request.task();
        ShadowLayout layout = ShadowLayout.fromPlan(request.plan());
        try (WorkMeter meter = throttle.startAdmittedTask();
                EntryCursor entries = request.input().openCursor(task.getRange(), request.access())) {
            TaskOutput output = new TaskOutput(layout, request.limits(), request.directory(), task, meter);
            switch (task.kind()) {
                case SCAN ->
                    output.writeFiles(sink -> Backfill.copyRows(
                            entries,
                            sink,
                            true,
                            output,
                            idleBuffersByPartCount.computeIfAbsent(
                                    layout.parts().size(), _ -> new ConcurrentLinkedQueue<>())));
                case LOAD -> PartLoader.copyEntries(entries, output);
                case READ_BACK ->
                    ReadBack.digestEntries(
                            entries,
                            request.input().followingKey(),
                            layout.parts().get(task.partNumber()),
                            output);
                default -> throw new IllegalArgumentException("a worker cannot run a task of kind=" + task.kind());
            }
            return output.createResult(request.logIndex(), request.rowsPerEntry());
        }
    }

    private synchronized void sendResponse(int id, long cpuNanos, byte[] result) {
        try {
            responses.writeInt(id);
            responses.writeLong(cpuNanos);
            responses.writeInt(result.length);
            responses.write(result);
            responses.flush();
        } catch (IOException _) {
            Runtime.getRuntime().halt(1);
        }
    }
}

package io.quorate.migration.worker;

import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.worker.WorkerMessage.CancelTask;
import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Hello;
import io.quorate.migration.worker.WorkerMessage.RunTask;
import io.quorate.migration.worker.WorkerMessage.TaskDone;
import io.quorate.migration.worker.WorkerMessage.TaskFailed;
import io.quorate.platform.AlignedBuffers;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.IdleProcess;
import io.quorate.platform.ThreadUsage;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** The main loop of a worker process. It has no state that its node needs, and runs each task on a thread of its own. */
public final class WorkerServer {
    /** A job holds the sort buffers of its tasks. */
    private static final int MAX_CACHED_JOB_COUNT = 2;

    private static final int FAILURE_EXIT_CODE = 1;

    private final Function<byte[], WorkerJob> jobDecoder;
    private final MessagePipe pipe =
            new MessagePipe(new FileInputStream(FileDescriptor.in), new FileOutputStream(FileDescriptor.out));
    private final RemoteIoBudget ioBudget = new RemoteIoBudget(this::sendMessage, System::nanoTime);
    private final SequencedMap<ByteBuffer, WorkerJob> jobsByEncoding = new LinkedHashMap<>();
    private final Map<Long, Throttle> throttlesByTaskId = new ConcurrentHashMap<>();
    private final ExecutorService taskThreads = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("task")
            .daemon()
            .uncaughtExceptionHandler((_, error) -> halt(error))
            .factory());

    private WorkerServer(Function<byte[], WorkerJob> jobDecoder) {
        this.jobDecoder = jobDecoder;
    }

    /** Serves the node on the standard input and output, and ends the process with it. For the main thread. */
    public static void serveNode(Function<byte[], WorkerJob> jobDecoder) {
        System.setOut(System.err);
        IdleProcess.exitWithParent();
        BackgroundScheduler.assumeSpareTime();
        AlignedBuffers.addHugePageBuffers();
        try {
            new WorkerServer(jobDecoder).readMessages();
        } catch (EOFException _) {
            Runtime.getRuntime().halt(0);
        } catch (IOException e) {
            halt(e);
        }
    }

    private void readMessages() throws IOException {
        sendMessage(new Hello(WorkerSettings.readBuildId()));
        while (true) {
            switch (pipe.readMessage()) {
                case RunTask task -> {
                    Throttle throttle = Throttle.createUnpaced(ioBudget);
                    throttlesByTaskId.put(task.taskId(), throttle);
                    taskThreads.execute(() -> sendMessage(runTask(task, throttle)));
                }
                case CancelTask(long taskId) ->
                    Optional.ofNullable(throttlesByTaskId.get(taskId)).ifPresent(Throttle::cancel);
                case Grant grant -> ioBudget.acceptGrant(grant);
                case WorkerMessage other -> throw new IOException("unexpected message " + other);
            }
        }
    }

    private WorkerMessage runTask(RunTask task, Throttle throttle) {
        try (WorkMeter meter = throttle.startAdmittedTask()) {
            WorkerJob job = getJob(task.job());
            throttle.setFileAccess(job.fileAccess());
            long startNanos = ThreadUsage.readProcessorNanos();
            byte[] result = job.function().runTask(task.input(), task.outputDirectory(), meter);
            return new TaskDone(task.taskId(), result, ThreadUsage.readProcessorNanos() - startNanos);
        } catch (IOException | RuntimeException e) {
            return new TaskFailed(task.taskId(), e.toString());
        } finally {
            throttlesByTaskId.remove(task.taskId());
        }
    }

    private synchronized WorkerJob getJob(byte[] encoded) {
        ByteBuffer key = ByteBuffer.wrap(encoded);
        WorkerJob job = jobsByEncoding.computeIfAbsent(key, _ -> jobDecoder.apply(encoded));
        jobsByEncoding.putLast(key, job);
        if (jobsByEncoding.size() > MAX_CACHED_JOB_COUNT) {
            jobsByEncoding.pollFirstEntry();
        }
        return job;
    }

    private void sendMessage(WorkerMessage message) {
        try {
            pipe.writeMessage(message);
        } catch (IOException e) {
            halt(e);
        }
    }

    private static void halt(Throwable cause) {
        System.err.println("build worker: exiting after " + cause);
        Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
}

package io.quorate.migration.worker;

import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Hello;
import io.quorate.migration.worker.WorkerMessage.Usage;
import io.quorate.platform.IdleProcess;
import io.quorate.platform.IdleProcess.Activity;
import io.quorate.platform.IoBudget;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's side of one worker process. No method waits for the process. Thread-safe. */
final class WorkerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

    /** The node's own settings of the allocator would reserve far more memory. */
    private static final String MALLOC_SETTINGS = "glibc.malloc.arena_max=2";

    /** Receives the events of a process in order, on its reader thread. */
    interface Listener {
        void handleMessage(WorkerMessage message) throws IOException;

        void handleFailure(String reason);

        /** The last event. */
        void handleExit();
    }

    private record Started(Process process, IdleProcess control, MessagePipe pipe) {}

    private final GrantIssuer grants;
    private final Listener listener;
    private final CompletableFuture<Started> started = new CompletableFuture<>();
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("worker-writer").daemon().factory());
    private volatile long grantNanos = System.nanoTime();
    private long sampledProcessorNanos;

    WorkerProcess(IoBudget ioBudget, Listener listener) {
        grants = new GrantIssuer(ioBudget);
        this.listener = listener;
    }

    /** The kernel kills the process when the thread that has started it ends, so that thread also waits for its exit. */
    void start(List<String> command, String expectedBuildId) {
        Thread.ofPlatform().name("worker-reader").daemon().start(() -> {
            try {
                serveProcess(launchProcess(command), expectedBuildId);
            } catch (EOFException _) {
                listener.handleFailure("it has closed its pipe");
            } catch (IOException | RuntimeException e) {
                listener.handleFailure(e.toString());
            } finally {
                waitForExit();
                writerThread.close();
                listener.handleExit();
            }
        });
    }

    /** Must not be called after {@link Listener#handleFailure}, which precedes every exit. */
    void sendMessage(WorkerMessage message) {
        sendMessage(message, () -> {});
    }

    /** Like {@link #sendMessage(WorkerMessage)}. {@code preparation} runs first, and ends before the exit is reported. */
    void sendMessage(WorkerMessage message, Runnable preparation) {
        writerThread.execute(() -> {
            preparation.run();
            try {
                started.join().pipe().writeMessage(message);
            } catch (IOException e) {
                LOG.debug("cannot send a message to the build worker", e);
            }
        });
    }

    void kill() {
        // Process.destroyForcibly also closes the pipes, and so waits for a blocked write.
        var _ = started.thenAccept(worker -> worker.process().toHandle().destroyForcibly());
    }

    OptionalLong findPid() {
        return started.state() == Future.State.SUCCESS
                ? OptionalLong.of(started.resultNow().process().pid())
                : OptionalLong.empty();
    }

    /** Returns what the process does, and the processor time that it has used since the previous call. */
    synchronized TaskDispatcher.Tick takeSample() {
        if (!started.isDone()) {
            return new TaskDispatcher.Tick(0, Activity.RUNNABLE);
        }
        try {
            IdleProcess control = started.join().control();
            Activity activity = control.readActivity();
            long previousNanos = sampledProcessorNanos;
            sampledProcessorNanos = control.readProcessorNanos();
            boolean waitsForGrant = activity == Activity.BLOCKED && System.nanoTime() - grantNanos < 0;
            return new TaskDispatcher.Tick(
                    sampledProcessorNanos - previousNanos, waitsForGrant ? Activity.WAITING_FOR_DISK : activity);
        } catch (IOException _) {
            // The process has just exited.
            return new TaskDispatcher.Tick(0, Activity.BLOCKED);
        }
    }

    private Started launchProcess(List<String> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("GLIBC_TUNABLES", MALLOC_SETTINGS);
        Process process = builder.start();
        Started worker = new Started(
                process,
                new IdleProcess(process.pid()),
                new MessagePipe(process.getInputStream(), process.getOutputStream()));
        started.complete(worker);
        return worker;
    }

    private void serveProcess(Started worker, String expectedBuildId) throws IOException {
        worker.control().lowerPriority();
        worker.control().preferForOutOfMemoryKill();
        WorkerMessage first = worker.pipe().readMessage();
        if (!first.equals(new Hello(expectedBuildId))) {
            throw new IOException("it has sent %s, expected buildId=%s; restart the node after an upgrade"
                    .formatted(first, expectedBuildId));
        }
        // The first call can miss a thread that was being created.
        if (!worker.control().lowerPriority()) {
            throw new IOException("the system refuses the idle scheduling class");
        }
        LOG.info("the build worker has started with pid={}", worker.process().pid());
        listener.handleMessage(first);
        while (true) {
            WorkerMessage message = worker.pipe().readMessage();
            if (message instanceof Usage usage) {
                sendGrant(usage);
            } else {
                listener.handleMessage(message);
            }
        }
    }

    private void sendGrant(Usage usage) {
        Optional<Grant> grant = grants.chargeUsage(usage);
        grantNanos = Math.max(
                grantNanos, System.nanoTime() + grant.map(Grant::delayNanos).orElse(0L));
        grant.ifPresent(this::sendMessage);
    }

    private void waitForExit() {
        if (started.isDone()) {
            kill();
            Process process = started.join().process().onExit().join();
            LOG.info("the build worker with pid={} has ended with exit_code={}", process.pid(), process.exitValue());
        }
    }
}

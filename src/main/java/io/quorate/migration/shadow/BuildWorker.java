package io.quorate.migration.shadow;

import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A prototype: the node's side of a worker process (journal/build-worker.md). Thread-safe.
 *
 * <p>{@code QUORATE_BUILD_WORKER} is {@code batch} or {@code idle}, the scheduling class of the process. Without it the
 * node runs every task. {@code QUORATE_BUILD_WORKER_TASKS} replaces the pacer with a fixed number of tasks,
 * {@code QUORATE_BUILD_WORKER_OPTIONS} adds JVM options, and {@code QUORATE_BUILD_WORKER_REPORT} names a file for
 * statistics.
 */
final class BuildWorker {
    private static final Logger LOG = LoggerFactory.getLogger(BuildWorker.class);
    private static final String MODE = getVariable("");
    private static final long MIN_TABLE_BYTES = 16 << 20;
    private static final long TASK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long POLL_MILLIS = 10;

    private static final Map<String, Long> STATISTICS = new ConcurrentHashMap<>();
    private static @Nullable BuildWorker current;

    private record Response(long cpuNanos, byte[] result) {}

    private final long startNanos = System.nanoTime();
    private final Process process;
    private final DataOutputStream requests;
    private final ExecutorService sender = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("worker-requests").daemon().factory());
    private final AtomicInteger lastId = new AtomicInteger();
    private final Map<Integer, CompletableFuture<Response>> pending = new ConcurrentHashMap<>();

    private BuildWorker() throws IOException {
        List<String> command = new ArrayList<>(List.of("nice", "-n", "10", "chrt", "--" + MODE, "0"));
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms24m",
                "-Xmn8m",
                "-Xmx192m",
                "-XX:MetaspaceSize=64m",
                "-XX:CICompilerCount=2",
                "-XX:InlineSmallCode=800",
                "-XX:LoopOptsCount=5",
                "-XX:LoopMaxUnroll=1",
                "-XX:-LoopUnswitching",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-Xlog:disable",
                "-XX:+DisplayVMOutputToStderr",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.library.path=" + System.getProperty("java.library.path")));
        command.addAll(getVariable("_OPTIONS").replace(' ', '\n').lines().toList());
        command.addAll(List.of("-cp", findClassPath(), WorkerMain.class.getName()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("GLIBC_TUNABLES", "glibc.malloc.arena_max=2");
        process = builder.start();
        requests = new DataOutputStream(process.getOutputStream());
        Thread.ofPlatform().name("worker-responses").daemon().start(this::readResponses);
    }

    /** A small table, such as that of a node's warm-up, is built before a worker would have started. */
    static boolean isUsedFor(BuildContext context) {
        return !MODE.isEmpty() && context.keyspaces().source().estimateBytes() >= MIN_TABLE_BYTES;
    }

    /** An ahead-of-time cache requires the class path of its training, and no directories. */
    private static String findClassPath() {
        String location = WorkerMain.class.getProtectionDomain().getCodeSource().getLocation().getPath();
        return location.endsWith(".jar") ? location : System.getProperty("java.class.path");
    }

    private static String getVariable(String suffix) {
        return System.getenv().getOrDefault("QUORATE_BUILD_WORKER" + suffix, "");
    }

    static void prepareBuild(BuildContext context) throws IOException {
        STATISTICS.clear();
        addStatistic("build_ms", -TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        if (isUsedFor(context)) {
            context.environment().throttle().setFixedTaskCount(Integer.parseInt("0" + getVariable("_TASKS")));
            addStatistic("process_cpu_ms", -getOrStartWorker().readCpuMillis());
        }
    }

    private static synchronized BuildWorker getOrStartWorker() throws IOException {
        if (current == null || !current.process.isAlive()) {
            current = new BuildWorker();
            addStatistic("starts", 1);
        }
        return current;
    }

    /** Returns null if the node must run the task. No worker then writes its files. */
    static @Nullable TaskResult tryRunTask(
            BuildContext context,
            Pass pass,
            Task task,
            TaskExecution execution,
            long logIndex,
            double rowsPerEntry,
            WorkMeter meter)
            throws IOException {
        Throttle throttle = context.environment().throttle();
        Path directory = context.manifest().getDirectory();
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        long startCpuNanos = clock.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        Response response;
        try (WorkerInput input = pass.prepareWorkerInput(execution)) {
            if (input == null) {
                addStatistic(execution.isIteratorSample() ? "sample_tasks" : "iterator_tasks", 1);
                return null;
            }
            byte[] request = new WorkerRequest(
                            context.layout().plan(),
                            context.limits(),
                            directory,
                            throttle.getFileAccess(),
                            throttle.getRangeBytes(),
                            task,
                            logIndex,
                            rowsPerEntry,
                            input)
                    .encode();
            addStatistic("request_kib", request.length >> 10);
            addStatistic("prepare_cpu_us", (clock.getCurrentThreadCpuTime() - startCpuNanos) / 1000);
            response = getOrStartWorker().awaitResponse(request, throttle);
        }
        if (response == null || response.result().length == 0) {
            addStatistic("failed_tasks", 1);
            meter.restartClock();
            return null;
        }
        long elapsedNanos = System.nanoTime() - startNanos;
        addStatistic("worker_tasks", 1);
        addStatistic(task.kind().name().toLowerCase(Locale.ROOT) + "_cpu_us", response.cpuNanos() / 1000);
        addStatistic("task_elapsed_us", elapsedNanos / 1000);
        // The node's own workers are charged their elapsed time.
        meter.chargeExternalWork(MODE.equals("idle") ? response.cpuNanos() : elapsedNanos);
        return TaskResult.decode(task.number(), response.result(), directory);
    }

    /** Returns null once the process has ended. It is killed at the timeout, and if the build is cancelled. */
    private @Nullable Response awaitResponse(byte[] request, Throttle throttle) {
        int id = lastId.incrementAndGet();
        CompletableFuture<Response> response = new CompletableFuture<>();
        pending.put(id, response);
        // A write to the pipe of a stopped process blocks.
        sender.execute(() -> sendRequest(id, request));
        long deadlineNanos = System.nanoTime() + TASK_TIMEOUT_NANOS;
        while (process.isAlive() && !throttle.isCancelled() && System.nanoTime() - deadlineNanos < 0) {
            try {
                return response.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                continue;
            } catch (ExecutionException | InterruptedException _) {
                break;
            }
        }
        process.toHandle().destroyForcibly();
        process.onExit().join();
        throttle.checkNotCancelled();
        return null;
    }

    private void sendRequest(int id, byte[] request) {
        try {
            requests.writeInt(id);
            requests.writeInt(request.length);
            requests.write(request);
            requests.flush();
        } catch (IOException e) {
            LOG.debug("cannot send a task to the build worker", e);
        }
    }

    private void readResponses() {
        try (DataInputStream responses = new DataInputStream(process.getInputStream())) {
            while (true) {
                int id = responses.readInt();
                long cpuNanos = responses.readLong();
                byte[] result = new byte[responses.readInt()];
                responses.readFully(result);
                if (id == 0) {
                    addStatistic("start_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                    addStatistic("start_cpu_ms", readCpuMillis());
                } else {
                    Objects.requireNonNull(pending.remove(id)).complete(new Response(cpuNanos, result));
                }
            }
        } catch (IOException e) {
            LOG.warn("the build worker with pid={} has ended: {}", process.pid(), e.toString());
        }
    }

    private long readCpuMillis() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
    }

    private static void addStatistic(String name, long amount) {
        STATISTICS.merge(name, amount, Long::sum);
    }

    /** Appends the statistics of the build that has become ready to the report file, if there is one. */
    static synchronized void writeReport(long rowCount) throws IOException {
        String file = getVariable("_REPORT");
        if (file.isEmpty()) {
            return;
        }
        addStatistic("rows", rowCount);
        addStatistic("build_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        if (current != null && current.process.isAlive()) {
            addStatistic("process_cpu_ms", current.readCpuMillis());
            for (String line : Files.readAllLines(Path.of("/proc/" + current.process.pid() + "/status"))) {
                if (line.matches("(VmHWM|RssAnon):.*")) {
                    addStatistic(
                            line.substring(0, line.indexOf(':')) + "_mib",
                            Long.parseLong(line.replaceAll("\\D", "")) >> 10);
                }
            }
        }
        Files.writeString(
                Path.of(file), new TreeMap<>(STATISTICS) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}

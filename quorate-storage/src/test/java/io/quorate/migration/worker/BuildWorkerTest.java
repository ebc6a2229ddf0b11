package io.quorate.migration.worker;

import static io.quorate.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.quorate.migration.pacing.PacedFile;
import io.quorate.migration.pacing.Throttle.WorkMeter;
import io.quorate.migration.worker.WorkerMessage.Grant;
import io.quorate.migration.worker.WorkerMessage.Hello;
import io.quorate.migration.worker.WorkerMessage.Usage;
import io.quorate.platform.Directories;
import io.quorate.platform.FileAccess;
import io.quorate.platform.IoBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real worker processes. There is no floor, so a busy machine causes no takeover. */
class BuildWorkerTest {
    private static final String NODE_RESULT = "node";

    @TempDir
    Path directory;

    /** A worker whose tasks are named by their input. */
    static final class TestMain {
        public static void main(String[] arguments) throws IOException {
            switch (arguments[0]) {
                case "other-build" -> new MessagePipe(System.in, System.out).writeMessage(new Hello("other"));
                case "text" -> System.out.println("Error occurred during initialization of VM");
                case "exit" -> System.exit(3);
                default -> WorkerServer.serveNode(_ -> new WorkerJob(FileAccess.DIRECT, TestMain::runTask));
            }
            System.in.readAllBytes();
        }

        private static boolean hasDirectDescriptor() throws IOException {
            int directFlag = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
            for (Path descriptor : Directories.listChildren(Path.of("/proc/self/fdinfo"))) {
                // The descriptor of the listing is closed.
                if (Files.exists(descriptor)) {
                    String flags = Files.readString(descriptor).replaceAll("(?s).*?flags:\\s+(\\d+).*", "$1");
                    if ((Integer.parseInt(flags, 8) & directFlag) != 0) {
                        return true;
                    }
                }
            }
            return false;
        }

        private static byte[] runTask(byte[] input, Path outputDirectory, WorkMeter meter) throws IOException {
            String name = new String(input, UTF_8);
            Files.writeString(outputDirectory.resolve(name), "worker");
            switch (name) {
                case "fail" -> throw new IOException("the task has failed");
                case "crash" -> throw new AssertionError("the task has crashed");
                case "direct" -> {
                    try (PacedFile file = meter.createFile(outputDirectory.resolve("empty"))) {
                        file.sync();
                        return Boolean.toString(hasDirectDescriptor()).getBytes(UTF_8);
                    }
                }
                case "endless" -> {
                    while (true) {
                        meter.recordEntry(0);
                    }
                }
                default -> {
                    return Long.toString(ProcessHandle.current().pid()).getBytes(UTF_8);
                }
            }
        }
    }

    private record NamedTask(String name, Path getOutputDirectory, BooleanSupplier withdrawal)
            implements BuildWorker.Task<String> {
        @Override
        public byte[] encodeJob() {
            return new byte[0];
        }

        @Override
        public byte[] encodeInput() {
            return name.getBytes(UTF_8);
        }

        @Override
        public boolean isWithdrawn() {
            return withdrawal.getAsBoolean();
        }

        @Override
        public String acceptResult(byte[] result, long processorNanos) {
            return new String(result, UTF_8);
        }

        @Override
        public String runInNode() {
            return NODE_RESULT;
        }
    }

    @Test
    void acceptsOnlyTheFilesOfCompletedTasksFromOneIdleClassProcess() throws IOException {
        Files.createDirectories(getWorkerDirectory().resolve("left-by-an-earlier-run"));
        Files.writeString(getBuildDirectory().resolve("first"), "interrupted attempt");
        String pid;
        try (BuildWorker worker = createWorker(createCommand("serve"))) {
            pid = runTask(worker, "first");
            assertThat(runTask(worker, "fail")).isEqualTo(NODE_RESULT);
            assertThat(worker.runTask(new NamedTask("endless", getBuildDirectory(), () -> hasOutput("endless"))))
                    .isEqualTo(NODE_RESULT);
            // The worker runs one task at a time, so it has cancelled the previous one.
            assertThat(runTask(worker, "second")).isEqualTo(pid);

            assertThat(getBuildDirectory().toFile().list()).containsExactlyInAnyOrder("first", "second");
            assertThat(getBuildDirectory().resolve("first")).hasContent("worker");
            waitUntilOutputsAreDeleted();
            assertThat(Path.of("/proc", pid, "oom_score_adj")).hasContent("1000");
            assertThat(readPolicy(Path.of("/proc", pid))).isEqualTo("5");
            for (Path thread : Directories.listChildren(Path.of("/proc", pid, "task"))) {
                assertThat(readPolicy(thread)).as("SCHED_IDLE of %s", thread).isEqualTo("5");
            }
            assertThat(worker.getStatistics().failureCount()).isZero();
        }
        waitUntil("the worker has exited", () -> Files.notExists(Path.of("/proc", pid)));
    }

    @Test
    void bypassesThePageCacheIfTheJobDoes() throws IOException {
        assumeThat(FileAccess.selectDirectIfSupported(Files.createFile(directory.resolve("probe"))))
                .isEqualTo(FileAccess.DIRECT);
        try (BuildWorker worker = createWorker(createCommand("serve"))) {
            assertThat(runTask(worker, "direct")).isEqualTo("true");
        }
    }

    @Test
    void repeatsTheTaskOfACrashedWorkerAndLaterStartsAnother() throws IOException {
        try (BuildWorker worker = createWorker(createCommand("serve"))) {
            String pid = runTask(worker, "first");

            assertThat(runTask(worker, "crash")).isEqualTo(NODE_RESULT);
            waitUntilOutputsAreDeleted();
            waitUntil("the restart delay has ended", () -> worker.isAvailableFor(0));
            assertThat(runTask(worker, "second")).isNotIn(NODE_RESULT, pid);
            assertThat(worker.getStatistics().failureCount()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"other-build", "text", "exit", "missing"})
    void runsTheTaskItselfIfTheWorkerIsUnusable(String defect) throws IOException {
        List<String> command =
                defect.equals("missing") ? List.of(directory.resolve("java").toString()) : createCommand(defect);
        try (BuildWorker worker = createWorker(command)) {
            assertThat(runTask(worker, "first")).isEqualTo(NODE_RESULT);

            assertThat(worker.getStatistics().failureCount()).isOne();
            waitUntil("the worker has exited", () -> !worker.getStatistics().isRunning());
        }
    }

    @Test
    void reportsDiskUseInBatchesAndWaitsAsTheNodeAnswers() {
        List<Usage> reports = new ArrayList<>();
        AtomicLong clock = new AtomicLong(-5);
        RemoteIoBudget budget = new RemoteIoBudget(reports::add, clock::get);
        for (int i = 0; i < 9; i++) {
            assertThat(budget.reserveBytes(IoBudget.Kind.WRITE, RemoteIoBudget.REPORT_BYTES / 4))
                    .isZero();
        }
        budget.acceptGrant(new Grant(IoBudget.Kind.WRITE, 1000, 4096));
        clock.addAndGet(400);

        assertThat(reports).hasSize(2).containsOnly(new Usage(IoBudget.Kind.WRITE, RemoteIoBudget.REPORT_BYTES));
        assertThat(budget.reserveBytes(IoBudget.Kind.WRITE, 1)).isEqualTo(600);
        assertThat(budget.reserveBytes(IoBudget.Kind.READ, 1)).isZero();
        assertThat(budget.getRequestBytes()).isEqualTo(4096);
    }

    private static List<String> createCommand(String behavior) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                TestMain.class.getName(),
                behavior);
    }

    private BuildWorker createWorker(List<String> command) {
        return new BuildWorker(new WorkerSettings(command, 1, 0, 0), getWorkerDirectory(), IoBudget.UNLIMITED);
    }

    private String runTask(BuildWorker worker, String name) throws IOException {
        return worker.runTask(new NamedTask(name, getBuildDirectory(), () -> false));
    }

    private Path getWorkerDirectory() {
        return directory.resolve("worker");
    }

    private Path getBuildDirectory() throws IOException {
        return Files.createDirectories(directory.resolve("build"));
    }

    private boolean hasOutput(String name) {
        return List.of(getWorkerDirectory().toFile().list()).stream()
                .anyMatch(output -> Files.exists(getWorkerDirectory().resolve(output, name)));
    }

    private void waitUntilOutputsAreDeleted() {
        waitUntil(
                "the outputs are deleted",
                () -> Directories.listChildren(getWorkerDirectory()).isEmpty());
    }

    private static String readPolicy(Path thread) throws IOException {
        String status = Files.readString(thread.resolve("stat"));
        return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[38];
    }
}

package io.quorate.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;

/**
 * Fails the build when no test of any engine starts or finishes within the timeout, after printing the threads of this
 * JVM and of the JVMs that it has started. It exits, because an interrupt ends neither a socket read nor a native call.
 */
public final class TimeoutWatchdog implements TestExecutionListener {
    static final String TIMEOUT_PROPERTY = "quorate.test.timeout.seconds";

    private static final long DEFAULT_TIMEOUT_SECONDS = 900;
    private static final Duration DUMP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);

    private volatile String lastEvent = "";
    private volatile long lastEventNanos;
    private Thread thread;

    @Override
    public void testPlanExecutionStarted(TestPlan plan) {
        recordEvent("the start of the test plan");
        thread = Thread.ofPlatform().name("test-timeout").daemon().start(this::waitForTimeout);
    }

    @Override
    public void testPlanExecutionFinished(TestPlan plan) {
        thread.interrupt();
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        recordEvent("the start of " + test.getUniqueId());
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        recordEvent("the end of " + test.getUniqueId());
    }

    private void recordEvent(String description) {
        lastEvent = description;
        lastEventNanos = System.nanoTime();
    }

    private void waitForTimeout() {
        Duration timeout = Duration.ofSeconds(Long.getLong(TIMEOUT_PROPERTY, DEFAULT_TIMEOUT_SECONDS));
        try {
            while (System.nanoTime() - lastEventNanos < timeout.toNanos()) {
                Thread.sleep(Duration.ofSeconds(1));
            }
        } catch (InterruptedException _) {
            return;
        }
        System.err.printf("Timeout: %s=%d elapsed after %s%n", TIMEOUT_PROPERTY, timeout.toSeconds(), lastEvent);
        Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().descendants())
                .filter(process -> process.info().command().orElse("").endsWith("/java"))
                .toList()
                .forEach(process -> System.err.printf(
                        "--- threads of %s%n%s%n", process.info().commandLine().orElse(""), dumpThreads(process)));
        ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        CompletableFuture.delayedExecutor(EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .execute(() -> Runtime.getRuntime().halt(1));
        Runtime.getRuntime().exit(1);
    }

    private static String dumpThreads(ProcessHandle process) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            // This JVM cannot drain a pipe while it is stopped for its own dump.
            Path output = Files.createTempFile("quorate-threads-", ".txt");
            output.toFile().deleteOnExit();
            Process dump = new ProcessBuilder(jcmd, Long.toString(process.pid()), "Thread.print", "-l")
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            // A paused process never answers.
            CompletableFuture.delayedExecutor(DUMP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .execute(dump::destroyForcibly);
            dump.onExit().join();
            return new String(Files.readAllBytes(output), UTF_8);
        } catch (IOException e) {
            return "cannot dump the threads of pid " + process.pid() + ": " + e;
        }
    }
}

package io.quorate.cli.bench;

import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.Report;
import io.quorate.workload.Timing;
import io.quorate.workload.group.TemporaryGroup;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that runs a workload and prints its report. The exit code is 1 if any of the report's checks failed. */
abstract class WorkloadCommand extends ClusterCommand {
    private static final int MIN_CARRIER_THREAD_COUNT = 4;
    private static final int CORES_PER_CARRIER_THREAD = 4;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seeds the data, the load and the faults (default: random).")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where a temporary group's directory is created (default: ${DEFAULT-VALUE}).")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--log-dir",
            paramLabel = "DIR",
            description = "Keep the logs of a temporary group in this directory.")
    private @Nullable Path logDirectory;

    private final long startNanos = Timing.getNanos();

    abstract Report runWorkload();

    static int requireAtLeast(String option, int value, int minimum) {
        if (value < minimum) {
            throw OperationException.ofInvalidInput("%s is %d, expected at least %d".formatted(option, value, minimum));
        }
        return value;
    }

    @Override
    protected final void runCommand() throws InterruptedException, ExecutionException {
        limitCarrierThreads();
        FutureTask<Report> task = new FutureTask<>(this::runWorkload);
        Thread.ofPlatform().name("workload").daemon().start(task);
        Deadline deadline = startOptionalDeadline();
        try {
            Report report = task.get(deadline.getRemaining().toNanos(), TimeUnit.NANOSECONDS);
            printResult(report, report.formatText());
            if (!report.valid()) {
                setFailure(OperationException.Kind.FAILED);
            }
        } catch (TimeoutException e) {
            task.cancel(true);
            throw OperationException.ofFailure("the run did not finish within --timeout=%ds"
                    .formatted(deadline.timeout().toSeconds()));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof OperationException failure) {
                throw failure;
            }
            throw e;
        }
    }

    final void logProgress(String line) {
        printDiagnostic("[%6.1f s] %s".formatted(Timing.toSeconds(Timing.getNanos() - startNanos), line));
    }

    final TemporaryGroup startTemporaryGroup(
            MemoryProfile memoryProfile, boolean throughRouter, boolean withCoordinator) {
        logProgress("starting five nodes");
        TemporaryGroup group = TemporaryGroup.startGroup(new TemporaryGroup.Options(
                parentDirectory,
                memoryProfile,
                throughRouter,
                withCoordinator,
                LaunchOptions.forTemporaryCluster(),
                logDirectory));
        logProgress("the group is writable; to watch it: quorate status --watch --cluster "
                + group.getCluster().getConfig().file());
        return group;
    }

    /** Idle carrier threads search for work, which takes CPU from the nodes on the same machine. */
    private void limitCarrierThreads() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (System.getProperty("jdk.virtualThreadScheduler.parallelism") == null
                && coreCount > 2 * MIN_CARRIER_THREAD_COUNT) {
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
                    .setParallelism(Math.max(MIN_CARRIER_THREAD_COUNT, coreCount / CORES_PER_CARRIER_THREAD));
        }
    }
}

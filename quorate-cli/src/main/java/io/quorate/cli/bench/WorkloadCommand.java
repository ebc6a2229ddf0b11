package io.quorate.cli.bench;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.Report;
import io.quorate.workload.Timing;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that runs a workload and prints its report. The exit code is 1 if any of the report's checks failed. */
abstract class WorkloadCommand extends ClusterCommand {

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

    @Override
    protected final void runCommand() throws InterruptedException, ExecutionException {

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

    final GroupConfig selectGroup(@Nullable String groupName) {
        return groupName == null
                ? getCluster().groups().getFirst()
                : getCluster().getGroup(groupName);
    }

    /** Returns group {@code groupName} of {@code --cluster}, by default the first, or null without that option. */
    final @Nullable RunningGroup findRunningGroup(@Nullable String groupName, boolean throughRouter) {
        if (!hasClusterFile() && groupName == null) {
            return null;
        }
        GroupConfig group = selectGroup(groupName);
        logProgress("using the running group %s of %s"
                .formatted(group.name(), getCluster().file()));
        return new RunningGroup(getCluster(), group, getClient(), throughRouter);
    }
}

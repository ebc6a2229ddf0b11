package io.quorate.cli.bench;

import io.quorate.base.ByteSize;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.Report;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.bench.BenchSettings;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that runs a workload and prints its report. The exit code is 1 if any of the report's checks failed. */
abstract class WorkloadCommand extends ClusterCommand {

    /** The time that a command gets after its {@code --timeout} to stop the load and compute a partial report. */
    private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(2);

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

    private Deadline reportDeadline = BenchSettings.NO_DEADLINE;

    abstract Report runWorkload();

    /** Returns whether the workload ends by itself, with a partial report, at {@link #getReportDeadline}. */
    boolean reportsAtTimeout() {
        return false;
    }

    final Deadline getReportDeadline() {
        return reportDeadline;
    }

    /** Returns whether table files are kept out of the page cache. */
    boolean isCold() {
        return false;
    }

    final Path getParentDirectory() {
        return parentDirectory;
    }

    @Override
    protected final void runCommand() {
        Deadline deadline = startOptionalDeadline();
        Duration timeout = deadline.timeout();
        if (reportsAtTimeout()) {
            reportDeadline = deadline;
            deadline = Deadline.after(timeout.plus(REPORT_TIMEOUT));
        }
        Report report = Tasks.callBeforeDeadline("workload", deadline, this::runWorkload)
                .orElseThrow(() -> OperationException.ofFailure(
                        "the run did not finish within --timeout=%ds".formatted(timeout.toSeconds())));
        printResult(report, report.formatText());
        if (!report.valid()) {
            setFailure(OperationException.Kind.FAILED);
        }
    }

    final void logProgress(String line) {
        printDiagnostic("[%6.1f s] %s".formatted(Timing.toSeconds(Timing.getNanos() - startNanos), line));
    }

    final TemporaryGroup startTemporaryGroup(
            MemoryProfile memoryProfile, boolean throughRouter, boolean withCoordinator) {
        return startTemporaryGroup(memoryProfile, null, null, throughRouter, withCoordinator);
    }

    final TemporaryGroup startTemporaryGroup(
            MemoryProfile memoryProfile,
            @Nullable ByteSize nodeMemory,
            @Nullable Path launcher,
            boolean throughRouter,
            boolean withCoordinator) {
        logProgress("starting five nodes");
        TemporaryGroup group = TemporaryGroup.startGroup(new TemporaryGroup.Options(
                parentDirectory,
                memoryProfile,
                nodeMemory,
                throughRouter,
                withCoordinator,
                LaunchOptions.forTemporaryCluster().withLauncher(launcher).withExtraJvmOptions(listJvmOptions()),
                logDirectory));
        logProgress("the group is writable; to watch it: quorate status --watch --cluster "
                + group.getCluster().getConfig().file());
        return group;
    }

    /** Returns additional options for the processes of a temporary group. */
    List<String> listJvmOptions() {
        return List.of();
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

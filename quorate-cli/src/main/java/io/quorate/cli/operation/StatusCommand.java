package io.quorate.cli.operation;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.cli.common.ClusterCommand;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.ClusterView;
import io.quorate.cluster.status.ClusterReport;
import io.quorate.cluster.status.CoordinatorStatus;
import io.quorate.cluster.status.GroupReport;
import io.quorate.cluster.status.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate status}. */
@Command(name = "status", description = "Show the nodes of every group, or of one.")
public final class StatusCommand extends ClusterCommand {
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_DIRECT_GROUP_COUNT = 50;
    private static final String CLEAR_SCREEN = "\u001b[H\u001b[2J";

    record Result(
            List<GroupReport> groups,
            List<RouterConfig> routers,
            List<CoordinatorConfig> coordinators,
            List<Problem> problems) {}

    @Parameters(
            arity = "0..1",
            paramLabel = "GROUP",
            description = "One or more groups, comma-separated (default: all).")
    private @Nullable String groupNames;

    @Option(names = "--watch", description = "Repeat every second, until --timeout or Ctrl-C.")
    private boolean watch;

    @Option(
            names = "--problems",
            description =
                    "Show only the problems, with the commands that resolve them. Exits with 1 if one is critical.")
    private boolean problemsOnly;

    @Option(
            names = "--direct",
            description = "Ask the nodes from this host. By default a coordinator asks them if there are more than "
                    + MAX_DIRECT_GROUP_COUNT + " groups.")
    private boolean direct;

    @Override
    protected void runCommand() {
        Deadline deadline = startOptionalDeadline();
        ClusterReport report = printStatus();
        while (watch && !deadline.isExpired()) {
            deadline.sleepAtMost(WATCH_INTERVAL);
            report = printStatus();
        }
        if (problemsOnly
                && report.problems().stream().anyMatch(problem -> problem.severity() == Problem.Severity.CRITICAL)) {
            setFailure(OperationException.Kind.FAILED);
        }
    }

    private ClusterReport printStatus() {
        ClusterReport report = readReport(selectGroups(groupNames));
        if (watch && isTerminal() && !isJsonFormat()) {
            getOut().print(CLEAR_SCREEN);
        }
        printResult(
                new Result(report.groups(), getCluster().routers(), getCluster().coordinators(), report.problems()),
                problemsOnly ? formatProblemSummary(report) : formatGroups(report));
        return report;
    }

    private ClusterReport readReport(List<GroupConfig> groups) {
        Optional<ClusterReport> report = direct || groups.size() <= MAX_DIRECT_GROUP_COUNT
                ? Optional.empty()
                : CoordinatorStatus.findReport(
                        getClient().getAdminClient(), getCluster().coordinators(), groups);
        return report.orElseGet(() -> readFromNodes(groups));
    }

    private ClusterReport readFromNodes(List<GroupConfig> groups) {
        ClusterView view = getClient().readCluster(getCluster(), groups, ClusterClient.STATUS_TIMEOUT);
        return ClusterReport.fromView(view)
                .addRolloutProblems(CoordinatorStatus.listRolloutProblems(
                        getClient().getAdminClient(),
                        getCluster().coordinators().stream()
                                .filter(view::isReachable)
                                .toList()));
    }

    private static String formatGroups(ClusterReport report) {
        String groups = report.groups().stream()
                .map(group -> GroupTable.formatGroup(group) + GroupTable.formatProblems(group.problems()))
                .collect(Collectors.joining("\n"));
        return groups
                + GroupTable.formatProblems(report.problems().stream()
                        .filter(problem -> problem.group() == null)
                        .toList());
    }

    private static String formatProblemSummary(ClusterReport report) {
        List<GroupReport> groups = report.groups();
        return GroupTable.formatProblems(report.problems())
                + "%s writable_groups=%d/%d reachable_nodes=%d/%d"
                        .formatted(
                                report.problems().isEmpty()
                                        ? "no problems:"
                                        : "problems=" + report.problems().size(),
                                groups.stream()
                                        .filter(GroupReport::acceptsWrites)
                                        .count(),
                                groups.size(),
                                report.countReachableNodes(),
                                report.countNodes());
    }
}

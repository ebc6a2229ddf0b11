package io.quorate.cli.operation;

import io.quorate.cli.ClusterCommand;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.RouterConfig;
import io.quorate.cluster.status.GroupReport;
import io.quorate.cluster.status.Problem;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code quorate status}. */
@Command(name = "status", description = "Show the nodes of every group, or of one.")
public final class StatusCommand extends ClusterCommand {
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\u001b[H\u001b[2J";

    record Result(
            List<GroupReport> groups,
            List<RouterConfig> routers,
            List<CoordinatorConfig> coordinators,
            List<Problem> problems) {}

    @Parameters(arity = "0..1", paramLabel = "GROUP")
    private @Nullable String groupNames;

    @Option(names = "--watch", description = "Repeat every second, until --timeout or Ctrl-C.")
    private boolean watch;

    @Option(names = "--problems", description = "Show only the problems, with the commands that resolve them.")
    private boolean problemsOnly;

    @Override
    protected void runCommand() {
        Deadline deadline = startOptionalDeadline();
        printStatus();
        while (watch && !deadline.isExpired()) {
            deadline.sleepAtMost(WATCH_INTERVAL);
            printStatus();
        }
    }

    private void printStatus() {
        List<GroupReport> groups = getClient().readGroups(selectGroups(groupNames)).stream()
                .map(GroupReport::fromView)
                .toList();
        List<Problem> problems = groups.stream()
                .flatMap(group -> group.problems().stream())
                .sorted(Comparator.comparing(Problem::severity))
                .toList();
        if (watch && isTerminal() && !isJsonFormat()) {
            getOut().print(CLEAR_SCREEN);
        }
        printResult(
                new Result(groups, getCluster().routers(), getCluster().coordinators(), problems),
                problemsOnly ? formatProblemSummary(groups) : formatGroups(groups));
    }

    private static String formatGroups(List<GroupReport> groups) {
        return groups.stream()
                .map(group -> GroupTable.formatGroup(group) + GroupTable.formatProblems(group.problems()))
                .collect(Collectors.joining("\n"));
    }

    private static String formatProblemSummary(List<GroupReport> groups) {
        List<String> sections = groups.stream()
                .filter(group -> !group.problems().isEmpty())
                .sorted(Comparator.comparing(
                        group -> group.problems().getFirst().severity()))
                .map(group -> "group=%s reachable=%d/%d failures_tolerated=%d\n%s\n"
                        .formatted(
                                group.name(),
                                group.reachableCount(),
                                group.nodes().size(),
                                group.failuresTolerated(),
                                GroupTable.formatProblems(group.problems())))
                .toList();
        return sections.isEmpty()
                ? "no problems"
                : String.join("", sections) + "%d of %d groups have problems".formatted(sections.size(), groups.size());
    }
}

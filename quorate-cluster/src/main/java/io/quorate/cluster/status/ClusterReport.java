package io.quorate.cluster.status;

import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.ClusterView;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The diagnosis of a cluster.
 *
 * @param problems worst first. An unreachable zone or host is one problem here; each group still lists its own.
 */
public record ClusterReport(List<GroupReport> groups, List<Problem> problems) {
    public static ClusterReport fromView(ClusterView view) {
        List<GroupReport> groups =
                view.groups().stream().map(GroupReport::fromView).toList();
        List<Outage> outages = Outage.findOutages(view.groups());
        Stream<Problem> groupProblems = groups.stream()
                .sorted(Comparator.comparing(group -> group.primary() != null))
                .flatMap(group -> group.problems().stream())
                .filter(problem -> outages.stream().noneMatch(outage -> outage.covers(problem)));
        List<Problem> problems = Stream.of(
                        outages.stream().map(Outage::toProblem),
                        view.unreachableProcesses().stream().map(ClusterReport::describeProcess),
                        groupProblems)
                .flatMap(stream -> stream)
                .sorted(Comparator.comparing(Problem::severity))
                .toList();
        return new ClusterReport(groups, problems);
    }

    /** Adds {@code rolloutProblems}, each of which replaces the problems of single groups whose command it subsumes. */
    public ClusterReport addRolloutProblems(List<Problem> rolloutProblems) {
        Stream<Problem> others = problems.stream()
                .filter(problem -> rolloutProblems.stream()
                        .noneMatch(rollout ->
                                String.valueOf(problem.command()).startsWith(rollout.command() + " --groups ")));
        return new ClusterReport(
                groups,
                Stream.concat(rolloutProblems.stream(), others)
                        .sorted(Comparator.comparing(Problem::severity))
                        .toList());
    }

    public int countNodes() {
        return groups.stream().mapToInt(group -> group.nodes().size()).sum();
    }

    public int countReachableNodes() {
        return groups.stream().mapToInt(GroupReport::reachableCount).sum();
    }

    private static Problem describeProcess(ClusterView.UnreachableProcess unreachable) {
        ProcessConfig process = unreachable.config();
        return new Problem(
                Problem.Severity.WARNING,
                process.getKind() + " " + process.id(),
                null,
                null,
                "unreachable at %s (%s); start it".formatted(process.httpAddress(), unreachable.error()),
                "quorate %s run %s".formatted(process.getKind(), process.id()));
    }
}

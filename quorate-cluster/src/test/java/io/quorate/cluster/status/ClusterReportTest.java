package io.quorate.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.Address;
import io.quorate.cluster.CoordinatorConfig;
import io.quorate.cluster.admin.ClusterView;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.NodeStatus.State;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterReportTest {
    @Test
    void reportsUnreachableZoneOnce() {
        List<Problem> problems = findProblems(
                new GroupViewBuilder("g1").setUnreachable(3, 4), new GroupViewBuilder("g2").setUnreachable(3, 4));

        assertThat(problems).extracting(Problem::subject).containsExactly("zone b");
        assertThat(problems.getFirst().severity()).isEqualTo(Problem.Severity.CRITICAL);
        assertThat(problems.getFirst().description()).contains("all 4 nodes", "2 of their 2 groups");
    }

    @Test
    void listsGroupWithoutMajorityDespiteZoneOutage() {
        List<Problem> problems = findProblems(
                new GroupViewBuilder("g1").setUnreachable(3, 4),
                new GroupViewBuilder("g2").setUnreachable(3, 4, 5).setState(State.NO_PRIMARY, 1, 2));

        assertThat(problems).extracting(Problem::subject).containsExactly("zone b", "g2", "n5");
    }

    @Test
    void reportsUnreachableHostAsWarning() {
        List<Problem> problems = findProblems(
                new GroupViewBuilder("g1").setUnreachable(2), new GroupViewBuilder("g2").setUnreachable(2));

        assertThat(problems).extracting(Problem::subject).containsExactly("host host2");
        assertThat(problems.getFirst().severity()).isEqualTo(Problem.Severity.WARNING);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void namesNodeThatKeepsGroupAtEarlierVersion(int outdatedNumber) {
        GroupViewBuilder group = new GroupViewBuilder("g1").setVersions(2, 3, 1, 2, 3, 4, 5);

        assertThat(findProblems(group.setVersions(2, 2, outdatedNumber)))
                .extracting(Problem::description)
                .containsExactly(
                        "the upgrade is unfinished: start the new release on nodes=[n%d]".formatted(outdatedNumber));
        assertThat(findProblems(group.setVersions(2, 2, 1, 2, 3, 4, 5))).isEmpty();
    }

    @Test
    void listsEachUnreachableNodeOfSingleGroup() {
        assertThat(findProblems(new GroupViewBuilder("g1").setUnreachable(3, 4)))
                .extracting(Problem::subject)
                .containsExactly("g1", "n3", "n4");
    }

    @Test
    void namesCommandThatStartsUnreachableCoordinator() {
        var coordinator = new ClusterView.UnreachableProcess(
                new CoordinatorConfig("c1", Address.ofLoopback(1)), "connection refused");

        assertThat(ClusterReport.fromView(new ClusterView(List.of(), List.of(coordinator)))
                        .problems())
                .extracting(Problem::command)
                .containsExactly("quorate coordinator run c1");
    }

    private static List<Problem> findProblems(GroupViewBuilder... groups) {
        return ClusterReport.fromView(new ClusterView(
                        Stream.of(groups).map(GroupViewBuilder::build).toList(), List.of()))
                .problems();
    }
}

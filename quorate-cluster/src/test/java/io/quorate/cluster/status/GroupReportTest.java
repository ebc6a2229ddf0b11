package io.quorate.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.GroupView;
import io.quorate.cluster.admin.GroupViewBuilder;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.NodeStatus.DataState;
import io.quorate.cluster.admin.NodeStatus.State;
import io.quorate.cluster.admin.NodeStatus.Trust;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class GroupReportTest {
    private final GroupViewBuilder group = new GroupViewBuilder("g1");

    private GroupReport buildReport() {
        return GroupReport.fromView(group.build());
    }

    @Test
    void reportsHealthyGroupWithoutProblems() {
        assertThat(buildReport().problems()).isEmpty();
        assertThat(buildReport().acceptsWrites()).isTrue();
        assertThat(buildReport().failuresTolerated()).isEqualTo(2);
    }

    @Test
    void explainsWhyRecoveredGroupRefusesWrites() {
        group.setPending(2, 3, 4, 5).setFormerData(3).setUnreachable(4, 5);

        assertThat(buildReport().acceptsWrites()).isFalse();
        assertThat(buildReport().problems().getFirst().severity()).isEqualTo(Problem.Severity.CRITICAL);
        assertThat(buildReport().problems())
                .map(Problem::description)
                .anyMatch(text -> text.contains("writes are refused until 3 of the 5 members hold the data"))
                .anyMatch(text -> text.contains("move its data directory away"))
                .noneMatch(text -> text.contains("has no vote") || text.contains("check the network"));
    }

    @Test
    void advisesRecoveryFromNewestTablesIfEveryLogEndsBeforeThem() {
        group.setState(State.NO_PRIMARY, 1, 2, 3, 4, 5).setAppliedIndex(15, 2).setAppliedIndex(20, 4);

        assertThat(buildReport().problems().getFirst().description())
                .contains("the logs were rolled back", "quorate group recover g1 --from n4");
    }

    private String adviseForSurvivors4And5() {
        group.setUnreachable(1, 2, 3).setState(State.NO_PRIMARY, 4, 5);
        return buildReport().problems().getFirst().description();
    }

    @Test
    void advisesRecoveryFromLongestLogDespiteLaterPromise() {
        group.setLog(5, 12, new DataState(1, 0, false), 4).setLog(1, 159, new DataState(1, 0, false), 5);
        assertThat(adviseForSurvivors4And5()).contains("--from n5");

        group.setLog(5, 12, null, 4);
        assertThat(adviseForSurvivors4And5()).contains("--from n5");
    }

    @Test
    void advisesRecoveryFromLaterEpochDespiteLongerTail() {
        group.setLog(2, 150, new DataState(1, 0, false), 4).setLog(2, 20, new DataState(2, 0, false), 5);

        assertThat(adviseForSurvivors4And5()).contains("--from n5");
    }

    @Test
    void advisesRecoveryFromLaterEpochBesideNodeWithoutDataState() {
        group.setAppliedIndex(44, 5);
        for (DataState deposedState : new DataState[] {new DataState(1, 0, false), null}) {
            group.setLog(1, 117, deposedState, 4).setLog(2, 44, null, 5);
            assertThat(adviseForSurvivors4And5()).contains("--from n5", "n5] run an earlier release");
        }

        group.setAppliedIndex(10, 5).setLog(1, 117, null, 4).setLog(2, 44, new DataState(2, 0, false), 5);
        assertThat(adviseForSurvivors4And5()).contains("--from n5", "nodes=[n4] run an earlier release");

        group.setLog(1, 117, new DataState(1, 0, false), 4);
        assertThat(adviseForSurvivors4And5()).contains("--from n5").doesNotContain("earlier release");
    }

    @Test
    void advisesRecoveryFromStaleNodeWithMostDataUnlessItAwaitsSnapshot() {
        group.setLog(1, 20, new DataState(1, 0, false), 4)
                .setLog(1, 150, new DataState(1, 0, false), 5)
                .setTrust(Trust.STALE, 5);
        assertThat(adviseForSurvivors4And5()).contains("--from n5");

        group.setLog(1, 150, new DataState(1, 0, true), 5).setTrust(Trust.VERIFIED, 5);
        assertThat(adviseForSurvivors4And5()).contains("--from n4");
    }

    @Test
    void advisesRecoveryFromTablesOfLaterEpochThanEveryLog() {
        group.setState(State.NO_PRIMARY, 1, 2, 3, 4, 5)
                .setLog(1, 150, new DataState(1, 0, false), 1)
                .setLog(1, 10, new DataState(1, 2, false), 2, 3, 4, 5)
                .setAppliedIndex(15, 2, 3, 5)
                .setAppliedIndex(20, 4);

        assertThat(buildReport().problems().getFirst().description())
                .contains("the logs were rolled back", "quorate group recover g1 --from n4");
    }

    @Test
    void advisesNoCreationOfGroupWhoseNodesHaveSetTablesAside() {
        group.setState(State.EMPTY, 1, 2, 3, 4, 5).setAlert("started without the log of its tables", 2);

        assertThat(buildReport().problems()).isNotEmpty().allMatch(problem -> problem.command() == null);
    }

    @Test
    void excludesNodeWithStalledLogFromFailureToleranceAndAvailability() {
        group.setLogStalled(2);

        assertThat(buildReport().failuresTolerated()).isEqualTo(1);
        assertThat(buildReport().problems().getFirst().description()).contains("fsync");
        assertThat(group.build().nodes())
                .filteredOn(GroupView.NodeView::isAvailable)
                .hasSize(4);
    }

    @Test
    void excludesNodeWithStalledTablesFromAvailability() {
        group.setTablesStalled(2);

        assertThat(group.build().nodes())
                .filteredOn(GroupView.NodeView::isAvailable)
                .map(GroupView.NodeView::id)
                .hasSize(4)
                .noneMatch(id -> id.endsWith("n2"));
    }

    @Test
    void writesUnknownValuesAsNull() {
        group.setUnreachable(5);

        JsonNode node = Json.MAPPER.valueToTree(buildReport()).at("/nodes/4");

        assertThat(node.get("state").asString()).isEqualTo("unreachable");
        assertThat(node.get("role").asString()).isEqualTo("replica");
        assertThat(node.get("sql_address").asString()).isEqualTo("host5:1");
        assertThat(List.of("log_index", "applied_index", "schema_version"))
                .allMatch(field -> node.get(field).isNull());
    }

    @Test
    void reportsLagInSecondsAndExhaustedFailureTolerance() {
        group.setUnreachable(4, 5).setState(State.LAGGING, 2);

        List<Problem> problems = buildReport().problems();

        assertThat(problems.getFirst().severity()).isEqualTo(Problem.Severity.CRITICAL);
        assertThat(problems.getFirst().description()).contains("failures_tolerated=0");
        assertThat(problems.get(1).description()).contains("apply_lag=2.5s");
    }

    @Test
    void offersTrustDiskWhenBareMajorityIncludesRebootedNode() {
        group.setUnreachable(4, 5).setState(State.NO_PRIMARY, 1, 2, 3).setTrust(Trust.UNVERIFIED, 3);

        assertThat(buildReport().problems().getFirst().command()).isEqualTo("quorate node trust-disk n3");
    }

    @Test
    void offersNoTrustDiskWhenItWouldNotRestoreMajority() {
        group.setUnreachable(4, 5)
                .setState(State.NO_PRIMARY, 1, 2, 3)
                .setTrust(Trust.UNVERIFIED, 3)
                .setTrust(Trust.STALE, 2);

        assertThat(buildReport().problems().getFirst().description()).contains("nodes_with_intact_disks=2");
        assertThat(buildReport().problems().getFirst().command()).isNull();
    }

    @Test
    void mentionsRecoveryWithoutMakingItTheCommand() {
        group.setUnreachable(1, 2, 3).setState(State.NO_PRIMARY, 4, 5);

        assertThat(buildReport().problems().getFirst().description())
                .contains("no majority", "quorate group recover g1 --from n4");
        assertThat(buildReport().problems().getFirst().command()).isNull();
    }

    @Test
    void namesCommandThatAddsMissingMembersAfterRecovery() {
        GroupView recovered = new GroupView(
                "g1",
                new GroupViewBuilder("g1").build().nodes().subList(0, 1),
                List.of("n2", "n3"),
                List.of(),
                null,
                List.of());

        assertThat(GroupReport.fromView(recovered).problems())
                .extracting(Problem::command)
                .containsExactly("quorate node add n2 n3");
    }

    @Test
    void advisesNoEmptyNodesIfEveryMemberIsStale() {
        group.setState(State.NO_PRIMARY, 1).setTrust(Trust.STALE, 1);
        GroupView retired = new GroupView(
                "g1", group.build().nodes().subList(0, 1), List.of("n2", "n3"), List.of(), null, List.of());

        assertThat(GroupReport.fromView(retired).problems())
                .extracting(Problem::description)
                .noneMatch(description -> description.contains("empty") || description.contains("moved away"));
    }

    @Test
    void warnsOfZoneWithHalfOfTheVoters() {
        GroupView twoZones =
                new GroupView("g1", new GroupViewBuilder("g1").build().nodes().subList(0, 4));

        assertThat(GroupReport.fromView(twoZones).problems())
                .extracting(Problem::description)
                .containsExactly("zone a holds 2 of 4 nodes, so its loss would leave no majority");
    }

    @Test
    void namesTheNodesWithoutTablesUnlessAMajorityHasTables() {
        group.setState(State.NO_PRIMARY, 1, 2, 3, 4, 5).setTablesLost(1, 2);
        assertThat(buildReport().problems().getFirst().command()).isEqualTo("quorate failover g1");

        group.setTablesLost(3);
        assertThat(buildReport().problems().getFirst().description())
                .contains("nodes=[n1, n2, n3] have no tables", "stop the nodes", "group recover g1 --from n4");
        assertThat(buildReport().problems().getFirst().command()).isNull();

        group.setTablesLost(4, 5);
        assertThat(buildReport().problems().getFirst().description()).endsWith("restore a backup");
    }

    @Test
    void advisesNoFailoverWithFullDisks() {
        group.setState(State.NO_PRIMARY, 1, 2, 3, 4, 5).setDiskFreeBytes(0);

        assertThat(buildReport().problems().getFirst().description()).contains("no disk space");
        assertThat(buildReport().problems()).allMatch(problem -> problem.command() == null);
    }
}

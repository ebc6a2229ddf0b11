package io.quorate.node.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.check.CheckApi;
import io.quorate.cluster.admin.check.Finding;
import io.quorate.cluster.admin.check.ScanPosition;
import io.quorate.node.check.RepairArbiter.Request;
import io.quorate.node.check.RepairArbiter.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Five arbiters that call each other directly. */
class RepairArbiterTest {
    private static final Set<String> MEMBERS = Set.of("n1", "n2", "n3", "n4", "n5");
    private static final ScanPosition POSITION = new ScanPosition(7, 3, "", 0, Set.of(), false);

    private final Map<String, TestNode> nodes = MEMBERS.stream().collect(Collectors.toMap(name -> name, TestNode::new));
    private final Set<String> repairingNodes = new TreeSet<>();
    private CheckState state = new CheckState(PassProgress.INITIAL, new OpenFindings(List.of()), null);
    private String primary = "n1";
    private long nowNanos;
    private boolean isSnapshotWithheld;

    @Test
    void grantsTheLeaseToAnotherNodeOnlyAfterItsHolderStopsRenewing() {
        long durationNanos = RepairArbiter.LEASE_DURATION.toNanos();
        assertThat(requestLeaseAt("n4", 0)).isTrue();
        assertThat(requestLeaseAt("n4", durationNanos - 1)).isTrue();
        assertThat(requestLeaseAt("n5", durationNanos + 1)).isFalse();
        assertThat(requestLeaseAt("n5", 2 * durationNanos)).isTrue();
    }

    @Test
    void startsNoSecondRepairWithTheLeaseOfANewPrimary() {
        tryStartRepair("n4", RepairArbiter.NO_DIFFERENCE);
        primary = "n2";

        tryStartRepair("n5", RepairArbiter.NO_DIFFERENCE);
        assertThat(repairingNodes).containsExactly("n4");

        repairingNodes.clear();
        tryStartRepair("n5", RepairArbiter.NO_DIFFERENCE);
        assertThat(repairingNodes).containsExactly("n5");
    }

    @Test
    void startsNoSecondRepairWhileTheFirstIsStarting() {
        nodes.get("n4").arbiter.tryStartRepair(RepairArbiter.NO_DIFFERENCE, () -> {}, _ -> {
            primary = "n2";
            tryStartRepair("n5", RepairArbiter.NO_DIFFERENCE);
            repairingNodes.add("n4");
        });

        assertThat(repairingNodes).containsExactly("n4");
    }

    @Test
    void repairsADivergentNodeOnlyAfterAWholeLaterPassThatComparedIt() {
        runStep(49, MEMBERS, List.of());
        tryStartRepair("n5", 50);
        runStep(50, MEMBERS, List.of(POSITION));
        tryStartRepair("n5", 50);
        runStep(50, Set.of("n1", "n2", "n3", "n4"), List.of());
        tryStartRepair("n5", 50);
        assertThat(repairingNodes).isEmpty();
        assertThat(nodes.get(primary).arbiter.listPassRequests()).isEqualTo(Map.of("n5", 50L));

        runStep(50, MEMBERS, List.of());
        tryStartRepair("n5", 50);
        assertThat(repairingNodes).containsExactly("n5");
    }

    @Test
    void withholdsTheRepairOfANodeWithExtraRows() {
        runStep(50, MEMBERS, List.of());
        state = state.withFindings(new OpenFindings(
                List.of(new Finding(Finding.Kind.EXTRA_ROWS, List.of("n5"), 7, 3, "shop.items", "PRIMARY", 51))));

        tryStartRepair("n5", 50);
        tryStartRepair("n4", 50);

        assertThat(repairingNodes).containsExactly("n4");
    }

    @Test
    void rejectsAPassThatFoundExtraRowsAfterTheirFindingHasEnded() {
        Finding finding = new Finding(Finding.Kind.EXTRA_ROWS, List.of("n5"), 7, 3, "shop.items", "PRIMARY", 51);
        state = state.withProgress(state.progress()
                .startPass(new CheckApi.Plan(List.of(POSITION)), 50, MEMBERS)
                .recordStep(new CheckApi.StepResult(
                        51,
                        List.of(),
                        List.of(new CheckApi.RangeResult(1, MEMBERS, Set.of("n1", "n2", "n3", "n4"), List.of(finding))),
                        false)));

        tryStartRepair("n5", 50);

        assertThat(repairingNodes).isEmpty();
    }

    @Test
    void repairsANodeThatNoPassCanCompareOnlyAfterAnOperatorHasChosenACopy() {
        isSnapshotWithheld = true;
        tryStartRepair("n5", 50);
        assertThat(repairingNodes).isEmpty();
        assertThat(nodes.get(primary).arbiter.listPassRequests()).isEmpty();

        state = state.withReference(new CheckState.Reference("n2", 60, Set.of("n4")));
        tryStartRepair("n5", 50);
        assertThat(repairingNodes).isEmpty();

        state = state.withReference(new CheckState.Reference("n2", 70, Set.of("n5")));
        assertThat(nodes.get("n5").arbiter.requestLease(50).map(Response::source))
                .contains("n2");
    }

    private void runStep(long startIndex, Set<String> comparedNodes, List<ScanPosition> remaining) {
        state = state.withProgress(state.progress()
                .startPass(new CheckApi.Plan(List.of(POSITION)), startIndex, MEMBERS)
                .recordStep(new CheckApi.StepResult(
                        startIndex + 1,
                        remaining,
                        List.of(new CheckApi.RangeResult(1, comparedNodes, comparedNodes, List.of())),
                        false)));
    }

    private boolean requestLeaseAt(String node, long nanos) {
        nowNanos = nanos;
        return nodes.get(node).arbiter.requestLease(RepairArbiter.NO_DIFFERENCE).isPresent();
    }

    private void tryStartRepair(String node, long differenceIndex) {
        nodes.get(node).arbiter.tryStartRepair(differenceIndex, () -> {}, _ -> repairingNodes.add(node));
    }

    private final class TestNode implements RepairArbiter.Host {
        private final String name;
        private final RepairArbiter arbiter = new RepairArbiter(this);

        TestNode(String name) {
            this.name = name;
        }

        @Override
        public String getNodeName() {
            return name;
        }

        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public boolean isDamaged() {
            return false;
        }

        @Override
        public @Nullable String findPromotionObstacle() {
            return null;
        }

        @Override
        public boolean isOutOfService() {
            return false;
        }

        @Override
        public boolean isRepairRunning() {
            return repairingNodes.contains(name);
        }

        @Override
        public boolean isSnapshotWithheld() {
            return isSnapshotWithheld;
        }

        @Override
        public CheckState readStateAsPrimary() {
            return name.equals(primary) ? state : null;
        }

        @Override
        public Optional<Response> callPrimary(Request request) {
            return Optional.of(nodes.get(primary).arbiter.answerRequest(name, request));
        }

        @Override
        public Map<String, Response> callMembers(Request request) {
            Map<String, Response> responses = new TreeMap<>();
            nodes.forEach((peer, node) -> responses.put(peer, node.arbiter.answerRequest(name, request)));
            return responses;
        }
    }
}

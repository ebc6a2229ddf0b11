package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.Controls;
import io.quorate.migration.Stage;
import io.quorate.migration.cutover.BuildOrder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BuildOrderScenarioTest extends GroupScenario {
    @Test
    void promotesTheReplicaWithTheMostAdvancedBuildInOneEpoch() {
        startMigration(20_000, 20_000, 20_000, 5000, 10_000);
        group.scheduler.runFor(3000);
        long epoch = n1.process.roleState.epoch();

        n1.crash();

        assertThat(measureMillis(() -> commitWrites(1))).isLessThan(50);
        assertThat(group.findPrimary()).isEqualTo(n4);
        assertThat(n4.process.roleState.epoch()).isEqualTo(epoch + 1);
    }

    @Test
    void promotesAReplicaWithTheWholeLogRatherThanAReadyOne() {
        startMigration(20_000, 20_000, 20_000, 100, 10_000);
        group.scheduler.runFor(3000);
        group.network.blockLink(n1, n4);
        commitWrites(1);
        waitForCatchUp(n2, n3, n5);

        n1.crash();

        assertThat(waitForPrimaryOtherThan(n1)).isEqualTo(n5);
    }

    @Test
    void waitsForASlowPrimaryAndASlowReplicaWithoutAPromotionByDefault() {
        int promotionCount = group.checker.getPromotionCount();
        startMigration(13_000, 10_000, 10_000, 10_000, 14_500);

        assertThat(measureMillis(this::waitForCutOver)).isBetween(14_500L, 15_000L);
        assertThat(getCompletedStage().leftOutNodes()).isEmpty();
        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);
    }

    @Test
    void waitsAtMostTwoSecondsForAnAwaitedReplicaThatDies() {
        startMigration(10_000, 10_000, 10_000, 10_000, 14_500);
        group.scheduler.runFor(10_500);

        n5.crash();

        assertThat(measureMillis(this::waitForCutOver)).isLessThan(2000);
        assertThat(getCompletedStage().leftOutNodes()).containsExactly("n5");
    }

    @ParameterizedTest
    @EnumSource(names = {"EARLY_SWITCHOVER", "REPLICAS_FIRST"})
    void switchesOverToTheFirstReadyReplica(BuildOrder order) {
        group.buildOrder = order;
        startMigration(25_000, 6000, 6000, 5000, 6000);

        group.scheduler.runFor(4900);
        assertThat(n1.build.remainingMillis() > 24_500).isEqualTo(order == BuildOrder.REPLICAS_FIRST);

        assertThat(measureMillis(this::waitForCutOver)).isLessThan(1600);
        assertThat(group.findPrimary()).isEqualTo(n4);
        group.waitUntil("the former primary's cut-over", () -> hasCutOver(n1));
    }

    @Test
    void keepsAPrimaryThatIsNearlyReady() {
        group.buildOrder = BuildOrder.EARLY_SWITCHOVER;
        startMigration(12_000, 10_000, 10_000, 10_000, 10_000);

        waitForCutOver();

        assertThat(group.findPrimary()).isEqualTo(n1);
    }

    @Test
    void buildsOnThePrimaryOnceTheReplicasAreNoMajority() {
        group.buildOrder = BuildOrder.REPLICAS_FIRST;
        startMigration(5000, 10_000, 10_000, 10_000, 10_000);
        n4.crash();
        group.scheduler.runFor(2000);
        assertThat(n1.build.remainingMillis()).isGreaterThan(4500);

        n5.crash();

        assertThat(measureMillis(this::waitForCutOver)).isLessThan(8500);
        assertThat(group.findPrimary()).isEqualTo(n1);
    }

    @Test
    void buildsOnThePrimaryIfEveryReadyReplicaRefusesTheRole() {
        group.buildOrder = BuildOrder.REPLICAS_FIRST;
        Stream.of(n2, n3, n4, n5).forEach(machine -> machine.refusesSwitchover = true);
        startMigration(5000, 3000, 3000, 3000, 3000);

        assertThat(measureMillis(this::waitForCutOver)).isLessThan(9000);
        assertThat(group.findPrimary()).isEqualTo(n1);
    }

    @Test
    void rollsBackIfThePrimaryCannotBuildAndEveryReadyReplicaRefusesTheRole() {
        Stream.of(n2, n3, n4, n5).forEach(machine -> machine.refusesSwitchover = true);
        startMigration(1000, 1000, 1000, 1000, 1000);
        group.scheduler.runFor(500);
        n1.build = new SimulatedBuild(n1.build.buildId(), 1000, true);
        group.scheduler.runFor(8000);

        assertThat(n1.process.store.getTables().layout().migrations().getFirst().stage())
                .isInstanceOf(Stage.RolledBack.class);
    }

    @Test
    void buildsOnThePrimaryThatMustConfirmAConflict() {
        group.buildOrder = BuildOrder.REPLICAS_FIRST;
        group.submitWrite(n1, WriteKind.ADD_CONFLICT);
        startMigration(3000, 3000, 3000, 3000, 3000);
        group.scheduler.runFor(7000);

        assertThat(n1.process.store.getTables().layout().migrations().getFirst().stage())
                .isInstanceOf(Stage.RolledBack.class);
    }

    private void waitForCutOver() {
        group.waitUntil("the cut-over", () -> group.findPrimary() != null && hasCutOver(group.findPrimary()));
    }

    private static boolean hasCutOver(Machine machine) {
        return machine.process.store.getTables().layout().version() > TableLayout.INITIAL.version();
    }

    private Stage.Completed getCompletedStage() {
        TableLayout layout = group.findPrimary().process.store.getTables().layout();
        return (Stage.Completed) layout.migrations().getFirst().stage();
    }

    private void startMigration(long... buildMillis) {
        group.machines.forEach(machine -> machine.buildMillis = buildMillis[machine.index]);
        n1.execute(process -> MigrationOperator.submitMigration(process, "m1", false, Controls.DEFAULT));
    }
}

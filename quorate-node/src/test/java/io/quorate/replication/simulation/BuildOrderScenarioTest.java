package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.Controls;
import org.junit.jupiter.api.Test;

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

    private void startMigration(long... buildMillis) {
        group.machines.forEach(machine -> machine.buildMillis = buildMillis[machine.index]);
        n1.execute(process -> MigrationOperator.submitMigration(process, "m1", false, Controls.DEFAULT));
    }
}

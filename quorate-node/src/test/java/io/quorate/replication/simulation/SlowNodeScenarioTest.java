package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.OperationResult;
import io.quorate.replication.health.HealthSample;
import io.quorate.replication.health.Resource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SlowNodeScenarioTest extends GroupScenario {
    private static final int WRITE_INTERVAL_MILLIS = 40;

    private final Set<Machine> throttledMachines = new HashSet<>();

    @BeforeEach
    void startMonitorsAndWrites() {
        group.machines.forEach(machine -> machine.process.health.start());
        writePeriodically();
        group.scheduler.runFor(3000);
    }

    private void writePeriodically() {
        if (group.findPrimary() != null) {
            group.submitWrite(group.findPrimary(), WriteKind.PLAIN);
        }
        group.scheduler.scheduleMillis(WRITE_INTERVAL_MILLIS, this::writePeriodically);
    }

    private void slowDown(Machine machine, Resource resource) {
        switch (resource) {
            case PROCESSOR -> {
                if (throttledMachines.add(machine)) {
                    throttleProcessor(machine);
                }
            }
            case DISK_READS -> machine.process.health.readMicros = 20_000;
            case LOG_SYNCS -> machine.syncMicros = 100_000;
        }
    }

    /** Lets the process run for 5 of every 100 ms. */
    private void throttleProcessor(Machine machine) {
        if (throttledMachines.contains(machine)) {
            machine.process.pause();
            group.scheduler.scheduleMillis(95, machine.process::resume);
            group.scheduler.scheduleMillis(100, () -> throttleProcessor(machine));
        }
    }

    private void endSlowdown(Machine machine) {
        throttledMachines.remove(machine);
        machine.process.health.readMicros = 200;
        machine.syncMicros = 300;
    }

    @ParameterizedTest
    @EnumSource
    void replacesSlowPrimaryByTheOnlyHealthyReplicaWithinFiveSeconds(Resource resource) {
        List.of(n1, n2, n3, n5).forEach(machine -> slowDown(machine, resource));

        assertThat(measureMillis(() -> assertThat(waitForPrimaryOtherThan(n1)).isEqualTo(n4)))
                .isLessThan(5000);
        assertThat(n1.process.health.decision.getSlowness().resource()).isEqualTo(resource);
        assertNoPromotion();
    }

    @ParameterizedTest
    @EnumSource
    void promotesNothingIfAllNodesAreSlow(Resource resource) {
        group.machines.forEach(machine -> slowDown(machine, resource));

        assertNoPromotion();
        assertThat(group.machines).noneMatch(machine -> machine.process.health.decision.isRecentlySlow());
    }

    @ParameterizedTest
    @EnumSource
    void promotesNothingIfThePrimaryUsesUpItsResources(Resource resource) {
        n1.process.health.load = new HealthSample.Load(5000, 8000, 17_000, 300 << 20);
        slowDown(n1, resource);

        assertNoPromotion();
    }

    @Test
    void toleratesDiskStallsOfTwoSeconds() {
        int promotionCount = group.checker.getPromotionCount();
        for (int count = 0; count < 5; count++) {
            slowDown(n1, Resource.DISK_READS);
            slowDown(n1, Resource.LOG_SYNCS);
            group.scheduler.runFor(2000);
            endSlowdown(n1);
            // The last slow fsync takes up to 200 ms more, and then a whole sample must fit between two stalls.
            group.scheduler.runFor(1300);
        }

        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);
    }

    @Test
    void handsOverInBareMajority() {
        n4.crash();
        n5.crash();
        slowDown(n1, Resource.LOG_SYNCS);

        assertThat(measureMillis(() -> waitForPrimaryOtherThan(n1))).isLessThan(5000);
    }

    @Test
    void passesOverSlowReplicasInSwitchoverAndFailover() {
        List.of(n2, n3, n4).forEach(machine -> slowDown(machine, Resource.DISK_READS));
        group.scheduler.runFor(4000);
        assertThat(switchOver(n1, n2).outcome()).isEqualTo(OperationResult.Outcome.REFUSED);

        List.of(n2, n3, n4).forEach(this::endSlowdown);
        group.scheduler.runFor(10_000);
        group.runOperation(
                n1, (protocol, callback) -> protocol.requestSwitchover(n1.process.roleState.epoch(), null, callback));
        assertThat(group.waitForPrimary()).isEqualTo(n5);

        waitForCatchUp(n1, n2, n3, n4);
        n5.crash();
        assertThat(waitForPrimaryOtherThan(n5)).isEqualTo(n1);
    }

    /** The load rules can miss a cause that follows the role. */
    @Test
    void boundsTheRateOfMovesIfEveryPrimaryIsSlow() {
        List<Long> moveMillis = new ArrayList<>();
        long endMillis = group.scheduler.getNowMillis() + 200_000;
        Machine primary = n1;
        while (group.scheduler.getNowMillis() < endMillis) {
            slowDown(primary, Resource.DISK_READS);
            group.scheduler.runFor(100);
            if (group.waitForPrimary() != primary) {
                endSlowdown(primary);
                primary = group.findPrimary();
                moveMillis.add(group.scheduler.getNowMillis());
            }
        }

        // Each node returns after one minute, and then after two more.
        assertThat(moveMillis).hasSizeBetween(5, 10);
        assertThat(IntStream.range(1, moveMillis.size())
                        .mapToLong(index -> moveMillis.get(index) - moveMillis.get(index - 1)))
                .allMatch(intervalMillis -> intervalMillis >= 9900);
    }
}

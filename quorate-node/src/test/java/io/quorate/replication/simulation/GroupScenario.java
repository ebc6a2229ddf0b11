package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.OperationResult;
import io.quorate.replication.RecoveryRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts each test, for each seed, with five caught-up nodes of which n1 is the primary. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
abstract class GroupScenario {
    static final Instant RECOVERY_TIME = Instant.parse("2027-01-01T00:00:00Z");

    @Parameter
    long seed;

    SimulatedGroup group;
    Machine n1;
    Machine n2;
    Machine n3;
    Machine n4;
    Machine n5;

    @BeforeEach
    void startGroup() {
        group = new SimulatedGroup(seed, 5);
        n1 = group.machines.get(0);
        n2 = group.machines.get(1);
        n3 = group.machines.get(2);
        n4 = group.machines.get(3);
        n5 = group.machines.get(4);
        assertThat(group.createGroup().outcome()).isEqualTo(OperationResult.Outcome.COMPLETED);
        waitForCatchUp(n1, n2, n3, n4, n5);
        switchOver(group.waitForPrimary(), n1);
        commitWrites(10);
        waitForCatchUp(n1, n2, n3, n4, n5);
        assertThat(group.findPrimary()).isEqualTo(n1);
    }

    OperationResult switchOver(Machine primary, Machine target) {
        long epoch = primary.process.roleState.epoch();
        return group.runOperation(
                primary, (protocol, callback) -> protocol.requestSwitchover(epoch, target.id, callback));
    }

    void submitWrites(Machine primary, int writeCount) {
        primary.process.pipeline.submitAsOneBatch(() -> {
            for (int count = 0; count < writeCount; count++) {
                group.submitWrite(primary, WriteKind.PLAIN);
            }
        });
    }

    void commitWrites(int writeCount) {
        Machine primary = group.waitForPrimary();
        long expectedCount = group.checker.getAcknowledgedCount() + writeCount;
        submitWrites(primary, writeCount);
        group.waitUntil("acknowledgements", () -> group.checker.getAcknowledgedCount() >= expectedCount);
    }

    void waitForCatchUp(Machine... machines) {
        long commitIndex = group.checker.getCommitIndex();
        group.waitUntil(
                "catch-up", () -> Stream.of(machines).allMatch(machine -> group.hasCaughtUp(machine, commitIndex)));
    }

    Machine waitForPrimaryOtherThan(Machine oldPrimary) {
        group.waitUntil("a new primary", () -> group.findPrimary() != null && group.findPrimary() != oldPrimary);
        return group.findPrimary();
    }

    long measureMillis(Runnable action) {
        long startMillis = group.scheduler.getNowMillis();
        action.run();
        return group.scheduler.getNowMillis() - startMillis;
    }

    void assertNoPromotion() {
        int promotionCount = group.checker.getPromotionCount();
        group.scheduler.runFor(10_000);
        assertThat(group.checker.getPromotionCount()).isEqualTo(promotionCount);
    }

    static long getLastIndex(Machine machine) {
        return machine.getStatus().lastPosition().index();
    }

    OperationResult recoverGroup(Machine source) {
        return recoverGroup(source, RECOVERY_TIME);
    }

    OperationResult recoverGroup(Machine source, Instant recoveryTime) {
        return recoverGroup(source, new RecoveryRequest(recoveryTime, Map.of(), (_, _) -> List.of()));
    }

    OperationResult recoverGroup(Machine source, RecoveryRequest request) {
        return group.runOperation(source, (protocol, callback) -> protocol.recoverGroup(request, callback));
    }
}

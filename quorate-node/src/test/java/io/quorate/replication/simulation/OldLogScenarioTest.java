package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Logs are restored from an earlier copy while the tables stay, and the hosts reboot. */
class OldLogScenarioTest extends GroupScenario {
    private Map<Machine, LogImage> copyLogs(List<Machine> machines) {
        return machines.stream().collect(Collectors.toMap(machine -> machine, machine -> machine.durableLog.copy()));
    }

    private void commitAndFlush(Machine... machines) {
        commitWrites(10);
        waitForCatchUp(machines);
        List.of(machines).forEach(machine -> machine.process.store.flush());
    }

    private void rebootWithLogs(Map<Machine, LogImage> logs) {
        group.machines.forEach(Machine::losePower);
        for (Machine machine : group.machines) {
            if (logs.containsKey(machine)) {
                machine.restoreDisk(
                        new Machine.DiskImage(logs.get(machine), machine.durableTables, machine.build),
                        DiskCondition.NO_WITNESS);
            }
        }
        group.scheduler.runFor(10);
        group.machines.forEach(Machine::start);
    }

    @Test
    void promotesNoNodeUntilTheGroupIsRecoveredFromTheNewestTables() {
        Map<Machine, LogImage> logs = copyLogs(group.machines);
        n5.crash();
        commitAndFlush(n1, n2, n3, n4);
        long appliedIndex = group.checker.getCommitIndex();

        rebootWithLogs(logs);

        assertNoPromotion();
        assertThat(n5.getStatus().problem()).contains("applied_index=" + appliedIndex, "quorate group recover");
        assertThat(recoverGroup(n2).outcome()).isEqualTo(COMPLETED);
        commitWrites(10);
        waitForCatchUp(n2);
        assertThat(n2.process.store.getAppliedIndex()).isGreaterThan(appliedIndex + 10);
    }

    /** Leaves n1 with an uncommitted tail that is longer than the tables of the others, which are of a later epoch. */
    private Map<Machine, LogImage> commitBesideLongTail() {
        group.isolateMachines(n1);
        submitWrites(n1, 50);
        group.scheduler.runFor(20);
        n1.crash();
        Map<Machine, LogImage> logs = copyLogs(group.machines);
        group.network.healLinks();
        commitAndFlush(n2, n3, n4, n5);
        assertThat(n1.durableLog.getLastIndex()).isGreaterThan(group.checker.getCommitIndex() + 10);
        return logs;
    }

    @Test
    void promotesNoNodeWhoseUncommittedTailIsLongerThanTheNewestTables() {
        rebootWithLogs(commitBesideLongTail());

        assertNoPromotion();
        assertThat(n2.getStatus().problem()).contains("the logs were rolled back");
        assertThat(recoverGroup(n2).outcome()).isEqualTo(COMPLETED);
    }

    @Test
    void discardsUncommittedTailBelowOwnTablesInRecovery() {
        Map<Machine, LogImage> logs = commitBesideLongTail();
        n1.start();
        commitAndFlush(n1, n2, n3, n4, n5);
        long appliedIndex = n1.durableTables.appliedIndex();
        rebootWithLogs(logs);
        assertNoPromotion();

        assertThat(recoverGroup(n1).outcome()).isEqualTo(COMPLETED);

        assertThat(n1.getStatus().baseIndex()).isEqualTo(appliedIndex);
    }

    @Test
    void startsNoEpochAfterNominationByEarlierRelease() {
        Map<Machine, LogImage> logs = copyLogs(group.machines);
        n5.crash();
        commitAndFlush(n1, n2, n3, n4);
        rebootWithLogs(logs);

        n5.execute(process -> nominate(process.protocol));

        assertNoPromotion();
        assertThat(n1.durableLog.state.epoch()).isGreaterThan(logs.get(n1).state.epoch());
    }

    private void nominate(ReplicationProtocol protocol) {
        protocol.onMessage(
                n1.id,
                new Envelope(n5.durableLog.state.groupId(), n5.durableLog.state.epoch(), new Message.Nominate(false)));
    }

    @Test
    void continuesFromTheOnlyCurrentLog() {
        Map<Machine, LogImage> logs = copyLogs(List.of(n1, n2, n3, n4));
        commitAndFlush(n1, n2, n3, n4, n5);
        n5.warmingUp = true;

        rebootWithLogs(logs);

        commitWrites(10);
        waitForCatchUp(n1, n2, n3, n4, n5);
    }

    @Test
    void requiresRecoveryOfSoleMember() {
        for (Machine machine : List.of(n2, n3, n4, n5)) {
            group.runOperation(
                    n1,
                    (protocol, callback) ->
                            protocol.changeMembership(new MembershipChange.Remove(machine.id), callback));
            machine.eraseDisk();
        }
        Map<Machine, LogImage> logs = copyLogs(List.of(n1));
        commitAndFlush(n1);

        rebootWithLogs(logs);

        assertNoPromotion();
        assertThat(recoverGroup(n1).outcome()).isEqualTo(COMPLETED);
        commitWrites(10);
    }
}

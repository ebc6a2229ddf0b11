package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DurableState;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's choice between the identities of a group. */
class RetirementScenarioTest extends GroupScenario {
    @Test
    void suspendsSoleMemberOnlyInRefusedIdentity() {
        long originalGroupId = getGroupId(n1);
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        recoverGroup(n1);

        setSelection(n1, refuseGroupId(originalGroupId));
        assertThat(getRole(n1)).isEqualTo(Role.PRIMARY);

        setSelection(n1, refuseGroupId(getGroupId(n1)));
        assertThat(getRole(n1)).isEqualTo(Role.REPLICA);
        assertThat(n1.getTrust()).isEqualTo(TrustState.VERIFIED);

        setSelection(n1, GroupSelection.NONE);
        assertThat(getRole(n1)).isEqualTo(Role.PRIMARY);

        setSelection(n1, refuseGroupId(getGroupId(n1)));
        recoverGroup(n1);
        assertThat(getRole(n1)).isEqualTo(Role.PRIMARY);
    }

    @Test
    void electsNoPrimaryWithVotesOfSuspendedNodes() {
        List.of(n1, n2, n3).forEach(machine -> setSelection(machine, refuseGroupId(getGroupId(machine))));

        assertThat(List.of(n1, n2, n3, n4, n5)).noneMatch(machine -> getRole(machine) == Role.PRIMARY);
    }

    @Test
    void keepsNamedIdentityBesideMemberWithHigherEpochs() {
        long namedGroupId = getGroupId(n2);
        Envelope foreignProbe = new Envelope(namedGroupId + 2, 9_000_001, new Message.Probe(1));

        setSelection(n2, nameGeneration(1, namedGroupId));
        deliverMessage(n2, foreignProbe);
        assertThat(n2.getStatus().problem()).isNull();

        setSelection(n2, GroupSelection.NONE);
        deliverMessage(n2, foreignProbe);
        assertThat(n2.getStatus().problem()).contains("recovered or restored without node");
    }

    @Test
    void joinsOnlyNamedIdentity() {
        long groupId = getGroupId(n1);
        n5.crash();
        n5.eraseDisk();
        group.isolateMachines(n5);
        n5.start();
        setSelection(n5, nameGeneration(1, groupId + 2));

        group.network.healLinks();
        group.scheduler.runFor(10_000);
        assertThat(n5.getStatus().groupId()).isEqualTo(DurableState.NO_GROUP);

        setSelection(n5, nameGeneration(1, groupId));
        assertThat(n5.getStatus().groupId()).isEqualTo(groupId);
    }

    @Test
    void stopsOldMajorityThatReachesOnlyNamedSuccessor() {
        group.isolateMachines(n4);
        recoverGroup(n4);
        setSelection(n4, nameGeneration(1, getGroupId(n4)));
        assertThat(getRole(n1)).isEqualTo(Role.PRIMARY);

        group.network.healLinks();
        group.scheduler.runFor(10_000);

        assertNoPromotion();
        assertThat(List.of(n1, n2, n3, n5)).noneMatch(machine -> getRole(machine) == Role.PRIMARY);
        assertThat(getRole(n4)).isEqualTo(Role.PRIMARY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsPrimaryThatReachesLaterClusterFile(boolean isPeerEmpty) {
        long groupId = getGroupId(n1);
        n4.crash();
        group.isolateMachines(n5);
        if (isPeerEmpty) {
            n5.eraseDisk();
            n5.start();
        }
        setSelection(n5, new GroupSelection(groupId + 2, 1, groupId + 2, 1, groupId, "refused by the test"));

        group.network.healLinks();
        group.waitUntil("a notice", () -> n1.getStatus().hasGenerationNotice());

        assertThat(getRole(n1)).isEqualTo(Role.REPLICA);
        assertThat(n1.getStatus().problem()).contains("the cluster file of node n5");
        assertThat(n1.getTrust()).isEqualTo(TrustState.VERIFIED);

        // The operator corrects the file of n5.
        setSelection(n5, GroupSelection.NONE);
        commitWrites(1);
    }

    @Test
    void ignoresPeerWithEarlierClusterFile() {
        long groupId = getGroupId(n1);
        List.of(n1, n2, n3, n4).forEach(machine -> setSelection(machine, nameGeneration(2, groupId)));

        setSelection(n5, new GroupSelection(groupId + 2, 1, groupId + 2, 1, groupId, "refused by the test"));

        assertThat(getRole(n1)).isEqualTo(Role.PRIMARY);
        assertThat(n1.getStatus().hasGenerationNotice()).isFalse();
    }

    @Test
    void recoversFromRetiredNodeOnceItsSuccessorHasStopped() {
        List.of(n1, n3, n4, n5).forEach(Machine::crash);
        group.scheduler.runFor(10_000);
        Envelope successorProbe = new Envelope(getGroupId(n2) + 2, 9_000_001, new Message.Probe(1));
        deliverMessage(n2, successorProbe);
        group.scheduler.runFor(10_000);
        deliverMessage(n2, successorProbe);
        assertThat(recoverGroup(n2).detail()).contains("already been recovered");

        group.scheduler.runFor(10_000);

        assertThat(recoverGroup(n2).outcome()).isEqualTo(OperationResult.Outcome.COMPLETED);
        assertThat(n2.getStatus().problem()).isNull();
    }

    @Test
    void ignoresFenceOfNonMemberWhileItHasPrimary() {
        long epoch = n1.getStatus().roleState().epoch();
        Envelope fence = new Envelope(getGroupId(n1), epoch + 5, new Message.Fence(1));

        List.of(n1, n2)
                .forEach(machine ->
                        machine.execute(process -> process.protocol.onMessage(new NodeId("removed"), fence)));

        assertNoPromotion();
        assertThat(group.machines)
                .allMatch(machine -> machine.getStatus().roleState().epoch() == epoch);
    }

    private void deliverMessage(Machine recipient, Envelope envelope) {
        group.runOperation(recipient, (protocol, callback) -> {
            protocol.onMessage(n5.id, envelope);
            callback.accept(OperationResult.ofCompletion("delivered"));
        });
    }

    private static GroupSelection refuseGroupId(long groupId) {
        return new GroupSelection(DurableState.NO_GROUP, 0, DurableState.NO_GROUP, 0, groupId, "refused by the test");
    }

    private static GroupSelection nameGeneration(long number, long groupId) {
        return new GroupSelection(groupId, number, groupId, number, DurableState.NO_GROUP, null);
    }

    private static long getGroupId(Machine machine) {
        return machine.durableLog.state.groupId();
    }

    private static Role getRole(Machine machine) {
        return machine.getStatus().roleState().role();
    }

    private void setSelection(Machine machine, GroupSelection selection) {
        group.runOperation(machine, (protocol, callback) -> {
            protocol.setGroupSelection(selection);
            callback.accept(OperationResult.ofCompletion("selected"));
        });
        group.scheduler.runFor(10_000);
    }
}

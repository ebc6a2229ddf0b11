package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DurableState;
import io.quorate.replication.GroupSelection;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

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

        setSelection(n2, new GroupSelection(namedGroupId, namedGroupId, null));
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
        setSelection(n5, new GroupSelection(groupId + 2, DurableState.NO_GROUP, null));

        group.network.healLinks();
        group.scheduler.runFor(10_000);
        assertThat(n5.getStatus().groupId()).isEqualTo(DurableState.NO_GROUP);

        setSelection(n5, new GroupSelection(groupId, DurableState.NO_GROUP, null));
        assertThat(n5.getStatus().groupId()).isEqualTo(groupId);
    }

    private void deliverMessage(Machine recipient, Envelope envelope) {
        group.runOperation(recipient, (protocol, callback) -> {
            protocol.onMessage(n5.id, envelope);
            callback.accept(OperationResult.ofCompletion("delivered"));
        });
    }

    private static GroupSelection refuseGroupId(long groupId) {
        return new GroupSelection(DurableState.NO_GROUP, groupId, "refused by the test");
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

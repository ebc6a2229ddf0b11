package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.DurableState;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.Succession;
import io.quorate.replication.TrustState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetirementScenarioTest extends GroupScenario {
    @Test
    void retiresSoleMemberOnlyForLargerGroupOfAnotherIdentityInHigherEpochRange() {
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        recoverGroup(n1);
        DurableState own = n1.durableLog.state;
        DurableState successor = Succession.createState(own.epoch(), own.base(), group.scheduler.random);

        observePrimary(successor.groupId(), successor.epoch(), 1);
        observePrimary(successor.groupId(), own.epoch() + 1, 4);
        observePrimary(own.groupId(), successor.epoch(), 4);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.PRIMARY);
        assertThat(n1.getTrust()).isEqualTo(TrustState.VERIFIED);

        observePrimary(successor.groupId(), successor.epoch(), 2);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.REPLICA);
        n1.crash();
        n1.start();
        group.scheduler.runFor(10_000);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.REPLICA);

        recoverGroup(n1);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.PRIMARY);
    }

    private void observePrimary(long groupId, long epoch, int voterCount) {
        group.runOperation(n1, (protocol, callback) -> {
            protocol.onObservedPrimary(n2.id, groupId, epoch, voterCount);
            callback.accept(OperationResult.ofCompletion("observed"));
        });
        group.scheduler.runFor(10_000);
    }
}

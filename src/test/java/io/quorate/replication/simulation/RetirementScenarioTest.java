package io.quorate.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.TrustState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetirementScenarioTest extends GroupScenario {
    @Test
    void retiresSoleMemberDurablyAndOnlyFromItsCurrentIdentity() {
        long originalGroupId = n1.durableLog.state.groupId();
        List.of(n2, n3, n4, n5).forEach(Machine::crash);
        recoverGroup(n1);

        retireFromGroup(originalGroupId);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.PRIMARY);
        assertThat(n1.getTrust()).isEqualTo(TrustState.VERIFIED);

        retireFromGroup(n1.durableLog.state.groupId());
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.REPLICA);
        n1.crash();
        n1.start();
        group.scheduler.runFor(10_000);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.REPLICA);

        recoverGroup(n1);
        assertThat(n1.getStatus().roleState().role()).isEqualTo(Role.PRIMARY);
    }

    private void retireFromGroup(long groupId) {
        group.runOperation(n1, (protocol, callback) -> {
            protocol.retireFromGroup(groupId, n2.id);
            callback.accept(OperationResult.ofCompletion("observed"));
        });
        group.scheduler.runFor(10_000);
    }
}

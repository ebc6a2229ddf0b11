package io.quorate.replication.simulation;

import static io.quorate.replication.OperationResult.Outcome.COMPLETED;
import static io.quorate.replication.OperationResult.Outcome.UNNECESSARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.Member;
import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipScenarioTest extends GroupScenario {
    private OperationResult changeMembership(MembershipChange change) {
        return group.runOperation(n1, (protocol, callback) -> protocol.changeMembership(change, callback));
    }

    @Test
    void replacesDeadNodeSoThatTwoMoreFailuresAreTolerated() {
        n5.crash();
        Machine n6 = group.addMachine();
        group.waitUntil("the replacement", new NodeReplacement(group, n5, n6)::isFinished);

        n1.crash();
        n2.crash();

        commitWrites(1);
        assertThat(n6.getStatus().membership().members())
                .extracting(Member::id)
                .containsExactly(n1.id, n2.id, n3.id, n4.id, n6.id);
    }

    @Test
    void countsNoAcknowledgementOfNonVoter() {
        Machine n6 = group.addMachine();
        assertThat(changeMembership(new MembershipChange.AddNonVoter(n6.id, "")).outcome())
                .isEqualTo(COMPLETED);
        waitForCatchUp(n6);
        long commitIndex = group.checker.getCommitIndex();
        group.isolate(n3, n4, n5);

        submitWrites(n1, 1);
        assertNoPromotion();

        assertThat(getLastIndex(n6)).isGreaterThan(commitIndex);
        assertThat(group.checker.getCommitIndex()).isEqualTo(commitIndex);
    }

    @Test
    void refusesChangesThatEndangerTheGroup() {
        Machine n6 = group.addMachine();
        Stream.of(n4, n5, n6).forEach(Machine::crash);
        changeMembership(new MembershipChange.AddNonVoter(n6.id, ""));
        group.scheduler.runFor(10);

        assertThat(changeMembership(new MembershipChange.GrantVote(n6.id)).detail())
                .contains("has not caught up");
        assertThat(changeMembership(new MembershipChange.Remove(n1.id)).detail())
                .contains("is the primary");
        assertThat(changeMembership(new MembershipChange.Remove(n2.id)).detail())
                .contains("without a reachable majority");
    }

    @Test
    void createsGroupOnlyFromNodesThatAreAllRunningAndEmpty() {
        assertThat(group.createGroup().outcome()).isEqualTo(UNNECESSARY);
        Stream.of(n1, n2, n3, n4).forEach(Machine::eraseDisk);
        group.scheduler.runFor(10);
        Stream.of(n1, n2, n3, n4).forEach(Machine::start);

        assertThat(group.createGroup().detail()).contains("n5 is not empty");
        n5.crash();
        assertThat(group.createGroup().detail()).contains("no reply from [n5]");
        assertNoPromotion();
    }
}

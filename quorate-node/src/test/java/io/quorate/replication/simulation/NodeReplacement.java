package io.quorate.replication.simulation;

import io.quorate.replication.MembershipChange;
import io.quorate.replication.OperationResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Replaces a member in the three steps of {@code quorate node replace}, repeating each until it is committed. */
final class NodeReplacement {
    private static final int RETRY_INTERVAL_MILLIS = 100;

    private final SimulatedGroup group;
    private final Machine oldMachine;
    private final Deque<MembershipChange> remainingSteps;

    NodeReplacement(SimulatedGroup group, Machine oldMachine, Machine newMachine) {
        this.group = group;
        this.oldMachine = oldMachine;
        remainingSteps = new ArrayDeque<>(List.of(
                new MembershipChange.AddNonVoter(newMachine.id, newMachine.toString()),
                new MembershipChange.GrantVote(newMachine.id),
                new MembershipChange.Remove(oldMachine.id)));
        submitNextStep();
    }

    boolean isFinished() {
        return remainingSteps.isEmpty();
    }

    private void submitNextStep() {
        MembershipChange step = remainingSteps.peekFirst();
        if (step == null) {
            group.checker.countEvent("replacements");
            return;
        }
        Machine primary = group.findPrimary();
        if (primary == oldMachine && step instanceof MembershipChange.Remove) {
            primary.execute(process -> process.protocol.requestSwitchover(process.roleState.epoch(), null, _ -> {}));
        } else if (primary != null) {
            primary.execute(process -> process.protocol.changeMembership(step, result -> {
                if (result.outcome() == OperationResult.Outcome.COMPLETED
                        || result.outcome() == OperationResult.Outcome.UNNECESSARY) {
                    remainingSteps.remove(step);
                }
            }));
        }
        group.scheduler.scheduleMillis(RETRY_INTERVAL_MILLIS, this::submitNextStep);
    }
}

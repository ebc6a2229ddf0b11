package io.quorate.cluster.placement;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.AdminClient;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A planned switchover of {@code group}. {@code alternatives} are tried in order if {@code target} is refused. */
public record PrimaryMove(String group, GroupMember source, GroupMember target, List<GroupMember> alternatives) {
    private static final int MAX_CONCURRENT_MOVES = 16;

    /**
     * Executes {@code moves} in parallel. A failed one is passed to {@code failureHandler} and does not stop the
     * others.
     */
    public static void executeAll(
            List<PrimaryMove> moves,
            AdminClient client,
            Deadline deadline,
            Consumer<OperationException> failureHandler) {
        Parallel.runAll(moves, MAX_CONCURRENT_MOVES, move -> {
            try {
                move.execute(client, deadline.getRemaining());
            } catch (OperationException e) {
                failureHandler.accept(e);
            }
        });
    }

    /** Refused if {@code source} is no longer the primary, so a move planned on an outdated view changes nothing. */
    public NodeApi.PromotionResult execute(AdminClient client, Duration timeout) {
        Deadline deadline = Deadline.after(timeout);
        GroupMember candidate = target;
        for (GroupMember alternative : alternatives) {
            try {
                return requestSwitchover(client, candidate, deadline.getRemaining());
            } catch (OperationException e) {
                if (e.getKind() != OperationException.Kind.REFUSED || deadline.isExpired()) {
                    throw e;
                }
                candidate = alternative;
            }
        }
        return requestSwitchover(client, candidate, deadline.getRemaining());
    }

    private NodeApi.PromotionResult requestSwitchover(AdminClient client, GroupMember candidate, Duration timeout) {
        return client.call(
                source.httpAddress(),
                NodeApi.SWITCHOVER,
                new NodeApi.SwitchoverRequest(source.id(), candidate.id(), timeout.toMillis()),
                timeout);
    }
}

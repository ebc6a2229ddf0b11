package io.quorate.replication.protocol;

import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the operator requests that end when a primary has committed an entry of its epoch. */
final class PromotionWaiters {
    private record Waiter(
            long minimumEpoch,
            @Nullable NodeId expectedPrimary,
            long refusalMillis,
            long deadlineMillis,
            Consumer<OperationResult> callback) {}

    private final NodeContext node;
    private final List<Waiter> waiters = new ArrayList<>();

    PromotionWaiters(NodeContext node) {
        this.node = node;
    }

    /** For a request that has changed something, and so can no longer be refused. */
    void waitForPrimary(long minimumEpoch, @Nullable NodeId expectedPrimary, Consumer<OperationResult> callback) {
        waiters.add(new Waiter(minimumEpoch, expectedPrimary, Long.MAX_VALUE, computeDeadlineMillis(), callback));
    }

    /** For a request that is refused if probing shows that no node can be nominated. */
    void waitForFailover(Consumer<OperationResult> callback) {
        long refusalMillis = node.nowMillis + node.settings.primaryTimeoutMillis();
        waiters.add(new Waiter(node.getEpoch(), null, refusalMillis, computeDeadlineMillis(), callback));
    }

    private long computeDeadlineMillis() {
        return node.nowMillis + 4L * node.settings.stallTimeoutMillis();
    }

    void poll(RoleState state, Supplier<@Nullable String> problem) {
        waiters.removeIf(waiter -> {
            OperationResult result = findResult(waiter, state, problem.get());
            if (result != null) {
                waiter.callback().accept(result);
            }
            return result != null;
        });
    }

    private @Nullable OperationResult findResult(Waiter waiter, RoleState state, @Nullable String problem) {
        boolean started = state.primary() != null
                && state.role() != Role.STARTING
                && node.log.getOutline().getPosition(node.log.getCommitIndex()).epoch() == state.epoch();
        if (started && state.epoch() >= waiter.minimumEpoch()) {
            String detail = "node %s is the primary of epoch %d".formatted(state.primary(), state.epoch());
            return waiter.expectedPrimary() == null || waiter.expectedPrimary().equals(state.primary())
                    ? OperationResult.completed(detail)
                    : OperationResult.unknown(detail + ", instead of " + waiter.expectedPrimary());
        }
        if (problem != null && node.nowMillis >= waiter.refusalMillis()) {
            return OperationResult.refused(problem);
        }
        return node.nowMillis >= waiter.deadlineMillis()
                ? OperationResult.unknown("no primary has started yet; run 'quorate status'")
                : null;
    }
}

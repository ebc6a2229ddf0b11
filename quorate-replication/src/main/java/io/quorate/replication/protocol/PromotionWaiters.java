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
    /** Returns the result, or null to keep waiting. {@code primary} is null until one has started its epoch. */
    private interface Condition {
        @Nullable
        OperationResult findResult(@Nullable NodeId primary, @Nullable String problem);
    }

    private record Waiter(Condition condition, long deadlineMillis, Consumer<OperationResult> callback) {}

    private final NodeContext node;
    private final List<Waiter> waiters = new ArrayList<>();

    PromotionWaiters(NodeContext node) {
        this.node = node;
    }

    /** For a request that has changed something, and so can no longer be refused. */
    void waitForPrimary(long minimumEpoch, @Nullable NodeId expectedPrimary, Consumer<OperationResult> callback) {
        addWaiter(callback, (primary, _) -> {
            if (primary == null || node.getEpoch() < minimumEpoch) {
                return null;
            }
            return expectedPrimary == null || expectedPrimary.equals(primary)
                    ? OperationResult.ofCompletion(describePrimary(primary))
                    : OperationResult.ofUnknownOutcome(describePrimary(primary) + ", instead of " + expectedPrimary);
        });
    }

    /**
     * {@code hasPrimary} may be outdated: a primary that is cut off from its majority steps down after two timeouts.
     */
    void waitForFailover(boolean hasPrimary, Consumer<OperationResult> callback) {
        long requestEpoch = node.getEpoch();
        long requestMillis = node.nowMillis;
        addWaiter(callback, (primary, problem) -> {
            long elapsedMillis = node.nowMillis - requestMillis;
            if (primary == null) {
                return problem != null && elapsedMillis >= node.settings.primaryTimeoutMillis()
                        ? OperationResult.ofRefusal(problem)
                        : null;
            }
            if (!hasPrimary || node.getEpoch() > requestEpoch) {
                return OperationResult.ofCompletion(describePrimary(primary));
            }
            return elapsedMillis >= node.primaryTimeout.getAnnouncedTimeoutMillis()
                    ? OperationResult.ofNoChange(describePrimary(primary))
                    : null;
        });
    }

    private String describePrimary(NodeId primary) {
        return "node %s is the primary of epoch %d".formatted(primary, node.getEpoch());
    }

    private void addWaiter(Consumer<OperationResult> callback, Condition condition) {
        waiters.add(new Waiter(condition, node.nowMillis + 4L * node.settings.stallTimeoutMillis(), callback));
    }

    void poll(RoleState state, Supplier<@Nullable String> problem) {
        waiters.removeIf(waiter -> {
            OperationResult result = waiter.condition().findResult(findStartedPrimary(state), problem.get());
            if (result == null && node.nowMillis >= waiter.deadlineMillis()) {
                result = OperationResult.ofUnknownOutcome("no primary has started yet; run 'quorate status'");
            }
            if (result != null) {
                waiter.callback().accept(result);
            }
            return result != null;
        });
    }

    private @Nullable NodeId findStartedPrimary(RoleState state) {
        long commitEpoch =
                node.log.getOutline().getPosition(node.log.getCommitIndex()).epoch();
        return state.role() != Role.STARTING && commitEpoch == state.epoch() ? state.primary() : null;
    }
}

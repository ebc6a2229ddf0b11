package io.quorate.node.eligibility;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/**
 * Holds the current {@link NodeCondition} together with its {@link NodeEligibility}. The owner of each fact reports a
 * change on its own thread, and the change is in force when that call returns. Thread-safe; readers neither block nor
 * allocate.
 */
public final class ConditionTracker {
    private record Evaluation(NodeCondition condition, NodeEligibility eligibility) {
        Evaluation(NodeCondition condition) {
            this(condition, NodeEligibility.evaluate(condition));
        }
    }

    // Invariant: all updates are totally ordered, and a reader sees the result of a prefix of them. An owner that sets
    // one obstacle before it clears another therefore never leaves a gap in which the node is eligible.
    private final AtomicReference<Evaluation> current = new AtomicReference<>(new Evaluation(NodeCondition.INITIAL));

    private int overrideCount;

    public NodeCondition getCondition() {
        return requireNonNull(current.get()).condition();
    }

    public NodeEligibility getEligibility() {
        return requireNonNull(current.get()).eligibility();
    }

    /** Applies {@code change} atomically. It may be called several times, so it must have no side effects. */
    public void updateCondition(UnaryOperator<NodeCondition> change) {
        current.updateAndGet(previous -> new Evaluation(change.apply(previous.condition())));
    }

    public void setFlag(ConditionFlag flag, boolean isSet) {
        setFlags(flag.getMask(), flag.getMaskIf(isSet));
    }

    /** See {@link NodeCondition#withFlags}. Returns whether a flag has changed, and allocates nothing otherwise. */
    public boolean setFlags(int mask, int values) {
        boolean isChange = ((getCondition().flags() ^ values) & mask) != 0;
        if (isChange) {
            updateCondition(condition -> condition.withFlags(mask, values));
        }
        return isChange;
    }

    /** Sets {@link ConditionFlag#SUSPENSION_OVERRIDDEN} while {@code action} or that of another call runs. */
    public void runWithoutSuspension(Runnable action) {
        changeOverrideCount(1);
        try {
            action.run();
        } finally {
            changeOverrideCount(-1);
        }
    }

    private synchronized void changeOverrideCount(int delta) {
        overrideCount += delta;
        setFlag(ConditionFlag.SUSPENSION_OVERRIDDEN, overrideCount > 0);
    }
}

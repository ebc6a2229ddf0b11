package io.quorate.node.check;

import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.store.Store;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Is active from the apply of a state that lists this node for a comparison, until {@link DamageMonitor} has polled that
 * state. Thread-safe.
 */
final class PendingComparisonGuard {
    private static final Logger LOG = LoggerFactory.getLogger(PendingComparisonGuard.class);
    private static final long NO_INDEX = -1;

    private final Store store;
    private final Predicate<CheckState> isListed;
    private final ConditionTracker conditions;
    private volatile long unpolledIndex = NO_INDEX;

    /** Must precede the start of apply. */
    PendingComparisonGuard(
            Store store, ConditionTracker conditions, boolean isListedAtStart, Predicate<CheckState> isListed) {
        this.store = store;
        this.isListed = isListed;
        this.conditions = conditions;
        setUnpolledIndex(isListedAtStart ? 0 : NO_INDEX);
        store.getApplier().setCheckStateListener(this::recordState);
    }

    private void recordState(byte[] encodedState, long index) {
        try {
            if (isListed.test(CheckCodec.decodeValue(encodedState, CheckState.class))) {
                activateThrough(index);
            }
        } catch (RuntimeException e) {
            // An exception in apply would stop every node.
            LOG.warn("cannot decode the state of the consistency check: log_index={}", index, e);
        }
    }

    /** Keeps the guard active until a poll that follows the apply of {@code logIndex}. */
    synchronized void activateThrough(long logIndex) {
        setUnpolledIndex(Math.max(unpolledIndex, logIndex));
    }

    /** After a recovery, whose log may end before the index of {@link #activateThrough}. */
    void deactivate() {
        setUnpolledIndex(NO_INDEX);
    }

    boolean isActive() {
        return conditions.getCondition().hasFlag(ConditionFlag.COMPARISON_UNPOLLED);
    }

    /** {@code poll} must read the stored state and suspend service if that lists this node. */
    void runPoll(Runnable poll) {
        long index = unpolledIndex;
        boolean isStored = store.getAppliedIndex() >= index;
        poll.run();
        if (isStored) {
            deactivateIfUnchanged(index);
        }
    }

    private synchronized void deactivateIfUnchanged(long expectedIndex) {
        if (unpolledIndex == expectedIndex) {
            deactivate();
        }
    }

    private synchronized void setUnpolledIndex(long index) {
        unpolledIndex = index;
        conditions.setFlag(ConditionFlag.COMPARISON_UNPOLLED, index != NO_INDEX);
    }
}

package io.quorate.migration.cutover;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides for which other voters a ready majority waits. A node that is left out serves old rows until it has finished,
 * so one that is current gets much longer than one that lags anyway (journal/build-order.md). Not thread-safe.
 */
final class GracePeriod {
    private static final Duration MIN_PERIOD = Duration.ofSeconds(2);

    /** The period of a node without an estimate, as in a build that takes only milliseconds. */
    private static final Duration UNESTIMATED_PERIOD = Duration.ofMillis(100);

    /** A node with less apply lag reaches the cut-over entry together with the others. */
    private static final Duration MIN_COUNTED_APPLY_LAG = Duration.ofMillis(100);

    /** A node with less apply lag is current. */
    private static final Duration MAX_CURRENT_APPLY_LAG = Duration.ofSeconds(1);

    /** A node that was awaited keeps its period for this long without a report or an estimate that justifies it. */
    private static final Duration RETENTION_TIME = Duration.ofSeconds(1);

    private static final int CURRENT_NODE_DIVISOR = 2;
    private static final int LAGGING_NODE_DIVISOR = 20;

    private final Duration maxPeriod;
    private final Map<String, Long> lastAwaitedNanos = new HashMap<>();

    GracePeriod(Duration maxPeriod) {
        this.maxPeriod = maxPeriod;
    }

    /** {@code elapsedTime} counts from the submission, and {@code waitedTime} from when the majority was ready. */
    boolean awaitsVoter(VoterState voter, Duration elapsedTime, Duration waitedTime, long nowNanos) {
        if (voter.isReady() || voter.isFailed()) {
            return false;
        }
        Duration remainingTime = voter.getRemainingTime();
        Duration applyLag = voter.applyLag().compareTo(MIN_COUNTED_APPLY_LAG) < 0 ? Duration.ZERO : voter.applyLag();
        if (remainingTime != null) {
            // A node reaches the cut-over entry only after its apply lag, and continues its build until then.
            Duration requiredWait = remainingTime.minus(applyLag);
            int divisor = applyLag.compareTo(MAX_CURRENT_APPLY_LAG) < 0 ? CURRENT_NODE_DIVISOR : LAGGING_NODE_DIVISOR;
            if (!requiredWait.isNegative()
                    && waitedTime.plus(requiredWait).compareTo(computePeriod(elapsedTime, divisor)) <= 0) {
                if (divisor == CURRENT_NODE_DIVISOR) {
                    lastAwaitedNanos.put(voter.node(), nowNanos);
                }
                return true;
            }
        } else if (voter.report() != null && applyLag.isZero() && waitedTime.compareTo(UNESTIMATED_PERIOD) < 0) {
            return true;
        }
        Long awaitedNanos = lastAwaitedNanos.get(voter.node());
        return awaitedNanos != null
                && nowNanos - awaitedNanos < RETENTION_TIME.toNanos()
                && waitedTime.compareTo(computePeriod(elapsedTime, CURRENT_NODE_DIVISOR)) < 0;
    }

    private Duration computePeriod(Duration elapsedTime, int divisor) {
        return Collections.min(
                List.of(Collections.max(List.of(MIN_PERIOD, elapsedTime.dividedBy(divisor))), maxPeriod));
    }
}

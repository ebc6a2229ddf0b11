package io.quorate.node.replica;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs role changes, and records each promotion that this node sees in the event history. Runs on the replication
 * thread.
 */
final class PromotionRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(PromotionRecorder.class);

    private final NodeConfig node;
    private final EventHistory history;
    /** When this node lost the previous primary; empty while it has one, and until it has had one. */
    private OptionalLong primaryLossNanos = OptionalLong.empty();

    private String primaryLossCause = "";
    /** Initially above every epoch, because the first primary after a start may have been promoted long before. */
    private long lastPrimaryEpoch = Long.MAX_VALUE;

    private boolean hadPrimary;

    PromotionRecorder(NodeConfig node, EventHistory history) {
        this.node = node;
        this.history = history;
    }

    void recordRoleChange(RoleState state, String cause, long commitIndex) {
        LOG.info("role={}, epoch={}, primary={}: {}", state.role(), state.epoch(), state.primary(), cause);
        if (state.role() == Role.PRIMARY) {
            Long durationMillis = primaryLossNanos.isEmpty()
                    ? null
                    : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - primaryLossNanos.getAsLong());
            recordPromotion(state, commitIndex, commitIndex == 1 ? "group created" : cause, durationMillis);
        } else if (state.role() == Role.REPLICA && state.primary() != null && state.epoch() > lastPrimaryEpoch) {
            // Keeps the promotion in the group's history while the promoted node is down.
            recordPromotion(
                    state,
                    commitIndex,
                    "seen by %s: %s".formatted(node.id(), hadPrimary ? cause : primaryLossCause),
                    null);
        }
        boolean hasPrimary = state.primary() != null && state.role() != Role.STARTING;
        if (hasPrimary) {
            lastPrimaryEpoch = state.epoch();
            primaryLossNanos = OptionalLong.empty();
        } else if (hadPrimary) {
            primaryLossCause = cause;
            primaryLossNanos = OptionalLong.of(System.nanoTime());
        }
        hadPrimary = hasPrimary;
    }

    private void recordPromotion(RoleState state, long commitIndex, String cause, @Nullable Long durationMillis) {
        history.record(new GroupEvent(
                Instant.now(),
                node.group(),
                commitIndex,
                GroupEvent.Type.PROMOTION,
                Objects.requireNonNull(state.primary()).name(),
                cause,
                durationMillis,
                state.epoch()));
    }
}

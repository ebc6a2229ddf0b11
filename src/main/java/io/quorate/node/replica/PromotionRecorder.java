package io.quorate.node.replica;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs role changes, and records each promotion of this node in the event history. Runs on the replication thread. */
final class PromotionRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(PromotionRecorder.class);

    private final NodeConfig node;
    private final EventHistory history;
    /** When this node lost the previous primary; empty while it has one, and until it has had one. */
    private OptionalLong primaryLossNanos = OptionalLong.empty();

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
            history.record(new GroupEvent(
                    Instant.now(),
                    node.group(),
                    commitIndex,
                    GroupEvent.Type.PROMOTION,
                    node.id(),
                    commitIndex == 1 ? "group created" : cause,
                    durationMillis));
        }
        boolean hasPrimary = state.primary() != null && state.role() != Role.STARTING;
        if (hasPrimary != hadPrimary) {
            primaryLossNanos = hasPrimary ? OptionalLong.empty() : OptionalLong.of(System.nanoTime());
        }
        hadPrimary = hasPrimary;
    }
}

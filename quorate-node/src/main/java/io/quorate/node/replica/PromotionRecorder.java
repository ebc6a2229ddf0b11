package io.quorate.node.replica;

import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupEvent;
import io.quorate.platform.PauseDiagnosis;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.FromPrimary;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs role changes, and records each promotion that this node sees in the event history. Runs on the replication
 * thread.
 */
final class PromotionRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(PromotionRecorder.class);

    /** The first primary of a group logs the start of its epoch and the group version before it serves. */
    private static final long CREATION_ENTRY_COUNT = 2;

    private final NodeConfig node;
    private final EventHistory history;
    private final LongSupplier recentStallMillis;
    private final Function<NodeId, @Nullable String> slowCauseFinder;

    /** The node that this one follows, or itself as primary. */
    private @Nullable NodeId primary;

    /** The last sign that the previous primary was working, from which a failover's duration is counted. */
    private long lastContactNanos;

    private long detectionMillis;

    private String primaryLossCause = "no primary since its start";

    /** Names the slow resource of the previous primary, if it had one. */
    private String slowPrimaryNote = "";
    /** Initially above every epoch, because the first primary after a start may have been promoted long before. */
    private long lastPrimaryEpoch = Long.MAX_VALUE;

    PromotionRecorder(
            NodeConfig node,
            EventHistory history,
            LongSupplier recentStallMillis,
            Function<NodeId, @Nullable String> slowCauseFinder) {
        this.slowCauseFinder = slowCauseFinder;
        this.node = node;
        this.history = history;
        this.recentStallMillis = recentStallMillis;
    }

    void recordMessage(NodeId sender, Envelope envelope) {
        if (envelope.message() instanceof FromPrimary && sender.equals(primary)) {
            lastContactNanos = System.nanoTime();
        }
    }

    void recordRoleChange(RoleState state, String cause, long commitIndex) {
        LOG.info("role={}, epoch={}, primary={}: {}", state.role(), state.epoch(), state.primary(), cause);
        NodeId newPrimary = state.role() == Role.STARTING ? null : state.primary();
        if (primary != null && !primary.equals(newPrimary)) {
            if (primary.name().equals(node.id())) {
                lastContactNanos = System.nanoTime();
            }
            primaryLossCause = cause;
            String slowCause = slowCauseFinder.apply(primary);
            slowPrimaryNote = slowCause == null ? "" : String.join("", "; ", primary.name(), " had ", slowCause);
            detectionMillis = getMillisSinceContact();
        }
        if (state.role() == Role.PRIMARY && state.epoch() != lastPrimaryEpoch) {
            recordPromotion(
                    state,
                    commitIndex,
                    commitIndex <= CREATION_ENTRY_COUNT ? "group created" : cause,
                    lastPrimaryEpoch == Long.MAX_VALUE ? null : getMillisSinceContact());
        } else if (state.role() == Role.REPLICA && newPrimary != null && state.epoch() > lastPrimaryEpoch) {
            // Keeps the promotion in the group's history if the promoted node fails before it has replicated its own
            // report.
            recordPromotion(state, commitIndex, "seen by %s: %s".formatted(node.id(), primaryLossCause), null);
        }
        if (newPrimary != null) {
            lastPrimaryEpoch = state.epoch();
            lastContactNanos = System.nanoTime();
        }
        primary = newPrimary;
    }

    private long getMillisSinceContact() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastContactNanos);
    }

    private void recordPromotion(RoleState state, long commitIndex, String cause, @Nullable Long durationMillis) {
        Observation observation =
                new Observation(node.id(), primaryLossCause, detectionMillis, recentStallMillis.getAsLong());
        history.recordWithObservation(
                new GroupEvent(
                        Instant.now(),
                        node.group(),
                        commitIndex,
                        GroupEvent.Type.PROMOTION,
                        Objects.requireNonNull(state.primary()).name(),
                        cause.concat(slowPrimaryNote),
                        durationMillis,
                        state.epoch(),
                        state.role() == Role.PRIMARY ? GroupEvent.Reporter.PARTICIPANT : GroupEvent.Reporter.OBSERVER,
                        List.of()),
                observation::formatText);
    }

    private record Observation(String nodeId, String primaryLossCause, long detectionMillis, long stallMillis) {
        String formatText() {
            return "%s: %s; detection_ms=%d own_stall_ms=%d %s"
                    .formatted(
                            nodeId,
                            primaryLossCause,
                            detectionMillis,
                            stallMillis,
                            PauseDiagnosis.describeRecentPauses());
        }
    }
}

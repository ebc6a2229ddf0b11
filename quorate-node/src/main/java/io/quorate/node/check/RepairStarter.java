package io.quorate.node.check;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.commit.CommitService;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a {@code group repair}: commits the choice of a node, promotes it and suspends the others. Thread-safe. */
final class RepairStarter {
    private static final Logger LOG = LoggerFactory.getLogger(RepairStarter.class);
    private static final Duration NOTIFICATION_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration PROMOTION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration PROMOTION_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration SWITCHOVER_RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

    /** Tells a node whose apply lags that the log up to {@code logIndex} holds the choice of another node. */
    record Notification(long logIndex) {}

    private final CheckContext context;
    private final CheckRunner runner;
    private final DamageMonitor damageMonitor;
    private final PeerService<Notification, Boolean> service;

    RepairStarter(CheckContext context, CheckRunner runner, DamageMonitor damageMonitor) {
        this.context = context;
        this.runner = runner;
        this.damageMonitor = damageMonitor;
        service = new PeerService<>(
                context,
                "repair-start",
                Notification.class,
                Boolean.class,
                Thread::startVirtualThread,
                (_, notification) -> {
                    damageMonitor.suspendUntilApplied(notification.logIndex());
                    return true;
                });
    }

    /** Throws if a file is corrupt, because a peer's snapshot will then replace the copy that was meant. Blocks. */
    void verifySource() {
        context.store().verifyFiles();
        if (damageMonitor.isCorrupt()) {
            throw OperationException.ofRefusal("cannot repair group %s from node=%s: a table file is corrupt"
                    .formatted(context.group(), context.getNodeName()));
        }
    }

    /** Returns once {@code source} is the primary, because no other node may serve before it is compared. Blocks. */
    synchronized void chooseCopy(String source) {
        boolean isSource = source.equals(context.getNodeName());
        if (isSource && context.replica().getRoleState().primary() == null) {
            // The group may have only nodes that are out of service, so the chosen one is promoted first.
            damageMonitor.runAsChosenNode(() -> {
                Deadline.after(PROMOTION_TIMEOUT).waitUntil(this::hasWritablePrimary, PROMOTION_POLL_INTERVAL);
                commitChoice(source);
            });
        } else if (!isSource && isWritablePrimary()) {
            damageMonitor.runBeforeSuspension(() -> {
                runner.setReference(source);
                damageMonitor.closeEpoch();
                awaitNotifications();
                promoteSource(new NodeId(source));
            });
        } else {
            commitChoice(source);
        }
    }

    private void commitChoice(String source) {
        runner.setReference(source);
        awaitNotifications();
    }

    /** Repeats the notification until every uncompared node that the primary can reach has confirmed it. */
    private void awaitNotifications() {
        Set<String> nodes = new TreeSet<>(listNodesToNotify());
        Notification notification = new Notification(context.store().getAppliedIndex());
        boolean isConfirmed = Deadline.after(NOTIFICATION_TIMEOUT)
                .waitUntil(
                        () -> {
                            nodes.removeAll(service.callNodesWithRetry(nodes, notification, RESPONSE_TIMEOUT)
                                    .keySet());
                            return runner.listUnreachableNodes().containsAll(nodes);
                        },
                        SWITCHOVER_RETRY_INTERVAL);
        if (!isConfirmed) {
            LOG.warn("the start of the group repair was not confirmed by nodes={}", nodes);
        }
    }

    /** Does nothing except on the primary. Call it periodically, for the nodes that were unreachable. Blocks. */
    void notifyUncomparedNodes() {
        Set<String> nodes = listNodesToNotify();
        service.callNodes(nodes, new Notification(context.store().getAppliedIndex()), RESPONSE_TIMEOUT);
    }

    private Set<String> listNodesToNotify() {
        if (!isWritablePrimary()) {
            return Set.of();
        }
        CheckState state = CheckState.readState(context.store());
        return context.listMembers(member -> state.isUncompared(member.id().name()));
    }

    /** Repeats the switchover, because a quarantined source accepts it only after it has applied the choice. */
    private void promoteSource(NodeId source) {
        Deadline deadline = Deadline.after(PROMOTION_TIMEOUT);
        if (!deadline.waitUntil(() -> trySwitchover(source, deadline), SWITCHOVER_RETRY_INTERVAL)) {
            throw new OperationException(
                    OperationException.Kind.OUTCOME_UNKNOWN,
                    "the repair of group %s has started, but node=%s is not the primary yet, and no other node serves before it is; if it cannot be promoted, choose another node"
                            .formatted(context.group(), source.name()));
        }
    }

    private boolean trySwitchover(NodeId source, Deadline deadline) {
        RoleState state = context.replica().getRoleState();
        if (state.role() == Role.PRIMARY) {
            deadline.waitUntil(
                    context.replica().requestSwitchover(state.epoch(), source)::isDone, PROMOTION_POLL_INTERVAL);
        }
        return source.equals(context.replica().getRoleState().primary());
    }

    private boolean hasWritablePrimary() {
        RoleState state = context.replica().getRoleState();
        return isWritablePrimary() || (state.role() == Role.REPLICA && state.primary() != null);
    }

    private boolean isWritablePrimary() {
        return context.commits().getWritableEpoch() != CommitService.NO_EPOCH;
    }
}

package io.quorate.node.admin;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.sql.session.SqlEngine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Runs an operator's request on the replication protocol and waits for its result. */
public final class GroupOperations {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final NodeConfig config;
    private final Replica replica;
    private final SqlEngine engine;

    GroupOperations(NodeConfig config, Replica replica, SqlEngine engine) {
        this.engine = engine;
        this.config = config;
        this.replica = replica;
    }

    /**
     * Returns if {@code operation} took effect or was unnecessary, and otherwise throws with the protocol's
     * explanation.
     */
    public static void waitForSuccess(
            String description, CompletableFuture<OperationResult> operation, Deadline deadline) {
        OperationResult timeout = new OperationResult(
                OperationResult.Outcome.UNKNOWN,
                "no result within " + deadline.timeout().toMillis() + " ms");
        OperationResult result = operation
                .copy()
                .completeOnTimeout(timeout, deadline.getRemaining().toMillis(), TimeUnit.MILLISECONDS)
                .join();
        switch (result.outcome()) {
            case COMPLETED, UNNECESSARY -> {}
            case REFUSED -> throw OperationException.ofRefusal(description + " was refused: " + result.detail());
            case UNKNOWN ->
                throw new OperationException(
                        Kind.OUTCOME_UNKNOWN, description + " has an unknown outcome: " + result.detail());
        }
    }

    void createGroup(NodeApi.CreateGroupRequest request) {
        Map<NodeId, String> descriptors = request.members().stream()
                .collect(Collectors.toMap(member -> new NodeId(member.id()), GroupMember::encodeDescriptor));
        waitForSuccess(
                "creation of group " + config.group(),
                replica.createGroup(descriptors),
                Deadline.after(DEFAULT_TIMEOUT));
    }

    void trustDisk() {
        waitForSuccess("trust-disk", replica.trustDisk(), Deadline.after(DEFAULT_TIMEOUT));
    }

    NodeApi.PromotionResult runFailover(NodeApi.FailoverRequest request) {
        Deadline deadline = Deadline.after(Duration.ofMillis(request.timeoutMillis()));
        waitForSuccess("failover of group " + config.group(), replica.requestFailover(), deadline);
        return waitForPrimary(deadline);
    }

    NodeApi.PromotionResult runSwitchover(NodeApi.SwitchoverRequest request) {
        RoleState role = replica.getRoleState();
        if (role.role() != Role.PRIMARY
                || (request.from() != null && !request.from().equals(config.id()))) {
            throw new OperationException(
                    Kind.NOT_PRIMARY,
                    "cannot switch over from %s: the primary of group %s is %s"
                            .formatted(
                                    Objects.requireNonNullElse(request.from(), config.id()),
                                    config.group(),
                                    Objects.toString(role.primary(), "unknown")));
        }
        Deadline deadline = Deadline.after(Duration.ofMillis(request.timeoutMillis()));
        NodeId target = request.to() == null ? null : new NodeId(request.to());
        Duration drainTimeout = Collections.min(
                List.of(SqlEngine.MAX_TRANSACTION_DRAIN, deadline.timeout().dividedBy(2)));
        waitForSuccess(
                "switchover of group " + config.group(),
                engine.runAfterOpenTransactions(drainTimeout, () -> replica.requestSwitchover(role.epoch(), target)),
                deadline);
        return waitForPrimary(deadline);
    }

    private NodeApi.PromotionResult waitForPrimary(Deadline deadline) {
        while (true) {
            RoleState role = replica.getRoleState();
            if (role.primary() != null) {
                return new NodeApi.PromotionResult(role.primary().name(), role.epoch());
            }
            if (deadline.isExpired()) {
                throw new OperationException(
                        Kind.OUTCOME_UNKNOWN,
                        "node %s knows no primary after the promotion; run 'quorate status %s'"
                                .formatted(config.id(), config.group()));
            }
            deadline.sleepAtMost(POLL_INTERVAL);
        }
    }
}

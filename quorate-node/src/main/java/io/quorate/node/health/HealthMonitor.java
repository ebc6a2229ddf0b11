package io.quorate.node.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.quorate.base.CloseableStack;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.node.disk.TableDiskProbe;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.replica.DrainMarker;
import io.quorate.node.replica.Replica;
import io.quorate.node.replica.ReplicationDriver;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.health.HealthDecision;
import io.quorate.replication.health.HealthPolicy;
import io.quorate.replication.health.HealthReport;
import io.quorate.replication.health.HealthSample;
import io.quorate.replication.health.Resource;
import io.quorate.replication.health.Slowness;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link HealthPolicy}: exchanges the reports, publishes the decisions and hands over. Thread-safe. */
public final class HealthMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final Duration DECISION_INTERVAL = Duration.ofMillis(500);
    private static final Duration TICK_PERIOD = Duration.ofMillis(20);

    /** Many nodes of the small profile share a host, so they wake less often. */
    private static final Duration SMALL_PROFILE_TICK_PERIOD = Duration.ofMillis(50);

    private static final Duration MAX_CURRENT_APPLY_LAG = Duration.ofSeconds(1);

    private static final Duration TRANSACTION_DRAIN_TIMEOUT = Duration.ofMillis(200);

    private static final long HANDOVER_TIMEOUT_MILLIS = 2_000;

    /** The components that the monitor uses and does not own. */
    public record Dependencies(
            ReplicationDriver driver,
            Store store,
            ConditionTracker conditions,
            DrainMarker drainMarker,
            TableDiskProbe diskProbe) {}

    private record ReceivedReport(HealthReport report, long receiveMillis) {}

    private final Dependencies node;
    private final Replica replica;
    private final Map<NodeId, ReceivedReport> reports = new ConcurrentHashMap<>();
    private final CloseableStack tasks = new CloseableStack();

    /** Confined to the thread of {@link #runPolicy}. */
    private final HealthPolicy policy = new HealthPolicy();

    private volatile HealthDecision decision = HealthDecision.INITIAL;

    public HealthMonitor(Dependencies node) {
        this.node = node;
        replica = node.driver().getReplica();
        node.driver()
                .getHealthMessenger()
                .setMessageHandler((sender, message) ->
                        reports.put(sender, new ReceivedReport(HealthReport.decode(message), getNowMillis())));
    }

    public void start(ScheduledExecutorService replicationThread, MemoryProfile profile, SqlEngine engine) {
        HealthSampler sampler = tasks.register(new HealthSampler(
                replicationThread,
                profile == MemoryProfile.SMALL ? SMALL_PROFILE_TICK_PERIOD : TICK_PERIOD,
                node.driver()::measureSyncAgeNanos,
                node.diskProbe()::measureLatencyNanos));
        tasks.register(PeriodicTask.start("compare the health", DECISION_INTERVAL, () -> {
            HealthSample sample = sampler.takeSample();
            if (sample != null) {
                runPolicy(sample, engine);
            }
        }));
    }

    private static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void runPolicy(HealthSample sample, SqlEngine engine) {
        reports.keySet().removeIf(sender -> replica.getMembership().findMember(sender) == null);
        reports.forEach((sender, received) -> policy.recordReport(sender, received.report, received.receiveMillis));
        RoleState state = replica.getRoleState();
        Slowness previous = decision.getSlowness();
        HealthDecision next =
                policy.makeDecision(sample, state.role() == Role.PRIMARY, findAvailability(state), getNowMillis());
        publishDecision(next);
        Slowness slowness = next.getSlowness();
        if (slowness != null && !next.handoverTargets().isEmpty()) {
            handOver(
                    state,
                    slowness.resource(),
                    next.rankTargets(replica.fetchStatus().join()),
                    engine);
        }
        if (slowness != null && previous == null) {
            LOG.warn("this node has {}; last sample={}", slowness.describeCause(), sample);
        } else if (slowness == null && previous != null) {
            LOG.info("this node is no longer slower than its peers");
        }
    }

    private HealthReport.Availability findAvailability(RoleState state) {
        boolean isCurrent = state.primary() != null
                && replica.isServingReads()
                && replica.getApplyLag().compareTo(MAX_CURRENT_APPLY_LAG) <= 0;
        boolean isAvailable =
                isCurrent && state.role() == Role.REPLICA && !node.drainMarker().isDrained();
        Readiness readiness = node.conditions().getEligibility().promotion().readiness();
        return new HealthReport.Availability(
                isCurrent, isAvailable, isAvailable && readiness.compareTo(Readiness.WARMING_UP) <= 0);
    }

    private void publishDecision(HealthDecision next) {
        decision = next;
        node.conditions()
                .setFlags(
                        ConditionFlag.SLOW.getMask() | ConditionFlag.RECENTLY_SLOW.getMask(),
                        ConditionFlag.SLOW.getMaskIf(next.getSlowness() != null)
                                | ConditionFlag.RECENTLY_SLOW.getMaskIf(next.isRecentlySlow()));
        HealthReport report = next.report();
        // Release 0.2.0 closes a connection on which it receives this type of frame.
        if (report != null && node.store().getGroupVersion().isAtLeast(GroupVersion.V4)) {
            byte[] message = report.encode();
            for (Member peer :
                    replica.getMembership().withoutMember(replica.getNodeId()).members()) {
                node.driver().getHealthMessenger().sendMessage(peer.id(), message);
            }
        }
    }

    private void handOver(RoleState state, Resource resource, List<NodeId> targets, SqlEngine engine) {
        // With a slow processor or slow reads, open transactions would not end in time, and every request would wait.
        CompletableFuture<OperationResult> result = resource == Resource.LOG_SYNCS
                ? engine.runAfterOpenTransactions(
                        TRANSACTION_DRAIN_TIMEOUT, () -> requestSwitchover(state.epoch(), targets))
                : requestSwitchover(state.epoch(), targets);
        String outcome = result.thenApply(OperationResult::detail)
                .completeOnTimeout("no result yet", HANDOVER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        if (!replica.getRoleState().equals(state)) {
            policy.recordHandover(getNowMillis());
            LOG.info("switchover from a slow primary: {}", outcome);
        }
    }

    /** Tries {@code targets} in their order, until the protocol does not refuse one. */
    private CompletableFuture<OperationResult> requestSwitchover(long epoch, List<NodeId> targets) {
        return replica.requestSwitchover(epoch, targets.getFirst())
                .thenCompose(result -> result.outcome() == OperationResult.Outcome.REFUSED && targets.size() > 1
                        ? requestSwitchover(epoch, targets.subList(1, targets.size()))
                        : completedFuture(result));
    }

    HealthDecision getDecision() {
        return decision;
    }

    /** Returns whether routers and load balancers should send reads to other replicas. */
    public boolean divertsReads() {
        return decision.divertsReads();
    }

    /** Returns why {@code nodeId}, which is this node or a peer, is slow, or null if it is not known to be. */
    public @Nullable String findSlowCause(NodeId nodeId) {
        ReceivedReport received = reports.get(nodeId);
        Slowness slowness = nodeId.equals(replica.getNodeId())
                ? decision.getSlowness()
                : received != null && getNowMillis() - received.receiveMillis <= HealthPolicy.RECOVERY_MILLIS
                        ? received.report.slowness()
                        : null;
        return slowness == null ? null : slowness.describeCause();
    }

    public NodeStatus.Health getStatus() {
        HealthDecision current = decision;
        Slowness slowness = current.getSlowness();
        return new NodeStatus.Health(
                slowness == null ? null : Names.formatConstant(slowness.resource()),
                current.isRecentlySlow(),
                current.divertsReads());
    }

    public List<NodeStatus.Alert> listAlerts() {
        HealthDecision current = decision;
        Slowness slowness = current.getSlowness();
        if (slowness == null) {
            return List.of();
        }
        String effect = replica.getRoleState().role() == Role.PRIMARY
                ? "it stays the primary until a healthier replica can take over"
                : current.divertsReads() ? "it avoids the primary role and routed reads" : "it avoids the primary role";
        return List.of(
                new NodeStatus.Alert("has %s; %s; check its host".formatted(slowness.describeCause(), effect), null));
    }

    @Override
    public void close() {
        tasks.close();
    }
}

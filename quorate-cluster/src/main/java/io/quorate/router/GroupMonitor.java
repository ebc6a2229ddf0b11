package io.quorate.router;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.channel.EventLoop;
import io.quorate.base.OperationException;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.admin.GenerationChoice;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.mysql.relay.RelayMessage;
import io.quorate.mysql.relay.RelayMessage.NodeState;
import io.quorate.mysql.server.MemoryPool;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches every member of one group and publishes a {@link RoutingTable} each tick, and at once when the primary
 * changes or a node disconnects. Its package-private methods are thread-safe; the rest runs on one event loop.
 *
 * <p>It also watches the nodes of the cluster file that are no members, because they may hold a later generation.
 */
final class GroupMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMonitor.class);

    /** Reads that fall back to the primary run at most this many at a time, which protects its writes. */
    private static final int MAX_PRIMARY_READS = 16;

    /** The requests held for one group may use this fraction of the router's request memory. */
    private static final double MAX_HELD_MEMORY_FRACTION = 0.5;

    private static final int RECONNECT_TIMEOUT_TICKS = 3 * GroupState.SILENCE_TIMEOUT_TICKS;

    private final String name;
    private final RouterContext router;
    private final EventLoop eventLoop;
    private final GenerationTracker generation;
    private final Map<String, MemberWatcher> watchers = new HashMap<>();
    private final Map<Long, RouterSession> sessionsByConnectionId = new ConcurrentHashMap<>();
    private final Set<String> disconnectedNodeIds = ConcurrentHashMap.newKeySet();
    private final PermitQueue primaryReads = new PermitQueue(MAX_PRIMARY_READS);
    private final MemoryPool heldMemory;
    private final ReadBalancer readBalancer = new ReadBalancer();
    private Map<String, String> memberDescriptors = Map.of();
    private Map<String, String> clusterFileDescriptors = Map.of();
    private GroupState state = new GroupState();
    private boolean primaryPublished;
    private volatile RoutingTable table = RoutingTable.createEmpty();

    GroupMonitor(GroupConfig clusterFileGroup, RouterContext router, EventLoop eventLoop) {
        name = clusterFileGroup.name();
        generation = new GenerationTracker(clusterFileGroup);
        this.router = router;
        this.eventLoop = eventLoop;
        heldMemory = new MemoryPool("held requests", (int)
                (router.limits().getRequestMemory().getCapacityBytes() * MAX_HELD_MEMORY_FRACTION));
    }

    /** Starts watching. The nodes of the cluster file are used until a node reports the replicated membership. */
    void start() {
        resetMembers(generation.getGroup());
        long intervalNanos = NodeState.INTERVAL.toNanos();
        var _ = eventLoop.scheduleWithFixedDelay(this::handleTick, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    /** Follows the generation of {@code clusterFileGroup}, and its nodes if the known members have no primary. */
    void resetMembers(GroupConfig clusterFileGroup) {
        Map<String, String> descriptors = clusterFileGroup.nodes().stream()
                .collect(Collectors.toMap(
                        NodeConfig::id, node -> GroupMember.fromConfig(node).encodeDescriptor()));
        eventLoop.execute(() -> {
            clusterFileDescriptors = descriptors;
            if (generation.updateGroup(clusterFileGroup)) {
                switchGeneration();
            }
            if (state.findPrimary() == null) {
                setMembers(descriptors);
            }
            updateWatchers();
        });
    }

    String getName() {
        return name;
    }

    RoutingTable getTable() {
        return table;
    }

    /** Returns whether the monitor's connection to {@code nodeId} has ended since that node's last report. */
    boolean isDisconnected(String nodeId) {
        return disconnectedNodeIds.contains(nodeId);
    }

    PermitQueue getPrimaryReadPermits() {
        return primaryReads;
    }

    /** See {@link ReadBalancer#recordRead}. */
    void recordRead(String nodeId, long latencyNanos) {
        readBalancer.recordRead(nodeId, latencyNanos);
    }

    MemoryPool getHeldMemory() {
        return heldMemory;
    }

    void addSession(long connectionId, RouterSession session) {
        sessionsByConnectionId.put(connectionId, session);
    }

    void removeSession(long connectionId, RouterSession session) {
        sessionsByConnectionId.remove(connectionId, session);
    }

    @Nullable
    RouterSession findSession(long connectionId) {
        return sessionsByConnectionId.get(connectionId);
    }

    private void handleTick() {
        state.advanceTick();
        readBalancer.advanceTick(table.replicas().stream().map(Route::nodeId).toList());
        watchers.values().forEach(MemberWatcher::connectIfNeeded);
        publishTable();
    }

    /** Discards the epochs, log indexes and members, which hold only within one generation. */
    private void switchGeneration() {
        GenerationChoice choice = generation.getChoice();
        LOG.info("generation changed: group={}, group_id={}, problem={}", name, choice.groupId(), choice.problem());
        state = new GroupState();
        setMembers(clusterFileDescriptors);
        publishTable();
    }

    private void setMembers(Map<String, String> descriptors) {
        if (descriptors.isEmpty() || descriptors.equals(memberDescriptors)) {
            return;
        }
        memberDescriptors.keySet().stream()
                .filter(id -> !descriptors.containsKey(id))
                .forEach(state::removeReport);
        memberDescriptors = descriptors;
        updateWatchers();
    }

    private void updateWatchers() {
        Map<String, String> descriptors = new HashMap<>(clusterFileDescriptors);
        descriptors.putAll(memberDescriptors);
        Map.copyOf(watchers).forEach((id, watcher) -> {
            if (!watcher.descriptor.equals(descriptors.get(id))) {
                watchers.remove(id);
                watcher.closeStream();
            }
        });
        descriptors.keySet().removeAll(watchers.keySet());
        descriptors.forEach((id, descriptor) -> {
            MemberWatcher watcher = new MemberWatcher(id, descriptor);
            watchers.put(id, watcher);
            watcher.connectIfNeeded();
        });
    }

    /** Returns whether the first primary may belong to a group that a node without a report has replaced. */
    private boolean isAwaitingNonMembers() {
        return !primaryPublished
                && state.isRecoveredOrRestored()
                && watchers.values().stream().anyMatch(watcher -> !watcher.isMember() && !watcher.firstAttemptEnded);
    }

    private void publishTable() {
        if (isAwaitingNonMembers()) {
            return;
        }
        RoutingTable previous = table;
        RoutingTable next = state.createTable(memberDescriptors.size(), generation.getChoice())
                .withReducedShares(readBalancer.getShares());
        table = next;
        primaryPublished |= next.primary() != null;
        boolean primaryChanged = !Objects.equals(previous.primary(), next.primary());
        if (primaryChanged
                || !Objects.equals(previous.groupId(), next.groupId())
                || !previous.reachableNodeIds().equals(next.reachableNodeIds())
                || !Objects.equals(previous.refusal(), next.refusal())) {
            sessionsByConnectionId.values().forEach(RouterSession::scheduleRouteCheck);
        }
        previous.superseded().complete(null);
        if (primaryChanged) {
            LOG.info("primary changed: group={}, primary={}", name, requireNonNullElse(next.primary(), "none"));
        }
    }

    private final class MemberWatcher implements NodeStream.Listener {
        private final String descriptor;
        private final GroupMember member;
        private @Nullable NodeStream stream;
        private int silentTicks;
        private boolean failureLogged;
        private boolean otherGroupLogged;

        /** Whether the node has replied, failed or timed out at least once. */
        private boolean firstAttemptEnded;

        MemberWatcher(String id, String descriptor) {
            this.descriptor = descriptor;
            member = GroupMember.decodeDescriptor(id, descriptor, true);
        }

        boolean isMember() {
            return memberDescriptors.containsKey(member.id());
        }

        /** A sole member that is not the primary may have retired, and names no other node to watch. */
        private boolean hasCurrentMembership(NodeState reported) {
            Route primary = state.findPrimary();
            return reported.writableEpoch() != 0
                    ? primary != null && primary.nodeId().equals(member.id())
                    : reported.appliedIndex() == state.getCommittedIndex()
                            && reported.members().size() > 1;
        }

        /** Also replaces a silent connection, whose TCP retransmission backoff could outlast a partition. */
        void connectIfNeeded() {
            if (stream == null || ++silentTicks > RECONNECT_TIMEOUT_TICKS) {
                closeStream();
                silentTicks = 0;
                Route route = new Route(
                        member.id(), member.zone(), member.sqlAddress().toSocketAddress(), 0);
                stream = NodeStream.open(eventLoop, router, route, new RelayMessage.Watch(), this);
            }
        }

        void closeStream() {
            if (stream != null) {
                stream.close();
                stream = null;
                firstAttemptEnded = true;
                state.removeReport(member.id());
            }
        }

        @Override
        public void handleMessage(RelayMessage message) {
            NodeState reported = (NodeState) message;
            silentTicks = 0;
            disconnectedNodeIds.remove(member.id());
            failureLogged = false;
            firstAttemptEnded = true;
            if (generation.recordState(member.id(), reported)) {
                switchGeneration();
            }
            // A change of the generation can replace this watcher.
            if (stream == null) {
                return;
            }
            if (!generation.isCurrent(member.id(), reported)) {
                logOtherGroup(reported.identity());
                state.removeReport(member.id());
                return;
            }
            // A node that is no member has been removed, unless it has joined and become the primary unobserved.
            if (!isMember() && (reported.writableEpoch() == 0 || reported.identity() == null)) {
                return;
            }
            InetSocketAddress address = requireNonNull(stream).getRoute().address();
            state.recordReport(new Route(member.id(), member.zone(), address, reported.writableEpoch()), reported);
            if (hasCurrentMembership(reported)) {
                setMembers(reported.members());
            }
            if (!Objects.equals(state.findPrimary(), table.primary())) {
                publishTable();
            }
        }

        private void logOtherGroup(RelayMessage.@Nullable NodeIdentity identity) {
            if (identity != null && !otherGroupLogged) {
                otherGroupLogged = true;
                LOG.warn(
                        "ignoring node {} of group {}: it holds group={}, group_id={}",
                        member.id(),
                        name,
                        identity.group().name(),
                        identity.group().id());
            }
        }

        @Override
        public void handleDisconnect(Throwable cause) {
            disconnectedNodeIds.add(member.id());
            closeStream();
            if (!failureLogged) {
                failureLogged = true;
                publishTable();
                LOG.warn(
                        "cannot reach node={}, address={}: {}",
                        member.id(),
                        member.sqlAddress(),
                        OperationException.describeCause(cause));
            }
        }
    }
}

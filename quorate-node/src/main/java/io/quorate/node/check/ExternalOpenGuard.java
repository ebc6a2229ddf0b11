package io.quorate.node.check;

import io.quorate.base.Majority;
import io.quorate.commit.CommitService;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Is active while the tables, which another program has opened or which have missed a group repair, await a pass. Thread-safe. */
final class ExternalOpenGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalOpenGuard.class);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
    private static final long NO_INDEX = -1;

    /**
     * What is known about the origin of a node's tables.
     *
     * @param uncompared whether another program may have changed them since their last comparison
     * @param startIndex the least start index for the sender, or {@code NO_INDEX} except from the primary
     * @param unconfirmedCopy see {@link SnapshotMarker}
     */
    record Response(boolean uncompared, long startIndex, boolean unconfirmedCopy, boolean damaged) {}

    private final CheckContext context;
    private final RepairArbiter arbiter;
    private final PeerService<Boolean, Response> service;
    private volatile boolean isUncompared;

    /** A pass needs a primary, so the guard stays inactive once it has seen that no voter could be one. */
    private volatile boolean isEveryVoterUncompared;

    /** Only a pass or a repair that starts at this log index or later has read the present tables. */
    private long startIndex = NO_INDEX;

    private long initialLogIndex = NO_INDEX;

    ExternalOpenGuard(CheckContext context, RepairArbiter arbiter, SnapshotMarker snapshotMarker) {
        this.context = context;
        this.arbiter = arbiter;
        isUncompared = context.store().wasOpenedExternally();
        context.conditions().setFlag(ConditionFlag.OPENED_EXTERNALLY, isUncompared);
        service = new PeerService<>(
                context,
                "external-open",
                Boolean.class,
                Response.class,
                Thread::startVirtualThread,
                (peer, _) -> new Response(
                        isUncompared,
                        computeStartIndex(peer.name()),
                        snapshotMarker.isUnconfirmed(),
                        context.store().isDamaged()));
        if (isUncompared) {
            LOG.warn("this node does not serve: {}", NodeEligibility.EXTERNAL_OPEN_REASON);
        }
    }

    boolean isActive() {
        return context.conditions().getCondition().hasFlag(ConditionFlag.OPENED_EXTERNALLY);
    }

    /** Call it after {@link Store#markAsOpenedExternally}. Blocks. */
    synchronized void activate() {
        if (!isUncompared) {
            LOG.warn("this node does not serve until a pass has compared it: its tables have missed a group repair");
            isUncompared = true;
            isEveryVoterUncompared = false;
            startIndex = NO_INDEX;
            initialLogIndex = NO_INDEX;
            publishFlag();
        }
    }

    private void publishFlag() {
        context.conditions().setFlag(ConditionFlag.OPENED_EXTERNALLY, isUncompared && !isEveryVoterUncompared);
    }

    /** Requests a pass, and ends the guard after that pass, a snapshot or an operator's choice of this node. Blocks. */
    synchronized void pollComparison(Supplier<Optional<CheckState>> stateReader) {
        if (!isUncompared) {
            return;
        }
        if (startIndex == NO_INDEX) {
            startIndex = fetchStartIndex();
        }
        if (startIndex != NO_INDEX
                && stateReader.get().filter(this::isAccepted).isPresent()
                && !context.store().isDamaged()) {
            context.store().clearExternalOpen();
        }
        isUncompared = context.store().wasOpenedExternally();
        publishFlag();
        if (!isUncompared) {
            return;
        }
        if (startIndex != NO_INDEX && !context.store().isDamaged()) {
            // The request makes the primary run a pass that includes this node.
            arbiter.requestLease(startIndex);
        }
        if (isActive() && context.replica().getRoleState().primary() == null) {
            isEveryVoterUncompared = isEveryVoterSuspended(
                    context.listMembers(Member::voter),
                    context.store().hasDetectedExternalOpen() ? Optional.empty() : stateReader.get(),
                    this::fetchOrigins);
            publishFlag();
        }
    }

    /**
     * Returns whether none of {@code voters} can be promoted. {@code state} is present if this node lacks only the record of
     * its comparison. Such a node does not wait for a voter that is damaged, or that the repair has yet to compare,
     * and a majority of them does not wait for an absent voter.
     */
    static boolean isEveryVoterSuspended(
            Set<String> voters,
            Optional<CheckState> state,
            Function<Set<String>, Map<String, Response>> originFetcher) {
        Set<String> candidates = new TreeSet<>(voters);
        state.ifPresent(local -> candidates.removeIf(local::isAwaited));
        Map<String, Response> origins = originFetcher.apply(candidates);
        Set<String> uncomparedNodes = selectNodes(origins, Response::uncompared);
        if (state.isEmpty()) {
            return !voters.isEmpty() && uncomparedNodes.equals(voters);
        }
        return !uncomparedNodes.isEmpty()
                && origins.values().stream().allMatch(origin -> origin.uncompared() || origin.damaged())
                && (origins.keySet().equals(candidates) || Majority.isReached(uncomparedNodes.size(), voters.size()));
    }

    /** Returns the responses of those of {@code nodes} that answer. Blocks. */
    Map<String, Response> fetchOrigins(Set<String> nodes) {
        return service.callNodesWithRetry(nodes, true, RESPONSE_TIMEOUT);
    }

    static Set<String> selectNodes(Map<String, Response> origins, Predicate<Response> condition) {
        Set<String> nodes = new TreeSet<>(origins.keySet());
        nodes.removeIf(node -> !condition.test(origins.get(node)));
        return nodes;
    }

    /** Asks the primary, because an old or lost log ends before passes that catch-up will replay. */
    private long fetchStartIndex() {
        if (initialLogIndex == NO_INDEX) {
            // A damaged log can end before the applied index.
            initialLogIndex = Math.max(
                    context.replica().fetchStatus().join().lastPosition().index(),
                    context.store().getAppliedIndex());
        }
        NodeId primary = context.replica().getRoleState().primary();
        Response response = primary == null
                ? null
                : service.callNodes(Set.of(primary.name()), true, RESPONSE_TIMEOUT)
                        .get(primary.name());
        return response == null || response.startIndex() == NO_INDEX
                ? NO_INDEX
                : Math.max(initialLogIndex, response.startIndex());
    }

    private long computeStartIndex(String node) {
        if (context.commits().getWritableEpoch() == CommitService.NO_EPOCH) {
            return NO_INDEX;
        }
        CheckState state = CheckState.readState(context.store());
        CheckState.Reference reference = state.reference();
        // The choice of the node can precede its first request.
        return reference != null && node.equals(state.getReferenceNode())
                ? reference.logIndex()
                : context.store().getAppliedIndex();
    }

    private boolean isAccepted(CheckState state) {
        String node = context.getNodeName();
        CheckState.Reference reference = state.reference();
        return state.progress().hasCovered(node, startIndex)
                || (reference != null && node.equals(state.getReferenceNode()) && reference.logIndex() >= startIndex);
    }
}

package io.quorate.replication.protocol;

import io.quorate.replication.EntryKind;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus.ReplicaStatus;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Message.AppendReply;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The primary's streams to the other members, and the sufficient sets that their replies form. */
final class ReplicaSet {
    private final NodeContext node;
    private final Rounds rounds;
    private final Map<NodeId, ReplicaStream> streams = new LinkedHashMap<>();

    ReplicaSet(NodeContext node, Rounds rounds) {
        this.node = node;
        this.rounds = rounds;
        updateStreams();
    }

    /** Appends a membership entry, which is in force at once, and returns its index. */
    long appendMembership(Membership membership) {
        long index = node.log.append(EntryKind.MEMBERSHIP, membership.encode());
        updateStreams();
        return index;
    }

    private void updateStreams() {
        Membership membership = node.getMembership();
        streams.keySet().removeIf(id -> membership.findMember(id) == null);
        for (Member member : membership.members()) {
            if (!member.id().equals(node.id)) {
                streams.computeIfAbsent(member.id(), id -> new ReplicaStream(node, id, rounds));
            }
        }
    }

    Collection<ReplicaStream> getStreams() {
        return streams.values();
    }

    void onReply(NodeId sender, AppendReply reply) {
        ReplicaStream stream = streams.get(sender);
        if (stream != null) {
            stream.onReply(reply);
        }
    }

    void flush(boolean heartbeatDue) {
        for (ReplicaStream stream : streams.values()) {
            if (stream.isLogResetDue()) {
                stream.resetLog(listSnapshotSources(stream.getId()));
            }
            stream.flush(heartbeatDue);
        }
    }

    /** Lists the current replicas, most applied first, and then the primary. */
    private List<NodeId> listSnapshotSources(NodeId recipient) {
        long minimumAppliedIndex = node.log.getCommitIndex() - node.settings.maxPromotionBacklog();
        Stream<NodeId> replicas = listStatuses().stream()
                .filter(status -> status.reachable()
                        && !status.awaitingSnapshot()
                        && !status.id().equals(recipient))
                .filter(status -> status.appliedIndex() >= minimumAppliedIndex)
                .sorted(Comparator.comparingLong(ReplicaStatus::appliedIndex).reversed())
                .map(ReplicaStatus::id);
        return Stream.concat(replicas, Stream.of(node.id)).toList();
    }

    List<ReplicaStatus> listStatuses() {
        return streams.values().stream().map(ReplicaStream::getStatus).toList();
    }

    @Nullable
    ReplicaRun findReachableRun(NodeId id) {
        ReplicaStream stream = streams.get(id);
        return stream != null && stream.isReachable() ? stream.getRun() : null;
    }

    /** Returns the highest value above {@code floor} that a reachable sufficient set has, or else {@code floor}. */
    long findSufficientValue(long floor, long localValue, ToLongFunction<ReplicaRun> valueOfRun) {
        long highest = localValue > floor && isReached(localValue, localValue, valueOfRun) ? localValue : floor;
        for (ReplicaStream stream : streams.values()) {
            ReplicaRun run = stream.getRun();
            long value = run == null ? floor : valueOfRun.applyAsLong(run);
            if (value > highest && isReached(value, localValue, valueOfRun)) {
                highest = value;
            }
        }
        return highest;
    }

    private boolean isReached(long value, long localValue, ToLongFunction<ReplicaRun> valueOfRun) {
        return node.getMembership().isSufficient(member -> {
            ReplicaStream stream = streams.get(member.id());
            if (stream == null) {
                return localValue >= value ? node.log.getState().trust() : TrustState.STALE;
            }
            ReplicaRun run = stream.getRun();
            return run != null && valueOfRun.applyAsLong(run) >= value && stream.isReachable()
                    ? run.getTrust(member)
                    : TrustState.STALE;
        });
    }

    /**
     * Returns whether the primary should step down because too few replicas answer. It waits longer for a replica if the group has
     * only a bare majority, because a promotion would need the same replica (journal/failure-detection.md).
     */
    boolean hasLostSufficientSet() {
        long longTimeoutMillis = node.settings.getMaxReplicaTimeoutMillis();
        return !isSufficientWithin(node.settings.getReplicaTimeoutMillis(), true)
                && (!isSufficientWithin(longTimeoutMillis, true) || isSufficientWithin(longTimeoutMillis, false));
    }

    /** A replica counts as verified until its first reply arrives or is overdue. */
    private boolean isSufficientWithin(long timeoutMillis, boolean includesPrimary) {
        return node.getMembership()
                .isSufficient(member -> includesPrimary || !member.id().equals(node.id)
                        ? getReachableTrust(member, TrustState.VERIFIED, timeoutMillis)
                        : TrustState.STALE);
    }

    /** An unverified node does not count, because it may yet turn out to be stale. Nor does one of {@code excludedNodes}. */
    boolean canReachVerifiedMajority(Membership membership, Set<NodeId> excludedNodes) {
        long timeoutMillis = node.settings.getReplicaTimeoutMillis();
        return membership.isSufficient(member -> !excludedNodes.contains(member.id())
                        && getReachableTrust(member, TrustState.STALE, timeoutMillis) == TrustState.VERIFIED
                ? TrustState.VERIFIED
                : TrustState.STALE);
    }

    private TrustState getReachableTrust(Member member, TrustState trustBeforeReply, long timeoutMillis) {
        ReplicaStream stream = streams.get(member.id());
        if (stream == null) {
            return node.log.getState().trust();
        }
        ReplicaRun run = stream.getRun();
        if (run == null) {
            return stream.isReachable() ? trustBeforeReply : TrustState.STALE;
        }
        return stream.isReachableWithin(timeoutMillis) ? run.getTrust(member) : TrustState.STALE;
    }
}

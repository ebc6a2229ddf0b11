package io.quorate.replication.protocol;

import io.quorate.replication.LogPosition;
import io.quorate.replication.NodeId;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message.Fence;
import io.quorate.replication.message.Message.FenceReply;
import io.quorate.replication.message.Message.Probe;
import io.quorate.replication.message.Message.TailReply;
import io.quorate.replication.message.Message.TailRequest;
import io.quorate.replication.message.NodeReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fences one epoch, and starts it if this node holds the most received log of a sufficient set of promises.
 *
 * <p>Invariant: promises count only while the log is the one that the node held when it sent the fence. A voter that
 * forgets its promise counts again only after a readmission that this log lacks, and every sufficient set has a voter
 * whose report shows that. So a candidate that has copied a tail fences a new epoch instead of starting.
 */
final class CandidateRole implements RoleHandler {
    private final NodeContext node;
    private final LogOutline outline;
    private final String cause;
    private final long token;
    private final long syncSequence;
    private final LogPosition fencedPosition;
    private final Map<NodeId, NodeReport> promises = new HashMap<>();
    private final Set<NodeId> rejections = new HashSet<>();
    private Map.@Nullable Entry<NodeId, NodeReport> tailSource;
    private long deadlineMillis;

    CandidateRole(NodeContext node, long epoch, String cause) {
        this.node = node;
        this.cause = cause;
        outline = node.log.getOutline();
        node.enterEpoch(epoch);
        token = node.random.nextLong();
        syncSequence = node.log.getSyncs().getChangeSequence();
        fencedPosition = outline.getLastPosition();
        deadlineMillis = node.nowMillis + node.getFenceTimeoutMillis();
        node.sendToOtherVoters(new Fence(token));
    }

    @Override
    public RoleHandler onMessage(NodeId sender, Envelope envelope) {
        switch (envelope.message()) {
            case FenceReply reply when reply.token() == token -> onFenceReply(sender, reply);
            case Probe probe when probe.token() == token -> extendDeadline();
            case TailReply reply when reply.token() == token -> onTailReply(sender, reply);
            default -> {}
        }
        return this;
    }

    /**
     * Waits for a promise that only lacks its fsync. Another candidacy would need a new fsync behind that one, and a
     * bare majority has no other voter (journal/zone-loss.md).
     */
    private void extendDeadline() {
        if (rejections.isEmpty()) {
            deadlineMillis = Math.max(deadlineMillis, node.nowMillis + node.getFenceTimeoutMillis());
        }
    }

    private void onFenceReply(NodeId sender, FenceReply reply) {
        if (reply.promised()) {
            promises.put(sender, reply.report());
        } else if (rejections.add(sender)) {
            // Another candidate exists. If the promises are split and the remaining voters are silent, retry soon.
            long delayMillis = node.getFenceTimeoutMillis() / 16 + 1;
            deadlineMillis = Math.min(deadlineMillis, node.nowMillis + delayMillis + node.random.nextLong(delayMillis));
        }
    }

    private void onTailReply(NodeId source, TailReply reply) {
        if (!outline.contains(reply.previous())) {
            LogPosition hint = outline.getMismatchHint(reply.previous());
            if (hint.index() < reply.previous().index()
                    || hint.epoch() < reply.previous().epoch()) {
                node.send(source, new TailRequest(token, hint));
            }
        } else if (!node.log.conflictsWithCommitted(reply.entries())) {
            LogPosition before = outline.getLastPosition();
            node.log.merge(reply.entries());
            if (!outline.getLastPosition().equals(before)) {
                deadlineMillis = node.nowMillis + node.getFenceTimeoutMillis();
                node.send(source, new TailRequest(token, outline.getLastPosition()));
            }
        }
    }

    @Override
    public RoleHandler poll() {
        if (tailSource != null
                && outline.getLastPosition().equals(tailSource.getValue().lastPosition())) {
            return new CandidateRole(node, node.getEpoch() + 1, cause);
        }
        if (node.log.getSyncs().isSynced(syncSequence)
                && outline.getLastPosition().equals(fencedPosition)) {
            promises.put(node.id, node.createReport());
            ReportSet promised = ReportSet.of(node.getMembership(), promises);
            if (promised.reports().containsKey(node.id)
                    && promised.selectCoveredBy(fencedPosition).isSufficient()
                    && holdsReportedCommits()) {
                return new PrimaryRole(node, cause);
            }
            if (tailSource == null && promised.isSufficient()) {
                requestTail(promised.findMostReceived());
            }
        }
        if (node.isSyncInProgress(syncSequence)) {
            extendDeadline();
        }
        return node.nowMillis >= deadlineMillis || !canWin() ? abandonCandidacy() : this;
    }

    /** A sufficient set implies this unless several logs were rolled back, which the tables may then reveal. */
    private boolean holdsReportedCommits() {
        return promises.values().stream().noneMatch(report -> report.hasCommitsMissingFrom(fencedPosition));
    }

    private void requestTail(Map.Entry<NodeId, NodeReport> source) {
        if (source.getValue().getRequiredPosition().isAfter(fencedPosition)) {
            tailSource = source;
            node.send(source.getKey(), new TailRequest(token, fencedPosition));
        }
    }

    private boolean canWin() {
        return node.getMembership()
                .isSufficient(member -> rejections.contains(member.id()) || node.downPeers.contains(member.id())
                        ? TrustState.STALE
                        : TrustState.VERIFIED);
    }

    private RoleHandler abandonCandidacy() {
        node.recordFailedCandidacy();
        if (rejections.isEmpty()) {
            node.lowerNominationPriority();
        }
        return ReplicaRole.startProbing(node, cause);
    }

    @Override
    public long getDeadlineMillis() {
        return deadlineMillis;
    }

    @Override
    public RoleState getState() {
        return new RoleState(Role.CANDIDATE, node.getEpoch(), null);
    }

    @Override
    public String getCause() {
        return cause;
    }
}

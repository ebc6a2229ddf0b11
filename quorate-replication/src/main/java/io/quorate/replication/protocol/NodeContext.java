package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.Member;
import io.quorate.replication.Membership;
import io.quorate.replication.NodeId;
import io.quorate.replication.Readiness;
import io.quorate.replication.ReplicationListener;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.TrustState;
import io.quorate.replication.message.Envelope;
import io.quorate.replication.message.Message;
import io.quorate.replication.message.NodeReport;
import io.quorate.replication.message.Transport;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The state of one node that outlives its roles. */
final class NodeContext {
    private static final int MAX_BACKOFF_EXPONENT = 4;

    final NodeId id;
    final ReplicationSettings settings;
    final PrimaryTimeout primaryTimeout;
    final LocalLog log;
    final LocalTrust trust;
    final ReplicationListener listener;
    final RandomGenerator random;
    final ApplyLag applyLag = new ApplyLag();

    /** The peers that refused a connection and have not been heard from since. */
    final Set<NodeId> downPeers = new HashSet<>();

    /** Monotonic time as of the last poll, which excludes pauses of this process. */
    long nowMillis;

    long appliedIndex;
    long appliedPartCount;

    /** A lower bound of the epoch of the last applied entry, from the tables at the start of the process. */
    long appliedEpoch;

    Readiness hostReadiness = Readiness.READY;
    int hostBuildSteps;

    /** Follows {@link #hostBuildSteps} except while the node probes, so that all probers compare the same values. */
    int reportedBuildSteps;

    boolean longPauseExpected;
    Set<NodeId> fullPeers = Set.of();

    /** Affects reads only: the removal may be uncommitted, so the node still probes and votes. */
    boolean removed;

    private final Transport transport;
    private long deprioritizedUntilMillis;
    private int failedCandidacyCount;
    private boolean hasReadBarrier;
    private boolean hasSwitchoverReads;

    NodeContext(
            NodeId id,
            ReplicationSettings settings,
            LocalLog log,
            Transport transport,
            ReplicationListener listener,
            RandomGenerator random) {
        this.id = id;
        this.settings = settings;
        this.log = log;
        this.transport = transport;
        this.listener = listener;
        this.random = random;
        primaryTimeout = new PrimaryTimeout(settings);
        trust = new LocalTrust(id, log, random);
    }

    long getEpoch() {
        return log.getState().epoch();
    }

    long getGroupId() {
        return log.getState().groupId();
    }

    Membership getMembership() {
        return log.getOutline().getMembershipAt(log.getLastIndex());
    }

    /** Rejects lower epochs from now on. The promise is durable after the next sync. */
    void enterEpoch(long epoch) {
        if (epoch > getEpoch()) {
            log.saveState(log.getState().withEpoch(epoch));
        }
    }

    void send(NodeId recipient, Message message) {
        send(recipient, getEpoch(), message);
    }

    void send(NodeId recipient, long epoch, Message message) {
        send(recipient, new Envelope(getGroupId(), epoch, message));
    }

    void send(NodeId recipient, Envelope envelope) {
        transport.send(recipient, envelope);
    }

    void sendToOtherVoters(Message message) {
        for (Member member : getMembership().members()) {
            if (member.voter() && !member.id().equals(id)) {
                send(member.id(), message);
            }
        }
    }

    NodeReport createReport() {
        DurableState state = log.getState();
        boolean hasLostTables = hasLostTables();
        return new NodeReport(
                trust.getReportedTrust(),
                state.incarnation(),
                trust.getNonce(),
                hasLostTables ? Readiness.UNABLE : getReadiness(),
                state.base().position(),
                log.getOutline().getLastPosition(),
                log.getCommitIndex(),
                hasLostTables ? state.flushedIndex() : appliedIndex,
                reportedBuildSteps,
                hasTablesOfLaterEpoch() ? appliedEpoch : 0);
    }

    /** Returns whether the tables hold entries that the log lacks, whatever its length. */
    boolean hasTablesOfLaterEpoch() {
        return appliedEpoch > 0
                && appliedEpoch > log.getOutline().getLastPosition().epoch();
    }

    /**
     * Returns whether the node awaits a snapshot although its tables once continued its log. Its entries may then have
     * counted toward commits, and must still bind a candidate. So it reports itself as a node with damaged tables does:
     * at an index that its log continues, and unable to serve.
     */
    private boolean hasLostTables() {
        DurableState state = log.getState();
        return isAwaitingSnapshot()
                && state.flushedIndex() >= log.getOutline().getBaseIndex()
                && state.trust() != TrustState.STALE;
    }

    boolean isAwaitingSnapshot() {
        return appliedIndex < log.getOutline().getBaseIndex();
    }

    boolean isLogStalled() {
        return log.getSyncs().getOldestRequestAgeMillis(nowMillis) > settings.stallTimeoutMillis();
    }

    /** Returns whether the changes up to {@code sequence} await an fsync that has not stalled. */
    boolean isSyncInProgress(long sequence) {
        return !log.getSyncs().isSynced(sequence) && !isLogStalled();
    }

    Readiness getReadiness() {
        if (isLogStalled()) {
            return Readiness.UNABLE;
        }
        return hostReadiness.compareTo(Readiness.DEPRIORITIZED) < 0
                        && (nowMillis < deprioritizedUntilMillis || applyLag.isLagging(appliedIndex))
                ? Readiness.DEPRIORITIZED
                : hostReadiness;
    }

    /** Lets other nodes be nominated first, after this one failed as candidate or primary. */
    void lowerNominationPriority() {
        deprioritizedUntilMillis = nowMillis + 2L * settings.stallTimeoutMillis() + 4 * getFenceTimeoutMillis();
    }

    /** Doubles with each failed candidacy, so that a promotion also completes on slow disks and networks. */
    long getFenceTimeoutMillis() {
        return (long) settings.primaryTimeoutMillis() << Math.min(failedCandidacyCount, MAX_BACKOFF_EXPONENT);
    }

    void recordFailedCandidacy() {
        failedCandidacyCount++;
    }

    void resetFenceTimeout() {
        failedCandidacyCount = 0;
    }

    /**
     * A later primary confirms its barrier with a round that began after this node's first reply to it. That barrier
     * therefore covers the reads that arrived while this node was the primary.
     */
    void requestBarrierForSwitchoverReads() {
        hasSwitchoverReads = true;
    }

    void discardReadBarrier() {
        hasReadBarrier = false;
    }

    boolean needsReadBarrier() {
        return !hasReadBarrier || hasSwitchoverReads;
    }

    void setReadBarrier(long index) {
        if (!hasReadBarrier) {
            hasReadBarrier = true;
            listener.onReadBarrier(index);
        }
        if (hasSwitchoverReads) {
            hasSwitchoverReads = false;
            listener.onSwitchoverReadsConfirmed(index);
        }
    }
}

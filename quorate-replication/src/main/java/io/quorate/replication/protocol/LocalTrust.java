package io.quorate.replication.protocol;

import io.quorate.replication.DurableState;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.TrustState;
import java.util.random.RandomGenerator;

/**
 * Changes this node's trust state while it runs.
 *
 * <p>Invariant: the nonce was drawn after the node last lost state. A committed entry that holds the nonce therefore
 * follows every entry that the node has forgotten, and defeats every candidate that holds a forgotten promise.
 */
final class LocalTrust {
    /** The incarnation of a disk that an operator trusts. No readmission that the disk has missed supersedes it. */
    private static final long OPERATOR_INCARNATION = 1L << 62;

    private final NodeId id;
    private final LocalLog log;
    private final RandomGenerator random;
    private long nonce;
    private TrustState trustBeforeReadmission = TrustState.STALE;
    private long readmissionSequence;

    LocalTrust(NodeId id, LocalLog log, RandomGenerator random) {
        this.id = id;
        this.log = log;
        this.random = random;
        nonce = random.nextLong();
    }

    long getNonce() {
        return nonce;
    }

    /** Reports a readmission only once a crash cannot undo it, because the primary may then give this node a vote. */
    TrustState getReportedTrust() {
        TrustState trust = log.getState().trust();
        return trust == TrustState.VERIFIED && !log.getSyncs().isSynced(readmissionSequence)
                ? trustBeforeReadmission
                : trust;
    }

    /** Becomes verified if the log durably holds a committed readmission with the current nonce. */
    void completeReadmission() {
        Member member = log.getOutline().getMembershipAt(log.getCommitIndex()).findMember(id);
        DurableState state = log.getState();
        if (state.trust() != TrustState.VERIFIED
                && member != null
                && member.nonce() == nonce
                && member.incarnation() <= log.getSyncs().getDurableIndex()) {
            log.saveState(state.withTrust(TrustState.VERIFIED).withIncarnation(member.incarnation()));
            trustBeforeReadmission = state.trust();
            readmissionSequence = log.getSyncs().getChangeSequence();
        }
    }

    void markStale(long reportedNonce) {
        if (reportedNonce == nonce) {
            nonce = random.nextLong();
            log.saveState(log.getState().withTrust(TrustState.STALE));
        }
    }

    OperationResult trustDisk() {
        return switch (log.getState().trust()) {
            case VERIFIED -> OperationResult.ofNoChange("node " + id + " is already verified");
            case STALE ->
                OperationResult.ofRefusal("node " + id
                        + " is stale: its disk is known to have lost data, so only a primary can readmit it");
            case UNVERIFIED -> {
                log.saveState(log.getState().withTrust(TrustState.VERIFIED).withIncarnation(OPERATOR_INCARNATION));
                yield OperationResult.ofCompletion("node " + id + " is now verified");
            }
        };
    }
}

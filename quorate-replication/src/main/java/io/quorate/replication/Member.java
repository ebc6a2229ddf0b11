package io.quorate.replication;

/**
 * One member of a group.
 *
 * @param descriptor the zone and addresses of the node, opaque to the protocol
 * @param voter false while the node catches up without a vote
 * @param incarnation the index of the entry that last readmitted the node; 0 if none has
 * @param nonce identifies the process run that asked for that readmission
 * @param pending whether this is a non-voter that a recovered or restored group needs before it accepts writes
 */
public record Member(NodeId id, String descriptor, boolean voter, long incarnation, long nonce, boolean pending) {
    public Member(NodeId id, String descriptor, boolean voter, long incarnation, long nonce) {
        this(id, descriptor, voter, incarnation, nonce, false);
    }

    public Member asVoter() {
        return new Member(id, descriptor, true, incarnation, nonce);
    }

    public Member readmit(long entryIndex, long requestNonce) {
        return new Member(id, descriptor, voter, entryIndex, requestNonce, pending);
    }
}

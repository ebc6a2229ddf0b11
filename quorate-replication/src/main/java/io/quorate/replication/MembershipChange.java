package io.quorate.replication;

/** A change of one member. */
public sealed interface MembershipChange {
    NodeId id();

    /** Adds a member that receives the log and has no vote. */
    record AddNonVoter(NodeId id, String descriptor) implements MembershipChange {}

    /** Gives a vote to a member. Refused until the member is verified and has caught up. */
    record GrantVote(NodeId id) implements MembershipChange {}

    /** Removes a member other than the primary. Refused if the remaining reachable voters would be insufficient. */
    record Remove(NodeId id) implements MembershipChange {}
}

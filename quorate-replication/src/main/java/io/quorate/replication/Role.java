package io.quorate.replication;

/** What a node currently does in its group. */
public enum Role {
    REPLICA,
    /** Fences an epoch in its own name. */
    CANDIDATE,
    /** Has won its epoch, and has yet to commit and apply the first entry of that epoch. */
    STARTING,
    /** Accepts writes. A node has this role at most once in an epoch, and no other node has it in that epoch. */
    PRIMARY,
    /** Refuses new writes and commits the accepted ones, in a switchover. */
    DRAINING
}

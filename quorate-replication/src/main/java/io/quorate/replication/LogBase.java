package io.quorate.replication;

/** The committed position that precedes a node's first retained log entry, and the membership in force there. */
public record LogBase(LogPosition position, Membership membership) {}

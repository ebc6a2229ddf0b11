package io.quorate.commit;

/** Identifies a statement of a router session, so that its outcome can be found after a lost reply. */
public record CommitTag(long sessionId, long sequence) {}

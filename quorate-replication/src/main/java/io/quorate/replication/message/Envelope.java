package io.quorate.replication.message;

/** A message with the group identity and the epoch of its sender. */
public record Envelope(long groupId, long epoch, Message message) {}

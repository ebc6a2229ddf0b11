package io.quorate.replication.budget;

/** A reader needs the entries above {@code index}, as far as the log stays within {@code maxLogBytes}. */
public record LogHold(long index, long maxLogBytes) {}

package io.quorate.replication;

/** One entry of the replicated log. Indexes start at 1. The payload is shared and must not be modified. */
public record LogEntry(long epoch, long index, EntryKind kind, byte[] payload) {
    public static final int MAX_PAYLOAD_BYTES = 96 << 20;
}

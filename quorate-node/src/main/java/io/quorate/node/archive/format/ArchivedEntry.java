package io.quorate.node.archive.format;

import io.quorate.base.ByteReader;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.payload.PayloadHeader;

/** A committed entry, and what apply has done with it. */
public record ArchivedEntry(LogEntry entry, Outcome outcome) {
    /** The order is part of the format. */
    public enum Outcome {
        /** The node's history no longer covered the entry. */
        UNKNOWN,
        APPLIED,
        REJECTED
    }

    /** Returns 0 for an entry without a time, such as the first of an epoch. */
    public long readCommitTimeMicros() {
        return entry.kind() == EntryKind.DATA
                ? PayloadHeader.read(new ByteReader(entry.payload())).commitTimeMicros()
                : PayloadHeader.NO_COMMIT_TIME;
    }
}

package io.quorate.replication.budget;

/** A log in which each entry takes one byte. */
public record UnitEntryLog(long baseIndex, long lastIndex) implements RetainedLog {
    @Override
    public long getSizeBytes() {
        return lastIndex - baseIndex;
    }

    @Override
    public long findTrimIndex(long retainedBytes) {
        return retainedBytes < getSizeBytes() ? lastIndex - retainedBytes : 0;
    }
}

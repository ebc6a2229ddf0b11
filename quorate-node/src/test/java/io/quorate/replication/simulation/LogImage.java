package io.quorate.replication.simulation;

import io.quorate.replication.DurableState;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The content of a log and its saved state. */
final class LogImage {
    DurableState state = DurableState.EMPTY;

    private final List<LogEntry> entries = new ArrayList<>();
    private long baseIndex;

    LogImage copy() {
        LogImage copy = new LogImage();
        copy.state = state;

        copy.baseIndex = baseIndex;
        copy.entries.addAll(entries);
        return copy;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return baseIndex + entries.size();
    }

    LogEntry getEntry(long index) {
        return entries.get((int) (index - baseIndex - 1));
    }

    List<LogEntry> listControlEntries() {
        return entries.stream().filter(entry -> entry.kind() != EntryKind.DATA).toList();
    }

    void append(LogEntry entry) {
        SafetyChecker.require(entry.index() == getLastIndex() + 1, "an append leaves a gap in the log", entry);
        entries.add(entry);
    }

    void truncateAfter(long index) {
        entries.subList((int) (index - baseIndex), entries.size()).clear();
    }

    void trimThrough(long index) {

        entries.subList(0, (int) (index - baseIndex)).clear();
        baseIndex = index;
    }

    void reset(long index) {
        entries.clear();
        baseIndex = index;
    }
}

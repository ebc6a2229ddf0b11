package io.quorate.node.replica;

import io.quorate.base.WritePhase;
import io.quorate.base.WriteTrace;
import java.util.ArrayDeque;
import java.util.Queue;

/** Moves the traces of appended entries through their phases until the commit. Runs on the replication thread. */
final class UncommittedTraces {
    private record TracedEntry(long index, WriteTrace trace) {}

    private final Queue<TracedEntry> unsynced = new ArrayDeque<>();
    private final Queue<TracedEntry> uncommitted = new ArrayDeque<>();

    void recordAppend(long index, WriteTrace trace) {
        if (trace.isEnabled()) {
            trace.enterPhase(WritePhase.FSYNC);
            TracedEntry entry = new TracedEntry(index, trace);
            unsynced.add(entry);
            uncommitted.add(entry);
        }
    }

    void recordSync(long durableIndex) {
        while (!unsynced.isEmpty() && unsynced.element().index() <= durableIndex) {
            unsynced.remove().trace().replacePhase(WritePhase.FSYNC, WritePhase.REPLICATION);
        }
    }

    /** The replicas can commit an entry before this node's fsync. */
    void recordCommit(long commitIndex) {
        recordSync(commitIndex);
        while (!uncommitted.isEmpty() && uncommitted.element().index() <= commitIndex) {
            uncommitted.remove().trace().replacePhase(WritePhase.REPLICATION, WritePhase.APPLY);
        }
    }

    /** After a step-down, other entries may take the indexes. */
    void discardTraces() {
        unsynced.clear();
        uncommitted.clear();
    }
}

package io.quorate.replication.simulation;

import io.quorate.replication.LogEntry;
import java.util.Arrays;

/** The applied state of a node. {@code digest} depends on every applied entry and on their order. */
record Tables(long appliedIndex, long appliedEpoch, long digest, TableLayout layout) {
    static final Tables EMPTY = new Tables(0, 0, 0, TableLayout.INITIAL);

    static long extendDigest(long digest, LogEntry entry) {
        return (digest * 1_000_003 + entry.epoch()) * 1_000_003 + Arrays.hashCode(entry.payload());
    }
}

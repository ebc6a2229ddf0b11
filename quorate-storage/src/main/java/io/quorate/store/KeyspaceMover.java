package io.quorate.store;

import io.quorate.platform.Threads;
import io.quorate.schema.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the number of column families bounded although builds and release 0.1.0 give every index its own, by moving the
 * smallest ones into the shared column family (journal/many-tables.md).
 */
public final class KeyspaceMover {
    /** A larger keyspace keeps its own files, which a build reads directly and a drop frees at once. */
    private static final long MAX_KEYSPACE_BYTES = 256 << 20;

    /** The moves of one round share a flush. */
    private static final int MOVES_PER_ROUND = 128;

    private static final Duration STEP_INTERVAL = Duration.ofMillis(5);

    private record Candidate(long tableId, Keyspace keyspace, long byteCount) {}

    private final Store store;
    private final ApplyExecutor applyExecutor;

    public KeyspaceMover(Store store, ApplyExecutor applyExecutor) {
        this.store = store;
        this.applyExecutor = applyExecutor;
    }

    /** Blocks; not for the apply thread. One thread at a time may call it. */
    public void runRound() {
        Generation generation = store.getGeneration();
        Database database = generation.database();
        if (!store.getGroupVersion().isAtLeast(GroupVersion.V2) || database.isDamaged() || !database.tryRetain()) {
            return;
        }
        try {
            for (Candidate candidate : listCandidates(database)) {
                database.getKeyspaces().openSharedColumnFamily();
                runMove(new KeyspaceMove(store, generation, candidate.tableId(), candidate.keyspace()));
            }
            List<Keyspace> replaced = database.getKeyspaces().listReplacedKeyspaces();
            if (!replaced.isEmpty()) {
                database.flush();
                database.getKeyspaces().dropKeyspaces(replaced, Runnable::run);
            }
        } finally {
            database.release();
        }
    }

    private List<Candidate> listCandidates(Database database) {
        if (database.getKeyspaces().listColumnFamilies().size() <= KeyspaceRegistry.MAX_COLUMN_FAMILY_COUNT) {
            return List.of();
        }
        List<Candidate> candidates = new ArrayList<>();
        try (ReadView view = store.openReadView()) {
            for (TableDefinition table : view.getCatalog().listTables()) {
                table.indexes().stream()
                        .map(index -> view.getKeyspace(index.keyspaceId()))
                        .filter(keyspace -> !keyspace.isShared())
                        .forEach(keyspace ->
                                candidates.add(new Candidate(table.id(), keyspace, keyspace.estimateBytes())));
            }
        }
        return candidates.stream()
                .filter(candidate -> candidate.byteCount() <= MAX_KEYSPACE_BYTES)
                .sorted(Comparator.comparingLong(Candidate::byteCount))
                .limit(Math.clamp(candidates.size() - KeyspaceRegistry.MAX_COLUMN_FAMILY_COUNT, 0, MOVES_PER_ROUND))
                .toList();
    }

    private void runMove(KeyspaceMove move) {
        try {
            do {
                Threads.sleepUninterruptibly(STEP_INTERVAL);
            } while (applyExecutor.submit(_ -> move.runStep()).join());
        } finally {
            move.abandonCopy();
        }
    }
}

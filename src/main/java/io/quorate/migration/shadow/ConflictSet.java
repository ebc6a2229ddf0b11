package io.quorate.migration.shadow;

import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The suspects of a build that are not known to be resolved, stored with the applied data. Apply thread only; the
 * checks require that the batch holds no row changes.
 */
final class ConflictSet {
    private static final byte[] EMPTY_VALUE = {};

    private final Store store;
    private final Keyspace keyspace;
    private final SuspectChecker checker;
    private final int capacity;
    private final SequencedSet<Suspect> unchecked = new LinkedHashSet<>();
    /** The suspects that were conflicts at their last check, least recently checked first. */
    private final SequencedSet<Suspect> confirmed = new LinkedHashSet<>();

    private boolean overflowed;

    ConflictSet(Store store, ShadowLayout layout, ShadowKeyspaces keyspaces, int capacity) {
        this.store = store;
        this.capacity = capacity;
        keyspace = keyspaces.conflicts();
        checker = new SuspectChecker(layout, keyspaces);
        try (ReadView view = store.openReadView();
                Cursor cursor = view.openCursor(keyspace, null, null, false)) {
            while (cursor.next()) {
                unchecked.add(Suspect.decode(cursor.getKey()));
            }
        }
    }

    void addSuspect(Suspect suspect, Batch batch) {
        if (!confirmed.contains(suspect) && unchecked.add(suspect)) {
            batch.put(keyspace, suspect.encode(), EMPTY_VALUE);
        }
    }

    boolean isEmpty() {
        return unchecked.isEmpty() && confirmed.isEmpty();
    }

    int getConfirmedCount() {
        return confirmed.size();
    }

    /** Returns whether a conflict was dropped for lack of capacity since the previous call. */
    boolean pollOverflow() {
        boolean result = overflowed;
        overflowed = false;
        return result;
    }

    /** Checks the new suspects. Those that depend on the shadow table stay unchecked until it is complete. */
    void checkNewSuspects(boolean isShadowComplete, Batch batch) {
        try (ReadView view = store.openReadView()) {
            for (Suspect suspect : List.copyOf(unchecked)) {
                if (isShadowComplete || suspect.kind() == Suspect.Kind.UNFIT) {
                    unchecked.remove(suspect);
                    recordResult(suspect, checker.checkSuspect(suspect, view, batch) != null, batch);
                }
            }
        }
    }

    /**
     * Checks up to {@code checkLimit} confirmed suspects again, and returns the first {@code resultLimit} conflicts.
     */
    List<Conflict> recheckConflicts(int checkLimit, int resultLimit, Batch batch) {
        List<Conflict> conflicts = new ArrayList<>();
        try (ReadView view = store.openReadView()) {
            for (int remaining = Math.min(checkLimit, confirmed.size());
                    remaining > 0 && conflicts.size() < resultLimit;
                    remaining--) {
                Suspect suspect = confirmed.removeFirst();
                Conflict conflict = checker.checkSuspect(suspect, view, batch);
                recordResult(suspect, conflict != null, batch);
                if (conflict != null) {
                    conflicts.add(conflict);
                }
            }
        }
        return conflicts;
    }

    private void recordResult(Suspect suspect, boolean isConflict, Batch batch) {
        if (isConflict && confirmed.size() < capacity) {
            confirmed.add(suspect);
        } else {
            overflowed |= isConflict;
            batch.delete(keyspace, suspect.encode());
        }
    }
}

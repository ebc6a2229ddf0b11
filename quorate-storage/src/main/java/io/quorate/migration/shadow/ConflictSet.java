package io.quorate.migration.shadow;

import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.PendingCheck;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The suspects of a build that are not known to be resolved, stored with the applied data. While the confirmed
 * conflicts are at their capacity, further suspects stay queued, so none is ever dropped. Apply thread only unless a
 * method says otherwise; the checks require that the batch is written.
 */
final class ConflictSet {
    private static final byte[] EMPTY_VALUE = {};
    private static final int MAX_CHECKED_SUSPECT_COUNT = 2048;

    private final Store store;
    private final ShadowLayout layout;
    private final ShadowKeyspaces keyspaces;
    private final Keyspace keyspace;
    private final SuspectChecker checker;
    private final ChangeRecorder recorder;
    private final WriteVerifier verifier;
    private final int capacity;
    private final SuspectQueue unchecked;

    /** These wait until the key owners are complete, and must not hold up the other suspects. */
    private final SuspectQueue vacatedKeys;

    /** The suspects that were conflicts at their last check, least recently checked first. */
    private final SequencedSet<Suspect> confirmed = new LinkedHashSet<>();

    /**
     * The end position of a suspect's queue at its last check, which also settled the equal suspects before that position.
     * Each of n rows with one value queues a suspect, whose check can pass the tombstones of all n.
     */
    private final Map<Suspect, Long> checkedPositions = new HashMap<>();

    /** The elements of {@link #confirmed} in the order in which the build found them. */
    private final SequencedSet<Suspect> discoveryOrder = new LinkedHashSet<>();

    ConflictSet(Store store, ShadowLayout layout, ShadowKeyspaces keyspaces, WriteVerifier verifier, int capacity) {
        this.verifier = verifier;
        this.store = store;
        this.layout = layout;
        this.capacity = capacity;
        this.keyspaces = keyspaces;
        keyspace = keyspaces.conflicts();
        checker = new SuspectChecker(layout, keyspaces);
        try (ReadView view = store.openLatestView();
                Cursor cursor = view.openCursor(keyspace, null, new byte[] {(byte) SuspectQueue.MIN_PREFIX}, false)) {
            while (cursor.next()) {
                confirmed.add(Suspect.decode(cursor.getKey()));
            }
            discoveryOrder.addAll(confirmed);
            unchecked = new SuspectQueue(view, keyspace, SuspectQueue.MIN_PREFIX);
            vacatedKeys = new SuspectQueue(view, keyspace, SuspectQueue.MIN_PREFIX + 1);
        }
        recorder = new ChangeRecorder(layout, keyspaces, this::addSuspect);
    }

    void addSuspect(Suspect suspect, Batch batch) {
        (suspect.kind() == Suspect.Kind.VACATED ? vacatedKeys : unchecked).addSuspect(suspect, batch);
    }

    boolean isEmpty() {
        return getQueuedCount() == 0 && confirmed.isEmpty();
    }

    /** Returns the check of all present suspects, for the views of the last written batch. */
    PendingCheck createPendingCheck() {
        boolean hasConfirmed = !confirmed.isEmpty();
        List<Function<ReadView, List<SuspectQueue.Element>>> readers =
                List.of(unchecked.createReader(), vacatedKeys.createReader());
        return new PendingCheck(
                layout.plan().target(),
                layout.hasKeyOwners() ? List.of(keyspace, keyspaces.parts().getLast()) : List.of(keyspace),
                view -> {
                    SuspectChecker viewChecker = new SuspectChecker(layout, keyspaces);
                    return !hasConfirmed
                            && readers.stream()
                                    .flatMap(reader -> reader.apply(view).stream())
                                    .map(SuspectQueue.Element::suspect)
                                    .distinct()
                                    .noneMatch(suspect -> viewChecker.makesTableInvalid(suspect, view));
                });
    }

    int getConfirmedCount() {
        return confirmed.size();
    }

    /** Thread-safe. */
    long getQueuedCount() {
        return unchecked.getLength() + vacatedKeys.getLength();
    }

    /** Returns the queues that can be checked in {@code state}. Checking one can add to the next. Thread-safe. */
    List<SuspectQueue> listCheckableQueues(BuildState state) {
        return layout.hasKeyOwners() && state.parts().getLast().direct().coversAllKeys()
                ? List.of(vacatedKeys, unchecked)
                : List.of(unchecked);
    }

    /** Checks those of {@code elements} that are still queued, and dismisses the others before {@code endPosition}. */
    void checkQueued(
            SuspectQueue queue, List<SuspectQueue.Element> elements, long endPosition, BuildState state, Batch batch) {
        long queueEndPosition = queue.getHeadPosition() + queue.getLength();
        if (checkedPositions.size() > MAX_CHECKED_SUSPECT_COUNT) {
            checkedPositions.clear();
        }
        try (ReadView view = store.openLatestView()) {
            for (SuspectQueue.Element element : elements) {
                Suspect suspect = element.suspect();
                if (confirmed.size() >= capacity) {
                    queue.removeBefore(element.position(), batch);
                    return;
                }
                if (element.position()
                        < Math.max(queue.getHeadPosition(), checkedPositions.getOrDefault(suspect, 0L))) {
                    continue;
                }
                checkedPositions.put(suspect, queueEndPosition);
                if (checkSuspect(suspect, state, view, batch) != null && confirmed.add(suspect)) {
                    discoveryOrder.add(suspect);
                    batch.put(keyspace, suspect.encode(), EMPTY_VALUE);
                }
            }
        }
        queue.removeBefore(endPosition, batch);
    }

    /**
     * Checks up to {@code checkLimit} confirmed suspects again, and returns the first {@code resultLimit} conflicts. A
     * single result is the one that was found first, because MySQL reports the first row that does not fit.
     */
    List<Conflict> recheckConflicts(int checkLimit, int resultLimit, BuildState state, Batch batch) {
        List<Conflict> conflicts = new ArrayList<>();
        try (ReadView view = store.openLatestView()) {
            for (int remaining = Math.min(checkLimit, confirmed.size());
                    remaining > 0 && conflicts.size() < resultLimit;
                    remaining--) {
                Suspect suspect = (resultLimit == 1 ? discoveryOrder : confirmed).getFirst();
                confirmed.remove(suspect);
                Conflict conflict = checkSuspect(suspect, state, view, batch);
                if (conflict == null) {
                    discoveryOrder.remove(suspect);
                    batch.delete(keyspace, suspect.encode());
                } else {
                    confirmed.add(suspect);
                    conflicts.add(conflict);
                }
            }
        }
        return conflicts;
    }

    /** A vacated key is never a conflict: the entries of its other owners are restored instead. */
    private @Nullable Conflict checkSuspect(Suspect suspect, BuildState state, ReadView view, Batch batch) {
        Conflict conflict = findConflict(suspect, state, view, batch);
        checker.releaseRow();
        return conflict;
    }

    private @Nullable Conflict findConflict(Suspect suspect, BuildState state, ReadView view, Batch batch) {
        return switch (suspect.kind()) {
            case UNFIT -> checker.checkRow(suspect.key(), view);
            case DUPLICATE -> checker.checkUniqueness(suspect, state.getDirectFrontier(suspect.partNumber()), view);
            case VACATED -> {
                checker.visitOwners(suspect.key(), view, entries -> {
                    verifier.expectChange(null, entries);
                    recorder.recordChange(state, null, entries, batch);
                });
                yield null;
            }
        };
    }
}

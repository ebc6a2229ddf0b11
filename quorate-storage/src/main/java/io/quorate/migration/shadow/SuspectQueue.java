package io.quorate.migration.shadow;

import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;

/** Unchecked suspects in arrival order. */
final class SuspectQueue extends StoredQueue<SuspectQueue.Element> {
    /** Above the first byte of an encoded {@link Suspect}, which is the key of a conflict in the same keyspace. */
    static final int MIN_PREFIX = 0xF0;

    record Element(long position, Suspect suspect) {}

    SuspectQueue(ReadView view, Keyspace keyspace, int prefix) {
        super(view, keyspace, prefix, (position, value) -> new Element(position, Suspect.decode(value)));
    }

    void addSuspect(Suspect suspect, Batch batch) {
        addValue(suspect.encode(), batch);
    }
}

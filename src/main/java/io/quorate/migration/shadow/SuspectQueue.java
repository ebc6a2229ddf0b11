package io.quorate.migration.shadow;

import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Unchecked suspects in arrival order, stored with the applied data so that their number takes no memory. A key is the
 * queue's prefix and a position. Only the apply thread changes it.
 */
final class SuspectQueue {
    /** Above the first byte of an encoded {@link Suspect}, which is the key of a conflict in the same keyspace. */
    static final int MIN_PREFIX = 0xF0;

    record Element(long position, Suspect suspect) {}

    private final Keyspace keyspace;
    private final int prefix;
    private final AtomicLong head = new AtomicLong();
    private final AtomicLong tail = new AtomicLong();

    SuspectQueue(ReadView view, Keyspace keyspace, int prefix) {
        this.keyspace = keyspace;
        this.prefix = prefix;
        readElements(view, 0, 1, true).forEach(last -> tail.set(last.position() + 1));
        readElements(view, 0, 1, false).forEach(first -> head.set(first.position()));
    }

    long getLength() {
        return tail.get() - head.get();
    }

    long getHeadPosition() {
        return head.get();
    }

    void addSuspect(Suspect suspect, Batch batch) {
        batch.put(keyspace, encodeKey(tail.getAndIncrement()), suspect.encode());
    }

    /** Removes the elements before {@code position} that are still queued. */
    void removeBefore(long position, Batch batch) {
        while (head.get() < position) {
            batch.delete(keyspace, encodeKey(head.getAndIncrement()));
        }
    }

    /** Returns up to {@code limit} of the oldest elements that are in {@code view} and still queued. */
    List<Element> listOldest(ReadView view, int limit) {
        return getLength() == 0 ? List.of() : readElements(view, head.get(), limit, false);
    }

    /** Returns a thread-safe reader of the present elements, for the views of the last written batch. */
    Function<ReadView, List<Element>> createReader() {
        long position = head.get();
        int length = (int) getLength();
        return view -> readElements(view, position, length, false);
    }

    private List<Element> readElements(ReadView view, long position, int limit, boolean descending) {
        List<Element> elements = new ArrayList<>();
        try (Cursor cursor = view.openCursor(keyspace, encodeKey(position), encodeKey(Long.MAX_VALUE), descending)) {
            while (elements.size() < limit && cursor.next()) {
                elements.add(
                        new Element(ByteBuffer.wrap(cursor.getKey()).getLong(1), Suspect.decode(cursor.getValue())));
            }
        }
        return elements;
    }

    private byte[] encodeKey(long position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) prefix)
                .putLong(position)
                .array();
    }
}

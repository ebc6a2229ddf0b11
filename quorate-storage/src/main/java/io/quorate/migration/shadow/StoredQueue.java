package io.quorate.migration.shadow;

import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A queue that is stored with the applied data, so that its length takes no memory. A key is the queue's prefix and a
 * position. Only the apply thread changes it.
 */
class StoredQueue<E> {
    private final Keyspace keyspace;
    private final int prefix;
    private final BiFunction<Long, byte[], E> decoder;
    private final AtomicLong head = new AtomicLong();
    private final AtomicLong tail = new AtomicLong();

    /** {@code decoder} creates an element from its position and its value. */
    StoredQueue(ReadView view, Keyspace keyspace, int prefix, BiFunction<Long, byte[], E> decoder) {
        this.keyspace = keyspace;
        this.prefix = prefix;
        this.decoder = decoder;
        readElements(view, 0, 1, true, (position, _) -> position + 1).forEach(tail::set);
        readElements(view, 0, 1, false, (position, _) -> position).forEach(head::set);
    }

    long getLength() {
        return tail.get() - head.get();
    }

    long getHeadPosition() {
        return head.get();
    }

    void addValue(byte[] value, Batch batch) {
        batch.put(keyspace, encodeKey(tail.getAndIncrement()), value);
    }

    /** Removes the elements before {@code position} that are still queued. */
    void removeBefore(long position, Batch batch) {
        while (head.get() < position) {
            batch.delete(keyspace, encodeKey(head.getAndIncrement()));
        }
    }

    /** Returns up to {@code limit} of the oldest elements that are in {@code view} and still queued. */
    List<E> listOldest(ReadView view, int limit) {
        return getLength() == 0 ? List.of() : readElements(view, head.get(), limit, false, decoder);
    }

    /** Returns a thread-safe reader of the present elements, for the views of the last written batch. */
    Function<ReadView, List<E>> createReader() {
        long position = head.get();
        int length = (int) getLength();
        return view -> readElements(view, position, length, false, decoder);
    }

    private <T> List<T> readElements(
            ReadView view, long position, int limit, boolean descending, BiFunction<Long, byte[], T> mapper) {
        List<T> elements = new ArrayList<>();
        try (Cursor cursor = view.openCursor(keyspace, encodeKey(position), encodeKey(Long.MAX_VALUE), descending)) {
            while (elements.size() < limit && cursor.next()) {
                elements.add(mapper.apply(ByteBuffer.wrap(cursor.getKey()).getLong(1), cursor.getValue()));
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

package io.quorate.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row images that other transactions have written in one table since a statement began to watch it, whether or not
 * they commit. It locks nothing. Thread-safe.
 */
public final class WriteWatch {
    private static final int MIN_CAPACITY_BYTES = 64 << 10;
    private static final int IMAGE_OVERHEAD_BYTES = 128;

    final RangeLockTable ranges;

    private final Transaction owner;
    private final long tableId;
    private final List<byte[]> images = new ArrayList<>();
    private long remainingBytes = MIN_CAPACITY_BYTES;
    private boolean hasOverflowed;

    WriteWatch(Transaction owner, TableLayout table, RangeLockTable ranges) {
        this.owner = owner;
        this.ranges = ranges;
        tableId = table.getDefinition().id();
    }

    /** Raises the total size of the images that the watch collects before it overflows. */
    public synchronized void addCapacity(long bytes) {
        remainingBytes += bytes;
    }

    /** Returns the images since the last call, or null if the watch has overflowed. */
    public synchronized @Nullable List<byte[]> drainImages() {
        List<byte[]> drained = hasOverflowed ? null : List.copyOf(images);
        images.clear();
        return drained;
    }

    /** Returns whether {@link #drainImages} would return an image or null. */
    public synchronized boolean hasWrites() {
        return hasOverflowed || !images.isEmpty();
    }

    /** Ends the watch before the end of its statement. Only the owner's thread may call it. */
    public void close() {
        owner.getLocks().removeWatch(this);
    }

    synchronized void recordWrite(Transaction writer, TableLayout table, byte[] image) {
        if (hasOverflowed || writer.equals(owner) || table.getDefinition().id() != tableId || image.length == 0) {
            return;
        }
        remainingBytes -= IMAGE_OVERHEAD_BYTES + image.length;
        hasOverflowed = remainingBytes < 0;
        if (!hasOverflowed) {
            images.add(image);
        }
    }
}

package io.quorate.transaction;

import io.quorate.schema.codec.KeyCodec;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's scan of the index keys from {@code start} to {@code end}, exclusive. Guarded by its {@link
 * RangeLockTable}.
 *
 * <p>At REPEATABLE READ, the part that the scan has passed is locked: its rows in the mode of the scan, and its absent
 * keys against writes. The part ahead is not locked, but collects the keys that are written in it, because the scan's
 * read view lacks those writes.
 */
final class RangeLock {
    private static final int MAX_CONTENDED_KEY_COUNT = 256;
    private static final int OVERHEAD_BYTES = 280;

    final Transaction owner;
    final RangeLockTable table;
    final long keyspaceId;
    final byte[] start;
    final byte[] end;
    final boolean exclusive;

    /** Orders the ranges with equal starts in the {@link IntervalTree}. */
    long sequence;

    private final boolean descending;

    /** The keys ahead of the scan, in its order, whose rows must be read through their row locks. */
    private final NavigableSet<byte[]> contendedKeys = new TreeSet<>(this::compareKeys);

    // The bounds of the locked part in the order of the scan. A bound lies directly below the key that equals it.
    private byte[] origin;
    private byte[] position;

    /** If not null, {@link #contendedKeys} lacks this key and may lack later ones. */
    private byte @Nullable [] firstDiscardedKey;

    private boolean missedWrite;

    RangeLock(Transaction owner, RangeLockTable table, long keyspaceId, ScanRange range, boolean exclusive) {
        this.owner = owner;
        this.table = table;
        this.keyspaceId = keyspaceId;
        this.exclusive = exclusive;
        start = range.start();
        end = range.end();
        descending = range.descending();
        origin = descending ? end : start;
        position = origin;
    }

    int estimateBytes() {
        return OVERHEAD_BYTES + start.length + end.length;
    }

    boolean isLocked(byte[] key) {
        return owner.isRepeatableRead() && isBefore(key, position) && !isBefore(key, origin);
    }

    /** Returns whether another transaction has written a key after the scan had passed it. */
    boolean hasMissedWrite() {
        return missedWrite;
    }

    void addContendedKey(byte[] key) {
        if (isBefore(key, position)) {
            missedWrite = true;
        } else if (isComplete(key)) {
            contendedKeys.add(key);
            if (contendedKeys.size() > MAX_CONTENDED_KEY_COUNT) {
                firstDiscardedKey = contendedKeys.pollLast();
            }
        }
    }

    /** Returns whether all contended keys are known up to {@code key}, inclusive, or to the end if that is null. */
    boolean isComplete(byte @Nullable [] key) {
        return firstDiscardedKey == null || (key != null && compareKeys(key, firstDiscardedKey) < 0);
    }

    /** Returns the first contended key up to {@code limit}, inclusive, or to the end if that is null. */
    byte @Nullable [] findContendedKey(byte @Nullable [] limit) {
        return contendedKeys.isEmpty() || (limit != null && compareKeys(contendedKeys.first(), limit) > 0)
                ? null
                : contendedKeys.first();
    }

    /** Returns the part ahead of the scan, whose written keys the caller must add before it opens a read view. */
    ScanRange restartCollection() {
        firstDiscardedKey = null;
        return descending ? new ScanRange(start, position, true) : new ScanRange(position, end, false);
    }

    /** Moves the scan directly before {@code key}. */
    void advanceTo(byte[] key) {
        position = descending ? getBoundAbove(key) : key;
    }

    /** Moves the scan past {@code key}, or to the end if that is null. */
    void advancePast(byte @Nullable [] key) {
        if (key == null) {
            position = descending ? start : end;
        } else {
            position = descending ? key : getBoundAbove(key);
            contendedKeys.remove(key);
        }
    }

    /** Moves the scan past {@code key}, and starts a new locked part after it. */
    void skipKey(byte[] key) {
        advancePast(key);
        origin = position;
    }

    /** Returns a finished scan of exactly the locked part, or null if nothing is locked. */
    @Nullable
    RangeLock copyLockedPart() {
        if (!owner.isRepeatableRead() || Arrays.equals(origin, position)) {
            return null;
        }
        ScanRange part = descending ? new ScanRange(position, origin, false) : new ScanRange(origin, position, false);
        RangeLock copy = new RangeLock(owner, table, keyspaceId, part, exclusive);
        copy.advancePast(null);
        return copy;
    }

    /** Returns whether this is a finished scan that makes {@code other}, which starts within it, redundant. */
    boolean coversRange(RangeLock other) {
        return owner.equals(other.owner)
                && (exclusive || !other.exclusive)
                && Arrays.equals(origin, start)
                && Arrays.equals(position, end)
                && Arrays.compareUnsigned(other.end, end) <= 0;
    }

    private byte[] getBoundAbove(byte[] key) {
        byte[] bound = KeyCodec.getPrefixEnd(key);
        return Arrays.compareUnsigned(bound, end) < 0 ? bound : end;
    }

    private boolean isBefore(byte[] key, byte[] bound) {
        return (Arrays.compareUnsigned(key, bound) < 0) != descending;
    }

    private int compareKeys(byte[] first, byte[] second) {
        return descending ? Arrays.compareUnsigned(second, first) : Arrays.compareUnsigned(first, second);
    }
}

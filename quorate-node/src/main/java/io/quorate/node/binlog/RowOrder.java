package io.quorate.node.binlog;

import io.quorate.node.changes.RowChanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Orders the net changes of a transaction so that a unique key is released before another row takes it, because a MySQL
 * replica checks each row. One row of each cycle is deleted first and inserted last.
 *
 * <p>Keys are compared by hash, which takes 8 bytes a key. A collision only adds a constraint that is not needed.
 */
final class RowOrder {
    private final RowChanges changes;
    private final Function<RowChanges.Table, TableEncoder> encoders;
    private final Consumer<RowChanges.Row> output;

    /** Sorted. The high half is the hash of a key, and the low half the offset of the change that releases it. */
    private final long[] releasedKeys;

    // By offset. A change is started while it waits for others, and released once its before image has been output.
    private final BitSet started = new BitSet();
    private final BitSet released = new BitSet();

    private int[] stack = new int[16];
    private int stackSize;

    private RowOrder(
            RowChanges changes, Function<RowChanges.Table, TableEncoder> encoders, Consumer<RowChanges.Row> output) {
        this.changes = changes;
        this.encoders = encoders;
        this.output = output;
        LongStream.Builder keys = LongStream.builder();
        changes.visitRows((row, offset) -> {
            for (int hash : encoders.apply(row.table()).hashExclusiveKeys(row.before(), row.after())) {
                keys.add((long) hash << Integer.SIZE | offset);
            }
        });
        releasedKeys = keys.build().toArray();
        Arrays.sort(releasedKeys);
    }

    /** Passes the rows to {@code output}, in the order of the log as far as the unique keys allow. */
    static void visitRows(
            RowChanges changes, Function<RowChanges.Table, TableEncoder> encoders, Consumer<RowChanges.Row> output) {
        boolean mayConflict = !changes.isSequential()
                && changes.hasSeveralRows()
                && changes.getTables().stream().map(encoders).anyMatch(TableEncoder::hasUniqueSecondaryIndex);
        RowOrder order = mayConflict ? new RowOrder(changes, encoders, output) : null;
        if (order == null || order.releasedKeys.length == 0) {
            changes.visitRows((row, _) -> output.accept(row));
        } else {
            changes.visitRows((_, offset) -> order.visitAfterPredecessors(offset));
        }
    }

    private void visitAfterPredecessors(int firstOffset) {
        if (!started.get(firstOffset)) {
            pushChange(firstOffset);
        }
        while (stackSize > 0) {
            int offset = stack[stackSize - 1];
            RowChanges.Row row = changes.readRow(offset);
            int predecessor = findPredecessor(row, offset);
            if (predecessor < 0) {
                output.accept(released.get(offset) ? new RowChanges.Row(row.table(), null, row.after()) : row);
                released.set(offset);
                stackSize--;
            } else if (started.get(predecessor)) {
                RowChanges.Row waiting = changes.readRow(predecessor);
                output.accept(new RowChanges.Row(waiting.table(), waiting.before(), null));
                released.set(predecessor);
            } else {
                pushChange(predecessor);
            }
        }
    }

    private void pushChange(int offset) {
        if (stackSize == stack.length) {
            stack = Arrays.copyOf(stack, 2 * stackSize);
        }
        stack[stackSize++] = offset;
        started.set(offset);
    }

    /** Returns the offset of another change that has yet to release a key that {@code row} takes, or -1. */
    private int findPredecessor(RowChanges.Row row, int offset) {
        for (int hash : encoders.apply(row.table()).hashExclusiveKeys(row.after(), row.before())) {
            // No change has the offset 0, so the search returns an insertion point.
            int index = -Arrays.binarySearch(releasedKeys, (long) hash << Integer.SIZE) - 1;
            for (; index < releasedKeys.length && releasedKeys[index] >> Integer.SIZE == hash; index++) {
                int candidate = (int) releasedKeys[index];
                if (candidate != offset && !released.get(candidate)) {
                    return candidate;
                }
            }
        }
        return -1;
    }
}

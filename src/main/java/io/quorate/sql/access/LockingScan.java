package io.quorate.sql.access;

import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.runtime.MemoryAccount;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.transaction.LockedRow;
import io.quorate.sql.transaction.TableLayout;
import io.quorate.sql.transaction.TableWrites;
import io.quorate.store.ReadView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows that match an access path, and returns their newest versions.
 *
 * <p>A lookup by primary key locks each key first, whether or not it exists, and so reads pending images without
 * waiting. Any other path finds its rows in the applied data. If one of them has changed by the time it is locked, the
 * scan locks the rest and starts again, so its result is always the set of matching rows at one applied index.
 */
public final class LockingScan {
    private final AccessPath path;
    private final TableWrites writes;
    private final Statement.Locking mode;
    private final long maxRowCount;
    private final EvaluationContext context;
    private final MemoryAccount memory;
    private final List<LockedRow> rows = new ArrayList<>();
    private long rowBytes;
    private boolean outdated;

    public LockingScan(
            AccessPath path,
            TableWrites writes,
            Statement.Locking mode,
            long maxRowCount,
            EvaluationContext context,
            MemoryAccount memory) {
        this.path = path;
        this.writes = writes;
        this.mode = mode;
        this.maxRowCount = maxRowCount;
        this.context = context;
        this.memory = memory;
    }

    public List<LockedRow> lockRows() {
        List<KeyRange> ranges = path.isPrimaryLookup() ? path.buildRanges(context) : null;
        // A lookup with too many combinations of values has ranges of key prefixes instead of whole keys.
        if (ranges != null && ranges.stream().allMatch(KeyRange::unique)) {
            lockPrimaryKeys(ranges);
        } else if (maxRowCount > 0) {
            writes.awaitAcknowledgedWrites();
            while (!tryScan()) {
                writes.awaitDependencies();
                rows.clear();
                memory.addBytes(-rowBytes);
                rowBytes = 0;
            }
        }
        return rows;
    }

    private void lockPrimaryKeys(List<KeyRange> ranges) {
        for (KeyRange range : ranges) {
            if (rows.size() == maxRowCount) {
                return;
            }
            LockedRow row = lockRow(range.start());
            if (row != null && path.getFilter().isTrue(row.getValues(), context)) {
                addRow(row);
            }
        }
    }

    private boolean tryScan() {
        outdated = false;
        try (ReadView view = writes.openLatestView()) {
            IndexScan.scanRows(path, view, writes, context, this::lockCandidate);
        }
        return !outdated;
    }

    private boolean lockCandidate(@Nullable Object[] values, byte[] image) {
        LockedRow row = lockRow(path.getTable().getKeyCodec(TableLayout.PRIMARY).encodeKey(values));
        if (row != null && (Arrays.equals(row.getImage(), image) || isOnlyMatch(row))) {
            addRow(row);
        } else {
            outdated |= row != null || mode.lockWait() != Statement.LockWait.SKIP_LOCKED;
        }
        return rows.size() < maxRowCount;
    }

    /** Lets writes of one row by a unique key use its pending image, as those by its primary key do. */
    private boolean isOnlyMatch(LockedRow row) {
        return path.isUniqueLookup()
                && path.hasSinglePrefix()
                && path.getFilter().isTrue(row.getValues(), context);
    }

    private @Nullable LockedRow lockRow(byte[] primaryKey) {
        context.recordWork(TableWrites.LOOKUP_WORK);
        return writes.lockRow(primaryKey, mode);
    }

    private void addRow(LockedRow row) {
        long bytes = MemoryAccount.estimateRowBytes(row.getValues());
        rowBytes += bytes;
        memory.addBytes(bytes);
        rows.add(row);
    }
}

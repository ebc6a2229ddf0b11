package io.quorate.sql.access;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of an access path on a read view, merged with the transaction's own writes. */
public final class IndexScan {
    /** A row is in memory as its image, its decoded values and its encoding in the result. */
    private static final int IMAGE_COPY_COUNT = 3;
    /** Receives the matching rows. */
    @FunctionalInterface
    public interface Visitor {
        /** Returns whether to continue. {@code image} is the encoded row, or the index key in a covering scan. */
        boolean visitRow(@Nullable Object[] values, byte[] image);
    }

    private final AccessPath path;
    private final TableLayout table;
    private final ReadView view;
    private final @Nullable TableWrites writes;
    private final EvaluationContext context;
    private final Visitor visitor;
    private Iterator<Map.Entry<byte[], byte[]>> uncommittedRows = Collections.emptyIterator();
    private Map.@Nullable Entry<byte[], byte[]> nextUncommittedRow;

    private IndexScan(
            AccessPath path, ReadView view, @Nullable TableWrites writes, EvaluationContext context, Visitor visitor) {
        this.path = path;
        this.table = path.getTable();
        this.view = view;
        this.writes = writes;
        this.context = context;
        this.visitor = visitor;
    }

    /** Returns false if the visitor stopped the scan. Calls the suppliers, in order, only if a row can match. */
    public static boolean scanRows(
            AccessPath path,
            Supplier<ReadView> viewSupplier,
            Supplier<@Nullable TableWrites> writesSupplier,
            EvaluationContext context,
            Visitor visitor) {
        List<KeyRange> ranges = path.buildRanges(context);
        if (ranges.isEmpty()) {
            return true;
        }
        ReadView view = viewSupplier.get();
        IndexScan scan =
                new IndexScan(path.selectCandidate(view, context), view, writesSupplier.get(), context, visitor);
        for (KeyRange range : scan.path.equals(path) ? ranges : scan.path.buildRanges(context)) {
            if (!scan.scanRange(range)) {
                return false;
            }
        }
        return true;
    }

    private boolean scanRange(KeyRange range) {
        context.recordWork(RowLocker.LOOKUP_WORK);
        if (writes != null) {
            uncommittedRows =
                    writes.scanUncommittedRows(path.getIndexNumber(), range.start(), range.end(), path.isDescending());
            advanceUncommittedRows();
        }
        boolean pointRead = range.unique() && path.getIndexNumber() == TableLayout.PRIMARY;
        return (pointRead ? visitPrimaryKey(range.start()) : scanStoredEntries(range))
                && visitUncommittedRowsBefore(null);
    }

    private boolean visitPrimaryKey(byte[] key) {
        byte[] image = writes != null && writes.isModified(key) ? null : readRow(key);
        return image == null || visitImage(image);
    }

    private boolean scanStoredEntries(KeyRange range) {
        try (Cursor cursor = path.openCursor(view, range)) {
            while (cursor.next()) {
                context.recordWork(1);
                if (!visitStoredEntry(cursor)) {
                    return false;
                }
                if (range.unique()) {
                    break;
                }
            }
        }
        return true;
    }

    private boolean visitStoredEntry(Cursor cursor) {
        int indexNumber = path.getIndexNumber();
        if (writes != null) {
            byte[] key = cursor.getKey();
            if (!visitUncommittedRowsBefore(key)) {
                return false;
            }
            if (writes.isModified(table.extractPrimaryKey(indexNumber, key))) {
                return true;
            }
        }
        return indexNumber == TableLayout.PRIMARY
                ? visitImage(requireNonNull(readImage(cursor::getValue, context)))
                : visitSecondaryKey(cursor.getKey());
    }

    private boolean visitSecondaryKey(byte[] key) {
        if (path.isCovering()) {
            @Nullable Object[] values = path.decodeKey(key);
            return !path.getFilter().isTrue(values, context) || visitor.visitRow(values, key);
        }
        context.recordWork(RowLocker.LOOKUP_WORK);
        return visitImage(
                requireNonNull(readImage(() -> table.readIndexedRow(view, path.getIndexNumber(), key), context)));
    }

    private byte @Nullable [] readRow(byte[] primaryKey) {
        return readImage(() -> view.get(table.getIndex(TableLayout.PRIMARY).keyspaceId(), primaryKey), context);
    }

    /** The size of a row is unknown until it is read, so a statement that must wait for its memory reads it twice. */
    static byte @Nullable [] readImage(Supplier<byte @Nullable []> reader, EvaluationContext context) {
        byte[] image = reader.get();
        long neededBytes = image == null ? 0 : (long) IMAGE_COPY_COUNT * image.length;
        if (!context.getStatementMemory().tryReserveWorkingBytes(neededBytes)) {
            image = null;
            context.getStatementMemory().reserveWorkingBytes(neededBytes);
        }
        return image == null && neededBytes > 0 ? reader.get() : image;
    }

    /** Visits the transaction's rows that precede {@code key} in the scan, or all that remain if it is null. */
    private boolean visitUncommittedRowsBefore(byte @Nullable [] key) {
        while (nextUncommittedRow != null
                && (key == null
                        || (Arrays.compareUnsigned(nextUncommittedRow.getKey(), key) < 0) != path.isDescending())) {
            context.recordWork(1);
            if (!visitImage(nextUncommittedRow.getValue())) {
                return false;
            }
            advanceUncommittedRows();
        }
        return true;
    }

    private void advanceUncommittedRows() {
        nextUncommittedRow = uncommittedRows.hasNext() ? uncommittedRows.next() : null;
    }

    private boolean visitImage(byte[] image) {
        context.recordWork(image.length / SqlLimits.BYTES_PER_WORK_UNIT);
        @Nullable Object[] values = path.decodeIfMatching(image, context);
        return values == null || visitor.visitRow(values, image);
    }
}

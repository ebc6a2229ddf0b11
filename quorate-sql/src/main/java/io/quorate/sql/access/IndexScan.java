package io.quorate.sql.access;

import static java.util.Objects.requireNonNull;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.transaction.RowLocker;
import io.quorate.transaction.StatementReads;
import io.quorate.transaction.TableLayout;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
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

    /** What a scan reads. */
    public interface Source {
        /** Precedes the other methods. */
        ReadView awaitSnapshot();

        @Nullable
        TableWrites findWrites();

        Transaction getTransaction();
    }

    private final AccessPath path;
    private final TableLayout table;
    private final ReadView view;
    private final @Nullable TableWrites writes;
    private final long expectedRowCount;
    private final EvaluationContext context;
    private final Visitor visitor;

    /** Null if the reads may block. */
    private final @Nullable RangeFetcher fetcher;

    private Iterator<Map.Entry<byte[], byte[]>> uncommittedRows = Collections.emptyIterator();
    private Map.@Nullable Entry<byte[], byte[]> nextUncommittedRow;

    private IndexScan(
            AccessPath path,
            ReadView view,
            @Nullable TableWrites writes,
            @Nullable StatementReads reads,
            long rowLimit,
            EvaluationContext context,
            Visitor visitor) {
        this.path = path;
        this.table = path.getTable();
        this.view = view;
        this.writes = writes;
        this.expectedRowCount = path.isOrdered() ? rowLimit : Long.MAX_VALUE;
        this.context = context;
        this.visitor = visitor;
        fetcher = reads == null ? null : new RangeFetcher(path, view, reads);
    }

    /**
     * Returns false if the visitor stopped the scan. Uses {@code source} only if a row can match.
     *
     * @param rowLimit the number of rows in the requested order that the visitor probably takes, and that are read ahead
     */
    public static boolean scanRows(
            AccessPath path, Source source, long rowLimit, EvaluationContext context, Visitor visitor) {
        List<KeyRange> ranges = path.buildRanges(context);
        if (ranges.isEmpty()) {
            return true;
        }
        ReadView view = source.awaitSnapshot();
        Transaction transaction = source.getTransaction();
        if (path.hasCandidates()) {
            transaction.prepareBlockingRead();
        }
        AccessPath selected = path.selectCandidate(view, context);
        return new IndexScan(
                        selected,
                        view,
                        source.findWrites(),
                        transaction.findAsynchronousReads(),
                        rowLimit,
                        context,
                        visitor)
                .scanRanges(selected.equals(path) ? ranges : selected.buildRanges(context));
    }

    private boolean scanRanges(List<KeyRange> ranges) {
        if (fetcher != null && ranges.size() > 1) {
            fetcher.fetchUniqueKeys(ranges, expectedRowCount);
        }
        for (KeyRange range : ranges) {
            if (!scanRange(range)) {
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
        if (fetcher != null) {
            return fetcher.visitEntries(
                    range, expectedRowCount, entry -> visitStoredEntry(range, entry::getKey, entry::getValue));
        }
        try (Cursor cursor = path.openCursor(view, range, context)) {
            Supplier<byte[]> keyReader = cursor::getKey;
            Supplier<byte @Nullable []> valueReader = cursor::getValue;
            while (cursor.next()) {
                if (!visitStoredEntry(range, keyReader, valueReader)) {
                    return false;
                }
                if (range.unique()) {
                    break;
                }
            }
        }
        return true;
    }

    private boolean visitStoredEntry(
            KeyRange range, Supplier<byte[]> keyReader, Supplier<byte @Nullable []> valueReader) {
        context.recordWork(1);
        int indexNumber = path.getIndexNumber();
        if (writes != null) {
            byte[] key = keyReader.get();
            if (!range.unique() && !visitUncommittedRowsBefore(key)) {
                return false;
            }
            if (writes.isModified(table.extractPrimaryKey(indexNumber, key))) {
                return true;
            }
            if (range.unique() && nextUncommittedRow != null && path.readsOneEntryPerUniqueKey()) {
                // The key was deleted after the snapshot and inserted again. As in InnoDB, only its first entry is
                // read.
                if (Arrays.compareUnsigned(nextUncommittedRow.getKey(), key) < 0) {
                    return true;
                }
                nextUncommittedRow = null;
            }
        }
        return indexNumber == TableLayout.PRIMARY
                ? visitImage(requireNonNull(readImage(valueReader, context)))
                : visitSecondaryKey(keyReader.get());
    }

    private boolean visitSecondaryKey(byte[] key) {
        if (path.isCovering()) {
            @Nullable Object[] values = path.decodeKey(key);
            return !path.getFilter().isTrue(values, context) || visitor.visitRow(values, key);
        }
        context.recordWork(RowLocker.LOOKUP_WORK);
        int indexNumber = path.getIndexNumber();
        return visitImage(
                table.requireIndexedRow(readRow(table.extractPrimaryKey(indexNumber, key)), indexNumber, key));
    }

    private byte @Nullable [] readRow(byte[] primaryKey) {
        return readImage(new RowReader(this, primaryKey), context);
    }

    /** A lambda would be allocated by a call into the JVM (journal/read-profile.md). */
    private record RowReader(IndexScan scan, byte[] primaryKey) implements Supplier<byte @Nullable []> {
        @Override
        public byte @Nullable [] get() {
            return scan.fetcher != null
                    ? scan.fetcher.readRow(primaryKey)
                    : scan.view.get(scan.table.getIndex(TableLayout.PRIMARY).keyspaceId(), primaryKey);
        }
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

package io.quorate.sql.access;

import io.quorate.store.ReadView;
import io.quorate.transaction.ScanRange;
import io.quorate.transaction.StatementReads;
import io.quorate.transaction.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries and rows of an {@link IndexScan} asynchronously, and starts independent reads together. A scan of
 * more than {@link #MAX_BATCH_SIZE} entries moves to a worker.
 */
record RangeFetcher(AccessPath path, ReadView view, StatementReads reads) {
    /** An attempt can visit this many rows before its work moves it to a worker. */
    static final int MAX_BATCH_SIZE = 100;

    private static final int BATCH_GROWTH_FACTOR = 4;

    /** Fetches the rows of the leading {@code ranges} that are unique keys, of which the scan needs {@code rowCount}. */
    void fetchUniqueKeys(List<KeyRange> ranges, long rowCount) {
        List<KeyRange> keys =
                ranges.stream().limit(rowCount).takeWhile(KeyRange::unique).toList();
        if (keys.size() > MAX_BATCH_SIZE) {
            throw reads.leaveEventLoop();
        }
        if (path.getIndexNumber() == TableLayout.PRIMARY) {
            keys.forEach(key -> startRowLookup(key.start()));
            reads.awaitStartedReads();
            return;
        }
        List<StatementReads.Read> scans =
                keys.stream().map(key -> startScan(toScanRange(key), 1)).toList();
        fetchRows(scans.stream().map(reads::awaitEntries).flatMap(List::stream).toList());
    }

    /** Passes the entries of {@code range} to {@code visitor} until it returns false, and returns whether it never did. */
    boolean visitEntries(KeyRange range, long rowCount, Predicate<Map.Entry<byte[], byte[]>> visitor) {
        ScanRange remaining = toScanRange(range);
        int batchSize = range.unique() ? 1 : Math.clamp(rowCount, 1, MAX_BATCH_SIZE);
        while (true) {
            List<Map.Entry<byte[], byte[]>> entries = reads.awaitEntries(startScan(remaining, batchSize));
            boolean isLastBatch = range.unique() || entries.size() < batchSize;
            if (!isLastBatch && rowCount > MAX_BATCH_SIZE) {
                throw reads.leaveEventLoop();
            }
            fetchRows(entries);
            for (Map.Entry<byte[], byte[]> entry : entries) {
                if (!visitor.test(entry)) {
                    return false;
                }
            }
            if (isLastBatch) {
                return true;
            }
            if (batchSize == MAX_BATCH_SIZE) {
                throw reads.leaveEventLoop();
            }
            remaining = skipThrough(remaining, entries.getLast().getKey());
            batchSize = Math.min(BATCH_GROWTH_FACTOR * batchSize, MAX_BATCH_SIZE);
        }
    }

    byte @Nullable [] readRow(byte[] primaryKey) {
        return reads.awaitValue(startRowLookup(primaryKey));
    }

    private void fetchRows(List<Map.Entry<byte[], byte[]>> entries) {
        if (path.getIndexNumber() != TableLayout.PRIMARY && !path.isCovering()) {
            for (Map.Entry<byte[], byte[]> entry : entries) {
                startRowLookup(path.getTable().extractPrimaryKey(path.getIndexNumber(), entry.getKey()));
            }
            reads.awaitStartedReads();
        }
    }

    private StatementReads.Read startRowLookup(byte[] primaryKey) {
        return reads.startLookup(view, getKeyspaceId(TableLayout.PRIMARY), primaryKey);
    }

    private StatementReads.Read startScan(ScanRange range, int maxEntryCount) {
        return reads.startScan(view, getKeyspaceId(path.getIndexNumber()), range, maxEntryCount);
    }

    private long getKeyspaceId(int indexNumber) {
        return path.getTable().getIndex(indexNumber).keyspaceId();
    }

    private ScanRange toScanRange(KeyRange range) {
        return new ScanRange(range.start(), range.end(), path.isDescending());
    }

    private static ScanRange skipThrough(ScanRange range, byte[] key) {
        return range.descending()
                ? new ScanRange(range.start(), key, true)
                : new ScanRange(Arrays.copyOf(key, key.length + 1), range.end(), false);
    }
}

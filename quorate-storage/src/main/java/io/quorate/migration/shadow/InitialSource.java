package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;

/**
 * The source table at the start of a build.
 *
 * @param firstKey empty if the table was
 * @param endKey above every key
 * @param rowCount RocksDB's estimate, which counts every stored version of a row
 */
record InitialSource(byte[] firstKey, byte[] endKey, long rowCount) {
    /** RocksDB's estimate of a smaller range says little. */
    private static final long MIN_MEASURED_BYTES = 1 << 20;

    /** Returns the same value after every restart. */
    static InitialSource measureOnce(BuildContext context) throws IOException {
        ByteReader result = context.runStep("initial-source", output -> {
            Keyspace source = context.keyspaces().source();
            try (ReadView view = context.openReadView()) {
                KeyRange.writeRanges(
                        RangeSplitter.splitKeyspace(KeyspaceView.of(view, source), null, _ -> Long.MAX_VALUE), output);
            }
            output.writeVarLong(source.estimateKeyCount());
        });
        KeyRange keys = KeyRange.readRanges(result).stream().findFirst().orElse(new KeyRange(new byte[0], new byte[0]));
        return new InitialSource(keys.start(), requireNonNull(keys.end()), result.readVarLong());
    }

    /**
     * Returns whether only inserts have filled {@code range}. The row limit does not apply there, or a slow scan would
     * never overtake inserts with descending keys.
     */
    boolean isBelowAllRows(KeyRange range) {
        return !range.isBelowEnd(firstKey, 0, firstKey.length);
    }

    /** Estimates the rows that the scan will find, from the size of the scanned rows as their share grows. */
    long estimateRowCount(KeyspaceView rows, CompletedWork work) {
        Frontier scanned = work.getScannedFrontier();
        if (scanned.coversAllKeys()) {
            return work.getScannedRowCount();
        }
        if (!scanned.coversKey(endKey)) {
            return rowCount;
        }
        byte[] boundary = scanned.getRangeFrom(Frontier.NO_KEYS).start();
        long scannedBytes = rows.estimateBytes(boundary, endKey);
        if (scannedBytes < MIN_MEASURED_BYTES) {
            return rowCount;
        }
        double share = (double) scannedBytes / (scannedBytes + rows.estimateBytes(new byte[0], boundary));
        return work.getScannedRowCount()
                + Math.round((1 - share) * (work.getScannedRowCount() + (1 - share) * rowCount));
    }
}

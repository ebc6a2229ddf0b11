package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.bulk.RangeSplitter;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Reads about 64 rows from all parts of a table, because its old and new rows often differ. */
final class RowSample {
    private static final int ROW_COUNT = 64;
    private static final int RANGE_COUNT = 16;
    private static final long MIN_RANGE_BYTES = 64 << 10;

    /** Bounds the rows that are read from one range. */
    private static final long MAX_MEASURED_BYTES = 256 << 10;

    @FunctionalInterface
    interface Visitor {
        /** {@code weight} is proportional to the number of rows that {@code row} represents. */
        void visitRow(int keyBytes, byte[] row, double weight);
    }

    private record Row(int keyBytes, byte[] image) {}

    private RowSample() {}

    static void visitRows(ReadView view, Keyspace rows, Visitor visitor) {
        List<KeyRange> ranges;
        try {
            ranges = RangeSplitter.splitKeyspace(
                    KeyspaceView.of(view, rows),
                    null,
                    totalBytes -> Math.max(MIN_RANGE_BYTES, totalBytes / RANGE_COUNT));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sample the rows of " + rows, e);
        }
        for (int index = 0; index < ranges.size(); index++) {
            KeyRange range = ranges.get(index);
            long rangeBytes = rows.estimateBytes(range.start(), requireNonNull(range.end()));
            // The first rows of a table are the least typical ones.
            try (Cursor cursor = view.openCursor(rows, range.start(), range.end(), index == 0)) {
                visitRange(cursor, rangeBytes, Math.ceilDiv(ROW_COUNT, ranges.size()), visitor);
            }
        }
    }

    private static void visitRange(Cursor cursor, long rangeBytes, int sampleSize, Visitor visitor) {
        List<Row> sample = new ArrayList<>();
        int measuredCount = 0;
        long measuredBytes = 0;
        while (measuredCount < ROW_COUNT && measuredBytes < MAX_MEASURED_BYTES && cursor.next()) {
            Row row = new Row(cursor.getKey().length, cursor.getValue());
            measuredCount++;
            measuredBytes += row.keyBytes() + row.image().length;
            if (sample.size() < sampleSize) {
                sample.add(row);
            }
        }
        double rowCount = Math.max(1, (double) rangeBytes / measuredBytes) * measuredCount;
        sample.forEach(row -> visitor.visitRow(row.keyBytes(), row.image(), rowCount / sample.size()));
    }
}

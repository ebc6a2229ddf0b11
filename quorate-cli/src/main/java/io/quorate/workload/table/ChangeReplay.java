package io.quorate.workload.table;

import io.quorate.workload.Findings;
import io.quorate.workload.PagedLongArray;
import io.quorate.workload.table.ColumnModel.Role;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's copy of the table, as one hash of each row, which starts with the loaded rows. The image before each change
 * must equal the copy, so a lost, repeated or reordered change is found even if a later one overwrites it. One thread applies
 * the changes; any thread may then compare rows.
 */
public final class ChangeReplay {
    private static final long UNCHANGED = 0;
    private static final long ABSENT = 1;

    private final TableModel model;
    private final Findings findings;
    private final PagedLongArray rowHashes = new PagedLongArray();
    private volatile Projection projection;
    private volatile long rowCount;

    /** The positions in one layout of the columns that identify a row or that updates write. */
    private record Projection(List<ColumnModel> columns, int[] positions, int referencePosition) {
        static Projection create(TableLayout layout, TableLayout otherLayout) {
            List<ColumnModel> columns = layout.columns();
            return new Projection(
                    columns,
                    layout.getColumns(Role.ID, Role.REFERENCE, Role.INDEXED, Role.UNINDEXED, Role.REVISION).stream()
                            .filter(column ->
                                    otherLayout.columns().stream().anyMatch(other -> other.salt() == column.salt()))
                            .mapToInt(columns::indexOf)
                            .toArray(),
                    columns.indexOf(layout.getColumns(Role.REFERENCE).getFirst()));
        }

        long hashRow(IntFunction<@Nullable Object> values) {
            long hash = 0;
            for (int position : positions) {
                hash += ValueGenerator.mixBits(
                        ValueGenerator.mixBits(columns.get(position).salt())
                                + RowDigest.hashValue(values.apply(position)));
            }
            return hash | Long.MIN_VALUE;
        }
    }

    public ChangeReplay(TableModel model, Findings findings) {
        this.model = model;
        this.findings = findings;
        projection = Projection.create(model.getSourceLayout(), model.getTargetLayout());
        rowCount = model.getLedger().getLoadedRowCount();
    }

    /** Later images have the target layout. */
    public void applyMigration() {
        projection = Projection.create(model.getTargetLayout(), model.getSourceLayout());
    }

    /** The images have the values of a binary log. {@code before} is null for an insert, and {@code after} for a delete. */
    public void applyChange(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        if (before != null) {
            applyImage(before, true);
        }
        if (after != null) {
            applyImage(after, false);
        }
    }

    /** Compares a row of the final table, as read over SQL, with the copy. */
    public void compareRow(@Nullable Object[] values) {
        int row = model.parseRowNumber(values[projection.referencePosition()]);
        if (row < 0 || getHash(row) != projection.hashRow(position -> values[position])) {
            findings.add("the feed did not end with this row of the table: %.400s".formatted(Arrays.toString(values)));
        }
    }

    public void compareRowCount(long tableRowCount) {
        if (rowCount != tableRowCount) {
            findings.add("the feed ended with row_count=%d, expected %d".formatted(rowCount, tableRowCount));
        }
    }

    private void applyImage(@Nullable Object[] image, boolean isRemoved) {
        List<ColumnModel> columns = projection.columns();
        if (image.length != columns.size()) {
            findings.add("a row image has column_count=%d, expected %d".formatted(image.length, columns.size()));
            return;
        }
        IntFunction<@Nullable Object> values =
                position -> columns.get(position).generator().type().convertLoggedValue(image[position]);
        int row = model.parseRowNumber(values.apply(projection.referencePosition()));
        long hash = projection.hashRow(values);
        if (row < 0 || getHash(row) != (isRemoved ? hash : ABSENT)) {
            findings.add("the %s image of row %d does not follow from the earlier changes: %.400s"
                    .formatted(
                            isRemoved ? "old" : "new",
                            row,
                            IntStream.of(projection.positions())
                                    .mapToObj(values)
                                    .toList()));
        }
        if (row >= 0) {
            rowHashes.set(row, isRemoved ? ABSENT : hash);
        }
        rowCount = isRemoved ? rowCount - 1 : rowCount + 1;
    }

    private long getHash(int row) {
        long hash = rowHashes.get(row);
        if (hash != UNCHANGED) {
            return hash;
        }
        return model.getLedger().isLoaded(row)
                ? projection.hashRow(
                        position -> model.generateValue(projection.columns().get(position), row, 0))
                : ABSENT;
    }
}

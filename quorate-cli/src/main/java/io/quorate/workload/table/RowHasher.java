package io.quorate.workload.table;

import io.quorate.workload.table.ColumnModel.Role;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hashes the columns that identify a row or that updates write. A row has the same hash in both layouts. Thread-safe. */
public final class RowHasher {
    private final TableModel model;
    private final List<ColumnModel> columns;
    private final int[] positions;
    private final int referencePosition;

    /** Rows have the target layout if {@code isMigrated}. */
    public RowHasher(TableModel model, boolean isMigrated) {
        TableLayout layout = isMigrated ? model.getTargetLayout() : model.getSourceLayout();
        TableLayout otherLayout = isMigrated ? model.getSourceLayout() : model.getTargetLayout();
        this.model = model;
        columns = layout.columns();
        positions = layout.getColumns(Role.ID, Role.REFERENCE, Role.INDEXED, Role.UNINDEXED, Role.REVISION).stream()
                .filter(column -> otherLayout.columns().stream().anyMatch(other -> other.salt() == column.salt()))
                .mapToInt(columns::indexOf)
                .toArray();
        referencePosition = columns.indexOf(layout.getColumns(Role.REFERENCE).getFirst());
    }

    /** Returns a negative number. */
    public long hashRow(@Nullable Object[] values) {
        return hashValues(position -> values[position]);
    }

    public long sumLoadedRows() {
        return IntStream.range(0, model.getLedger().getLoadedRowCount())
                .parallel()
                .mapToLong(this::hashLoadedRow)
                .sum();
    }

    long hashLoadedRow(int row) {
        return hashValues(position -> model.generateValue(columns.get(position), row, 0));
    }

    int getColumnCount() {
        return columns.size();
    }

    int getRowNumber(@Nullable Object[] values) {
        return model.parseRowNumber(values[referencePosition]);
    }

    /** Converts the hashed columns of a binary log's row image, and leaves the others null. */
    @Nullable
    Object[] convertImage(@Nullable Object[] image) {
        @Nullable Object[] values = new Object[image.length];
        for (int position : positions) {
            values[position] = columns.get(position).generator().type().convertLoggedValue(image[position]);
        }
        return values;
    }

    private long hashValues(IntFunction<@Nullable Object> values) {
        long hash = 0;
        for (int position : positions) {
            hash += ValueGenerator.mixBits(
                    ValueGenerator.mixBits(columns.get(position).salt()) + RowDigest.hashValue(values.apply(position)));
        }
        return hash | Long.MIN_VALUE;
    }
}

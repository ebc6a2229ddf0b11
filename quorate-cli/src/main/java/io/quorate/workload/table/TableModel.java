package io.quorate.workload.table;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The expected content of the benchmark table. Every value is a function of the seed, the row number, the column and a
 * version, so any row can be checked without storing it. Thread-safe.
 */
public final class TableModel {
    private static final HexFormat HEX = HexFormat.of();
    private static final int ROW_NUMBER_LENGTH = 8;

    private final long seed;
    private final TableLayout sourceLayout;
    private final TableLayout targetLayout;
    private final WriteLedger ledger;

    public TableModel(TableShape shape, TableChange change, int rowCount, long seed) {
        this(shape.createLayout(rowCount), change, new WriteLedger(rowCount), ValueGenerator.mixBits(seed));
    }

    private TableModel(TableLayout sourceLayout, TableChange change, WriteLedger ledger, long mixedSeed) {
        this.seed = mixedSeed;
        this.sourceLayout = sourceLayout;
        this.targetLayout = change.applyTo(sourceLayout);
        this.ledger = ledger;
    }

    /** Returns the model of the same rows for {@code nextChange}, which follows this model's change. */
    public TableModel withNextChange(TableChange nextChange) {
        return new TableModel(targetLayout, nextChange, ledger, seed);
    }

    public long getSeed() {
        return seed;
    }

    public TableLayout getSourceLayout() {
        return sourceLayout;
    }

    public TableLayout getTargetLayout() {
        return targetLayout;
    }

    public WriteLedger getLedger() {
        return ledger;
    }

    /** Ignores {@code version} for a column that updates do not rewrite. */
    public @Nullable Object generateValue(ColumnModel column, int row, int version) {
        boolean isUpdated = column.role() == ColumnModel.Role.INDEXED || column.role() == ColumnModel.Role.UNINDEXED;
        long hash = ValueGenerator.mixBits(ValueGenerator.mixBits(seed + row)
                + ((long) column.salt() << Integer.SIZE)
                + (isUpdated ? version : 0));
        LongFunction<@Nullable Object> function = column.generator().function();
        return switch (column.role()) {
            case ID -> ledger.getId(row);
            case REFERENCE -> function.apply(hash) + HEX.toHexDigits(row);
            case LOADED -> ledger.isLoaded(row) ? function.apply(hash) : null;
            case IMMUTABLE, INDEXED, UNINDEXED, REVISION, ADDED -> function.apply(hash);
        };
    }

    /** Binds a row's values to the parameters from {@code firstIndex}, and returns the next parameter index. */
    public int bindValues(PreparedStatement statement, int firstIndex, List<ColumnModel> columns, int row, int version)
            throws SQLException {
        int index = firstIndex;
        for (ColumnModel column : columns) {
            column.generator().type().bindValue(statement, index++, generateValue(column, row, version));
        }
        return index;
    }

    /** Returns the row number in a value of the reference column, or -1 if it names no row that a client wrote. */
    int parseRowNumber(@Nullable Object reference) {
        if (!(reference instanceof String text) || text.length() < ROW_NUMBER_LENGTH) {
            return -1;
        }
        try {
            int row = HexFormat.fromHexDigits(text, text.length() - ROW_NUMBER_LENGTH, text.length());
            return row >= 0 && row < ledger.getRowCount() ? row : -1;
        } catch (IllegalArgumentException e) {
            return -1;
        }
    }
}

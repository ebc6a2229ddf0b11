package io.quorate.workload.table;

import io.quorate.workload.table.ColumnModel.Role;
import io.quorate.workload.table.WriteLedger.Field;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares rows of one layout with the model. Thread-safe. */
public final class RowChecker {
    /** The columns that one kind of update rewrites together, and their fields in the ledger. */
    private record ColumnGroup(int[] positions, Field versionField, Field acknowledgedField) {}

    private static final int NO_VERSION = -1;

    private final TableModel model;
    private final WriteLedger ledger;
    private final List<ColumnModel> columns;
    private final int referencePosition;
    private final int revisionPosition;
    private final int[] idPositions;
    private final int[] constantPositions;
    private final List<ColumnGroup> updatedGroups;

    public RowChecker(TableModel model, TableLayout layout) {
        this.model = model;
        this.ledger = model.getLedger();
        this.columns = layout.columns();
        this.referencePosition = findPositions(layout, Role.REFERENCE)[0];
        this.revisionPosition = findPositions(layout, Role.REVISION)[0];
        this.idPositions = findPositions(layout, Role.ID);
        this.constantPositions = findPositions(layout, Role.REFERENCE, Role.IMMUTABLE, Role.LOADED, Role.ADDED);
        this.updatedGroups = List.of(
                new ColumnGroup(
                        findPositions(layout, Role.UNINDEXED), Field.UNINDEXED_VERSION, Field.UNINDEXED_ACKNOWLEDGED),
                new ColumnGroup(
                        findPositions(layout, Role.INDEXED), Field.INDEXED_VERSION, Field.INDEXED_ACKNOWLEDGED));
    }

    static @Nullable Object[] readValues(ResultSet rows, List<ColumnModel> columns) throws SQLException {
        @Nullable Object[] values = new Object[columns.size()];
        for (int position = 0; position < values.length; position++) {
            values[position] = columns.get(position).generator().type().readValue(rows, position + 1);
        }
        return values;
    }

    /** Reads the current row of a {@code SELECT *} result. */
    public @Nullable Object[] readRow(ResultSet rows) throws SQLException {
        return readValues(rows, columns);
    }

    /** Returns the row's number, or -1 if no client wrote such a row. */
    public int getRowNumber(@Nullable Object[] values) {
        return model.parseRowNumber(values[referencePosition]);
    }

    /** Returns whether the row could have had these values at some time. Valid while writes are in flight. */
    public boolean isPossibleState(@Nullable Object[] values) {
        int row = getRowNumber(values);
        if (row < 0 || !matchesConstants(values, row)) {
            return false;
        }
        for (ColumnGroup group : updatedGroups) {
            if (findVersion(values, group, row) == NO_VERSION) {
                return false;
            }
        }
        return true;
    }

    /** Returns how the row contradicts the ledger, or null if it does not. Valid once every write has ended. */
    @Nullable
    String findFinalMismatch(@Nullable Object[] values) {
        int row = getRowNumber(values);
        if (row < 0 || !matchesConstants(values, row)) {
            return "no client inserted these values";
        }
        if (!ledger.mayExist(row)) {
            return "its delete was acknowledged or its insert was refused";
        }
        long minRevision = ledger.getField(row, Field.ACKNOWLEDGED_UPDATES);
        long maxRevision = minRevision + ledger.getField(row, Field.UNKNOWN_UPDATES);
        if (!(values[revisionPosition] instanceof Long revision) || revision < minRevision || revision > maxRevision) {
            return "revision=%s, expected %d to %d".formatted(values[revisionPosition], minRevision, maxRevision);
        }
        for (ColumnGroup group : updatedGroups) {
            int version = findVersion(values, group, row);
            if (version == NO_VERSION) {
                return "no client wrote these values";
            }
            if (version == 0 && ledger.getField(row, group.acknowledgedField()) > 0) {
                return "it has its inserted values after an acknowledged update";
            }
        }
        return null;
    }

    private static int[] findPositions(TableLayout layout, Role... roles) {
        return layout.getColumns(roles).stream()
                .mapToInt(layout.columns()::indexOf)
                .toArray();
    }

    private boolean matchesConstants(@Nullable Object[] values, int row) {
        return matchesVersion(values, constantPositions, row, 0)
                && (ledger.getId(row) == 0 || matchesVersion(values, idPositions, row, 0));
    }

    /** Searches backwards from the latest version sent, which is nearly always the stored one, or forwards from 0 if that is unknown. */
    private int findVersion(@Nullable Object[] values, ColumnGroup group, int row) {
        int latestVersion = ledger.getField(row, group.versionField());
        int direction = ledger.hasRemoteWriter() ? 1 : -1;
        for (int age = 0; age <= WriteLedger.MAX_VERSION; age++) {
            int version = Math.floorMod(latestVersion + direction * age, WriteLedger.MAX_VERSION + 1);
            if (matchesVersion(values, group.positions(), row, version)) {
                return version;
            }
        }
        return NO_VERSION;
    }

    private boolean matchesVersion(@Nullable Object[] values, int[] positions, int row, int version) {
        for (int position : positions) {
            if (!Objects.equals(values[position], model.generateValue(columns.get(position), row, version))) {
                return false;
            }
        }
        return true;
    }
}

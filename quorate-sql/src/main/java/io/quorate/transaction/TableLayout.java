package io.quorate.transaction;

import io.quorate.language.stored.TableExpressions;
import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.ValueFormat;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.StoreException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One version of a table with its codecs. An index number is a position in the definition's indexes. Immutable. */
public final class TableLayout {
    public static final int PRIMARY = 0;

    private static final int OVERHEAD_BYTES = 400;
    private static final int BYTES_PER_COLUMN = 8;
    private static final int BYTES_PER_KEY_PART = 64;

    private final TableDefinition definition;
    private final long version;
    private final long schemaVersion;
    private final RowCodec rowCodec;
    private final @Nullable RowCodec numberedRowCodec;
    private final boolean numbersRowIds;
    private final KeyCodec[] keyCodecs;
    private final int[][] columnPositions;
    private final int autoIncrementPosition;
    private final int rowIdPosition;
    private final @Nullable TableExpressions expressions;

    public TableLayout(Catalog catalog, TableDefinition storedDefinition) {
        definition = RowNumberColumn.removeFrom(storedDefinition);
        numberedRowCodec = RowNumberColumn.findIn(storedDefinition).isPresent() ? new RowCodec(storedDefinition) : null;
        numbersRowIds = RowNumberColumn.isForRowIds(storedDefinition);
        version = catalog.getLayoutVersion(definition.id());
        schemaVersion = catalog.getSchemaVersion();
        rowCodec = new RowCodec(definition);
        keyCodecs = definition.indexes().stream()
                .map(index -> new KeyCodec(definition, index))
                .toArray(KeyCodec[]::new);
        columnPositions = definition.indexes().stream()
                .map(index -> index.columnIds().stream()
                        .mapToInt(definition::findColumnPositionById)
                        .toArray())
                .toArray(int[][]::new);
        autoIncrementPosition = definition.findAutoIncrementPosition();
        rowIdPosition = RowIdColumn.isIn(definition) ? columnPositions[PRIMARY][0] : -1;
        expressions = TableExpressions.findFor(storedDefinition);
    }

    /** Returns approximately the memory of this object without the definition and the expressions, which are shared. */
    public long estimateBytes() {
        long bytes = OVERHEAD_BYTES + (long) BYTES_PER_COLUMN * getColumnCount();
        for (int[] positions : columnPositions) {
            bytes += (long) BYTES_PER_KEY_PART * (1 + positions.length + columnPositions[PRIMARY].length);
        }
        return bytes;
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    long getVersion() {
        return version;
    }

    boolean isCurrent(Catalog catalog) {
        return catalog.getLayoutVersion(definition.id()) == version;
    }

    /** Returns whether a table with a foreign key to this one was created or changed after the catalog of this object. */
    boolean hasNewerChild(Catalog catalog) {
        return catalog.getSchemaVersion() != schemaVersion
                && catalog.listChildren(definition).stream()
                        .anyMatch(child -> catalog.getLayoutVersion(child.id()) > schemaVersion);
    }

    public RowCodec getRowCodec() {
        return rowCodec;
    }

    /** Returns the codec that includes the table's {@link RowNumberColumn}, or null if it has none. */
    @Nullable
    RowCodec getNumberedRowCodec() {
        return numberedRowCodec;
    }

    /** See {@link RowNumberColumn#isForRowIds}. */
    boolean numbersRowIds() {
        return numbersRowIds;
    }

    /** Returns the value of the {@link RowNumberColumn} in {@code image}, if the table and the row have one. */
    @Nullable
    Object readRowNumber(byte[] image) {
        return numberedRowCodec == null ? null : numberedRowCodec.decodeRow(image)[getColumnCount()];
    }

    /** Returns the generated columns and enforced CHECK constraints, or null if there are none. */
    public @Nullable TableExpressions getExpressions() {
        return expressions;
    }

    public KeyCodec getKeyCodec(int indexNumber) {
        return keyCodecs[indexNumber];
    }

    public Column getColumn(int position) {
        return definition.columns().get(position);
    }

    public int getColumnCount() {
        return definition.columns().size();
    }

    public int getDeclaredColumnCount() {
        return rowIdPosition < 0 ? getColumnCount() : rowIdPosition;
    }

    /** Returns the position of the {@link RowIdColumn}, or -1. */
    public int getRowIdPosition() {
        return rowIdPosition;
    }

    public IndexDefinition getIndex(int indexNumber) {
        return definition.indexes().get(indexNumber);
    }

    public int getIndexCount() {
        return keyCodecs.length;
    }

    /** Returns the positions of the index's own columns. The array must not be modified. */
    public int[] getColumnPositions(int indexNumber) {
        return columnPositions[indexNumber];
    }

    /** Returns the position of the AUTO_INCREMENT column, or -1. */
    public int getAutoIncrementPosition() {
        return autoIncrementPosition;
    }

    /** Returns the id of the AUTO_INCREMENT column, or -1. */
    int findAutoIncrementColumnId() {
        return autoIncrementPosition < 0 ? -1 : getColumn(autoIncrementPosition).id();
    }

    KeyLock.Key createLockKey(int indexNumber, byte[] key) {
        return new KeyLock.Key(getIndex(indexNumber).keyspaceId(), key);
    }

    boolean hasKeyspace(long keyspaceId) {
        return definition.indexes().stream().anyMatch(index -> index.keyspaceId() == keyspaceId);
    }

    public byte[] extractPrimaryKey(int indexNumber, byte[] storedKey) {
        return indexNumber == PRIMARY
                ? storedKey
                : Arrays.copyOfRange(storedKey, getIndexColumnsLength(indexNumber, storedKey), storedKey.length);
    }

    /** Returns the row to which an entry of a secondary index in {@code view} refers. */
    public byte[] readIndexedRow(ReadView view, int indexNumber, byte[] storedKey) {
        return requireIndexedRow(
                view.get(getIndex(PRIMARY).keyspaceId(), extractPrimaryKey(indexNumber, storedKey)),
                indexNumber,
                storedKey);
    }

    /** Returns {@code image}, which was read for an entry of a secondary index, and throws if it is absent. */
    public byte[] requireIndexedRow(byte @Nullable [] image, int indexNumber, byte[] storedKey) {
        if (image == null) {
            throw new StoreException("index %s of table %s has an entry without a row: key=%s"
                    .formatted(
                            getIndex(indexNumber).name(),
                            definition.getQualifiedName(),
                            HexFormat.of().formatHex(storedKey)));
        }
        return image;
    }

    int getIndexColumnsLength(int indexNumber, byte[] storedKey) {
        return keyCodecs[indexNumber].getPrefixLength(storedKey, columnPositions[indexNumber].length);
    }

    /** Returns the encoded index columns of {@code row}, or null if there is no row or one of them is NULL. */
    byte @Nullable [] encodeUniqueKey(int indexNumber, @Nullable Object @Nullable [] row) {
        if (row == null) {
            return null;
        }
        int[] positions = columnPositions[indexNumber];
        @Nullable Object[] values = new @Nullable Object[positions.length];
        for (int i = 0; i < positions.length; i++) {
            values[i] = row[positions[i]];
            if (values[i] == null) {
                return null;
            }
        }
        return keyCodecs[indexNumber].encodePrefix(values);
    }

    /** Returns the values that {@code row} has in an index, as error messages show them. */
    public String describeKey(int indexNumber, @Nullable Object[] row) {
        return Arrays.stream(columnPositions[indexNumber])
                .mapToObj(position -> ValueFormat.describeValue(
                        row[position], getColumn(position).type().scale()))
                .collect(Collectors.joining("-"));
    }

    public boolean haveSameValues(int indexNumber, @Nullable Object[] first, @Nullable Object[] second) {
        for (int position : columnPositions[indexNumber]) {
            if (!Objects.equals(first[position], second[position])) {
                return false;
            }
        }
        return true;
    }
}

package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.catalog.Catalog;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table of the source with the definition that it gets here. Values are indexed by column position. Thread-safe. */
public final class SourceTable {
    /** A row is in memory several times on its way to the log. */
    public static final long MAX_ROW_BYTES =
            Math.min(SqlLimits.MAX_ROW_BYTES, Runtime.getRuntime().maxMemory() / 64);

    /** Ends the message of a limit that derives from {@link #MAX_ROW_BYTES}. */
    static final String LIMIT_ADVICE = MAX_ROW_BYTES == SqlLimits.MAX_ROW_BYTES
            ? ""
            : "; the limit grows with the heap, up to memory_profile=standard with node_memory=2GiB";

    private final TableDefinition definition;
    private final long autoIncrement;
    private final boolean jsonAsText;
    private final @Nullable GtidSet precedingGtids;
    private final List<Column> columns;
    private final RowCodec rowCodec;
    private final KeyCodec keyCodec;
    private final int[] keyPositions;

    /** {@code statement} is the result of SHOW CREATE TABLE in UTC. */
    public SourceTable(String database, String statement) {
        this(database, statement, false, null);
    }

    SourceTable(String database, String statement, boolean jsonAsText, @Nullable String precedingGtids) {
        this.precedingGtids = precedingGtids == null ? null : new GtidSet(precedingGtids);
        this.jsonAsText = jsonAsText;
        CreateTable create = (CreateTable) DdlParser.parseStatement(statement, database);
        definition = create.restoreDroppedDefaults(create.buildDefinition(Collation.DEFAULT, ZoneOffset.UTC));
        autoIncrement = create.clauses().getAutoIncrement();
        columns = definition.declaredColumns();
        rowCodec = new RowCodec(definition);
        keyCodec = new KeyCodec(definition, definition.primaryKey());
        keyPositions = definition.primaryKey().columnIds().stream()
                .mapToInt(definition::findColumnPositionById)
                .toArray();
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    /** Returns the table of the same name in {@code catalog}, which has its ids and may still lack indexes. */
    public TableDefinition getTarget(Catalog catalog) {
        return catalog.getTable(definition.database(), definition.name());
    }

    public String getName() {
        return definition.name();
    }

    public long getAutoIncrement() {
        return autoIncrement;
    }

    /** Returns the columns that the source has. */
    List<Column> getColumns() {
        return columns;
    }

    /** Returns whether a value in a JSON document may lose a type that the document's text does not show. */
    boolean readsJsonAsText() {
        return jsonAsText;
    }

    /** Returns whether the table joined the import after the transaction {@code gtid}, whose effects its copy has. */
    boolean isAddedAfter(MySqlGtid gtid) {
        return precedingGtids != null && new GtidSet(gtid.toString()).isContainedWithin(precedingGtids);
    }

    public boolean isKeyless() {
        return RowIdColumn.isIn(definition);
    }

    @Nullable
    Object[] createValues() {
        return new @Nullable Object[definition.columns().size()];
    }

    public byte[] encodeRow(@Nullable Object[] values) {
        byte[] image = rowCodec.encodeRow(values);
        checkRowSize(image.length);
        return image;
    }

    void checkRowSize(long rowBytes) {
        if (rowBytes > MAX_ROW_BYTES) {
            throw new ImportException("a row of table %s is too large: row_bytes=%d, limit=%d%s"
                    .formatted(this, rowBytes, MAX_ROW_BYTES, LIMIT_ADVICE));
        }
    }

    public @Nullable Object[] decodeRow(byte[] image) {
        return rowCodec.decodeRow(image);
    }

    public Binary encodeKey(@Nullable Object[] values) {
        return new Binary(keyCodec.encodeKey(values));
    }

    /** Names the table and, if {@code values} has it, the primary key. */
    public String describeRow(@Nullable Object[] values) {
        if (isKeyless() || Arrays.stream(keyPositions).anyMatch(position -> values[position] == null)) {
            return "a row of table " + this;
        }
        return Arrays.stream(keyPositions)
                .mapToObj(position -> columns.get(position).name() + "="
                        + ValueFormat.describeValue(
                                values[position], columns.get(position).type().scale()))
                .collect(joining(", ", "the row (", ") of table " + this));
    }

    ImportException createValueError(@Nullable Object[] values, int position, RuntimeException cause) {
        return new ImportException(
                "cannot store column %s of %s exactly: %s"
                        .formatted(columns.get(position).name(), describeRow(values), cause.getMessage()),
                cause);
    }

    String getQuotedName() {
        return quoteIdentifier(definition.database()) + "." + quoteIdentifier(definition.name());
    }

    @Override
    public String toString() {
        return definition.getQualifiedName();
    }
}

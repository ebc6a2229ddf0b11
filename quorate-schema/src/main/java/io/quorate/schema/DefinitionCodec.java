package io.quorate.schema;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Interner;
import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.codec.ValueCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The versioned binary format of table and database definitions. The version also covers the row and key formats. */
public final class DefinitionCodec {
    private static final int FORMAT_VERSION = 1;

    /** Adds SET columns, generated columns, CHECK constraints and undeclared primary keys. It is written only for a table that needs it. */
    private static final int EXTENDED_TABLE_FORMAT_VERSION = 2;

    /** Adds the version of each stored expression. It is written only for a table with one of group version 3. */
    private static final int VERSIONED_EXPRESSION_FORMAT_VERSION = 3;

    /** Adds foreign keys and implicit indexes, at group version 4. It is written only for a table that has one. */
    private static final int FOREIGN_KEY_FORMAT_VERSION = 4;

    /** Adds {@link Column#addedScale}, at group version 4. It is written only for a table that has one. */
    private static final int ADDED_SCALE_FORMAT_VERSION = 5;

    private static final int NO_DEFAULT = 0;
    private static final int CONSTANT_DEFAULT = 1;
    private static final int CURRENT_TIMESTAMP_DEFAULT = 2;
    private static final int AUTO_INCREMENT_DEFAULT = 3;
    private static final int DROPPED_DEFAULT = 4;
    private static final int CONSTANT_EXPRESSION_DEFAULT = 5;
    private static final int CALL_DEFAULT = 6;
    private static final int GENERATED_DEFAULT = 7;

    private static final Interner<List<Column>> COLUMN_LISTS = Interner.newWeakInterner();

    private DefinitionCodec() {}

    /** Returns the one list that all decoded tables with these {@code columns} share, such as the partitions of an application's table. */
    public static List<Column> shareColumns(List<Column> columns) {
        return COLUMN_LISTS.intern(List.copyOf(columns));
    }

    public static void writeDatabase(DatabaseDefinition database, ByteWriter output) {
        output.writeByte(FORMAT_VERSION);
        output.writeString(database.name());
        output.writeVarInt(database.collation().getId());
    }

    public static DatabaseDefinition readDatabase(ByteReader input) {
        input.checkFormatVersion("database definition", FORMAT_VERSION);
        return new DatabaseDefinition(input.readString(), readCollation(input));
    }

    /** Returns whether {@code table} has a feature that format version 1 lacks. */
    private static boolean needsExtendedFormat(TableDefinition table) {
        return !table.checks().isEmpty()
                || !table.primaryKey().isDeclaredPrimary()
                || table.columns().stream()
                        .anyMatch(column -> column.type().kind() == TypeKind.SET || column.isGenerated());
    }

    private static int selectFormatVersion(TableDefinition table) {
        if (table.columns().stream().anyMatch(column -> column.addedScale() != 0)) {
            return ADDED_SCALE_FORMAT_VERSION;
        }
        if (!table.foreignKeys().isEmpty() || table.indexes().stream().anyMatch(IndexDefinition::isImplicit)) {
            return FOREIGN_KEY_FORMAT_VERSION;
        }
        if (Stream.concat(
                        table.columns().stream().flatMap(column -> column.findExpression().stream()),
                        table.checks().stream().map(CheckConstraint::condition))
                .anyMatch(expression -> expression.version() != ConversionVersion.V2)) {
            return VERSIONED_EXPRESSION_FORMAT_VERSION;
        }
        return needsExtendedFormat(table) ? EXTENDED_TABLE_FORMAT_VERSION : FORMAT_VERSION;
    }

    public static void writeTable(TableDefinition table, ByteWriter output) {
        int version = selectFormatVersion(table);
        output.writeByte(version);
        output.writeVarLong(table.id());
        output.writeString(table.database());
        output.writeString(table.name());
        output.writeList(table.columns(), column -> writeColumn(column, version, output));
        output.writeList(table.indexes(), index -> writeIndex(index, version, output));
        output.writeVarInt(table.nextColumnId());
        output.writeVarInt(table.collation().getId());
        output.writeString(table.comment());
        if (version != FORMAT_VERSION) {
            output.writeList(table.checks(), check -> writeCheck(check, version, output));
        }
        if (version >= FOREIGN_KEY_FORMAT_VERSION) {
            output.writeList(table.foreignKeys(), key -> writeForeignKey(key, output));
        }
    }

    public static TableDefinition readTable(ByteReader input) {
        int version = input.checkFormatVersion("table definition", ADDED_SCALE_FORMAT_VERSION);
        return new TableDefinition(
                input.readVarLong(),
                input.readString(),
                input.readString(),
                shareColumns(input.readList(() -> readColumn(version, input))),
                readIndexes(version, input),
                input.readVarInt(),
                readCollation(input),
                input.readString(),
                version == FORMAT_VERSION ? List.of() : input.readList(() -> readCheck(version, input)),
                version < FOREIGN_KEY_FORMAT_VERSION ? List.of() : input.readList(() -> readForeignKey(input)));
    }

    private static void writeForeignKey(ForeignKey key, ByteWriter output) {
        output.writeString(key.name());
        output.writeList(key.columnIds(), output::writeVarInt);
        output.writeString(key.parent().database());
        output.writeString(key.parent().table());
        output.writeList(key.parent().columns(), output::writeString);
        output.writeString(key.onDelete().name());
        output.writeString(key.onUpdate().name());
        output.writeString(key.matchOption());
        output.writeBoolean(key.isWidened());
    }

    private static ForeignKey readForeignKey(ByteReader input) {
        return new ForeignKey(
                input.readString(),
                input.readList(input::readVarInt),
                new ForeignKey.Parent(input.readString(), input.readString(), input.readList(input::readString)),
                ForeignKey.Action.valueOf(input.readString()),
                ForeignKey.Action.valueOf(input.readString()),
                input.readString(),
                input.readBoolean());
    }

    private static void writeCheck(CheckConstraint check, int version, ByteWriter output) {
        output.writeString(check.name());
        writeExpression(check.condition(), version, output);
        output.writeBoolean(check.enforced());
    }

    private static CheckConstraint readCheck(int version, ByteReader input) {
        return new CheckConstraint(input.readString(), readExpression(version, input), input.readBoolean());
    }

    private static void writeExpression(StoredExpression expression, int version, ByteWriter output) {
        output.writeString(expression.text());
        output.writeList(expression.columnIds(), output::writeVarInt);
        if (version >= VERSIONED_EXPRESSION_FORMAT_VERSION) {
            output.writeString(expression.version().name());
        }
    }

    private static StoredExpression readExpression(int version, ByteReader input) {
        return new StoredExpression(
                input.readString(),
                input.readList(input::readVarInt),
                version >= VERSIONED_EXPRESSION_FORMAT_VERSION
                        ? ConversionVersion.valueOf(input.readString())
                        : ConversionVersion.V2);
    }

    private static void writeIndex(IndexDefinition index, int version, ByteWriter output) {
        output.writeVarLong(index.keyspaceId());
        output.writeString(index.name());
        output.writeBoolean(index.unique());
        output.writeList(index.parts(), part -> {
            output.writeVarInt(part.columnId());
            output.writeVarInt(part.prefixLength());
            output.writeBoolean(part.descending());
        });
        output.writeBoolean(index.visible());
        output.writeString(index.comment());
        if (version >= FOREIGN_KEY_FORMAT_VERSION) {
            output.writeBoolean(index.isImplicit());
        }
    }

    private static List<IndexDefinition> readIndexes(int version, ByteReader input) {
        List<IndexDefinition> indexes = new ArrayList<>(input.readList(
                () -> readIndex(input).withImplicit(version >= FOREIGN_KEY_FORMAT_VERSION && input.readBoolean())));
        if (!indexes.isEmpty()) {
            indexes.set(0, indexes.getFirst().withPrimary(true));
        }
        return indexes;
    }

    private static IndexDefinition readIndex(ByteReader input) {
        return new IndexDefinition(
                input.readVarLong(),
                input.readString(),
                input.readBoolean(),
                input.readList(() -> new IndexPart(input.readVarInt(), input.readVarInt(), input.readBoolean())),
                input.readBoolean(),
                input.readString());
    }

    private static void writeColumn(Column column, int version, ByteWriter output) {
        writeType(column.type(), output);
        output.writeVarInt(column.id());
        output.writeString(column.name());
        output.writeBoolean(column.nullable());
        switch (column.defaultValue()) {
            case ColumnDefault.Dropped() -> output.writeByte(DROPPED_DEFAULT);
            case ColumnDefault.None() -> output.writeByte(NO_DEFAULT);
            case ColumnDefault.CurrentTimestamp() -> output.writeByte(CURRENT_TIMESTAMP_DEFAULT);
            case ColumnDefault.AutoIncrement() -> output.writeByte(AUTO_INCREMENT_DEFAULT);
            case ColumnDefault.ConstantExpression expression -> {
                output.writeByte(CONSTANT_EXPRESSION_DEFAULT);
                output.writeString(expression.text());
                ValueCodec.writeValue(column.type(), expression.value(), output);
            }
            case ColumnDefault.Generated generated -> {
                output.writeByte(GENERATED_DEFAULT);
                writeExpression(generated.expression(), version, output);
                output.writeBoolean(generated.stored());
            }
            case ColumnDefault.Call call -> {
                output.writeByte(CALL_DEFAULT);
                output.writeString(call.function().name());
                output.writeVarInt(call.scale());
            }
            case ColumnDefault.Constant(Object value) -> {
                output.writeByte(CONSTANT_DEFAULT);
                ValueCodec.writeValue(column.type(), value, output);
            }
        }
        output.writeBoolean(column.onUpdateCurrentTimestamp());
        output.writeString(column.comment());
        ValueCodec.writeValue(column.type(), column.initialValue(), output);
        if (version >= ADDED_SCALE_FORMAT_VERSION) {
            output.writeVarInt(column.addedScale());
        }
    }

    private static Column readColumn(int version, ByteReader input) {
        ColumnType type = readType(input);
        return new Column(
                input.readVarInt(),
                input.readString(),
                type,
                input.readBoolean(),
                readDefault(type, version, input),
                input.readBoolean(),
                input.readString(),
                ValueCodec.readValue(type, input),
                version >= ADDED_SCALE_FORMAT_VERSION ? input.readVarInt() : 0);
    }

    private static ColumnDefault readDefault(ColumnType type, int version, ByteReader input) {
        int tag = input.readByte();
        return switch (tag) {
            case DROPPED_DEFAULT -> new ColumnDefault.Dropped();
            case NO_DEFAULT -> new ColumnDefault.None();
            case CURRENT_TIMESTAMP_DEFAULT -> new ColumnDefault.CurrentTimestamp();
            case AUTO_INCREMENT_DEFAULT -> new ColumnDefault.AutoIncrement();
            case CONSTANT_EXPRESSION_DEFAULT ->
                new ColumnDefault.ConstantExpression(input.readString(), ValueCodec.readValue(type, input));
            case CALL_DEFAULT ->
                new ColumnDefault.Call(ColumnDefault.Function.valueOf(input.readString()), input.readVarInt());
            case GENERATED_DEFAULT -> new ColumnDefault.Generated(readExpression(version, input), input.readBoolean());
            case CONSTANT_DEFAULT -> new ColumnDefault.Constant(requireNonNull(ValueCodec.readValue(type, input)));
            default -> throw new IllegalArgumentException("unknown column default: tag=" + tag);
        };
    }

    private static void writeType(ColumnType type, ByteWriter output) {
        output.writeString(type.kind().name());
        output.writeVarInt(type.length());
        output.writeVarInt(type.scale());
        output.writeBoolean(type.unsigned());
        output.writeVarInt(type.collation().getId());
        output.writeList(type.enumValues(), output::writeString);
    }

    private static ColumnType readType(ByteReader input) {
        return new ColumnType(
                TypeKind.valueOf(input.readString()),
                input.readVarInt(),
                input.readVarInt(),
                input.readBoolean(),
                readCollation(input),
                input.readList(input::readString));
    }

    private static Collation readCollation(ByteReader input) {
        int id = input.readVarInt();
        return Collation.findById(id).orElseThrow(() -> new IllegalArgumentException("unknown collation: id=" + id));
    }
}

package io.quorate.sql.metadata;

import io.quorate.language.runtime.Role;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that describe one user table in information_schema. */
record TableRows(TableDefinition table) {
    static final String CATALOG = "def";

    private static final int TABLE_FORMAT_VERSION = 10;

    MetadataRow describeTable(ReadView view, long nextAutoIncrement) {
        Keyspace rows = view.getKeyspace(table.primaryKey().keyspaceId());
        long rowCount = rows.estimateKeyCount();
        long dataLength = rows.estimateBytes();
        MetadataRow row = createRow()
                .set("TABLE_TYPE", "BASE TABLE")
                .set("ENGINE", DefinitionFormatter.ENGINE)
                .set("VERSION", TABLE_FORMAT_VERSION)
                .set("ROW_FORMAT", "Dynamic")
                .set("TABLE_ROWS", rowCount)
                .set("AVG_ROW_LENGTH", rowCount == 0 ? 0 : dataLength / rowCount)
                .set("DATA_LENGTH", dataLength)
                .set("MAX_DATA_LENGTH", 0)
                .set(
                        "INDEX_LENGTH",
                        table.secondaryIndexes().stream()
                                .mapToLong(index ->
                                        view.getKeyspace(index.keyspaceId()).estimateBytes())
                                .sum())
                .set("DATA_FREE", 0)
                .set("TABLE_COLLATION", table.collation().getSqlName())
                .setAll("", "CREATE_OPTIONS", "PARTITION_COMMENT", "NODEGROUP")
                .set("TABLE_COMMENT", table.comment());
        return table.findAutoIncrementPosition() < 0 ? row : row.set("AUTO_INCREMENT", nextAutoIncrement);
    }

    Stream<MetadataRow> describeColumns(ZoneId zone, Role role) {
        return table.declaredColumns().stream()
                .map(column -> describeType(column.type())
                        .set("COLUMN_NAME", column.name())
                        .set("ORDINAL_POSITION", table.findColumnPositionById(column.id()) + 1L)
                        .set("COLUMN_DEFAULT", describeDefault(column, zone))
                        .set("IS_NULLABLE", column.nullable() ? "YES" : "NO")
                        .set("COLUMN_KEY", describeKeyMembership(column))
                        .set("EXTRA", describeExtra(column))
                        .set("PRIVILEGES", role.includes(Role.WRITER) ? "select,insert,update,references" : "select")
                        .set("COLUMN_COMMENT", column.comment())
                        .set(
                                "GENERATION_EXPRESSION",
                                column.findExpression()
                                        .map(expression -> escapeExpression(expression.text()))
                                        .orElse("")));
    }

    /** Returns one row for each column of each index that passes {@code filter}. */
    Stream<MetadataRow> describeIndexColumns(Predicate<IndexDefinition> filter) {
        return table.declaredIndexes().stream()
                .filter(filter)
                .flatMap(index ->
                        table.getIndexColumns(index).stream().map(column -> describeIndexColumn(index, column)));
    }

    Stream<MetadataRow> describeConstraints() {
        Stream<MetadataRow> keys = table.declaredIndexes().stream()
                .filter(IndexDefinition::unique)
                .map(index -> createRow()
                        .set("CONSTRAINT_NAME", index.name())
                        .set("CONSTRAINT_TYPE", index.isDeclaredPrimary() ? "PRIMARY KEY" : "UNIQUE")
                        .set("ENFORCED", "YES"));
        Stream<MetadataRow> foreignKeys = table.foreignKeys().stream()
                .map(key -> describeForeignKey(key)
                        .set("CONSTRAINT_TYPE", "FOREIGN KEY")
                        .set("ENFORCED", "YES"));
        return Stream.concat(Stream.concat(keys, foreignKeys), describeChecks());
    }

    /** Returns one row for each column of each unique index and foreign key. */
    Stream<MetadataRow> describeKeyColumns() {
        Stream<MetadataRow> references = table.foreignKeys().stream()
                .flatMap(key -> IntStream.range(0, key.columnIds().size())
                        .mapToObj(part -> describeForeignKey(key)
                                .set(
                                        "COLUMN_NAME",
                                        table.findColumnById(key.columnIds().get(part))
                                                .orElseThrow()
                                                .name())
                                .set("ORDINAL_POSITION", part + 1L)
                                .set("POSITION_IN_UNIQUE_CONSTRAINT", part + 1L)
                                .set(
                                        "REFERENCED_COLUMN_NAME",
                                        key.parent().columns().get(part))));
        return Stream.concat(describeIndexColumns(IndexDefinition::unique), references);
    }

    Stream<MetadataRow> describeReferences(Catalog catalog) {
        return table.foreignKeys().stream().map(key -> {
            ForeignKeyLink link = catalog.findLink(table, key);
            return describeForeignKey(key)
                    .set("UNIQUE_CONSTRAINT_CATALOG", CATALOG)
                    .set(
                            "UNIQUE_CONSTRAINT_NAME",
                            link == null
                                    ? null
                                    : link.parent()
                                            .indexes()
                                            .get(link.parentIndex())
                                            .name())
                    .set("MATCH_OPTION", key.matchOption())
                    .set("UPDATE_RULE", key.onUpdate().toSql())
                    .set("DELETE_RULE", key.onDelete().toSql());
        });
    }

    private MetadataRow describeForeignKey(ForeignKey key) {
        return createRow()
                .set("CONSTRAINT_NAME", key.name())
                .setAll(key.parent().database(), "REFERENCED_TABLE_SCHEMA", "UNIQUE_CONSTRAINT_SCHEMA")
                .set("REFERENCED_TABLE_NAME", key.parent().table());
    }

    Stream<MetadataRow> describeChecks() {
        return table.checks().stream()
                .map(check -> createRow()
                        .set("CONSTRAINT_NAME", check.name())
                        .set("CONSTRAINT_TYPE", "CHECK")
                        .set("CHECK_CLAUSE", escapeExpression(check.condition().text()))
                        .set("ENFORCED", check.enforced() ? "YES" : "NO"));
    }

    private static String escapeExpression(String text) {
        return text.replace("\\", "\\\\").replace("'", "\\'");
    }

    private MetadataRow describeIndexColumn(IndexDefinition index, Column column) {
        int partNumber = index.columnIds().indexOf(column.id());
        IndexPart part = index.parts().get(partNumber);
        long position = partNumber + 1L;
        MetadataRow row = part.isPrefix() ? createRow().set("SUB_PART", part.prefixLength()) : createRow();
        return row.setAll(index.name(), "INDEX_NAME", "CONSTRAINT_NAME")
                .set("NON_UNIQUE", index.unique() ? 0 : 1)
                .set("SEQ_IN_INDEX", position)
                .set("ORDINAL_POSITION", position)
                .set("COLUMN_NAME", column.name())
                .set("COLLATION", part.descending() ? "D" : "A")
                .set("NULLABLE", column.nullable() ? "YES" : "")
                .set("INDEX_TYPE", "BTREE")
                .set("COMMENT", "")
                .set("INDEX_COMMENT", index.comment())
                .set("IS_VISIBLE", index.visible() ? "YES" : "NO");
    }

    private MetadataRow createRow() {
        return new MetadataRow()
                .setAll(CATALOG, "TABLE_CATALOG", "CONSTRAINT_CATALOG")
                .setAll(table.database(), "TABLE_SCHEMA", "INDEX_SCHEMA", "CONSTRAINT_SCHEMA")
                .set("TABLE_NAME", table.name());
    }

    private MetadataRow describeType(ColumnType type) {
        TypeKind kind = type.kind();
        CharacterSet characterSet = type.collation().getCharacterSet();
        MetadataRow row = createRow().set("DATA_TYPE", kind.getSqlName()).set("COLUMN_TYPE", type.toSql());
        if (kind.isString()) {
            row.set("CHARACTER_MAXIMUM_LENGTH", kind.isLargeObject() ? type.getMaxByteLength() : type.length())
                    .set("CHARACTER_OCTET_LENGTH", type.getMaxByteLength());
        } else if (kind.isEnumOrSet()) {
            long length = type.getMaxLabelLength();
            row.set("CHARACTER_MAXIMUM_LENGTH", length)
                    .set("CHARACTER_OCTET_LENGTH", length * characterSet.getMaxBytesPerCharacter());
        } else if (kind.isNumeric() && kind != TypeKind.YEAR) {
            row.set("NUMERIC_PRECISION", (kind == TypeKind.MEDIUMINT ? type.withUnsigned(false) : type).getPrecision());
        } else if (kind.isTemporal() && kind != TypeKind.DATE) {
            row.set("DATETIME_PRECISION", type.scale());
        }
        if (kind.isExactNumeric() && !kind.isBitOrYear()) {
            row.set("NUMERIC_SCALE", type.scale());
        }
        return type.hasCollation()
                ? row.set("CHARACTER_SET_NAME", characterSet.getSqlName())
                        .set("COLLATION_NAME", type.collation().getSqlName())
                : row;
    }

    private static @Nullable String describeDefault(Column column, ZoneId zone) {
        return switch (column.defaultValue()) {
            case ColumnDefault.Constant(Binary binary) ->
                binary.bytes().length == 0 ? "" : truncateAtZeroByte(binary).toString();
            case ColumnDefault.Constant(Text text) -> new Text(CharacterSet.UTF8MB3.encodeText(text)).toString();
            case ColumnDefault.Constant(Object value) ->
                DefinitionFormatter.formatDefaultValue(value, column.type(), zone);
            case ColumnDefault.ConstantExpression expression -> escapeExpression(expression.text());
            case ColumnDefault.Call call -> call.toSql();
            case ColumnDefault.CurrentTimestamp() -> DefinitionFormatter.formatCurrentTimestamp(column.type());
            default -> null;
        };
    }

    /** MySQL shows a binary default only up to its first zero byte here; SHOW CREATE TABLE has all of it. */
    private static Binary truncateAtZeroByte(Binary value) {
        byte[] bytes = value.bytes();
        return new Binary(Arrays.copyOf(bytes, (int)
                IntStream.range(0, bytes.length).takeWhile(i -> bytes[i] != 0).count()));
    }

    private String describeKeyMembership(Column column) {
        if (table.primaryKey().columnIds().contains(column.id())) {
            return "PRI";
        }
        return table.secondaryIndexes().stream()
                .filter(index -> index.parts().getFirst().columnId() == column.id())
                .findFirst()
                .map(index -> index.unique() && index.parts().size() == 1 ? "UNI" : "MUL")
                .orElse("");
    }

    private static String describeExtra(Column column) {
        StringJoiner extra = new StringJoiner(" ");
        if (column.isAutoIncrement()) {
            extra.add("auto_increment");
        }
        if (column.defaultValue() instanceof ColumnDefault.CurrentTimestamp
                || column.defaultValue() instanceof ColumnDefault.ConstantExpression
                || column.defaultValue() instanceof ColumnDefault.Call) {
            extra.add("DEFAULT_GENERATED");
        }
        if (column.defaultValue() instanceof ColumnDefault.Generated generated) {
            extra.add(generated.getStorageKeyword() + " GENERATED");
        }
        if (column.onUpdateCurrentTimestamp()) {
            extra.add("on update " + DefinitionFormatter.formatCurrentTimestamp(column.type()));
        }
        return extra.toString();
    }
}

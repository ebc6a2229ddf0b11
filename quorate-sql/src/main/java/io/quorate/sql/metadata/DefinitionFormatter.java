package io.quorate.sql.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.quorate.language.stored.PortableExpression;
import io.quorate.schema.CheckConstraint;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.BitAndYearValues;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Prints definitions as MySQL's SHOW CREATE statements do. */
public final class DefinitionFormatter {
    /** The engine that clients are told of: they use the name to decide that tables are transactional. */
    static final String ENGINE = "InnoDB";

    private DefinitionFormatter() {}

    static String formatDatabase(DatabaseDefinition database, boolean ifNotExists) {
        Collation collation = database.collation();
        return "CREATE DATABASE %s%s /*!40100 DEFAULT CHARACTER SET %s%s */ /*!80016 DEFAULT ENCRYPTION='N' */"
                .formatted(
                        ifNotExists ? "/*!32312 IF NOT EXISTS*/ " : "",
                        SqlQuoting.quoteIdentifier(database.name()),
                        collation.getCharacterSet().getSqlName(),
                        isImplied(collation) ? "" : " COLLATE " + collation.getSqlName());
    }

    /** Returns the CREATE TABLE statement of {@code table}, with TIMESTAMP defaults in {@code zone}. */
    public static String formatTable(TableDefinition table, long nextAutoIncrement, ZoneId zone) {
        return formatTable(
                table,
                nextAutoIncrement,
                zone,
                expression -> PortableExpression.formatText(expression, table.columns()));
    }

    /** {@code expressionFormatter} prints the expressions of generated columns and CHECK constraints. */
    static String formatTable(
            TableDefinition table,
            long nextAutoIncrement,
            ZoneId zone,
            Function<StoredExpression, String> expressionFormatter) {
        Stream<String> columns = table.declaredColumns().stream()
                .map(column -> formatColumn(column, expressionFormatter, table.collation(), zone));
        Stream<String> indexes = table.declaredIndexes().stream().map(index -> formatIndex(table, index));
        Stream<String> foreignKeys = table.foreignKeys().stream().map(key -> key.toSql(table));
        Stream<String> checks = table.checks().stream().map(check -> formatCheck(check, expressionFormatter));
        StringBuilder output = new StringBuilder("CREATE TABLE ").append(SqlQuoting.quoteIdentifier(table.name()));
        output.append(Stream.of(columns, indexes, foreignKeys, checks)
                .flatMap(Function.identity())
                .collect(joining(",\n  ", " (\n  ", "\n) ENGINE=" + ENGINE)));
        if (table.findAutoIncrementPosition() >= 0 && nextAutoIncrement != 1) {
            output.append(" AUTO_INCREMENT=").append(Long.toUnsignedString(nextAutoIncrement));
        }
        output.append(" DEFAULT CHARSET=")
                .append(table.collation().getCharacterSet().getSqlName());
        if (!isImplied(table.collation())) {
            output.append(" COLLATE=").append(table.collation().getSqlName());
        }
        return output.append(formatComment(" COMMENT=", table.comment())).toString();
    }

    public static String formatColumn(Column column, Collation tableCollation, ZoneId zone) {
        return formatColumn(
                column, expression -> PortableExpression.formatText(expression, List.of()), tableCollation, zone);
    }

    /** Like the other overload, for a column of {@code table} whose expression may read the other columns. */
    public static String formatColumn(Column column, TableDefinition table, Collation tableCollation, ZoneId zone) {
        return formatColumn(
                column, expression -> PortableExpression.formatText(expression, table.columns()), tableCollation, zone);
    }

    private static String formatColumn(
            Column column,
            Function<StoredExpression, String> expressionFormatter,
            Collation tableCollation,
            ZoneId zone) {
        ColumnType type = column.type();
        StringBuilder output = new StringBuilder(SqlQuoting.quoteIdentifier(column.name()))
                .append(' ')
                .append(type.toSql());
        if (type.hasCollation()) {
            output.append(formatCollation(type.collation(), tableCollation));
        }
        if (column.defaultValue() instanceof ColumnDefault.Generated generated) {
            output.append(" GENERATED ALWAYS AS (%s) %s"
                    .formatted(expressionFormatter.apply(generated.expression()), generated.getStorageKeyword()));
        }
        if (!column.nullable()) {
            output.append(" NOT NULL");
        } else if (type.kind() == TypeKind.TIMESTAMP) {
            output.append(" NULL");
        }
        output.append(
                switch (column.defaultValue()) {
                    case ColumnDefault.None() ->
                        column.nullable()
                                        && !(type.kind().isString()
                                                && type.kind().isLargeObject())
                                ? " DEFAULT NULL"
                                : "";
                    case ColumnDefault.Dropped _, ColumnDefault.Generated _ -> "";
                    case ColumnDefault.Constant(Object value) -> " DEFAULT " + formatLiteral(value, type, zone);
                    case ColumnDefault.CurrentTimestamp() -> " DEFAULT " + formatCurrentTimestamp(type);
                    case ColumnDefault.ConstantExpression expression -> " DEFAULT (" + expression.text() + ")";
                    case ColumnDefault.Call call -> " DEFAULT (" + call.toSql() + ")";
                    case ColumnDefault.AutoIncrement() -> " AUTO_INCREMENT";
                });
        if (column.onUpdateCurrentTimestamp()) {
            output.append(" ON UPDATE ").append(formatCurrentTimestamp(type));
        }
        return output.append(formatComment(" COMMENT ", column.comment())).toString();
    }

    static String formatCurrentTimestamp(ColumnType type) {
        return "CURRENT_TIMESTAMP" + (type.scale() == 0 ? "" : "(" + type.scale() + ")");
    }

    private static String formatCollation(Collation collation, Collation tableCollation) {
        String clause = " COLLATE " + collation.getSqlName();
        if (collation != tableCollation) {
            return " CHARACTER SET " + collation.getCharacterSet().getSqlName() + clause;
        }
        return collation.isDefault() ? "" : clause;
    }

    /** Returns a constant default as {@code information_schema.COLUMNS} shows it. */
    static String formatDefaultValue(Object value, ColumnType type, ZoneId zone) {
        return switch (type.kind()) {
            case BIT -> "b'" + Long.toBinaryString(((Number) value).longValue()) + "'";
            case YEAR -> new String(BitAndYearValues.toBytes((Number) value, type), ISO_8859_1);
            default -> ValueFormat.toText(value, type.scale(), zone, true).toString();
        };
    }

    private static String formatLiteral(Object value, ColumnType type, ZoneId zone) {
        if (type.kind() == TypeKind.BIT) {
            return formatDefaultValue(value, type, zone);
        }
        return value instanceof Binary binary && !new Text(binary.bytes()).isAscii()
                ? binary.toString()
                : SqlQuoting.quoteString(formatDefaultValue(value, type, zone));
    }

    public static String formatIndex(TableDefinition table, IndexDefinition index) {
        String key = (index.unique() ? "UNIQUE KEY " : "KEY ") + SqlQuoting.quoteIdentifier(index.name());
        String columns =
                index.parts().stream().map(part -> formatIndexPart(table, part)).collect(joining(",", " (", ")"));
        return (index.isDeclaredPrimary() ? "PRIMARY KEY" : key)
                + columns
                + formatComment(" COMMENT ", index.comment())
                + (index.visible() ? "" : " /*!80000 INVISIBLE */");
    }

    public static String formatCheck(TableDefinition table, CheckConstraint check) {
        return formatCheck(check, expression -> PortableExpression.formatText(expression, table.columns()));
    }

    private static String formatCheck(CheckConstraint check, Function<StoredExpression, String> expressionFormatter) {
        return "CONSTRAINT %s CHECK (%s)%s"
                .formatted(
                        SqlQuoting.quoteIdentifier(check.name()),
                        expressionFormatter.apply(check.condition()),
                        check.enforced() ? "" : " /*!80016 NOT ENFORCED */");
    }

    private static String formatIndexPart(TableDefinition table, IndexPart part) {
        return SqlQuoting.quoteIdentifier(
                        table.findColumnById(part.columnId()).orElseThrow().name())
                + (part.isPrefix() ? "(" + part.prefixLength() + ")" : "")
                + (part.descending() ? " DESC" : "");
    }

    private static String formatComment(String keyword, String comment) {
        return comment.isEmpty() ? "" : keyword + SqlQuoting.quoteString(comment);
    }

    /** Returns whether the character set implies {@code collation} in every MySQL version. */
    private static boolean isImplied(Collation collation) {
        return collation.isDefault() && collation != Collation.UTF8MB4_0900_AI_CI;
    }
}

package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.quorate.schema.CharacterSet;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the source's WHERE and ORDER BY clauses on the primary key of a table. Keys are rows with key values. */
public final class KeyConditions {
    private final List<Part> parts = new ArrayList<>();

    private record Part(String expression, int position, ColumnType type, IndexPart indexPart) {
        String formatValue(@Nullable Object[] key) {
            String literal = switch (requireNonNull(key[position])) {
                case BigDecimal number -> number.toPlainString();
                case Number number
                when type.kind().isFloatingPoint() -> String.format(Locale.ROOT, "%.17e", number.doubleValue());
                case Number number -> number.toString();
                case EnumValue label -> Long.toUnsignedString(label.index());
                case Binary binary -> "x'" + HexFormat.of().formatHex(binary.bytes()) + "'";
                case Text text -> {
                    CharacterSet charset = type.collation().getCharacterSet();
                    yield "_%s x'%s'"
                            .formatted(charset.getSqlName(), HexFormat.of().formatHex(charset.encodeText(text)));
                }
                case Object temporal -> "'" + ValueFormat.format(temporal, type.scale(), ZoneOffset.UTC) + "'";
            };
            return formatPrefix(literal, type, indexPart);
        }

        String formatEquality(@Nullable Object[] key) {
            return expression + " = " + formatValue(key);
        }

        /** Returns the condition that this part is strictly after, or before, that of {@code key} in index order. */
        String formatInequality(@Nullable Object[] key, boolean after) {
            boolean greater = after != indexPart.descending();
            if (key[position] instanceof EnumValue label && type.kind() == TypeKind.ENUM) {
                // MySQL uses no index range for an inequality on an ENUM column.
                String indexes = IntStream.rangeClosed(0, type.enumValues().size())
                        .filter(index -> greater ? index > label.index() : index < label.index())
                        .mapToObj(Integer::toString)
                        .collect(joining(","));
                return indexes.isEmpty() ? "FALSE" : expression + " IN (" + indexes + ")";
            }
            return expression + (greater ? " > " : " < ") + formatValue(key);
        }
    }

    public KeyConditions(SourceTable table) {
        TableDefinition definition = table.getDefinition();
        for (IndexPart part : definition.primaryKey().parts()) {
            int position = definition.findColumnPositionById(part.columnId());
            Column column = definition.columns().get(position);
            String expression = quoteIdentifier(column.name());
            if (column.type().kind() == TypeKind.SET) {
                expression = "CAST(" + expression + " AS UNSIGNED)";
            }
            parts.add(new Part(formatPrefix(expression, column.type(), part), position, column.type(), part));
        }
    }

    /** As in the stored key, the prefix of a CHAR has no trailing spaces, which a NO PAD collation would compare. */
    private static String formatPrefix(String expression, ColumnType type, IndexPart part) {
        if (!part.isPrefix()) {
            return expression;
        }
        String prefix = "LEFT(" + expression + ", " + part.prefixLength() + ")";
        return type.kind() == TypeKind.CHAR ? "RTRIM(" + prefix + ")" : prefix;
    }

    /** Selects the keys after {@code start} up to and including {@code end}, in order. Null is unbounded. */
    public String formatRange(@Nullable Object @Nullable [] start, @Nullable Object @Nullable [] end) {
        return "WHERE (%s) AND (%s) %s"
                .formatted(
                        start == null ? "TRUE" : formatBound(start, true),
                        end == null ? "TRUE" : formatBound(end, false) + " OR " + formatEquality(end),
                        formatOrder(false));
    }

    public String formatKeyList(Collection<@Nullable Object[]> keys) {
        Part first = parts.getFirst();
        return parts.size() == 1
                ? keys.stream()
                        .map(first::formatValue)
                        .collect(joining(",", "WHERE " + first.expression + " IN (", ")"))
                : keys.stream().map(this::formatEquality).collect(joining(" OR ", "WHERE ", ""));
    }

    public String formatOrder(boolean reversed) {
        return parts.stream()
                .map(part -> part.expression + (part.indexPart.descending() == reversed ? "" : " DESC"))
                .collect(joining(", ", "ORDER BY ", ""));
    }

    private String formatEquality(@Nullable Object[] key) {
        return parts.stream().map(part -> part.formatEquality(key)).collect(joining(" AND "));
    }

    private String formatBound(@Nullable Object[] key, boolean after) {
        StringJoiner alternatives = new StringJoiner(" OR ");
        StringBuilder equalParts = new StringBuilder();
        for (Part part : parts) {
            alternatives.add(equalParts + part.formatInequality(key, after));
            equalParts.append(part.formatEquality(key)).append(" AND ");
        }
        return alternatives.toString();
    }
}

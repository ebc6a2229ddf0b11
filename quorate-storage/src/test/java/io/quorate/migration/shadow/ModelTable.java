package io.quorate.migration.shadow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.schema.Column;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.EnumValue;
import io.quorate.schema.value.Text;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The reference model of a table layout, independent of the production conversion. A row maps column ids to the text of
 * their values, and has no mapping for NULL.
 */
record ModelTable(TableDefinition definition) {
    static final long ADDED_COLUMN_VALUE = 7;

    /** Returns {@code row} of {@code source} in this layout, or nothing if it does not fit. */
    Optional<Map<Integer, String>> convertRow(ModelTable source, Map<Integer, String> row) {
        Map<Integer, String> converted = new HashMap<>();
        for (Column column : definition.columns()) {
            String value = source.definition.findColumnById(column.id()).isEmpty()
                    ? source.formatAddedValue(row, column)
                    : source.formatValue(row, column);
            Column number = RowNumberColumn.findIn(source.definition)
                    .filter(found -> found.type().kind().isInteger())
                    .orElse(null);
            if (number != null
                    && column.isHidden()
                    && column.comment().equals(String.valueOf(number.id()))
                    && value.startsWith("00")) {
                value = "00%016x".formatted(Long.parseLong(row.get(number.id())));
            }
            if (!acceptsValue(column, value)) {
                return Optional.empty();
            }
            if (value != null) {
                converted.put(column.id(), value);
            }
        }
        return Optional.of(converted);
    }

    /** A row id is in hexadecimal. That of an existing row is a zero byte and its former key. */
    private String formatAddedValue(Map<Integer, String> row, Column added) {
        return added.isHidden()
                ? "00"
                        + HexFormat.of()
                                .formatHex(new KeyCodec(definition, definition.primaryKey()).encodeKey(toValues(row)))
                : String.valueOf(ADDED_COLUMN_VALUE);
    }

    /** Returns the text of a value of {@code row} for {@code target}. Only a string shows the fraction of a decimal. */
    private String formatValue(Map<Integer, String> row, Column target) {
        String value = row.get(target.id());
        if (target.name().equals(RowIdColumn.NAME) && RowNumberColumn.isForRowIds(definition)) {
            // Only the id of an inserted row stays.
            return RowIdColumn.findIn(definition)
                    .map(column -> row.get(column.id()))
                    .filter(id -> !id.startsWith("00"))
                    .orElse("00" + value);
        }
        int scale = definition.findColumnById(target.id()).orElseThrow().type().scale();
        return value != null && scale > 0 && target.type().kind().isText() ? value + "." + "0".repeat(scale) : value;
    }

    static boolean acceptsValue(Column column, String value) {
        if (value == null) {
            return column.nullable();
        }
        boolean isNumber = value.matches(column.type().unsigned() ? "\\d+" : "-?\\d+");
        return switch (column.type().kind()) {
            case ENUM -> column.type().enumValues().contains(value);
            case VARBINARY -> true;
            case CHAR, VARCHAR -> value.length() <= column.type().length();
            case SMALLINT -> isNumber && Long.parseLong(value) == (short) Long.parseLong(value);
            default -> isNumber;
        };
    }

    /** Returns one value for each unique index in which {@code row} has no NULL. Duplicates have equal values. */
    List<List<String>> listUniqueKeys(Map<Integer, String> row) {
        List<List<String>> keys = new ArrayList<>();
        for (IndexDefinition index : definition.indexes()) {
            if (index.unique() && row.keySet().containsAll(index.columnIds())) {
                List<String> key = new ArrayList<>(List.of(index.name()));
                for (IndexPart part : index.parts()) {
                    boolean ignoresCase = definition
                            .findColumnById(part.columnId())
                            .orElseThrow()
                            .type()
                            .collation()
                            .isCaseInsensitive();
                    String text = row.get(part.columnId());
                    String value =
                            part.isPrefix() ? text.substring(0, Math.min(text.length(), part.prefixLength())) : text;
                    key.add(ignoresCase ? value.toLowerCase(Locale.ROOT) : value);
                }
                keys.add(key);
            }
        }
        return keys;
    }

    /** Returns rows of {@code source} without which all others fit this layout. */
    List<Map<Integer, String>> findConflictingRows(ModelTable source, Collection<Map<Integer, String>> rows) {
        Set<List<String>> usedKeys = new HashSet<>();
        List<Map<Integer, String>> conflicting = new ArrayList<>();
        for (Map<Integer, String> row : rows) {
            Optional<List<List<String>>> keys = convertRow(source, row).map(this::listUniqueKeys);
            if (keys.isEmpty() || keys.get().stream().anyMatch(usedKeys::contains)) {
                conflicting.add(row);
            } else {
                usedKeys.addAll(keys.get());
            }
        }
        return conflicting;
    }

    /** Asserts that every index of this layout holds exactly the entries of {@code expectedRows}. */
    void assertStoreHasRows(Store store, List<Map<Integer, String>> expectedRows) {
        List<Object[]> rows = expectedRows.stream().map(this::toValues).toList();
        RowCodec rowCodec = new RowCodec(definition);
        for (IndexDefinition index : definition.indexes()) {
            KeyCodec keyCodec = new KeyCodec(definition, index);
            Map<String, String> expected = new TreeMap<>();
            rows.forEach(row -> expected.put(
                    HexFormat.of().formatHex(keyCodec.encodeKey(row)),
                    index.isPrimary() ? Arrays.deepToString(row) : ""));
            Map<String, String> actual = new TreeMap<>();
            try (ReadView view = store.openReadView();
                    Cursor cursor = view.openCursor(index.keyspaceId(), null, null, false)) {
                while (cursor.next()) {
                    if (index.isPrimary()) {
                        assertThat(view.get(index.keyspaceId(), cursor.getKey()))
                                .as("cached row")
                                .isEqualTo(cursor.getValue());
                    }
                    actual.put(
                            HexFormat.of().formatHex(cursor.getKey()),
                            index.isPrimary()
                                    ? Arrays.deepToString(rowCodec.decodeRow(cursor.getValue()))
                                    : HexFormat.of().formatHex(cursor.getValue()));
                }
            }
            assertThat(actual).as("index %s", index.name()).hasSize(rows.size()).isEqualTo(expected);
        }
    }

    private Object[] toValues(Map<Integer, String> row) {
        return definition.columns().stream()
                .map(column -> toValue(column, row.get(column.id())))
                .toArray();
    }

    byte[] encodeRow(Map<Integer, String> row) {
        return row == null ? null : new RowCodec(definition).encodeRow(toValues(row));
    }

    static Object toValue(Column column, String text) {
        if (text == null) {
            return null;
        }
        return switch (column.type().kind()) {
            case ENUM -> EnumValue.of(column.type(), column.type().enumValues().indexOf(text) + 1);
            case CHAR, VARCHAR -> new Text(text.getBytes(UTF_8));
            case VARBINARY -> new Binary(HexFormat.of().parseHex(text));
            case DECIMAL -> new BigDecimal(text).setScale(column.type().scale());
            default -> Long.valueOf(text);
        };
    }
}

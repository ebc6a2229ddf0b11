package io.quorate.sql.metadata;

import io.quorate.language.runtime.MemoryAccount;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.StatementContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of a system table's row by column name. A column that was not set is NULL. */
final class MetadataRow {
    private final Map<String, Object> values = new HashMap<>();

    /** Sets each of {@code columnNames} to {@code value}. */
    MetadataRow setAll(@Nullable String value, String... columnNames) {
        for (String columnName : columnNames) {
            set(columnName, value);
        }
        return this;
    }

    MetadataRow set(String columnName, @Nullable String value) {
        if (value != null) {
            values.put(columnName, Text.of(value));
        }
        return this;
    }

    MetadataRow set(String columnName, long unsignedValue) {
        values.put(columnName, Numbers.narrowInteger(new BigInteger(Long.toUnsignedString(unsignedValue))));
        return this;
    }

    boolean hasValue(String columnName, String value) {
        return Text.of(value).equals(values.get(columnName));
    }

    /** Returns the values of {@code rows}, and counts the work of each row as it is read. */
    static Stream<@Nullable Object[]> toArrays(
            Stream<MetadataRow> rows, List<String> columnNames, StatementContext context) {
        return rows.map(row -> {
            context.recordWork(1);
            return columnNames.stream().map(row.values::get).toArray();
        });
    }

    /** Like {@link #toArrays}, and charges the rows to the statement's memory. */
    static List<@Nullable Object[]> collectArrays(
            Stream<MetadataRow> rows, List<String> columnNames, StatementContext context) {
        List<@Nullable Object[]> arrays = new ArrayList<>();
        toArrays(rows, columnNames, context).forEach(row -> {
            context.getStatementMemory().addAttemptBytes(MemoryAccount.estimateRowBytes(row));
            arrays.add(row);
        });
        return arrays;
    }
}

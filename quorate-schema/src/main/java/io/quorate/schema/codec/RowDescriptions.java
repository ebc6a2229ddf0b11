package io.quorate.schema.codec;

import io.quorate.schema.Column;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.ValueFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Identifies encoded rows in error messages. */
public final class RowDescriptions {
    private static final int MAX_DESCRIBED_COLUMN_COUNT = 8;

    private RowDescriptions() {}

    /** Returns the values of the row's primary key; if that is hidden, "none" and the values of the first columns. */
    public static String describeRow(TableDefinition table, byte[] row) {
        if (RowIdColumn.isIn(table)) {
            @Nullable Object[] values = new RowCodec(table).decodeRow(row);
            List<Column> columns = table.declaredColumns();
            return IntStream.range(0, Math.min(columns.size(), MAX_DESCRIBED_COLUMN_COUNT))
                    .mapToObj(position -> columns.get(position).name() + "="
                            + ValueFormat.describeValue(
                                    values[position],
                                    columns.get(position).type().scale()))
                    .collect(Collectors.joining(", ", "none [", "]"));
        }
        IndexKeyEncoder encoder = new IndexKeyEncoder(table);
        encoder.setRow(row, 0, row.length);
        return encoder.describeKey(0);
    }
}

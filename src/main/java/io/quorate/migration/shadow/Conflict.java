package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.Column;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.ValueFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source row that does not fit the target layout.
 *
 * @param row the values of the row's primary key; if that is hidden, "none" and the values of the first columns
 * @param message names the column or index, and the value
 */
public record Conflict(ErrorCode code, String row, String message) {
    private static final int MAX_DESCRIBED_COLUMN_COUNT = 8;

    static Conflict forUnfitRow(ShadowPlan plan, byte[] sourceRow, SqlException error) {
        return new Conflict(error.getCode(), describeSourceRow(plan, sourceRow), error.getMessage());
    }

    static Conflict forDuplicate(ShadowPlan plan, Part part, String row, String keyValues) {
        String indexName = plan.target().indexes().get(part.indexNumber()).name();
        return new Conflict(
                ErrorCode.DUPLICATE_ENTRY,
                row,
                "Duplicate entry '%s' for key '%s.%s'"
                        .formatted(keyValues, plan.target().name(), indexName));
    }

    static String describeSourceRow(ShadowPlan plan, byte[] sourceRow) {
        return describeRow(plan.source(), sourceRow);
    }

    static String describeRow(TableDefinition table, byte[] row) {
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

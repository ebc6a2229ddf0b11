package io.quorate.node.disk;

import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ExpressionCompiler;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.sql.SqlLimits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@code generatedColumns} values of about the size that their types allow, and checks no constraint. The real
 * expressions can take any time, and a commit may run on an event loop.
 */
record PlaceholderEvaluator(TableDefinition table, List<Column> generatedColumns)
        implements ExpressionCompiler.RowEvaluator {
    /** By how much a string exceeds the operands. It covers any index key; the limit of a LONGTEXT would refuse every write. */
    private static final int MAX_ADDED_BYTES = 3072;

    @Override
    public void completeRow(@Nullable Object[] values) {
        long operandBytes = 0;
        for (Object value : values) {
            operandBytes += switch (value) {
                case Text text -> text.bytes().length;
                case Binary binary -> binary.bytes().length;
                case null, default -> 0;
            };
        }
        long remainingBytes = SqlLimits.MAX_ROW_BYTES;
        for (Column column : generatedColumns) {
            ColumnType type = column.type();
            int position = table.findColumnPositionById(column.id());
            if (type.kind().isString() || type.kind() == TypeKind.JSON) {
                byte[] string = new byte[(int) Math.min(remainingBytes, estimateStringBytes(type, operandBytes))];
                Arrays.fill(string, (byte) 'x');
                remainingBytes -= string.length;
                values[position] = new Binary(string);
            } else {
                values[position] = type.kind() == TypeKind.DECIMAL ? type.getMaxValue() : (Object) Long.MAX_VALUE;
            }
        }
    }

    private static long estimateStringBytes(ColumnType type, long operandBytes) {
        long addedBytes = type.kind().isLargeObject() ? MAX_ADDED_BYTES : Math.min(type.length(), MAX_ADDED_BYTES);
        return Math.min(type.getMaxByteLength(), operandBytes + addedBytes);
    }
}

package io.quorate.node.disk;

import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ExpressionCompiler;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@code generatedColumns} values of about the size that their expressions and types allow, and checks no constraint. The real
 * expressions can take any time, and a commit may run on an event loop.
 */
final class PlaceholderEvaluator implements ExpressionCompiler.RowEvaluator {
    /** By how much a string of unknown length exceeds the operands. It covers any index key; the limit of a LONGTEXT would refuse every write. */
    private static final int MAX_ADDED_BYTES = 3072;

    private record GeneratedColumn(Column column, ResultLengthEstimator lengthEstimator) {}

    private final TableDefinition table;
    private final List<GeneratedColumn> generatedColumns;

    PlaceholderEvaluator(TableDefinition table, List<Column> generatedColumns) {
        this.table = table;
        this.generatedColumns = generatedColumns.stream()
                .map(column -> new GeneratedColumn(
                        column,
                        new ResultLengthEstimator(table, column.findExpression().orElseThrow())))
                .toList();
    }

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
        for (GeneratedColumn generated : generatedColumns) {
            Column column = generated.column();
            ColumnType type = column.type();
            int position = table.findColumnPositionById(column.id());
            if (type.kind().isString() || type.kind() == TypeKind.JSON) {
                long byteCount = estimateStringBytes(
                        type, operandBytes, generated.lengthEstimator().estimateBytes(values));
                byte[] string = new byte[(int) Math.min(remainingBytes, byteCount)];
                Arrays.fill(string, (byte) 'x');
                remainingBytes -= string.length;
                values[position] = new Binary(string);
            } else {
                values[position] = type.kind() == TypeKind.DECIMAL ? type.getMaxValue() : (Object) Long.MAX_VALUE;
            }
        }
    }

    private static long estimateStringBytes(ColumnType type, long operandBytes, OptionalLong resultBytes) {
        long addedBytes = type.kind().isLargeObject() ? MAX_ADDED_BYTES : Math.min(type.length(), MAX_ADDED_BYTES);
        long defaultBytes = operandBytes + addedBytes;
        long byteCount = resultBytes.orElse(defaultBytes);
        // Padding and the normalization of a document lengthen the result.
        boolean mayGrow =
                type.kind() == TypeKind.JSON || type.kind() == TypeKind.CHAR || type.kind() == TypeKind.BINARY;
        return Math.min(type.getMaxByteLength(), mayGrow ? Math.max(byteCount, defaultBytes) : byteCount);
    }
}

package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.ExpressionCompiler;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the generated columns of converted rows and checks their constraints. Not thread-safe. */
final class RowCompletion {
    /** {@code replacedColumn} is the ordinary source column whose values the computed ones replace, if any. */
    private record ComputedField(
            Column column, int position, @Nullable Column replacedColumn) {}

    private final ExpressionCompiler.RowEvaluator evaluator;
    private final RowCodec codec;
    private final boolean[] operandPositions;
    private final List<ComputedField> fields;
    private final int fieldCount;
    private final ParsedRow convertedRow;
    private final ByteWriter convertedBytes = new ByteWriter();
    private final @Nullable Consumer<ValueChange> changeHandler;

    RowCompletion(
            TableDefinition source,
            TableDefinition target,
            RowExpressions expressions,
            ConversionVersion version,
            ExpressionCompiler compiler,
            @Nullable Consumer<ValueChange> changeHandler) {
        this.changeHandler = changeHandler;
        evaluator = compiler.compileExpressions(target, expressions, version);
        codec = new RowCodec(target);
        operandPositions = new boolean[target.columns().size()];
        for (int position = 0; position < operandPositions.length; position++) {
            operandPositions[position] =
                    expressions.readsColumn(target.columns().get(position).id());
        }
        fields = expressions.generatedColumns().stream()
                .sorted(Comparator.comparingInt(Column::id))
                .map(column -> new ComputedField(
                        column,
                        target.findColumnPositionById(column.id()),
                        source.findColumnById(column.id())
                                .filter(old -> !old.isGenerated())
                                .orElse(null)))
                .toList();
        fieldCount = RowCodec.countFields(target.columns());
        convertedRow = new ParsedRow(target, fieldCount);
    }

    /** Completes the conversion of {@code sourceRow}, which is in {@code output} from {@code offset} to the end. */
    void completeRow(ParsedRow sourceRow, ByteWriter output, int offset) {
        int length = output.length() - offset;
        @Nullable Object[] values = codec.decodeColumns(output.array(), offset, length, operandPositions);
        evaluator.completeRow(values);
        if (fields.isEmpty()) {
            return;
        }
        convertedBytes.reset();
        convertedBytes.writeBytes(output.array(), offset, length);
        convertedRow.setRow(convertedBytes.array(), 0, length);
        output.truncate(offset);
        int nextId = 0;
        for (ComputedField field : fields) {
            reportReplacement(field, sourceRow, values[field.position]);
            convertedRow.copyFields(nextId, field.column.id(), output);
            ValueCodec.writeField(field.column, values[field.position], output);
            nextId = field.column.id() + 1;
        }
        convertedRow.copyFields(nextId, fieldCount, output);
    }

    private void reportReplacement(ComputedField field, ParsedRow sourceRow, @Nullable Object computed) {
        if (changeHandler != null && field.replacedColumn != null) {
            Object value = sourceRow.readValue(field.replacedColumn);
            if (!Objects.equals(value, computed)) {
                changeHandler.accept(new ValueChange(field.replacedColumn, field.column, value, computed));
            }
        }
    }
}

package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnChange;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.ExpressionCompiler;
import io.quorate.schema.RowExpressions;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.ColumnConversion;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts encoded rows from one layout of a table to another. The result depends only on the constructor's arguments
 * and the row. Not thread-safe.
 *
 * <p>Consecutive fields that stay valid are copied as one run of bytes. A changed field takes a {@link FieldConversion}
 * if one applies, and otherwise is decoded for {@link ColumnConversion}.
 *
 * <p>The fields of columns that were added after both layouts are kept, so that a build need not know of them.
 */
public final class RowConverter {
    private sealed interface Step {}

    private record CopyFields(int firstId, int endId) implements Step {}

    private record WriteConstant(byte[] field) implements Step {}

    private record RejectRow(Column addedColumn) implements Step {}

    /** Computes a new {@link RowIdColumn} from the source's primary key. */
    private record WriteRowId(IndexKeyEncoder sourceKeys, ByteWriter buffer) implements Step {
        void writeField(byte[] row, int offset, int length, ByteWriter output) {
            buffer.reset();
            RowIdColumn.appendFormerKeyPrefix(buffer);
            sourceKeys.setRow(row, offset, length);
            sourceKeys.appendKey(0, buffer);
            writeString(buffer, output);
        }
    }

    /** Computes a new {@link RowIdColumn} from the source's {@link RowNumberColumn}, unless {@code previousId} holds no former key. */
    private record WriteNumberedRowId(
            Column source, @Nullable Column previousId, ByteWriter buffer) implements Step {
        void writeField(ParsedRow row, ByteWriter output) {
            if (previousId != null
                    && row.readValue(previousId) instanceof Binary id
                    && RowIdColumn.decodeNumber(id) != 0) {
                row.copyFields(previousId.id(), previousId.id() + 1, output);
                return;
            }
            buffer.reset();
            RowIdColumn.appendFormerKeyPrefix(buffer);
            switch (row.readValue(source)) {
                case Binary number -> buffer.writeBytes(number.bytes());
                case Number number ->
                    buffer.writeBytes(ByteBuffer.allocate(Long.BYTES)
                            .putLong(number.longValue())
                            .array());
                case null, default ->
                    throw new SqlException(
                            ErrorCode.ROW_TOO_LARGE, "Row size too large: the row has no space for its hidden key");
            }
            writeString(buffer, output);
        }
    }

    private static void writeString(ByteWriter value, ByteWriter output) {
        Fields.writeStringLength(value.length(), output);
        output.writeBytes(value.array(), 0, value.length());
    }

    /** {@code isChecked} tells whether the result is compared with the source value. */
    private record ConvertValue(Column source, Column target, boolean isChecked) implements Step {}

    /** Rejects a row in which a dropped column has another value than {@code initialField}. */
    private record RequireInitialValue(Column droppedColumn, byte[] initialField) {}

    /** Converts the value of a column that gains AUTO_INCREMENT, and rejects 0 and NULL. */
    private record RequireNumber(ConvertValue conversion) implements Step {}

    private record ConvertField(FieldConversion conversion, ConvertValue fallback) implements Step {}

    private final ParsedRow row;
    private final Step[] steps;
    private final RequireInitialValue[] requiredValues;

    /** By column id, the offsets of the fields that {@code steps} have written for the last row, and then its end. */
    private final int[] targetOffsets;

    private final int sourceFieldCount;

    /** The lowest column id that neither layout has used. */
    private final int firstLaterId;

    private final @Nullable RowCompletion completion;
    private final ZoneId zone;
    private final ConversionVersion version;
    private final @Nullable Consumer<ValueChange> changeHandler;

    /** Creates a converter that uses {@code zone} for conversions to and from TIMESTAMP. */
    public RowConverter(TableDefinition source, TableDefinition target, ZoneId zone, ConversionVersion version) {
        this(source, target, zone, version, null);
    }

    /** {@code changeHandler} receives each value that the conversion changes, and may throw {@link SqlException}. */
    public RowConverter(
            TableDefinition source,
            TableDefinition target,
            ZoneId zone,
            ConversionVersion version,
            @Nullable Consumer<ValueChange> changeHandler) {
        this(source, target, zone, version, ExpressionCompiler.INSTANCE, changeHandler);
    }

    /** {@code compiler} provides the values of the generated columns, and checks the constraints. */
    public RowConverter(
            TableDefinition source,
            TableDefinition target,
            ZoneId zone,
            ConversionVersion version,
            ExpressionCompiler compiler,
            @Nullable Consumer<ValueChange> changeHandler) {
        this(source, target, zone, version, compiler, changeHandler, ValueCheck.NONE);
    }

    /** Returns a converter for which a row that fails {@code check} does not fit. */
    public static RowConverter createChecked(
            TableDefinition source, TableDefinition target, ZoneId zone, ConversionVersion version, ValueCheck check) {
        return new RowConverter(
                source,
                target,
                zone,
                version,
                ExpressionCompiler.INSTANCE,
                check == ValueCheck.NONE ? null : RowConverter::rejectChange,
                check);
    }

    private static void rejectChange(ValueChange change) {
        throw change.createError();
    }

    private RowConverter(
            TableDefinition source,
            TableDefinition target,
            ZoneId zone,
            ConversionVersion version,
            ExpressionCompiler compiler,
            @Nullable Consumer<ValueChange> changeHandler,
            ValueCheck check) {
        this.zone = zone;
        this.version = version;
        this.changeHandler = changeHandler;
        sourceFieldCount = RowCodec.countFields(source.columns());
        firstLaterId = Math.max(source.nextColumnId(), target.nextColumnId());
        row = new ParsedRow(source, sourceFieldCount);
        RowExpressions expressions = RowExpressions.ofChange(source, target, version);
        completion = expressions.isEmpty()
                ? null
                : new RowCompletion(source, target, expressions, version, compiler, changeHandler);
        List<Step> planned = new ArrayList<>();
        int fieldCount = RowCodec.countFields(target.columns());
        targetOffsets = new int[fieldCount + 1];
        for (int id = 0; id < fieldCount; id++) {
            Step step = planStep(
                    new TableChange(source, target),
                    expressions.computesColumn(id)
                            ? null
                            : target.findColumnById(id).orElse(null),
                    change -> check == ValueCheck.ROUND_TRIP || change.mayLoseInformation(zone));
            if (id > 0 && step instanceof CopyFields && planned.getLast() instanceof CopyFields previous) {
                planned.set(planned.size() - 1, new CopyFields(previous.firstId, id + 1));
            } else {
                planned.add(step);
            }
        }
        requiredValues = new TableChange(source, target)
                .listDroppedColumns().stream()
                        .filter(_ -> check == ValueCheck.LOSSLESS_WITH_DROPPED_COLUMNS)
                        .map(column -> new RequireInitialValue(column, ValueCodec.encodeInitialValue(column)))
                        .toArray(RequireInitialValue[]::new);
        steps = planned.toArray(Step[]::new);
    }

    private static Step planStep(TableChange tableChange, @Nullable Column target, Predicate<ColumnChange> needsCheck) {
        if (target == null) {
            return new WriteConstant(new byte[] {Fields.NULL});
        }
        TableDefinition sourceTable = tableChange.source();
        if (target.name().equals(RowIdColumn.NAME)
                && tableChange.containsRowNumber(tableChange.target().primaryKey())) {
            return new WriteNumberedRowId(
                    RowNumberColumn.findIn(sourceTable).orElseThrow(),
                    RowIdColumn.findIn(sourceTable).orElse(null),
                    new ByteWriter());
        }
        Column source = sourceTable.findColumnById(target.id()).orElse(null);
        if (source == null && target.name().equals(RowIdColumn.NAME)) {
            return new WriteRowId(new IndexKeyEncoder(sourceTable), new ByteWriter());
        }
        if (source == null) {
            return target.hasValidInitialValue()
                    ? new WriteConstant(ValueCodec.encodeInitialValue(target))
                    : new RejectRow(target);
        }
        ColumnChange change = new ColumnChange(source, target);
        if (change.keepsFields()) {
            return new CopyFields(source.id(), source.id() + 1);
        }
        ConvertValue general = new ConvertValue(source, target, needsCheck.test(change));
        if (change.addsAutoIncrement()) {
            return new RequireNumber(new ConvertValue(source, target.withNullable(true), general.isChecked));
        }

        return FieldConversion.findFor(source.type(), target.type())
                .filter(_ -> source.addedScale() == 0 && target.addedScale() == 0)
                .<Step>map(conversion -> new ConvertField(conversion, general))
                .orElse(general);
    }

    /**
     * Appends the row in the target layout.
     *
     * @throws SqlException naming the column and value if the row does not fit; {@code output} is then unchanged
     */
    public void convertRow(byte[] bytes, int offset, int length, ByteWriter output) {
        row.setRow(bytes, offset, length);
        int initialLength = output.length();
        try {
            int id = 0;
            for (Step step : steps) {
                targetOffsets[id++] = output.length();
                switch (step) {
                    case CopyFields copy -> id = copyFields(copy, output);
                    case ConvertField convert -> convertField(convert, output);
                    case WriteRowId rowId -> rowId.writeField(bytes, offset, length, output);
                    case WriteNumberedRowId rowId -> rowId.writeField(row, output);
                    case WriteConstant constant -> output.writeBytes(constant.field);
                    case ConvertValue convert -> convertValue(convert, output);
                    case RequireNumber required -> convertRequiredNumber(required.conversion, output);
                    case RejectRow reject -> throw ColumnConversion.createMissingValueError(reject.addedColumn);
                }
            }
            targetOffsets[id] = output.length();
            for (RequireInitialValue required : requiredValues) {
                checkInitialValue(required);
            }
            if (completion != null) {
                completion.completeRow(row, output, initialLength);
            }
            // A row that ends early is parsed from a copy.
            if (row.getOffset(sourceFieldCount) < offset + length && row.getBytes() == bytes) {
                copyLaterFields(offset + length, output);
            }
        } catch (SqlException e) {
            output.truncate(initialLength);
            throw e;
        }
    }

    /**
     * Like {@link #convertRow(byte[], int, int, ByteWriter)}, and makes the result the row of {@code targetKeys} until the
     * next conversion, which usually need not parse it.
     */
    public void convertRow(byte[] bytes, int offset, int length, ByteWriter output, IndexKeyEncoder targetKeys) {
        int start = output.length();
        convertRow(bytes, offset, length, output);
        if (completion == null) {
            targetKeys.setRow(output.array(), targetOffsets);
        } else {
            targetKeys.setRow(output.array(), start, output.length() - start);
        }
    }

    private void copyLaterFields(int rowEnd, ByteWriter output) {
        int position = row.getOffset(sourceFieldCount);
        for (int id = sourceFieldCount; id < firstLaterId && position < rowEnd; id++) {
            position = Fields.skipField(row.getBytes(), position);
        }
        if (position < rowEnd) {
            for (int id = targetOffsets.length - 1; id < firstLaterId; id++) {
                output.writeByte(Fields.NULL);
            }
            output.writeBytes(row.getBytes(), position, rowEnd - position);
        }
    }

    /** Returns the id of the next field. */
    private int copyFields(CopyFields copy, ByteWriter output) {
        int shift = output.length() - row.getOffset(copy.firstId);
        for (int id = copy.firstId + 1; id < copy.endId; id++) {
            targetOffsets[id] = row.getOffset(id) + shift;
        }
        row.copyFields(copy.firstId, copy.endId, output);
        return copy.endId;
    }

    private void checkInitialValue(RequireInitialValue required) {
        Column column = required.droppedColumn;
        byte[] initialField = required.initialField;
        int start = row.getOffset(column.id());
        if (!Arrays.equals(
                row.getBytes(), start, row.getOffset(column.id() + 1), initialField, 0, initialField.length)) {
            throw ValueChange.createDroppedValueError(column, row.readValue(column));
        }
    }

    private void convertField(ConvertField convert, ByteWriter output) {
        int offset = row.getOffset(convert.fallback.source.id());
        if (row.getBytes()[offset] == Fields.NULL || !convert.conversion.tryConvert(row.getBytes(), offset, output)) {
            convertValue(convert.fallback, output);
        }
    }

    private void convertRequiredNumber(ConvertValue convert, ByteWriter output) {
        int offset = output.length();
        convertValue(convert, output);
        byte[] field = output.array();
        if (field[offset] == Fields.NULL || (Fields.isLong(field, offset) && Fields.readLong(field, offset) == 0)) {
            // A client's write omits the hidden number only if the row has no space for it.
            throw convert.source.isHidden()
                    ? new SqlException(
                            ErrorCode.ROW_TOO_LARGE,
                            "Row size too large: the row has no space for its value of column '%s'"
                                    .formatted(convert.target.name()))
                    : ColumnConversion.createNumberingError(convert.target);
        }
        if (version.isAtLeast(ConversionVersion.V3)
                && convert.source.isHidden()
                && RowNumberColumn.EXHAUSTED_VALUE.equals(row.readValue(convert.source))) {
            throw new SqlException(
                    ErrorCode.AUTO_INCREMENT_EXHAUSTED,
                    "Failed to read auto-increment value from storage engine: column '%s' has no value left"
                            .formatted(convert.target.name()));
        }
    }

    private void convertValue(ConvertValue convert, ByteWriter output) {
        ValueCodec.writeField(convert.target, readConvertedValue(convert), output);
    }

    private @Nullable Object readConvertedValue(ConvertValue convert) {
        Object value = row.readValue(convert.source);
        Object converted = ColumnConversion.convertValue(value, convert.source.type(), convert.target, zone, version);
        if (changeHandler != null
                && convert.isChecked
                && value != null
                && converted != null
                && !isReversible(convert, value, converted)) {
            changeHandler.accept(new ValueChange(convert.source, convert.target, value, converted));
        }
        return converted;
    }

    private boolean isReversible(ConvertValue convert, Object value, Object converted) {
        try {
            return value.equals(
                    ColumnConversion.convertValue(converted, convert.target.type(), convert.source, zone, version));
        } catch (SqlException _) {
            return false;
        }
    }
}

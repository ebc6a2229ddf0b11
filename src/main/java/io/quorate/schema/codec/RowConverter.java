package io.quorate.schema.codec;

import io.quorate.schema.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnChange;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.ColumnConversion;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts encoded rows from one layout of a table to another. The result depends only on the constructor's arguments
 * and the row. Not thread-safe.
 *
 * <p>Consecutive fields that stay valid are copied as one run of bytes, and exact numbers are rescaled and checked as
 * {@code long}s. Other changes decode the value and apply strict {@link Coercion}.
 */
public final class RowConverter {
    private sealed interface Step {}

    private record CopyFields(int firstId, int endId) implements Step {}

    private record WriteConstant(byte[] field) implements Step {}

    private record RejectRow(Column addedColumn) implements Step {}

    private record ConvertValue(Column source, Column target) implements Step {}

    /** Converts the value of a column that gains AUTO_INCREMENT, and rejects 0 and NULL. */
    private record RequireNumber(ConvertValue conversion) implements Step {}

    /** Multiplies an unscaled value from {@code minimum} to {@code maximum}; any other takes the fallback. */
    private record Rescale(long factor, long minimum, long maximum, ConvertValue fallback) implements Step {}

    private static final int MAX_LONG_DIGITS = 18;

    private final ParsedRow row;
    private final Step[] steps;
    private final ZoneId zone;

    /** Creates a converter that uses {@code zone} for conversions to and from TIMESTAMP. */
    public RowConverter(TableDefinition source, TableDefinition target, ZoneId zone) {
        this.zone = zone;
        row = new ParsedRow(source, RowCodec.countFields(source.columns()));
        List<Step> planned = new ArrayList<>();
        int fieldCount = RowCodec.countFields(target.columns());
        for (int id = 0; id < fieldCount; id++) {
            Step step = planStep(
                    source.findColumnById(id).orElse(null),
                    target.findColumnById(id).orElse(null));
            if (id > 0 && step instanceof CopyFields && planned.getLast() instanceof CopyFields previous) {
                planned.set(planned.size() - 1, new CopyFields(previous.firstId, id + 1));
            } else {
                planned.add(step);
            }
        }
        steps = planned.toArray(Step[]::new);
    }

    private static Step planStep(@Nullable Column source, @Nullable Column target) {
        if (target == null) {
            return new WriteConstant(new byte[] {Fields.NULL});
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
        ConvertValue general = new ConvertValue(source, target);
        if (change.addsAutoIncrement()) {
            return new RequireNumber(new ConvertValue(source, target.withNullable(true)));
        }
        ColumnType type = target.type();
        int addedScale = type.scale() - source.type().scale();
        if (source.type().kind().isExactNumeric()
                && type.kind().isExactNumeric()
                && addedScale >= 0
                && addedScale <= MAX_LONG_DIGITS) {
            long factor = Math.powExact(10L, addedScale);
            return new Rescale(
                    factor, type.getMinUnscaledValue() / factor, type.getMaxUnscaledValue() / factor, general);
        }
        return general;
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
            for (Step step : steps) {
                switch (step) {
                    case CopyFields copy -> copyFields(copy, output);
                    case Rescale rescale -> rescaleField(rescale, output);
                    case WriteConstant constant -> output.writeBytes(constant.field);
                    case ConvertValue convert -> convertField(convert, output);
                    case RequireNumber required -> convertRequiredNumber(required.conversion, output);
                    case RejectRow reject -> throw ColumnConversion.createMissingValueError(reject.addedColumn);
                }
            }
        } catch (SqlException e) {
            output.truncate(initialLength);
            throw e;
        }
    }

    private void copyFields(CopyFields copy, ByteWriter output) {
        int start = row.getOffset(copy.firstId);
        output.writeBytes(row.getBytes(), start, row.getOffset(copy.endId) - start);
    }

    private void rescaleField(Rescale rescale, ByteWriter output) {
        int offset = row.getOffset(rescale.fallback.source.id());
        if (Fields.isLong(row.getBytes(), offset)) {
            long value = Fields.readLong(row.getBytes(), offset);
            if (value >= rescale.minimum && value <= rescale.maximum) {
                Fields.writeLong(value * rescale.factor, output);
                return;
            }
        }
        convertField(rescale.fallback, output);
    }

    private void convertRequiredNumber(ConvertValue convert, ByteWriter output) {
        int offset = output.length();
        convertField(convert, output);
        byte[] field = output.array();
        if (field[offset] == Fields.NULL || (Fields.isLong(field, offset) && Fields.readLong(field, offset) == 0)) {
            throw ColumnConversion.createNumberingError(convert.target);
        }
    }

    private void convertField(ConvertValue convert, ByteWriter output) {
        Object converted = ColumnConversion.convertValue(
                row.readValue(convert.source), convert.source.type(), convert.target, zone);
        ValueCodec.writeValue(convert.target.type(), converted, output);
    }
}

package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The fields of a DECIMAL column with an {@linkplain Column#addedScale added scale}. A value that has no digit beyond the
 * earlier scale is an integer at that scale, as in the older rows. Any other is a string: its lowest exact scale, and
 * the two's complement of its unscaled value. Each value therefore has one field, which a further raise keeps.
 */
final class RescaledDecimals {
    private RescaledDecimals() {}

    static void writeValue(Column column, BigDecimal value, ByteWriter output) {
        BigDecimal shortest = value.stripTrailingZeros();
        if (shortest.scale() <= column.getStoredScale()) {
            Fields.writeBigInteger(shortest.setScale(column.getStoredScale()).unscaledValue(), output);
            return;
        }

        byte[] digits = shortest.unscaledValue().toByteArray();
        Fields.writeStringLength(1 + digits.length, output);
        output.writeByte(shortest.scale());
        output.writeBytes(digits);
    }

    /** The field at {@code offset} must not be NULL. */
    static BigDecimal readValue(Column column, byte[] bytes, int offset) {
        BigDecimal value;
        if (Fields.isLong(bytes, offset)) {
            value = BigDecimal.valueOf(Fields.readLong(bytes, offset), column.getStoredScale());
        } else if (Fields.isString(bytes, offset)) {
            byte[] content = Fields.readString(bytes, offset);
            value = new BigDecimal(new BigInteger(content, 1, content.length - 1), content[0]);
        } else {
            value = new BigDecimal(Fields.readBigInteger(bytes, offset), column.getStoredScale());
        }
        return value.setScale(column.type().scale());
    }
}

package io.quorate.schema.value;

import static io.quorate.schema.value.LabelFinder.NOT_FOUND;

import io.quorate.base.SqlException;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Coercion to the ENUM and SET types, from labels or from their numbers. */
final class LabelCoercion {
    private static final Pattern NUMBER = Pattern.compile("\\s*+[-+]?\\d++");
    private static final int MAX_ENUM_NUMBER_LENGTH = 5;
    private static final int MAX_SET_NUMBER_LENGTH = 21;

    private LabelCoercion() {}

    static EnumValue coerceLabel(Object value, ColumnType type, ZoneId zone, CoercionErrors errors) {
        // MySQL reads such a literal in the column's character set, but a parameter in the connection's.
        if (value instanceof Binary binary && !new Text(binary.bytes()).isAscii()) {
            throw SqlException.unsupported("a binary string with non-ASCII bytes as a value of " + type.kind());
        }
        Object source = value instanceof Number ? value : StringCoercion.toText(value, type, zone);
        if (type.kind() == TypeKind.SET) {
            return EnumValue.of(
                    type,
                    source instanceof Text text
                            ? parseSet(text, type, errors)
                            : fitBits((Number) source, type, errors));
        }
        return EnumValue.of(
                type,
                value instanceof EnumValue member && member.index() == 0 ? 0 : findEnumIndex(source, type, errors));
    }

    private static long findEnumIndex(Object source, ColumnType type, CoercionErrors errors) {
        long index;
        if (source instanceof Text text) {
            Text label = text.stripTrailingSpaces();
            int position = new LabelFinder(type).findPosition(label);
            index = position == NOT_FOUND ? parseNumber(label, MAX_ENUM_NUMBER_LENGTH) : position + 1;
        } else {
            index = (long) ((Number) source).doubleValue();
        }
        // The string '0' selects the empty value, but the number 0 does not.
        if (index >= (source instanceof Number ? 1 : 0)
                && index <= type.enumValues().size()) {
            return index;
        }
        errors.reportTruncation();
        return 0;
    }

    private static long parseSet(Text text, ColumnType type, CoercionErrors errors) {
        byte[] list = text.stripTrailingSpaces().bytes();
        LabelFinder finder = new LabelFinder(type);
        long bits = 0;
        boolean hasUnknownMember = false;
        for (int start = 0, end = 0; list.length > 0 && end <= list.length; end++) {
            if (end == list.length || list[end] == ',') {
                int position = finder.findMemberPosition(new Text(Arrays.copyOfRange(list, start, end)));
                hasUnknownMember |= position == NOT_FOUND;
                bits |= position == NOT_FOUND ? 0 : 1L << position;
                start = end + 1;
            }
        }
        long number = bits == 0 ? parseNumber(text, MAX_SET_NUMBER_LENGTH) : NOT_FOUND;
        if (number >= 0 && number <= getAllBits(type)) {
            return number;
        }
        if (hasUnknownMember
                || (bits == 0 && text.bytes().length > 0 && text.bytes().length <= MAX_SET_NUMBER_LENGTH)) {
            errors.reportTruncation();
        }
        return bits;
    }

    private static long fitBits(Number number, ColumnType type, CoercionErrors errors) {
        long bits = number instanceof Long || number instanceof BigInteger
                ? number.longValue()
                : (long) number.doubleValue();
        if ((bits & ~getAllBits(type)) != 0) {
            errors.reportTruncation();
        }
        return bits & getAllBits(type);
    }

    private static long getAllBits(ColumnType type) {
        return (1L << type.enumValues().size()) - 1;
    }

    /** Returns a negative number unless {@code text} spells one that fits a {@code long}. */
    private static long parseNumber(Text text, int maxLength) {
        if (text.bytes().length > maxLength || !NUMBER.matcher(text.toString()).matches()) {
            return NOT_FOUND;
        }
        BigInteger number = new BigInteger(text.toString().strip());
        return number.bitLength() < Long.SIZE ? number.longValue() : NOT_FOUND;
    }
}

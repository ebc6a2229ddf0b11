package io.quorate.schema;

import io.quorate.schema.codec.ValueCodec;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.ColumnConversion;
import java.time.ZoneId;
import java.util.Collections;

/** Classifies the change of one column. Every answer is conservative: it holds for all values of the source type. */
public record ColumnChange(Column source, Column target) {
    private static final int EXACT_DOUBLE_DIGIT_COUNT = 15;

    /** Returns whether every stored field of the source column is, unchanged, a valid field of the target column. */
    public boolean keepsFields() {
        return hasSameEncoding() && acceptsEveryValue();
    }

    /** Returns whether every expression has the same result on the target column as on the source column. */
    boolean keepsOperandValues() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        return keepsFields() && (from.equals(to) || (from.hasCollation() && from.collation() == to.collation()));
    }

    boolean acceptsEveryValue() {
        return (target.nullable() || !source.nullable())
                && !addsAutoIncrement()
                && (hasSameEncoding() || isOrderPreservingWidening())
                && fitsEveryValue();
    }

    /** Like {@link #acceptsEveryValue}, for the conversions that only copy a field or widen a number. */
    boolean cannotFail() {
        return keepsFields() || (acceptsEveryValue() && keepsNumericValues() && isOrderPreservingWidening());
    }

    public boolean addsAutoIncrement() {
        return target.isAutoIncrement() && !source.isAutoIncrement();
    }

    /** Returns the target column with the source's initial value, which it needs unless every row is rewritten. */
    public Column inheritInitialValue() {
        return keepsFields() ? copyInitialValue() : target.withInitialValue(null);
    }

    /** Requires {@link #hasSameEncoding()}. The value may not fit the target column. */
    Column copyInitialValue() {
        return target.withInitialValue(ValueCodec.readField(target, ValueCodec.encodeInitialValue(source), 0));
    }

    /** Returns whether converting any value that fits, and converting it back, gives the original value. */
    boolean isReversible() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        if (hasSameEncoding() || isOrderPreservingWidening()) {
            // As in MySQL, a signed DECIMAL converts to an integer only within the range of a signed BIGINT.
            return !(from.equals(ColumnType.BIGINT_UNSIGNED) && to.kind() == TypeKind.DECIMAL && !to.unsigned());
        }
        boolean keepsEveryCharacter =
                to.kind().isString() && to.kind() != TypeKind.CHAR && to.kind() != TypeKind.BINARY;
        return switch (from.kind().getFamily()) {
            case INTEGER, DECIMAL, DATE, TIME, DATETIME, DOUBLE -> keepsEveryCharacter || to.kind() == TypeKind.CHAR;
            case JSON -> to.kind().isText();
            case TEXT, BINARY -> keepsEveryCharacter && (to.kind().isBinary() || fitsEveryLength());
            case ENUM ->
                keepsEveryCharacter
                        || to.kind() == TypeKind.CHAR
                        || (to.kind() == from.kind() && to.enumValues().containsAll(from.enumValues()));
            case FLOAT, TIMESTAMP -> false;
        };
    }

    /** Returns whether a value that fits can lose information, if TIMESTAMP values are converted in {@code zone}. */
    public boolean mayLoseInformation(ZoneId zone) {
        return !isReversible() && !isOrderPreservingWidening() && !keepsEveryDigit(zone);
    }

    /** Covers the lossless conversions whose inverse is unsupported, or lossless only in some time zones. */
    private boolean keepsEveryDigit(ZoneId zone) {
        ColumnType from = source.type();
        ColumnType to = target.type();
        if (from.kind().isInteger()) {
            return to.kind() == TypeKind.DOUBLE && from.getMaxValue().precision() <= EXACT_DOUBLE_DIGIT_COUNT;
        }
        boolean usesZone = from.kind() == TypeKind.TIMESTAMP || to.kind() == TypeKind.TIMESTAMP;
        if (!from.kind().isTemporal() || (usesZone && !zone.getRules().isFixedOffset())) {
            return false;
        }
        return switch (to.kind().getFamily()) {
            case INTEGER, DECIMAL -> !to.kind().isBitOrYear() && to.scale() >= from.scale();
            case DATETIME, TIMESTAMP -> to.scale() >= from.scale();
            case DOUBLE -> from.scale() == 0;
            case TEXT -> true;
            case FLOAT, BINARY, DATE, TIME, ENUM, JSON -> false;
        };
    }

    /** Returns whether every value that fits keeps its bytes in an index. */
    public boolean keepsKeys() {
        return getKeyEffect() == KeyEffect.SAME_BYTES;
    }

    /** Returns whether a row can get another key in this column, by its conversion or by a new way to generate it. */
    public boolean mayChangeKeys() {
        return !keepsKeys() || addsAutoIncrement() || !source.findExpression().equals(target.findExpression());
    }

    KeyEffect getKeyEffect() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        // A key has every DECIMAL at the scale of its type.
        if (hasSameEncoding() && (to.kind() != TypeKind.DECIMAL || to.scale() == from.scale())) {
            boolean hasSameKeys = !from.kind().isText() || CollationKeys.haveSameKeys(from.collation(), to.collation());
            return hasSameKeys ? KeyEffect.SAME_BYTES : KeyEffect.MAY_COLLIDE;
        }
        if (isOrderPreservingWidening()) {
            return KeyEffect.ORDER_PRESERVED;
        }
        return from.kind().isExactNumeric() && to.kind().isString() ? KeyEffect.DISTINCT : KeyEffect.MAY_COLLIDE;
    }

    private boolean isOrderPreservingWidening() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        return (keepsNumericValues() && to.scale() >= from.scale())
                || (from.kind() == TypeKind.DATE && to.kind() == TypeKind.DATETIME);
    }

    /** Returns whether both types are exact numbers, and a value that fits stays the same but for rounding. */
    private boolean keepsNumericValues() {
        TypeKind from = source.type().kind();
        TypeKind to = target.type().kind();
        return from.isExactNumeric()
                && to.isExactNumeric()
                && (from == to || !(from.isBitOrYear() || to.isBitOrYear()));
    }

    /** Returns whether each value that fits the target type keeps its field bytes. */
    boolean hasSameEncoding() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        return switch (from.kind().getFamily()) {
            case INTEGER, DECIMAL ->
                keepsNumericValues()
                        && to.scale() >= from.scale()
                        && target.getStoredScale() == source.getStoredScale();
            case FLOAT -> to.kind().isFloatingPoint();
            case DOUBLE, JSON, DATE, TIME, DATETIME, TIMESTAMP ->
                to.kind() == from.kind() && to.scale() >= from.scale();
            // CHAR removes trailing spaces, and any text type removes white space that exceeds its length.
            case TEXT ->
                ColumnConversion.changesOnlyLength(from, to)
                        || (to.kind().isText()
                                && fitsEveryLength()
                                && (from.kind() == TypeKind.CHAR || to.kind() != TypeKind.CHAR));
            case BINARY -> to.kind().isBinary() && (to.kind() != TypeKind.BINARY || to.equals(from));
            case ENUM ->
                to.kind() == from.kind() && Collections.indexOfSubList(to.enumValues(), from.enumValues()) == 0;
        };
    }

    /** Returns whether each source value fits the target type, given {@link #hasSameEncoding()}. */
    private boolean fitsEveryValue() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        return switch (from.kind().getFamily()) {
            case INTEGER, DECIMAL ->
                to.getMinValue().compareTo(from.getMinValue()) <= 0
                        && to.getMaxValue().compareTo(from.getMaxValue()) >= 0;
            case FLOAT, DOUBLE -> from.unsigned() || !to.unsigned();
            case TEXT ->
                to.collation().getCharacterSet().containsAll(from.collation().getCharacterSet()) && fitsEveryLength();
            case BINARY -> fitsEveryLength();
            case DATE, TIME, DATETIME, TIMESTAMP, ENUM, JSON -> true;
        };
    }

    private boolean fitsEveryLength() {
        ColumnType from = source.type();
        ColumnType to = target.type();
        long maxCharacterCount = from.kind().isLargeObject() ? from.getMaxByteLength() : from.length();
        if (!to.kind().isLargeObject()) {
            return to.length() >= maxCharacterCount;
        }
        CharacterSet characterSet = to.collation().getCharacterSet();
        long maxByteLength = from.collation().getCharacterSet() == CharacterSet.LATIN1
                ? maxCharacterCount * characterSet.getMaxBytesPerCharacter()
                : from.getMaxByteLength();
        return to.getMaxByteLength() >= maxByteLength;
    }
}

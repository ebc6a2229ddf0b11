package io.quorate.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.api.ResultColumn;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * The column at {@code position} of a derived table or a union, as MySQL defines it in a temporary table.
 *
 * @param storedLength the length of that column if it has a string type, in bytes if that is binary
 */
record DerivedColumn(int position, ResultColumn description, Coercibility coercibility, long storedLength) {
    private static final int MAX_BINARY_LENGTH = 255;
    private static final int COMPUTED_DOUBLE_LENGTH = 23;

    /** MySQL gives a signed MEDIUMINT one digit more than it needs. */
    private static final int MEDIUMINT_DIGITS = 8;

    /** A BINARY is padded only in a table that {@code isMaterialized}. */
    static DerivedColumn of(List<QueryPlan> branches, int position, boolean isMaterialized, Binding binding) {
        ResultColumn first = branches.getFirst().columns().get(position);
        List<Expression> sources =
                branches.stream().map(branch -> branch.outputs().get(position)).toList();
        if (branches.size() == 1 && first.origin() != null) {
            // A column of a table keeps its description outside a union.
            return new DerivedColumn(position, first, Coercibility.ofColumn(first.type()), 0);
        }
        if (branches.size() == 1 && sources.getFirst().evaluator() instanceof Evaluator.FloatQueryResult) {
            throw SqlException.unsupported("the FLOAT of a subquery as a column of a derived table without CAST");
        }
        ColumnType type = Types.findCommonType(sources, binding.getConnectionCollation(), "UNION");
        List<ColumnType> sourceTypes = sources.stream()
                .filter(source -> !source.isNullLiteral())
                .map(Expression::type)
                .toList();
        boolean isBinary = type.collation() == Collation.BINARY;
        long length = sources.stream()
                .filter(source -> !source.isNullLiteral())
                .mapToLong(source -> getDisplayLength(source, isBinary))
                .max()
                .orElse(0);
        if (sourceTypes.size() == 1 && sourceTypes.getFirst().kind().isEnumOrSet()) {
            type = sourceTypes.getFirst();
        } else if (isMaterialized && isBinary && length <= MAX_BINARY_LENGTH && haveFixedLength(sourceTypes)) {
            type = ColumnType.of(TypeKind.BINARY, (int) length, 0);
        }
        return new DerivedColumn(
                position, ResultColumn.of(first.name(), type), Coercibility.ofPassedValue(sources, type), length);
    }

    private static boolean haveFixedLength(List<ColumnType> types) {
        return types.stream().anyMatch(type -> type.kind() == TypeKind.BINARY)
                && types.stream()
                        .map(ColumnType::kind)
                        .noneMatch(
                                kind -> kind == TypeKind.VARCHAR || kind == TypeKind.VARBINARY || kind.isLargeObject());
    }

    private static long getDisplayLength(Expression source, boolean countsBytes) {
        ColumnType type = source.type();
        int fractionLength = type.scale() == 0 ? 0 : type.scale() + 1;
        int signLength = type.unsigned() ? 0 : 1;
        return switch (type.kind().getFamily()) {
            case INTEGER, DECIMAL ->
                (type.kind() == TypeKind.MEDIUMINT ? MEDIUMINT_DIGITS : Types.getIntegerDigits(type))
                        + signLength
                        + fractionLength;
            case FLOAT, DOUBLE -> source.isTableColumn() ? type.getPrecision() : COMPUTED_DOUBLE_LENGTH;
            case DATE -> "YYYY-MM-DD".length();
            case TIME -> "-hhh:mm:ss".length() + fractionLength;
            case DATETIME, TIMESTAMP -> "YYYY-MM-DD hh:mm:ss".length() + fractionLength;
            case TEXT, BINARY, ENUM, JSON ->
                Types.getTextLength(type)
                        * (countsBytes ? type.collation().getCharacterSet().getMaxBytesPerCharacter() : 1);
        };
    }

    /** Returns this column's value for a row of {@code branch}. A decimal is rounded unless it {@code keepsDigits}. */
    Expression convertValues(QueryPlan branch, boolean keepsDigits) {
        ColumnType type = description.type();
        ResultColumn source = branch.columns().get(position);
        TypeKind sourceKind = source.type().kind();
        Expression value = Expression.ofColumn(source.type(), true, position);
        boolean keepsValue = (source.origin() != null || type.kind().isEnumOrSet())
                ? source.type().equals(type)
                : keepsDigits && sourceKind == TypeKind.DECIMAL && type.kind() == TypeKind.DECIMAL;
        if (keepsValue) {
            return value;
        }
        boolean printsAllDigits = type.kind().isString()
                && (sourceKind == TypeKind.DECIMAL
                        || (sourceKind.isFloatingPoint() && !(type.kind().isLargeObject() && source.origin() != null)));
        Expression converted = printsAllDigits
                ? value.mapValue(
                        type,
                        (number, _) ->
                                printNumber((Number) number, source.type().scale()))
                : Conversions.toOutput(Conversions.toCommonType(value, type));
        return type.kind() != TypeKind.BINARY
                ? converted
                : converted.mapValue(
                        type, (string, _) -> new Binary(Arrays.copyOf(Conversions.getBytes(string), type.length())));
    }

    /** A FLOAT gets as many digits of a DOUBLE as fit, and so does a decimal beyond its declared {@code scale}. */
    private Object printNumber(Number number, int scale) {
        String text = number instanceof BigDecimal decimal
                ? printDecimal(decimal, scale)
                : ValueFormat.formatToFit(number.doubleValue(), (int) Math.min(storedLength, Integer.MAX_VALUE));
        return Conversions.createString(text.getBytes(UTF_8), description.type().collation());
    }

    private String printDecimal(BigDecimal decimal, int scale) {
        String text = decimal.toPlainString();
        int minLength = text.length() - Math.max(decimal.scale() - scale, 0);
        return text.substring(0, Math.clamp(storedLength, minLength, text.length()));
    }
}

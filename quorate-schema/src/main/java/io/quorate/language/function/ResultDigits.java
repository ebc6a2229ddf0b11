package io.quorate.language.function;

import io.quorate.language.expression.Expression;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The digits that MySQL declares for the integer results of functions. They decide derived types, such as whether FLOOR
 * of a quotient is a BIGINT or a DECIMAL.
 */
final class ResultDigits {
    private static final Map<String, Integer> DIGITS_BY_FUNCTION = Map.of(
                    1, "=,<>,<,<=,>,>=,<=>,AND,OR,XOR,NOT,ISNULL,IN,BETWEEN,LIKE,STRCMP,QUARTER,DAYOFWEEK,WEEKDAY",
                    2, "ASCII,FIELD,FIND_IN_SET,MONTH,DAY,DAYOFMONTH,MINUTE,SECOND,WEEK",
                    3, "HOUR,DAYOFYEAR",
                    4, "YEAR",
                    6, "YEARWEEK",
                    7, "TO_DAYS",
                    8, "DATEDIFF",
                    9, "LENGTH,OCTET_LENGTH,CHAR_LENGTH,CHARACTER_LENGTH,BIT_LENGTH,TIME_TO_SEC",
                    10, "CRC32,LOCATE,INSTR")
            .entrySet()
            .stream()
            .flatMap(entry -> Stream.of(entry.getValue().split(",", -1)).map(name -> Map.entry(name, entry.getKey())))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private ResultDigits() {}

    /** Returns {@code result} with the digits of the function {@code name}, if it has fewer than a BIGINT. */
    static Expression narrowType(String name, Expression result) {
        Integer digitCount = DIGITS_BY_FUNCTION.get(name);
        return digitCount == null || result.getKind() != TypeKind.BIGINT
                ? result
                : new Expression(
                        ColumnType.ofComputedInteger(digitCount, result.type().unsigned()),
                        result.nullable(),
                        result.constant(),
                        result.coercibility(),
                        result.evaluator());
    }
}

package io.quorate.language.function;

import static io.quorate.language.function.ArgumentType.INTEGER;
import static io.quorate.language.function.ArgumentType.STRING;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.Types;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Functions on the characters of strings. */
final class StringFunctions {
    private StringFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(
                "CONCAT",
                1,
                FunctionRegistry.UNLIMITED,
                call -> call.refuseTemporalLiterals()
                        .resolveCollationConflicts()
                        .bindStringFunction(StringFunctions::concatenateArguments, STRING));
        registry.define(
                "CONCAT_WS",
                2,
                FunctionRegistry.UNLIMITED,
                call -> bindConcatenationWithSeparator(
                        call.refuseTemporalLiterals().resolveCollationConflicts()));
        registry.define("UPPER,UCASE", 1, call -> bindCaseMapping(call, Character::toUpperCase));
        registry.define("LOWER,LCASE", 1, call -> bindCaseMapping(call, Character::toLowerCase));
        registry.define(
                "REVERSE",
                1,
                call -> call.bindStringFunction(
                        arguments -> new StringBuilder(arguments.getString(0))
                                .reverse()
                                .toString(),
                        STRING));
        registry.define("REPLACE", 3, call -> call.bindStringFunction(StringFunctions::replaceOccurrences, STRING));
        registry.define(
                "REPEAT",
                2,
                call -> call.bindStringFunction(
                        arguments -> repeatString(arguments.getString(0), arguments.getInt(1), arguments),
                        STRING,
                        INTEGER));
        registry.define(
                "SPACE",
                1,
                call -> call.bindStringFunction(
                        arguments -> repeatString(" ", arguments.getInt(0), arguments), INTEGER));
        registry.define("LPAD", 3, call -> bindPadding(call, true));
        registry.define("RPAD", 3, call -> bindPadding(call, false));
        registerSubstrings(registry);
        registry.define(
                "CHAR_LENGTH,CHARACTER_LENGTH",
                1,
                call -> call.bindFunction(
                        ColumnType.BIGINT, arguments -> countCharacters(arguments.getString(0)), STRING));
    }

    private static void registerSubstrings(FunctionRegistry registry) {
        registry.define(
                "LEFT",
                2,
                call -> call.bindStringFunction(
                        arguments -> getSubstring(arguments.getString(0), 0, arguments.getInt(1)), STRING, INTEGER));
        registry.define("RIGHT", 2, call -> call.bindStringFunction(StringFunctions::getSuffix, STRING, INTEGER));
        registry.define(
                "SUBSTRING,SUBSTR,MID",
                2,
                3,
                call -> call.bindStringFunction(StringFunctions::getSubstring, STRING, INTEGER));
        registry.define(
                "SUBSTRING_INDEX",
                3,
                call -> call.bindStringFunction(StringFunctions::getSubstringByDelimiter, STRING, STRING, INTEGER));
        registry.define(
                "TRIM",
                3,
                call -> call.bindStringFunction(
                        arguments -> trimString(arguments.getString(0), arguments.getString(1), arguments.getString(2)),
                        STRING));
        registry.define(
                "LTRIM",
                1,
                call -> call.bindStringFunction(
                        arguments -> trimString(arguments.getString(0), " ", "LEADING"), STRING));
        registry.define(
                "RTRIM",
                1,
                call -> call.bindStringFunction(
                        arguments -> trimString(arguments.getString(0), " ", "TRAILING"), STRING));
    }

    /** Returns at most {@code count} characters from the zero-based {@code start}. */
    private static String getSubstring(String text, long start, long count) {
        int length = countCharacters(text);
        if (start < 0 || start >= length || count <= 0) {
            return "";
        }
        int startIndex = text.offsetByCodePoints(0, (int) start);
        return text.substring(startIndex, text.offsetByCodePoints(startIndex, (int) Math.min(count, length - start)));
    }

    private static String getSubstring(Arguments arguments) {
        String text = arguments.getString(0);
        long position = arguments.getInt(1);
        return getSubstring(
                text,
                position < 0 ? countCharacters(text) + position : position - 1,
                arguments.getCount() == 2 ? text.length() : arguments.getInt(2));
    }

    private static String getSuffix(Arguments arguments) {
        String text = arguments.getString(0);
        long count = arguments.getInt(1);
        return getSubstring(text, Math.max(countCharacters(text) - count, 0), count);
    }

    private static String getSubstringByDelimiter(Arguments arguments) {
        String text = arguments.getString(0);
        String delimiter = arguments.getString(1);
        int count = arguments.getInt(2);
        if (count == 0 || delimiter.isEmpty()) {
            return "";
        }
        SubstringSearch search = new SubstringSearch(text, delimiter, arguments.context());
        int index = count > 0 ? -delimiter.length() : text.length();
        for (int i = 0; i < Math.abs(count); i++) {
            index = count > 0
                    ? search.findNext(index + delimiter.length())
                    : search.findPrevious(index - delimiter.length());
            if (index < 0) {
                return text;
            }
        }
        return count > 0 ? text.substring(0, index) : text.substring(index + delimiter.length());
    }

    private static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    private static @Nullable Object concatenateArguments(Arguments arguments) {
        return joinStrings(Arrays.asList(arguments.values()), new byte[0], arguments.context());
    }

    private static byte @Nullable [] joinStrings(List<Object> strings, byte[] separator, EvaluationContext context) {
        long length = (long) separator.length * Math.max(strings.size() - 1, 0);
        for (Object string : strings) {
            length += Conversions.getBytes(string).length;
        }
        if (!ResultLimits.checkResultLength(length, context)) {
            return null;
        }
        ByteBuffer output = ByteBuffer.allocate((int) length);
        for (int i = 0; i < strings.size(); i++) {
            output.put(separator, 0, i == 0 ? 0 : separator.length).put(Conversions.getBytes(strings.get(i)));
        }
        return output.array();
    }

    private static Expression bindConcatenationWithSeparator(FunctionCall call) {
        Collation collation = call.mergeCollations(call.arguments());
        call.refuseComputedTextAsBytes();

        List<Expression> strings = call.arguments().stream()
                .map(argument -> Conversions.toStringOf(argument, collation))
                .toList();
        return call.createResult(Types.createStringType(Types.MAX_VARCHAR_LENGTH, collation), (row, context) -> {
                    Object separator = strings.getFirst().evaluate(row, context);
                    if (separator == null) {
                        return null;
                    }
                    List<Object> values = strings.stream()
                            .skip(1)
                            .map(string -> string.evaluate(row, context))
                            .filter(Objects::nonNull)
                            .toList();
                    byte[] joined = joinStrings(values, Conversions.getBytes(separator), context);
                    return joined == null ? null : Conversions.createString(joined, collation);
                })
                .withNullable(true);
    }

    private static Expression bindCaseMapping(FunctionCall call, IntUnaryOperator mapping) {
        // MySQL's latin1 has only the case pairs of ISO 8859-1.
        int maxCodePoint = call.getArgument(0).type().collation().getCharacterSet() == CharacterSet.LATIN1
                ? 0xFF
                : Character.MAX_CODE_POINT;
        IntUnaryOperator limitedMapping =
                codePoint -> Math.max(codePoint, mapping.applyAsInt(codePoint)) <= maxCodePoint
                        ? mapping.applyAsInt(codePoint)
                        : codePoint;
        return call.bindStringFunction(arguments -> mapCase(arguments, limitedMapping), STRING);
    }

    private static Object mapCase(Arguments arguments, IntUnaryOperator mapping) {
        if (arguments.values()[0] instanceof Binary bytes) {
            return bytes;
        }
        String text = arguments.getString(0);
        StringBuilder mapped = new StringBuilder(text.length());
        text.codePoints().map(mapping).forEach(mapped::appendCodePoint);
        return mapped.toString();
    }

    private static @Nullable Object replaceOccurrences(Arguments arguments) {
        String text = arguments.getString(0);
        String target = arguments.getString(1);
        return target.isEmpty()
                ? text
                : new SubstringSearch(text, target, arguments.context()).replaceAll(arguments.getString(2));
    }

    private static @Nullable String repeatString(String text, int count, Arguments arguments) {
        int repetitions = Math.max(count, 0);
        return ResultLimits.checkResultLength((long) text.length() * repetitions, arguments.context())
                ? text.repeat(repetitions)
                : null;
    }

    private static Expression bindPadding(FunctionCall call, boolean onLeft) {
        // MySQL can read the padding in the wrong character set: that of a number in the subject, or its former one.
        Expression subject = call.getArgument(0);
        boolean mayMisreadPadding = subject.coercibility().compareTo(Coercibility.COERCIBLE) >= 0
                && (!call.syntax().arguments().getFirst().getChildren().isEmpty()
                        || subject.type().collation().getCharacterSet()
                                != call.getArgument(2).type().collation().getCharacterSet());
        return call.bindStringFunction(
                arguments -> {
                    if (mayMisreadPadding && arguments.values()[2] instanceof Text padding && !padding.isAscii()) {
                        throw SqlException.unsupported(
                                call.getName() + " of a computed string with non-ASCII padding without CAST");
                    }
                    return padString(arguments, onLeft);
                },
                STRING,
                INTEGER,
                STRING);
    }

    private static @Nullable Object padString(Arguments arguments, boolean onLeft) {
        String text = arguments.getString(0);
        int length = arguments.getInt(1);
        String unit = arguments.getString(2);
        if (length <= countCharacters(text)) {
            return length < 0 ? null : getSubstring(text, 0, length);
        }
        if (unit.isEmpty()) {
            return "";
        }
        int missingCount = length - countCharacters(text);
        String units = repeatString(unit, Math.ceilDiv(missingCount, countCharacters(unit)), arguments);
        if (units == null) {
            return null;
        }
        String padding = getSubstring(units, 0, missingCount);
        return onLeft ? padding + text : text + padding;
    }

    private static String trimString(String text, String affix, String side) {
        int start = 0;
        int end = text.length();
        while (!affix.isEmpty() && !side.equalsIgnoreCase("TRAILING") && text.startsWith(affix, start)) {
            start += affix.length();
        }
        while (!affix.isEmpty()
                && !side.equalsIgnoreCase("LEADING")
                && end - affix.length() >= start
                && text.startsWith(affix, end - affix.length())) {
            end -= affix.length();
        }
        return text.substring(start, end);
    }
}

package io.quorate.language.function;

import static io.quorate.language.function.ArgumentType.INTEGER;
import static io.quorate.language.function.ArgumentType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.SortKeys;
import io.quorate.language.expression.Types;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.TypeKind;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntBiFunction;

/** Functions that compare strings, or find one in others, under a collation. */
final class StringSearchFunctions {
    private StringSearchFunctions() {}

    static void registerAll(FunctionRegistry registry) {

        registry.define("LOCATE", 2, 3, call -> bindLocate(call, 1));
        registry.define("INSTR", 2, call -> bindLocate(call, 0));
        registry.define(
                "STRCMP",
                2,
                call -> bindSearch(
                        call,
                        (arguments, order) ->
                                Integer.signum(order.compare(arguments.getString(0), arguments.getString(1)))));
        registry.define("FIND_IN_SET", 2, StringSearchFunctions::bindFindInSet);
        registry.define("FIELD", 2, FunctionRegistry.UNLIMITED, StringSearchFunctions::bindField);
    }

    private static Expression bindSearch(FunctionCall call, ToIntBiFunction<Arguments, Comparator<String>> search) {
        if (call.getName().equals("STRCMP")
                && !call.arguments().stream().map(Expression::type).allMatch(Types::isStringLike)) {
            throw SqlException.unsupported("STRCMP of values other than strings without CAST");
        }
        Collation collation = call.mergeCollations(call.arguments().subList(0, 2));
        CollationKeys keys = CollationKeys.of(collation);
        Comparator<String> order = (left, right) -> keys.compare(left.getBytes(UTF_8), right.getBytes(UTF_8));
        return call.bindFunction(
                ColumnType.BIGINT,
                arguments -> {
                    for (Object value : arguments.values()) {
                        ValueAccounting.reserveForKey(value, collation, arguments.context());
                    }
                    return search.applyAsInt(arguments, order);
                },
                STRING,
                STRING,
                INTEGER);
    }

    private static Expression bindLocate(FunctionCall call, int textIndex) {
        Collation collation = call.mergeCollations(call.arguments());
        return call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> locateSubstring(arguments, textIndex, collation),
                        STRING,
                        STRING,
                        INTEGER)
                .withCoercibility(
                        collation.getCharacterSet() == CharacterSet.UTF8MB4
                                ? Coercibility.NUMERIC
                                : Coercibility.IMPLICIT);
    }

    /** As in MySQL, a match has as many bytes as the target, whatever else the collation finds equal to it. */
    private static int locateSubstring(Arguments arguments, int textIndex, Collation collation) {
        CharacterSet characterSet = collation.getCharacterSet();
        CollationKeys keys = CollationKeys.of(collation);
        byte[] text = characterSet.encodeText(new Text(arguments.getBytes(textIndex)));
        byte[] target = arguments.getBytes(1 - textIndex);
        int targetLength = characterSet.encodeText(new Text(target)).length;
        int firstPosition = arguments.getCount() == 2 ? 1 : arguments.getInt(2);
        IntPredicate isBoundary = offset ->
                offset == text.length || characterSet.getMaxBytesPerCharacter() == 1 || (text[offset] & 0xC0) != 0x80;
        ValueAccounting.reserveForKey(arguments.values()[1 - textIndex], collation, arguments.context());
        if (targetLength > 0
                && collation.usesUnicodeAlgorithm()
                && keys.isEqualWithoutPadding(new byte[0], target)
                && !new Text(text).isAscii()) {
            // MySQL finds such a target in the middle of a character.
            throw SqlException.unsupported("searching non-ASCII text for characters that its collation ignores");
        }
        int position = 0;
        for (int start = 0; firstPosition > 0 && start <= text.length - targetLength; start++) {
            arguments.context().recordEvaluations(1 + targetLength);
            int end = start + targetLength;
            // The UCA collations ignore an incomplete last character.
            while (collation.usesUnicodeAlgorithm() && end > start && !isBoundary.test(end)) {
                end--;
            }
            if (isBoundary.test(start)
                    && ++position >= firstPosition
                    && isBoundary.test(end)
                    && keys.isEqualWithoutPadding(
                            characterSet
                                    .decodeText(Arrays.copyOfRange(text, start, end))
                                    .bytes(),
                            target)) {
                return position;
            }
        }
        return 0;
    }

    /** For a SET column, MySQL returns the position of the member in the type instead of in the value. */
    private static Expression bindFindInSet(FunctionCall call) {
        Expression list = call.getArgument(1);
        String allMembers = list.getKind() == TypeKind.SET && list.isColumn()
                ? String.join(",", list.type().enumValues())
                : null;
        boolean isLatin1 = call.mergeCollations(call.arguments()).getCharacterSet() == CharacterSet.LATIN1;
        return bindSearch(call, (arguments, order) -> {
            // MySQL finds no target that has more bytes than the list, even if the collation ignores the excess.
            boolean exceedsList = (isLatin1 && !arguments.context().usesVersion2Results())
                    ? arguments.getString(0).length() > arguments.getString(1).length()
                    : arguments.getBytes(0).length > arguments.getBytes(1).length;
            int position = exceedsList ? 0 : findInSet(arguments, arguments.getString(1), order);
            return position == 0 || allMembers == null ? position : findInSet(arguments, allMembers, order);
        });
    }

    private static int findInSet(Arguments arguments, String list, Comparator<String> order) {
        // The comma makes trailing spaces significant, as they are in MySQL.
        String target = arguments.getString(0) + ",";
        String members = list.isEmpty() ? "" : list + ",";
        int start = 0;
        for (int position = 1; start < members.length(); position++) {
            int end = members.indexOf(',', start) + 1;
            arguments.context().recordEvaluations(target.length());
            if (order.compare(members.substring(start, end), target) == 0) {
                return position;
            }
            start = end;
        }
        return 0;
    }

    private static Expression bindField(FunctionCall call) {
        // MySQL compares strings in the collation of the first one.
        Collation collation = call.getArgument(0).type().collation();
        boolean comparesStrings =
                call.arguments().stream().map(Expression::type).allMatch(Types::isStringLike);
        Expression[] keys = Predicates.createKeys(
                call.arguments().stream()
                        .map(argument -> comparesStrings
                                ? Conversions.toStringOf(argument, collation)
                                : Conversions.toNumber(argument))
                        .toList(),
                call.getName());
        Expression targetKey = MixedSignedness.guardOperand(call, keys[0], List.of(keys));
        return call.createResult(ColumnType.BIGINT, (row, context) -> {
                    Object target = targetKey.evaluate(row, context);
                    for (int i = 1; target != null && i < keys.length; i++) {
                        if (SortKeys.compareKeys(target, keys[i].evaluate(row, context)) == 0) {
                            return (long) i;
                        }
                    }
                    return 0L;
                })
                .withNullable(false)
                .withCoercibility(comparesStrings ? Coercibility.IMPLICIT : Coercibility.NUMERIC);
    }
}

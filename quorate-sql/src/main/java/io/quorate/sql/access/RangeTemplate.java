package io.quorate.sql.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.ValueAccounting;
import io.quorate.language.function.LikePattern;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.KeyPart;
import io.quorate.schema.collation.CollationKeys;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of one conjunction that an index can use: equalities on its first columns, then bounds on one more.
 *
 * @param unique whether each combination of the equalities' values identifies at most one row
 */
record RangeTemplate(KeyCodec keys, List<KeyCondition> equalities, List<KeyCondition> bounds, boolean unique) {
    private static final int MAX_COMBINATION_COUNT = 100_000;

    /** A larger subquery is not read only to narrow a range that an earlier equality has already restricted. */
    private static final int MAX_LATER_CANDIDATE_COUNT = 1000;

    private static final long KEY_OVERHEAD_BYTES = 32;

    /**
     * Limits the keys that are enumerated for a part that is not monotonic; their size is quadratic in their number.
     */
    private static final int MAX_ENUMERATED_KEY_COUNT = 4096;

    private static final List<byte[]> EMPTY_PREFIX = List.<byte[]>of(new byte[0]);

    static RangeTemplate of(TableLayout table, int indexNumber, List<KeyCondition> conditions) {
        KeyCodec keys = table.getKeyCodec(indexNumber);
        List<KeyCondition> equalities = new ArrayList<>();
        for (int position : AccessPath.listKeyPositions(table, indexNumber)) {
            KeyPart part = keys.getPart(equalities.size());
            List<KeyCondition> candidates = conditions.stream()
                    .filter(condition -> condition.position() == position && canServe(part, condition.operator()))
                    .filter(condition -> equalities.isEmpty()
                            || condition.candidates() == null
                            || condition.estimatedValueCount() <= MAX_LATER_CANDIDATE_COUNT)
                    .toList();
            Optional<KeyCondition> equality = candidates.stream()
                    .filter(condition -> condition.operator().isEquality())
                    .min(Comparator.comparingInt(KeyCondition::estimatedValueCount));
            if (equality.isEmpty()) {
                return new RangeTemplate(keys, equalities, candidates, false);
            }
            equalities.add(equality.get());
            if (!part.isMonotonic()) {
                return new RangeTemplate(keys, equalities, List.of(), false);
            }
            if (table.getIndex(indexNumber).unique()
                    && equalities.size() == table.getColumnPositions(indexNumber).length
                    && equalities.stream().allMatch(condition -> condition.operator() == KeyCondition.Operator.EQUAL)) {
                return new RangeTemplate(keys, equalities, List.of(), true);
            }
        }
        return new RangeTemplate(keys, equalities, List.of(), true);
    }

    private static boolean canServe(KeyPart part, KeyCondition.Operator operator) {
        return part.isMonotonic() || operator.isEquality() || operator == KeyCondition.Operator.LIKE;
    }

    boolean isUnrestricted() {
        return equalities.isEmpty() && bounds.isEmpty();
    }

    boolean hasCorrelatedEquality() {
        return equalities.stream().anyMatch(KeyCondition::isCorrelated);
    }

    boolean isCorrelated() {
        return hasCorrelatedEquality() || bounds.stream().anyMatch(KeyCondition::isCorrelated);
    }

    boolean hasSinglePrefix() {
        return equalities.stream().allMatch(KeyCondition::hasSingleValue);
    }

    /** {@code omissionListener} gets the position of each column that cannot store a value of its equality. */
    void appendRanges(EvaluationContext context, List<KeyRange> ranges, IntConsumer omissionListener) {
        List<byte[]> prefixes = EMPTY_PREFIX;
        boolean complete = true;
        for (int partNumber = 0; complete && partNumber < equalities.size(); partNumber++) {
            List<byte[]> extended = extendPrefixes(
                    prefixes, equalities.get(partNumber), keys.getPart(partNumber), context, omissionListener);
            complete = extended != null;
            prefixes = requireNonNullElse(extended, prefixes);
        }
        for (byte[] prefix : prefixes) {
            KeyRange range = complete && !bounds.isEmpty()
                    ? applyBounds(prefix, keys.getPart(equalities.size()), context)
                    : new KeyRange(prefix, KeyCodec.getPrefixEnd(prefix), unique && complete);
            if (range != null) {
                context.getStatementMemory()
                        .addKeyBytes(KEY_OVERHEAD_BYTES + range.start().length + range.end().length);
                ranges.add(range);
            }
        }
    }

    /** Returns each of {@code prefixes} followed by each value of {@code equality}, or null if those are too many. */
    private static @Nullable List<byte[]> extendPrefixes(
            List<byte[]> prefixes,
            KeyCondition equality,
            KeyPart part,
            EvaluationContext context,
            IntConsumer omissionListener) {
        List<@Nullable Object> operands = equality.listValues(context);
        if (prefixes.size() > 1
                && (!part.isMonotonic() || (long) prefixes.size() * operands.size() > MAX_COMBINATION_COUNT)) {
            return null;
        }
        int count = prefixes.size() * operands.size();
        context.recordWork(count);
        List<byte[]> extended = new ArrayList<>(count);
        for (int index = 0; index < operands.size(); index++) {
            Object operand = operands.get(index);
            ValueAccounting.reserveForKey(operand, part.getType().collation(), context);

            KeyValue value = operand == null ? null : KeyValue.of(operand, part.getType(), context.getTimeZone());
            if (!part.isMonotonic() && operand instanceof Text text) {
                if (extended.size()
                                + CollationKeys.of(part.getType().collation()).getKey(text.bytes()).length
                        > MAX_ENUMERATED_KEY_COUNT) {
                    return null;
                }
                prefixes.forEach(
                        prefix -> part.streamPossibleKeys(prefix, text).forEach(key -> addKey(key, extended, context)));
            } else if (value == null
                    ? equality.operator() == KeyCondition.Operator.NULL_SAFE_EQUAL
                    : value.order() == 0) {
                for (byte[] prefix : prefixes) {
                    addKey(part.extendKey(prefix, value == null ? null : value.value()), extended, context);
                }
            } else if (value != null) {
                omissionListener.accept(equality.position());
            }
        }
        return extended;
    }

    private static void addKey(byte[] key, List<byte[]> keys, EvaluationContext context) {
        context.getStatementMemory().addKeyBytes(KEY_OVERHEAD_BYTES + key.length);
        keys.add(key);
    }

    private @Nullable KeyRange applyBounds(byte[] prefix, KeyPart part, EvaluationContext context) {
        KeyRange range = createHalfOpenRange(prefix, part, null, true, false);
        for (KeyCondition bound : bounds) {
            if (bound.operator() == KeyCondition.Operator.NOT_NULL) {
                continue;
            }
            Object operand = bound.values().getFirst().evaluate(context);
            ValueAccounting.reserveForKey(operand, part.getType().collation(), context);
            if (operand == null) {
                return null;
            }
            range = range.intersectWith(
                    bound.operator() == KeyCondition.Operator.LIKE
                            ? findPatternRange(prefix, part, operand)
                            : findComparisonRange(
                                    prefix,
                                    part,
                                    bound.operator(),
                                    KeyValue.of(operand, part.getType(), context.getTimeZone())));
        }
        return Arrays.compareUnsigned(range.start(), range.end()) < 0 ? range : null;
    }

    private static KeyRange findComparisonRange(
            byte[] prefix, KeyPart part, KeyCondition.Operator operator, KeyValue value) {
        boolean isLowerBound =
                operator == KeyCondition.Operator.GREATER || operator == KeyCondition.Operator.GREATER_OR_EQUAL;
        boolean isStrict = operator == KeyCondition.Operator.GREATER || operator == KeyCondition.Operator.LESS;
        boolean inclusive = value.order() == 0 ? !isStrict || part.isPrefix() : (value.order() > 0) == isLowerBound;
        return createHalfOpenRange(prefix, part, value.value(), isLowerBound, inclusive);
    }

    /** Returns the keys under {@code prefix} whose next value is on one side of {@code bound}. */
    static KeyRange createHalfOpenRange(
            byte[] prefix, KeyPart part, @Nullable Object bound, boolean isLowerBound, boolean inclusive) {
        byte[] key = part.extendKey(prefix, bound);
        return isLowerBound != part.isDescending()
                ? new KeyRange(inclusive ? key : KeyCodec.getPrefixEnd(key), KeyCodec.getPrefixEnd(prefix), false)
                : new KeyRange(prefix, inclusive ? KeyCodec.getPrefixEnd(key) : key, false);
    }

    /**
     * The key of a string that starts with the pattern's fixed characters starts with their key, less its terminator.
     */
    private static KeyRange findPatternRange(byte[] prefix, KeyPart part, Object pattern) {
        String characters = new LikePattern(
                        Conversions.decodeString(pattern), '\\', part.getType().collation())
                .getPrefix();
        Function<String, byte[]> encoder = text ->
                part.extendKey(prefix, pattern instanceof Text ? Text.of(text) : new Binary(text.getBytes(ISO_8859_1)));
        byte[] key = encoder.apply(characters);
        int commonLength = Arrays.mismatch(key, encoder.apply(characters + "z"));
        byte[] start = commonLength < 0 ? key : Arrays.copyOf(key, commonLength);
        int length = start.length;
        while (length > prefix.length && start[length - 1] == (byte) 0xFF) {
            length--;
        }
        if (length == prefix.length) {
            return new KeyRange(start, KeyCodec.getPrefixEnd(prefix), false);
        }
        byte[] end = Arrays.copyOf(start, length);
        end[length - 1]++;
        return new KeyRange(start, end, false);
    }
}

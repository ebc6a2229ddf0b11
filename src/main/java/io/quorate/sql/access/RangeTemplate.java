package io.quorate.sql.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.schema.ByteWriter;
import io.quorate.schema.ColumnType;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import io.quorate.sql.expression.Conversions;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.Expression;
import io.quorate.sql.expression.LikePattern;
import io.quorate.sql.transaction.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of one conjunction that an index can use: equalities on its first columns, then bounds on one more.
 *
 * @param unique whether each combination of the equalities' values identifies at most one row
 */
record RangeTemplate(List<KeyCondition> equalities, List<KeyCondition> bounds, boolean unique) {
    private static final int MAX_COMBINATION_COUNT = 100_000;
    private static final List<byte[]> EMPTY_PREFIX = List.<byte[]>of(new byte[0]);

    static RangeTemplate of(TableLayout table, int indexNumber, List<KeyCondition> conditions) {
        List<KeyCondition> equalities = new ArrayList<>();
        for (int position : AccessPath.listKeyPositions(table, indexNumber)) {
            List<KeyCondition> candidates = conditions.stream()
                    .filter(condition -> condition.position() == position)
                    .toList();
            Optional<KeyCondition> equality = candidates.stream()
                    .filter(condition -> condition.operator().isEquality())
                    .min(Comparator.comparingInt(condition -> condition.values().size()));
            if (equality.isEmpty()) {
                return new RangeTemplate(equalities, candidates, false);
            }
            equalities.add(equality.get());
            if (table.getIndex(indexNumber).unique()
                    && equalities.size() == table.getColumnPositions(indexNumber).length
                    && equalities.stream().allMatch(condition -> condition.operator() == KeyCondition.Operator.EQUAL)) {
                return new RangeTemplate(equalities, List.of(), true);
            }
        }
        return new RangeTemplate(equalities, List.of(), true);
    }

    boolean isUnrestricted() {
        return equalities.isEmpty() && bounds.isEmpty();
    }

    boolean hasSinglePrefix() {
        return equalities.stream().allMatch(KeyCondition::hasSingleValue);
    }

    void appendRanges(TableLayout table, EvaluationContext context, List<KeyRange> ranges) {
        List<byte[]> prefixes = EMPTY_PREFIX;
        boolean complete = true;
        for (KeyCondition equality : equalities) {
            if (prefixes.size() > 1
                    && (long) prefixes.size() * equality.values().size() > MAX_COMBINATION_COUNT) {
                complete = false;
                break;
            }
            prefixes = extendPrefixes(
                    prefixes, equality, table.getColumn(equality.position()).type(), context);
        }
        for (byte[] prefix : prefixes) {
            KeyRange range = complete && !bounds.isEmpty()
                    ? applyBounds(
                            prefix,
                            table.getColumn(bounds.getFirst().position()).type(),
                            context)
                    : new KeyRange(prefix, KeyCodec.getPrefixEnd(prefix), unique && complete);
            if (range != null) {
                ranges.add(range);
            }
        }
    }

    private static List<byte[]> extendPrefixes(
            List<byte[]> prefixes, KeyCondition equality, ColumnType type, EvaluationContext context) {
        int count = prefixes.size() * equality.values().size();
        context.recordWork(count);
        List<byte[]> extended = new ArrayList<>(count);
        for (Expression expression : equality.values()) {
            Object operand = expression.evaluate(context);
            KeyValue value = operand == null ? null : KeyValue.of(operand, type, context.getTimeZone());
            if (value == null ? equality.operator() == KeyCondition.Operator.NULL_SAFE_EQUAL : value.order() == 0) {
                for (byte[] prefix : prefixes) {
                    extended.add(appendValue(prefix, type, value == null ? null : value.value()));
                }
            }
        }
        return extended;
    }

    private @Nullable KeyRange applyBounds(byte[] prefix, ColumnType type, EvaluationContext context) {
        byte[] start = KeyCodec.getPrefixEnd(appendValue(prefix, type, null));
        byte[] end = KeyCodec.getPrefixEnd(prefix);
        for (KeyCondition bound : bounds) {
            if (bound.operator() == KeyCondition.Operator.NOT_NULL) {
                continue;
            }
            Object operand = bound.values().getFirst().evaluate(context);
            if (operand == null) {
                return null;
            }
            KeyValue value = KeyValue.of(operand, type, context.getTimeZone());
            KeyRange range = switch (bound.operator()) {
                case GREATER -> new KeyRange(encodeBound(prefix, type, value, true), end, false);
                case GREATER_OR_EQUAL -> new KeyRange(encodeBound(prefix, type, value, false), end, false);
                case LESS -> new KeyRange(start, encodeBound(prefix, type, value, false), false);
                case LESS_OR_EQUAL -> new KeyRange(start, encodeBound(prefix, type, value, true), false);
                default -> findPatternRange(prefix, type, operand);
            };
            start = Arrays.compareUnsigned(range.start(), start) > 0 ? range.start() : start;
            end = Arrays.compareUnsigned(range.end(), end) < 0 ? range.end() : end;
        }
        return Arrays.compareUnsigned(start, end) < 0 ? new KeyRange(start, end, false) : null;
    }

    /** Returns the key position directly before, or directly after, the keys that equal the operand. */
    private static byte[] encodeBound(byte[] prefix, ColumnType type, KeyValue value, boolean after) {
        byte[] key = appendValue(prefix, type, value.value());
        return value.order() < 0 || (value.order() == 0 && after) ? KeyCodec.getPrefixEnd(key) : key;
    }

    /** The key of a string that starts with the pattern's fixed characters starts with their key, less its terminator. */
    private static KeyRange findPatternRange(byte[] prefix, ColumnType type, Object pattern) {
        String characters = new LikePattern(Conversions.decodeString(pattern), '\\', type.collation()).getPrefix();
        Function<String, byte[]> encoder = text -> appendValue(
                prefix, type, pattern instanceof Text ? Text.of(text) : new Binary(text.getBytes(ISO_8859_1)));
        byte[] key = encoder.apply(characters);
        byte[] start = Arrays.copyOf(key, Arrays.mismatch(key, encoder.apply(characters + "z")));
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

    private static byte[] appendValue(byte[] prefix, ColumnType type, @Nullable Object value) {
        ByteWriter output = new ByteWriter(prefix.length + 16);
        output.writeBytes(prefix);
        KeyCodec.appendValue(type, value, output);
        return output.toByteArray();
    }
}

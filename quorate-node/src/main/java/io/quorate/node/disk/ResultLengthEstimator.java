package io.quorate.node.disk;

import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Node;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Derives the byte length of a string expression from the lengths of its operands, without evaluating it. */
final class ResultLengthEstimator {
    /** Propagates through the arithmetic of enclosing calls. */
    private static final double UNKNOWN = Double.NaN;

    private static final int MAX_BYTES_PER_CHARACTER = 4;
    private static final int MAX_INTEGER_BYTES = 20;
    private static final int MAX_DIGEST_BYTES = 128;

    private final TableDefinition table;
    private final Node syntax;

    ResultLengthEstimator(TableDefinition table, StoredExpression expression) {
        this.table = table;
        syntax = StatementParser.parseExpression(expression.text());
    }

    /** {@code values} is indexed by column position. The result is empty if a function or an operand has no rule. */
    OptionalLong estimateBytes(@Nullable Object[] values) {
        double byteCount = estimateNode(syntax, values);
        return Double.isNaN(byteCount) ? OptionalLong.empty() : OptionalLong.of((long) byteCount);
    }

    private double estimateNode(Node node, @Nullable Object[] values) {
        return switch (node) {
            case Node.ColumnName column -> estimateColumn(table.findColumnPosition(column.name()), values);
            case Node.Literal literal -> measureString(literal.value());
            case Node.Collate collate -> estimateNode(collate.operand(), values);
            case Node.Call call -> estimateCall(call.name(), call.arguments(), values);
            default -> UNKNOWN;
        };
    }

    private double estimateColumn(int position, @Nullable Object[] values) {
        var kind = table.columns().get(position).type().kind();
        if (kind.isInteger()) {
            return MAX_INTEGER_BYTES;
        }
        return kind.isString() ? measureString(values[position]) : UNKNOWN;
    }

    private double estimateCall(String name, List<Node> arguments, @Nullable Object[] values) {
        return switch (name) {
            case "UPPER", "LOWER", "REVERSE", "SUBSTR", "SUBSTRING", "SUBSTRING_INDEX", "TRIM", "LTRIM", "RTRIM" ->
                estimateNode(arguments.getFirst(), values);
            case "LEFT", "RIGHT" -> {
                double operandBytes = estimateNode(arguments.getFirst(), values);
                double maxBytes = MAX_BYTES_PER_CHARACTER * readCount(arguments.getLast());
                yield Double.isNaN(maxBytes) ? operandBytes : Math.min(operandBytes, maxBytes);
            }
            case "CONCAT", "IFNULL", "COALESCE" ->
                arguments.stream()
                        .mapToDouble(argument -> estimateNode(argument, values))
                        .sum();
            case "REPEAT" -> estimateNode(arguments.getFirst(), values) * readCount(arguments.getLast());
            case "CONCAT_WS" ->
                estimateCall("CONCAT", arguments.subList(1, arguments.size()), values)
                        + (arguments.size() - 2) * estimateNode(arguments.getFirst(), values);
            case "HEX" -> 2 * estimateNode(arguments.getFirst(), values);
            // A line feed follows every 76 characters.
            case "TO_BASE64" -> 4 * Math.ceil(estimateNode(arguments.getFirst(), values) / 3) * 77 / 76;
            case "MD5", "SHA", "SHA2" -> MAX_DIGEST_BYTES;
            default -> UNKNOWN;
        };
    }

    private static double readCount(Node node) {
        return node instanceof Node.Literal literal && literal.value() instanceof Long count && count >= 0
                ? count.doubleValue()
                : UNKNOWN;
    }

    private static double measureString(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Text text -> text.bytes().length;
            case Binary binary -> binary.bytes().length;
            default -> UNKNOWN;
        };
    }
}

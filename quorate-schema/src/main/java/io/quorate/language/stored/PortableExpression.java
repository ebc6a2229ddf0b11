package io.quorate.language.stored;

import io.quorate.language.parse.ExpressionDeclaration;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Prints a stored expression of an earlier release so that a new definition has the same types and constants. */
public final class PortableExpression {
    private final List<Column> columns;
    private final IdentityHashMap<Node, UnaryOperator<String>> rewrites = new IdentityHashMap<>();

    private PortableExpression(List<Column> columns) {
        this.columns = columns;
    }

    /** Returns the text for a new definition of {@code expression}, whose operands are among {@code columns}. */
    public static String formatText(StoredExpression expression, List<Column> columns) {
        if (expression.version().isAtLeast(ConversionVersion.V3)) {
            return expression.text();
        }
        Node syntax = StatementParser.parseExpression(expression.text());
        PortableExpression portable = new PortableExpression(columns);
        for (Node node : syntax.listNodes()) {
            if (node instanceof Node.Call call) {
                portable.addRewrites(call);
            }
        }
        return portable.rewrites.isEmpty()
                ? expression.text()
                : new ExpressionPrinter(UnaryOperator.identity(), portable.rewrites).printNode(syntax);
    }

    /** Returns {@link #formatText} with the comment, if any, that keeps the version of {@code expression} in CREATE TABLE. */
    public static String formatVersionedText(StoredExpression expression, List<Column> columns) {
        String text = formatText(expression, columns);
        return expression.version().isAtLeast(ConversionVersion.V3)
                ? text
                : text + " " + ExpressionDeclaration.VERSION_2_COMMENT;
    }

    private void addRewrites(Node.Call call) {
        switch (call.name()) {
            // These operators fail on a negative result if an operand is unsigned.
            case "+", "-", "*", "DIV" -> listYearCalls(call).forEach(year -> addCast(year, "signed"));
            case "UNARY -", "ABS", "FLOOR", "CEILING", "ROUND", "TRUNCATE" -> {
                if (call.arguments().getFirst() instanceof Node.HexLiteral literal) {
                    addCast(literal, "unsigned");
                }
            }
            case "=", "<>", "<", "<=", ">", ">=", "<=>", "BETWEEN", "IN" -> {
                if (call.arguments().stream().anyMatch(this::isTemporal)) {
                    call.arguments().forEach(this::stripTextLiteral);
                }
                if (call.name().equals("IN")
                        && hasKind(call.arguments().getFirst(), kind -> kind.isTemporal() && kind != TypeKind.TIME)) {
                    call.arguments().forEach(this::replaceInvalidDate);
                }
                if (call.arguments().stream().anyMatch(PortableExpression::isTimeOutOfRange)
                        && call.arguments().stream().allMatch(this::isTime)) {
                    call.arguments().forEach(this::convertTimeToNumber);
                }
            }
            default -> {}
        }
    }

    private void addCast(Node node, String typeName) {
        rewrites.put(node, text -> "cast(%s as %s)".formatted(text, typeName));
    }

    private void stripTextLiteral(Node node) {
        if (node instanceof Node.Literal literal && literal.value() instanceof Text text) {
            String stripped = text.toString().strip();
            if (!stripped.equals(text.toString())) {
                rewrites.put(
                        node, _ -> LiteralPrinter.printLiteral(new Node.Literal(Text.of(stripped), literal.type())));
            }
        }
    }

    /** The zero date equals no stored date either, and a new definition accepts it. */
    private void replaceInvalidDate(Node node) {
        // Every conversion version reads these formats alike.
        if (node instanceof Node.Literal literal
                && literal.value() instanceof Text text
                && text.toString().matches("([1-9]\\d{3}-\\d\\d-\\d\\d( \\d\\d:\\d\\d:\\d\\d)?)?")
                && Temporals.toDateTime(text, ZoneOffset.UTC) == null) {
            rewrites.put(node, _ -> "'0000-00-00'");
        }
    }

    /** The numbers hhmmss have the order of their times, and no maximum. */
    private void convertTimeToNumber(Node node) {
        if (node instanceof Node.Literal literal && literal.value() instanceof Duration time) {
            rewrites.put(
                    node,
                    _ -> Temporals.toNumber(time, ColumnType.MAX_TEMPORAL_SCALE, ZoneOffset.UTC)
                            .toPlainString());
        } else {
            addCast(node, "decimal(13,6)");
        }
    }

    private static boolean isTimeOutOfRange(Node node) {
        return node instanceof Node.Literal literal
                && literal.value() instanceof Duration time
                && time.abs().compareTo(Temporals.MAX_TIME) > 0;
    }

    private boolean isTime(Node node) {
        return node instanceof Node.Literal literal
                ? literal.value() instanceof Duration
                : hasKind(node, TypeKind.TIME::equals);
    }

    private boolean isTemporal(Node node) {
        return hasKind(node, TypeKind::isTemporal);
    }

    /** Returns false unless {@code node} is a cast or a column. */
    private boolean hasKind(Node node, Predicate<TypeKind> condition) {
        return switch (node) {
            case Node.Cast cast -> condition.test(cast.type().kind());
            case Node.ColumnName operand ->
                columns.stream()
                        .anyMatch(column -> column.name().equalsIgnoreCase(operand.name())
                                && condition.test(column.type().kind()));
            default -> false;
        };
    }

    private static Stream<Node> listYearCalls(Node node) {
        if (!(node instanceof Node.Call call)) {
            return Stream.empty();
        }
        return call.name().equals("YEAR")
                ? Stream.of(call)
                : call.arguments().stream().flatMap(PortableExpression::listYearCalls);
    }
}

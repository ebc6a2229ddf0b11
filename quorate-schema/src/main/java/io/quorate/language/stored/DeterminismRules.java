package io.quorate.language.stored;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.AssignmentConversion;
import io.quorate.language.expression.Comparison;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Text;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the operands with which a deterministic function depends on the time zone, the date or the thread's stack. */
record DeterminismRules(TableDefinition table, ConversionVersion version) {
    private static final Set<String> COMPARISONS = ReservedWords.splitWords("= <> < <= > >= <=> BETWEEN ISNULL");

    /** These functions, and comparisons, add the current date to a TIME only if another operand has a date. */
    private static final Set<String> TIME_FUNCTIONS = ReservedWords.splitWords(
            "HOUR MINUTE SECOND MICROSECOND TIME_TO_SEC TIMEDIFF IN IF IFNULL COALESCE CASE CONCAT CONCAT_WS");

    /** The matcher recurses for each repetition of a group, and can do so for each of a counted repetition. */
    private static final Pattern RECURSIVE_PART = Pattern.compile("(?s)\\(.*\\)[*+{]|\\{\\d*,\\d{4,}}");

    /** Limits the product of the lengths of the subject and of the recursive part, and so the depth of the stack. */
    private static final int MAX_MATCH_DEPTH = 4096;

    private static final Set<ErrorCode> CONSTANT_ERRORS =
            Set.of(ErrorCode.TRUNCATED_INCORRECT_VALUE, ErrorCode.DIVISION_BY_ZERO, ErrorCode.EXPRESSION_OUT_OF_RANGE);

    /** Also throws every error that binding {@code syntax} gives. */
    void checkExpression(Node syntax) {
        try {
            getType(syntax);
        } catch (SqlException e) {
            // An invalid date literal has another code in a definition than in a query.
            throw e.getCode() == ErrorCode.INCORRECT_VALUE
                    ? new SqlException(ErrorCode.TRUNCATED_INCORRECT_VALUE, e.getMessage(), e)
                    : e;
        }
        for (Node node : syntax.listNodes()) {
            List<TypeKind> operandKinds = node.getChildren().stream()
                    .map(operand -> getType(operand).kind())
                    .toList();
            String function = node instanceof Node.Call call ? call.name() : "";
            if (operandKinds.contains(TypeKind.TIMESTAMP)
                    && !(COMPARISONS.contains(function)
                            && operandKinds.stream().allMatch(TypeKind.TIMESTAMP::equals))) {
                throw createTimeZoneError();
            }
            if (operandKinds.contains(TypeKind.TIME)) {
                boolean acceptsTime = node instanceof Node.Cast cast
                        ? !hasDate(cast.type().kind())
                        : COMPARISONS.contains(function) || TIME_FUNCTIONS.contains(function);
                if (!acceptsTime
                        || (!function.startsWith("CONCAT")
                                && operandKinds.stream().anyMatch(DeterminismRules::hasDate))) {
                    throw createCurrentDateError();
                }
            }
            if ((function.equals("IN") || COMPARISONS.contains(function)) && version.isAtLeast(ConversionVersion.V3)) {
                checkConstantOperands(function, node.getChildren());
            }
            if (function.equals("REGEXP_LIKE")) {
                if (node.getChildren().size() > 2) {
                    throw StoredFunctions.createUnsupportedError("REGEXP_LIKE with a match type");
                }
                checkRegularExpression(
                        node.getChildren().getFirst(), node.getChildren().getLast());
            }
        }
    }

    void checkAssignment(Node syntax, ColumnType target) {
        Expression source = TableExpressions.bindSyntax(syntax, table, version);
        AssignmentConversion.convertSource(source, target);
        if ((source.getKind() == TypeKind.TIMESTAMP) != (target.kind() == TypeKind.TIMESTAMP)) {
            throw createTimeZoneError();
        }
        if (source.getKind() == TypeKind.TIME && hasDate(target.kind())) {
            throw createCurrentDateError();
        }
    }

    /** MySQL converts a list with one type of comparison, and a constant beside a BIGINT, before it reads a row. */
    private void checkConstantOperands(String function, List<Node> operands) {
        List<Expression> bound = operands.stream()
                .map(node -> TableExpressions.bindSyntax(node, table, version))
                .toList();
        Expression subject = bound.size() == 2 && bound.getFirst().constant() ? bound.getLast() : bound.getFirst();
        boolean isUniformList = function.equals("IN")
                && bound.size() > 2
                && bound.stream().skip(1).allMatch(Expression::constant)
                && bound.stream()
                                .skip(1)
                                .filter(value -> !value.isNullLiteral())
                                .map(value -> findComparedKind(subject, value))
                                .distinct()
                                .count()
                        == 1;
        boolean comparesBigint = subject.isColumn()
                && subject.getKind() == TypeKind.BIGINT
                && (bound.size() == 2 || function.equals("BETWEEN"));
        if (!isUniformList && !comparesBigint) {
            return;
        }
        List<Expression> candidates = bound.stream()
                .skip(isUniformList && !subject.getKind().isString() ? 1 : 0)
                .filter(Expression::constant)
                .toList();
        for (Expression candidate : candidates) {
            try {
                version.<@Nullable Object>callInScope(() -> evaluateConstant(function, subject, candidate));
            } catch (SqlException e) {
                // Any other error belongs to the write that evaluates the comparison.
                if (CONSTANT_ERRORS.contains(e.getCode())) {
                    throw e;
                }
            }
        }
    }

    private @Nullable Object evaluateConstant(String function, Expression subject, Expression constant) {
        Expression operand = constant.getKind().isString()
                ? Comparison.of(List.of(subject, constant), function).convertOperand(constant)
                : constant;
        return operand.evaluate(BoundedContext.createSingleUse(version));
    }

    /** Returns the kind in which MySQL's IN compares two values. It counts a date or time as a string. */
    private static TypeKind findComparedKind(Expression subject, Expression candidate) {
        TypeKind left = subject.getKind();
        TypeKind right = candidate.getKind();
        if (left.isExactNumeric() && right.isExactNumeric()) {
            return left.isInteger() && right.isInteger() ? TypeKind.BIGINT : TypeKind.DECIMAL;
        }
        return left.isNumeric() || right.isNumeric() ? TypeKind.DOUBLE : TypeKind.VARCHAR;
    }

    private void checkRegularExpression(Node subject, Node pattern) {
        if (!(pattern instanceof Node.Literal literal && literal.value() instanceof Text text)) {
            throw StoredFunctions.createUnsupportedError("a regular expression that is not a string literal");
        }
        long recursiveLength = RECURSIVE_PART
                .matcher(text.toString())
                .results()
                .mapToLong(part -> part.end() - part.start())
                .sum();
        if (recursiveLength * Types.getTextLength(getType(subject)) > MAX_MATCH_DEPTH) {
            throw StoredFunctions.createUnsupportedError(
                    "matching more than %d characters against the repeated groups of this regular expression"
                            .formatted(MAX_MATCH_DEPTH / recursiveLength));
        }
    }

    private ColumnType getType(Node node) {
        return TableExpressions.bindSyntax(node, table, version).type();
    }

    private static boolean hasDate(TypeKind kind) {
        return kind == TypeKind.YEAR || (kind.isTemporal() && kind != TypeKind.TIME);
    }

    private static SqlException createTimeZoneError() {
        return StoredFunctions.createUnsupportedError(
                "a conversion to or from TIMESTAMP, which depends on the time zone,");
    }

    private static SqlException createCurrentDateError() {
        return StoredFunctions.createUnsupportedError("an operation on a TIME that can depend on the current date");
    }
}

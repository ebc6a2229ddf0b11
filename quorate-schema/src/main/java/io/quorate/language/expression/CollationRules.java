package io.quorate.language.expression;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** MySQL's rules for the collation of an operation on several strings. */
public final class CollationRules {
    /** Operations that return a string without comparing any, for which MySQL has a result without a collation. */
    private static final Set<String> NON_COMPARING_OPERATIONS =
            Set.of("CONCAT", "CONCAT_WS", "GROUP_CONCAT", "IF", "IFNULL", "COALESCE", "CASE", "SIMPLE CASE", "ELT");

    private CollationRules() {}

    /** Returns the collation in which {@code operation} combines {@code operands}. */
    public static Collation mergeCollations(
            List<Expression> operands, Collation connectionCollation, String operation) {
        boolean hasBinary =
                operands.stream().anyMatch(operand -> operand.getKind().isBinary() && !operand.isNullLiteral());
        if ((hasBinary || !NON_COMPARING_OPERATIONS.contains(operation))
                && operands.stream().anyMatch(operand -> operand.coercibility() == Coercibility.NONE)) {
            throw SqlException.unsupported(operation + " of a concatenation of different collations without COLLATE");
        }
        // In MySQL, the number that FIELD or LOCATE returns has the collation of its arguments.
        if (operands.size() > 1
                && operands.stream()
                        .anyMatch(operand ->
                                operand.getKind().isNumeric() && operand.coercibility() == Coercibility.IMPLICIT)) {
            throw SqlException.unsupported(operation + " of a string and the result of FIELD or LOCATE without CAST");
        }
        return operands.stream()
                .filter(operand -> Types.isStringLike(operand.type()) && !operand.isNullLiteral())
                .map(operand -> operand.coercibility() == Coercibility.HEXADECIMAL
                        ? operand.withCoercibility(Coercibility.COERCIBLE)
                        : operand)
                .sorted(Comparator.comparing(Expression::coercibility))
                .reduce((first, second) -> selectStrongerOperand(first, second)
                        .orElseThrow(() -> createConflictError(first, second, operands.size(), operation)))
                .map(operand -> operand.type().collation())
                .orElse(connectionCollation);
    }

    /** Gives concatenated columns with different case-insensitive utf8mb4 collations the binary one, as MySQL does. */
    public static List<Expression> resolveConflicts(List<Expression> operands) {
        Predicate<Expression> isCandidate = operand -> operand.coercibility() == Coercibility.IMPLICIT
                && operand.type().collation().getCharacterSet() == CharacterSet.UTF8MB4;
        List<Collation> collations = operands.stream()
                .filter(operand -> operand.coercibility() == Coercibility.IMPLICIT)
                .takeWhile(operand -> operand.type().collation() != Collation.BINARY)
                .filter(isCandidate)
                .map(operand -> operand.type().collation())
                .takeWhile(Collation::isCaseInsensitive)
                .distinct()
                .toList();
        return collations.size() < 2
                ? operands
                : operands.stream()
                        .map(operand -> isCandidate.test(operand)
                                ? Conversions.toStringOf(operand, Collation.UTF8MB4_BIN)
                                        .withCoercibility(Coercibility.NONE)
                                : operand)
                        .toList();
    }

    private static Optional<Expression> selectStrongerOperand(Expression first, Expression second) {
        Collation firstCollation = first.type().collation();
        Collation secondCollation = second.type().collation();
        if (first.coercibility() == Coercibility.IMPLICIT
                && second.coercibility() == Coercibility.VARIABLE
                && isPreferred(secondCollation, firstCollation)
                && !isPreferred(firstCollation, secondCollation)) {
            return Optional.of(second);
        }
        if (first.coercibility() != second.coercibility() || firstCollation == secondCollation) {
            return Optional.of(first);
        }
        boolean firstPreferred = isPreferred(firstCollation, secondCollation);
        boolean hasPreference = first.coercibility() != Coercibility.EXPLICIT
                && firstPreferred != isPreferred(secondCollation, firstCollation);
        return hasPreference ? Optional.of(firstPreferred ? first : second) : Optional.empty();
    }

    private static boolean isPreferred(Collation candidate, Collation other) {
        if (candidate == Collation.BINARY || other == Collation.BINARY) {
            return candidate == Collation.BINARY;
        }
        return candidate.getCharacterSet() == other.getCharacterSet()
                ? !candidate.isCaseInsensitive()
                : candidate.getCharacterSet().containsAll(other.getCharacterSet());
    }

    private static SqlException createConflictError(
            Expression first, Expression second, int operandCount, String operation) {
        String collations = "(%s,%s) and (%s,%s)"
                .formatted(
                        first.type().collation().getSqlName(),
                        first.coercibility(),
                        second.type().collation().getSqlName(),
                        second.coercibility());
        if ((NON_COMPARING_OPERATIONS.contains(operation)
                        || List.of("GREATEST", "LEAST").contains(operation))
                && first.coercibility() != Coercibility.EXPLICIT) {
            return SqlException.unsupported(operation + " of the collations " + collations + " without COLLATE");
        }
        ErrorCode code = switch (operandCount) {
            case 2 -> ErrorCode.ILLEGAL_COLLATION_MIX;
            case 3 -> ErrorCode.ILLEGAL_MIX_OF_THREE_COLLATIONS;
            default -> ErrorCode.ILLEGAL_MIX_OF_MANY_COLLATIONS;
        };
        return new SqlException(
                code,
                "Illegal mix of collations %s for operation '%s'"
                        .formatted(collations, operation.toLowerCase(Locale.ROOT)));
    }
}

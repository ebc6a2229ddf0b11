package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Conversions;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Text;
import java.util.function.BiFunction;

/** Binds LIKE and REGEXP. A constant pattern is compiled once in an execution. */
final class PatternMatching {
    /** The memory of a compiled pattern, and of its compilation, for each character. */
    private static final long LIKE_BYTES_PER_CHARACTER = 12;

    private static final long REGULAR_EXPRESSION_BYTES_PER_CHARACTER = 128;

    private static final long MAX_MATCH_STEPS = 2_000_000_000L;

    @FunctionalInterface
    private interface MatchFunction<P> {
        boolean matches(P pattern, String text, EvaluationContext context);
    }

    private PatternMatching() {}

    static Expression bindLike(FunctionCall call) {
        Collation collation = call.mergeCollations(call.arguments().subList(0, 2));
        Object escape = call.arguments().size() == 2 ? Text.of("\\") : call.findLiteral(2);
        if (!(escape instanceof Text text)) {
            throw SqlException.unsupported("ESCAPE with a value other than a string literal");
        }
        if (text.countCharacters() > 1) {
            throw new SqlException(ErrorCode.INVALID_ARGUMENTS, "Incorrect arguments to ESCAPE");
        }
        int escapeCodePoint = text.toString().codePoints().findFirst().orElse(-1);
        return bindMatch(
                call,
                collation,
                LikePattern.class,
                (pattern, context) -> new LikePattern(
                        pattern, escapeCodePoint, CharacterClasses.of(collation, context.usesVersion2Results())),
                (pattern, subject, context) -> {
                    long maxStepCount = (long) pattern.getLength() * subject.length();
                    if (maxStepCount > MAX_MATCH_STEPS) {
                        throw createComplexityError();
                    }
                    context.recordWork((int) (maxStepCount / SqlLimits.BYTES_PER_WORK_UNIT));
                    return pattern.matches(subject, context::recordEvaluations);
                });
    }

    static Expression bindRegularExpression(FunctionCall call) {
        Object matchType = call.arguments().size() == 2 ? Text.of("") : call.findLiteral(2);
        if (!(matchType instanceof Text text && text.toString().matches("[ci]*+"))) {
            throw SqlException.unsupported("REGEXP_LIKE with a match type other than a literal of 'c' and 'i'");
        }
        Collation collation = call.mergeCollations(call.arguments().subList(0, 2));
        // The last flag applies.
        String flags = text.toString();
        boolean ignoresCase = flags.isEmpty() ? collation.isCaseInsensitive() : flags.endsWith("i");
        return bindMatch(
                call,
                collation,
                RegularExpression.class,
                (pattern, _) -> RegularExpression.compilePattern(checkEncoding(pattern, collation), ignoresCase),
                (pattern, subject, context) -> pattern.matches(checkEncoding(subject, collation), context));
    }

    private static String checkEncoding(String text, Collation collation) {
        if (collation == Collation.BINARY && text.chars().anyMatch(character -> character > Byte.MAX_VALUE)) {
            throw SqlException.unsupported("a regular expression on binary strings with non-ASCII bytes");
        }
        return text;
    }

    private static <P> Expression bindMatch(
            FunctionCall call,
            Collation collation,
            Class<P> patternClass,
            BiFunction<String, EvaluationContext, P> compiler,
            MatchFunction<P> matcher) {
        Expression subject = Conversions.toStringOf(call.getArgument(0), collation);
        Expression pattern = Conversions.toStringOf(call.getArgument(1), collation)
                .mapValue(ColumnType.BIGINT, (value, context) -> {
                    String source = Conversions.decodeString(value);
                    context.recordEvaluations(source.length());
                    context.getStatementMemory()
                            .addScopeBytes(source.length()
                                    * (patternClass == RegularExpression.class
                                            ? REGULAR_EXPRESSION_BYTES_PER_CHARACTER
                                            : LIKE_BYTES_PER_CHARACTER));
                    return compiler.apply(source, context);
                })
                .cacheIfConstant();
        return call.createResult(ColumnType.BIGINT, (row, context) -> {
            Object text = subject.evaluate(row, context);
            Object compiled = pattern.evaluate(row, context);
            return text == null || compiled == null
                    ? null
                    : Conversions.fromBoolean(
                            matcher.matches(patternClass.cast(compiled), Conversions.decodeString(text), context));
        });
    }

    static SqlException createComplexityError() {
        return new SqlException(
                ErrorCode.PATTERN_MATCH_TIMEOUT, "Timeout exceeded in pattern match; simplify the pattern");
    }
}

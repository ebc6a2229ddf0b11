package io.quorate.sql.function;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.expression.Conversions;
import io.quorate.sql.expression.EvaluationContext;
import io.quorate.sql.expression.Expression;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Binds LIKE and REGEXP. A constant pattern is compiled once in an execution. */
final class PatternMatching {
    /** The memory of a compiled pattern, and of its compilation, for each character. */
    private static final long LIKE_BYTES_PER_CHARACTER = 12;

    private static final long REGULAR_EXPRESSION_BYTES_PER_CHARACTER = 128;

    /** Compiling a literal of repeated characters takes the square of its length. */
    private static final int MAX_REGULAR_EXPRESSION_LENGTH = 32 << 10;

    private static final Pattern POSIX_CLASS = Pattern.compile("\\[:(\\^?)([a-zA-Z]+):]");

    private static final long MAX_MATCH_STEPS = 2_000_000_000L;
    private static final int MAX_REGULAR_EXPRESSION_STEPS = 50_000_000;

    /** Counts the character reads and probes of a regular expression, so that backtracking is bounded and can be killed. */
    private static final class MeteredText implements CharSequence {
        private final String text;
        private final EvaluationContext context;
        private int stepCount;

        MeteredText(String text, EvaluationContext context) {
            this.text = text;
            this.context = context;
        }

        private void countStep() {
            if (++stepCount % SqlLimits.BYTES_PER_WORK_UNIT == 0) {
                context.recordWork(1);
                if (stepCount > MAX_REGULAR_EXPRESSION_STEPS) {
                    throw createComplexityError();
                }
            }
        }

        @Override
        public char charAt(int index) {
            countStep();
            return text.charAt(index);
        }

        @Override
        public int length() {
            countStep();
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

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
                pattern -> new LikePattern(pattern, escapeCodePoint, collation),
                (pattern, subject, context) -> {
                    long maxStepCount = (long) pattern.getLength() * subject.length();
                    if (maxStepCount > MAX_MATCH_STEPS) {
                        throw createComplexityError();
                    }
                    context.recordWork((int) (maxStepCount / SqlLimits.BYTES_PER_WORK_UNIT));
                    return pattern.matches(subject);
                });
    }

    static Expression bindRegularExpression(FunctionCall call) {
        if (call.arguments().size() > 2) {
            throw SqlException.unsupported("REGEXP_LIKE with a match type");
        }
        Collation collation = call.mergeCollations(call.arguments());
        return bindMatch(
                call,
                collation,
                Pattern.class,
                pattern -> compileRegularExpression(pattern, collation),
                (pattern, subject, context) -> {
                    CaseFolding.checkSupported(pattern, subject);
                    try {
                        return pattern.matcher(new MeteredText(subject, context))
                                .useTransparentBounds(true)
                                .find();
                    } catch (StackOverflowError e) {
                        throw createComplexityError();
                    }
                });
    }

    private static Pattern compileRegularExpression(String pattern, Collation collation) {
        if (pattern.length() > MAX_REGULAR_EXPRESSION_LENGTH) {
            throw createComplexityError();
        }
        if (pattern.isEmpty() || pattern.contains("[[:<:]]") || pattern.contains("[[:>:]]")) {
            throw new SqlException(
                    ErrorCode.REGULAR_EXPRESSION_ARGUMENT,
                    "Illegal argument to a regular expression: "
                            + (pattern.isEmpty() ? "the pattern is empty" : "write a word boundary as \\b"));
        }
        try {
            return RegularExpressionProbes.compilePattern(
                    POSIX_CLASS
                            .matcher(pattern)
                            .replaceAll(match -> match.group(1).isEmpty() ? "\\\\p{Is$2}" : "\\\\P{Is$2}"),
                    Pattern.UNICODE_CHARACTER_CLASS | (collation.isCaseInsensitive() ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException e) {
            throw new SqlException(
                    ErrorCode.REGULAR_EXPRESSION_SYNTAX,
                    "Syntax error in regular expression: " + e.getDescription(),
                    e);
        }
    }

    private static <P> Expression bindMatch(
            FunctionCall call,
            Collation collation,
            Class<P> patternClass,
            Function<String, P> compiler,
            MatchFunction<P> matcher) {
        Expression subject = Conversions.toStringOf(call.getArgument(0), collation);
        Expression pattern = Conversions.toStringOf(call.getArgument(1), collation)
                .mapValue(ColumnType.BIGINT, (value, context) -> {
                    String source = Conversions.decodeString(value);
                    context.recordEvaluations(source.length());
                    context.getStatementMemory()
                            .addScopeBytes(source.length()
                                    * (patternClass == Pattern.class
                                            ? REGULAR_EXPRESSION_BYTES_PER_CHARACTER
                                            : LIKE_BYTES_PER_CHARACTER));
                    return compiler.apply(source);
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

    private static SqlException createComplexityError() {
        return new SqlException(
                ErrorCode.PATTERN_MATCH_TIMEOUT, "Timeout exceeded in pattern match; simplify the pattern");
    }
}

package io.quorate.language.function;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.runtime.SqlLimits;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A compiled pattern of REGEXP. {@code caseFolding} is null if it is case-sensitive. */
record RegularExpression(Pattern pattern, @Nullable CaseFolding caseFolding, boolean hasWordBoundary) {
    /** Compiling a literal of repeated characters takes the square of its length. */
    private static final int MAX_LENGTH = 32 << 10;

    private static final int MAX_STEP_COUNT = 50_000_000;

    /** The characters that ICU skips when it looks for a word boundary, and Java does not. */
    private static final Pattern COMBINING_CHARACTER = Pattern.compile("[\\p{M}\\p{Cf}\\x{FF9E}\\x{FF9F}]");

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
                if (stepCount > MAX_STEP_COUNT) {
                    throw PatternMatching.createComplexityError();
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

    static RegularExpression compilePattern(String source, boolean ignoresCase) {
        if (source.length() > MAX_LENGTH) {
            throw PatternMatching.createComplexityError();
        }
        if (source.isEmpty() || source.contains("[[:<:]]") || source.contains("[[:>:]]")) {
            throw new SqlException(
                    ErrorCode.REGULAR_EXPRESSION_ARGUMENT,
                    "Illegal argument to a regular expression: "
                            + (source.isEmpty() ? "the pattern is empty" : "write a word boundary as \\b"));
        }
        return new RegularExpressionTranslator(source, ignoresCase).translatePattern();
    }

    boolean matches(String subject, EvaluationContext context) {
        context.recordWork(subject.length() / SqlLimits.BYTES_PER_WORK_UNIT);
        if (hasWordBoundary && COMBINING_CHARACTER.matcher(subject).find()) {
            throw SqlException.unsupported("a word boundary in text with combining or format characters");
        }
        try {
            return pattern.matcher(
                            new MeteredText(caseFolding == null ? subject : caseFolding.foldSubject(subject), context))
                    .useTransparentBounds(true)
                    .find();
        } catch (StackOverflowError e) {
            throw PatternMatching.createComplexityError();
        }
    }
}

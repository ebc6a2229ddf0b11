package io.quorate.language.function;

import io.quorate.language.expression.EvaluationContext;
import io.quorate.language.expression.ResultLimits;
import io.quorate.language.expression.ValueAccounting;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@code target}, which is not empty, in {@code text}. {@code String.indexOf} can take the product of their
 * lengths in one call, during which it can neither be killed nor stopped for a garbage collection.
 */
record SubstringSearch(String text, String target, EvaluationContext context) {
    private static final int CHARACTERS_PER_EVALUATION = 256;

    /** Returns the first index of {@code target} that is at least {@code fromIndex}, or -1. */
    int findNext(int fromIndex) {
        int index = text.indexOf(target.charAt(0), fromIndex);
        while (index >= 0 && !matchesAt(index)) {
            index = text.indexOf(target.charAt(0), index + 1);
        }
        return index;
    }

    /** Returns the last index of {@code target} that is at most {@code fromIndex}, or -1. */
    int findPrevious(int fromIndex) {
        int index = text.lastIndexOf(target.charAt(0), fromIndex);
        while (index >= 0 && !matchesAt(index)) {
            index = text.lastIndexOf(target.charAt(0), index - 1);
        }
        return index;
    }

    /** Returns {@code text} with every occurrence replaced, or null with a warning if that is too long. */
    @Nullable
    String replaceAll(String replacement) {
        long length = text.length();
        for (int index = findNext(0); index >= 0; index = findNext(index + target.length())) {
            length += replacement.length() - target.length();
        }
        if (!ResultLimits.checkResultLength(length, context)) {
            return null;
        }
        ValueAccounting.reserveForBuffer(length, context);
        StringBuilder result = new StringBuilder((int) length);
        int start = 0;
        for (int index = findNext(0); index >= 0; index = findNext(start)) {
            result.append(text, start, index).append(replacement);
            start = index + target.length();
        }
        return result.append(text, start, text.length()).toString();
    }

    private boolean matchesAt(int index) {
        context.recordEvaluations(1 + target.length() / CHARACTERS_PER_EVALUATION);
        return text.startsWith(target, index);
    }
}

package io.quorate.language.function;

import io.quorate.schema.Collation;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A LIKE pattern, which compares one character at a time under a collation. Immutable. */
public final class LikePattern {
    private static final int ANY_STRING = -1;
    private static final int ANY_CHARACTER = -2;
    private static final int STEPS_PER_CHECK = 4096;
    private static final int STEPS_PER_EVALUATION = 128;

    private final int[] elements;
    private final CharacterClasses classes;

    /** {@code escape} is a code point, or -1 for none. */
    public LikePattern(String pattern, int escape, Collation collation) {
        this(pattern, escape, CharacterClasses.of(collation, false));
    }

    LikePattern(String pattern, int escape, CharacterClasses classes) {
        IntStream.Builder parsed = IntStream.builder();
        PrimitiveIterator.OfInt codePoints = pattern.codePoints().iterator();
        while (codePoints.hasNext()) {
            int codePoint = codePoints.nextInt();
            if (codePoint == escape && codePoints.hasNext()) {
                parsed.add(codePoints.nextInt());
            } else {
                parsed.add(codePoint == '%' ? ANY_STRING : codePoint == '_' ? ANY_CHARACTER : codePoint);
            }
        }
        elements = parsed.build().toArray();
        this.classes = classes;
    }

    /** Returns the characters before the first wildcard. */
    public String getPrefix() {
        return new String(elements, 0, (int)
                Arrays.stream(elements).takeWhile(element -> element >= 0).count());
    }

    int getLength() {
        return elements.length;
    }

    /** Reports the progress of a long match to {@code evaluationRecorder}, which can stop it by throwing. */
    public boolean matches(String text, IntConsumer evaluationRecorder) {
        int elementIndex = 0;
        int textIndex = 0;
        int retryElementIndex = -1;
        int retryTextIndex = 0;
        for (int stepCount = 1; textIndex < text.length(); stepCount++) {
            if (stepCount % STEPS_PER_CHECK == 0) {
                evaluationRecorder.accept(STEPS_PER_CHECK / STEPS_PER_EVALUATION);
            }
            int codePoint = text.codePointAt(textIndex);
            if (elementIndex < elements.length && elements[elementIndex] == ANY_STRING) {
                retryElementIndex = ++elementIndex;
                retryTextIndex = textIndex;
            } else if (elementIndex < elements.length && matchesCharacter(elements[elementIndex], codePoint)) {
                elementIndex++;
                textIndex += Character.charCount(codePoint);
            } else if (retryElementIndex < 0 || retryElementIndex == elements.length) {
                return retryElementIndex >= 0;
            } else {
                retryTextIndex += Character.charCount(text.codePointAt(retryTextIndex));
                textIndex = retryTextIndex;
                elementIndex = retryElementIndex;
            }
        }
        while (elementIndex < elements.length && elements[elementIndex] == ANY_STRING) {
            elementIndex++;
        }
        return elementIndex == elements.length;
    }

    private boolean matchesCharacter(int element, int codePoint) {
        return element == codePoint
                || element == ANY_CHARACTER
                || classes.getCharacterClass(element) == classes.getCharacterClass(codePoint);
    }
}

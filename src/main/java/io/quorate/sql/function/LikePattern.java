package io.quorate.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.schema.Collation;
import io.quorate.schema.collation.CollationKeys;
import java.util.Arrays;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A LIKE pattern, which compares one character at a time under a collation. Immutable. */
public final class LikePattern {
    private static final int ANY_STRING = -1;
    private static final int ANY_CHARACTER = -2;
    private static final int ASCII_LIMIT = 0x80;

    private static final Map<Collation, int[]> ASCII_CLASSES = new ConcurrentHashMap<>();

    private final int[] elements;
    private final @Nullable CollationKeys keys;
    /** For each ASCII character, the lowest one that equals it in the collation. */
    private final int[] asciiClasses;

    /** {@code escape} is a code point, or -1 for none. */
    public LikePattern(String pattern, int escape, Collation collation) {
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
        keys = collation.isCaseInsensitive() ? CollationKeys.of(collation) : null;
        asciiClasses = ASCII_CLASSES.computeIfAbsent(collation, LikePattern::classifyAscii);
    }

    /** Returns the characters before the first wildcard. */
    public String getPrefix() {
        return new String(elements, 0, (int)
                Arrays.stream(elements).takeWhile(element -> element >= 0).count());
    }

    int getLength() {
        return elements.length;
    }

    public boolean matches(String text) {
        int elementIndex = 0;
        int textIndex = 0;
        int retryElementIndex = -1;
        int retryTextIndex = 0;
        while (textIndex < text.length()) {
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
        if (element == codePoint || element == ANY_CHARACTER) {
            return true;
        }
        return (element < ASCII_LIMIT && codePoint < ASCII_LIMIT)
                ? asciiClasses[element] == asciiClasses[codePoint]
                : keys != null && areEqual(keys, element, codePoint);
    }

    private static int[] classifyAscii(Collation collation) {
        CollationKeys keys = CollationKeys.of(collation);
        return IntStream.range(0, ASCII_LIMIT)
                .map(character -> IntStream.rangeClosed(0, character)
                        .filter(other -> areEqual(keys, other, character))
                        .findFirst()
                        .orElseThrow())
                .toArray();
    }

    private static boolean areEqual(CollationKeys keys, int first, int second) {
        return keys.compare(
                        Character.toString(first).getBytes(UTF_8),
                        Character.toString(second).getBytes(UTF_8))
                == 0;
    }
}

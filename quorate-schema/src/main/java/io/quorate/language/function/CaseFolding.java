package io.quorate.language.function;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Case folding for one case-insensitive regular expression. The pattern and its subjects are folded character by
 * character. MySQL also folds some characters to several, such as U+00DF to "ss"; where that could matter, the match
 * gets error 1235.
 */
final class CaseFolding {
    private static final int FIRST_EXPANDING_CHARACTER = 0xDF;
    private static final int DOTTED_CAPITAL_I = 0x130;
    private static final int DOTLESS_SMALL_I = 0x131;
    private static final int CASED_CODE_POINT_LIMIT = 0x20000;

    private static final int[] CHANGING_CODE_POINTS = IntStream.range(0, CASED_CODE_POINT_LIMIT)
            .filter(codePoint -> foldCodePoint(codePoint) != codePoint)
            .toArray();

    /** The folded characters that MySQL folds further, to several. */
    private static final Map<Integer, String> EXPANSIONS = IntStream.range(
                    FIRST_EXPANDING_CHARACTER, Character.MAX_VALUE)
            .filter(codePoint -> Character.isLowerCase(codePoint) || codePoint == DOTTED_CAPITAL_I)
            .filter(codePoint -> computeExpansion(codePoint).length() > 1)
            .boxed()
            .collect(Collectors.toUnmodifiableMap(codePoint -> codePoint, CaseFolding::computeExpansion));

    private final String literals;
    private final String expandedLiterals;
    private final int[] expandingLiterals;

    /** {@code literals} has the folded literal characters of the pattern, in order. */
    CaseFolding(String literals) {
        this.literals = literals;
        expandingLiterals = listExpandingCharacters(literals);
        expandedLiterals = expandText(literals, expandingLiterals);
    }

    static int foldCodePoint(int codePoint) {
        return switch (codePoint) {
            case DOTTED_CAPITAL_I, DOTLESS_SMALL_I -> codePoint;
            // Each of these pairs has one expansion and no single upper-case character.
            case 0x1FD3 -> 0x390;
            case 0x1FE3 -> 0x3B0;
            case 0xFB05 -> 0xFB06;
            default -> Character.toLowerCase(Character.toUpperCase(codePoint));
        };
    }

    /** Returns the folded forms of the code points from {@code first} to {@code last} that lie outside that range. */
    static BitSet foldRange(int first, int last) {
        BitSet folded = new BitSet();
        Arrays.stream(CHANGING_CODE_POINTS)
                .filter(codePoint -> codePoint >= first && codePoint <= last)
                .map(CaseFolding::foldCodePoint)
                .filter(codePoint -> codePoint < first || codePoint > last)
                .forEach(folded::set);
        return folded;
    }

    String foldSubject(String subject) {
        StringBuilder builder = new StringBuilder(subject.length());
        subject.codePoints().map(CaseFolding::foldCodePoint).forEach(builder::appendCodePoint);
        String folded = builder.toString();
        int[] expanding = listExpandingCharacters(folded);
        checkExpansions(expanding, literals, expandedLiterals);
        if (expandingLiterals.length > 0) {
            checkExpansions(expandingLiterals, folded, expandText(folded, expanding));
        }
        return folded;
    }

    /** Throws if the expansion of one of {@code characters} occurs in {@code text} other than as that character. */
    private static void checkExpansions(int[] characters, String text, String expandedText) {
        for (int character : characters) {
            String expansion = requireNonNull(EXPANSIONS.get(character));
            if (countOccurrences(expandedText, expansion) > countOccurrences(text, Character.toString(character))) {
                throw SqlException.unsupported(
                        "a case-insensitive regular expression that compares one character with several, such as "
                                + expansion + "; use a binary collation");
            }
        }
    }

    private static int countOccurrences(String text, String part) {
        int count = 0;
        for (int index = text.indexOf(part); index >= 0; index = text.indexOf(part, index + 1)) {
            count++;
        }
        return count;
    }

    private static int[] listExpandingCharacters(String text) {
        return text.chars()
                .filter(character -> character >= FIRST_EXPANDING_CHARACTER && EXPANSIONS.containsKey(character))
                .distinct()
                .toArray();
    }

    private static String expandText(String text, int[] expandingCharacters) {
        String expanded = text;
        for (int character : expandingCharacters) {
            expanded = expanded.replace(Character.toString(character), EXPANSIONS.get(character));
        }
        return expanded;
    }

    private static String computeExpansion(int codePoint) {
        return Character.toString(codePoint).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    }
}

package io.quorate.sql.function;

import io.quorate.schema.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** MySQL's regular expressions fold some characters to several, such as U+00DF to "ss", and Java's do not. */
final class CaseFolding {
    private static final char FIRST_EXPANDING_CHARACTER = 0xDF;

    private CaseFolding() {}

    /** Throws error 1235 if such a character could decide whether {@code pattern} matches {@code subject}. */
    static void checkSupported(Pattern pattern, String subject) {
        if ((pattern.flags() & Pattern.CASE_INSENSITIVE) != 0) {
            checkExpansions(pattern.pattern(), subject);
            checkExpansions(subject, pattern.pattern());
        }
    }

    private static void checkExpansions(String text, String other) {
        List<String> expansions = text.chars()
                .filter(character -> character >= FIRST_EXPANDING_CHARACTER)
                .distinct()
                .mapToObj(character ->
                        Character.toString(Character.toLowerCase(character)).toUpperCase(Locale.ROOT))
                .filter(upperCase -> upperCase.length() > 1)
                .map(upperCase -> upperCase.toLowerCase(Locale.ROOT))
                .toList();
        if (!expansions.isEmpty() && expansions.stream().anyMatch(other.toLowerCase(Locale.ROOT)::contains)) {
            throw SqlException.unsupported(
                    "a case-insensitive regular expression that compares one character with several, such as "
                            + expansions.getFirst() + "; use a binary collation");
        }
    }
}

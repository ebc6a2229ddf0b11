package io.quorate.language.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.schema.SqlQuoting;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The form of a statement without any literal or comment, which statements that differ only in their values share.
 *
 * @param id 16 hexadecimal digits, computed from the whole normalized text
 * @param text one line, whose middle is omitted if it is long
 */
public record StatementDigest(String id, String text) {
    private static final int ID_BYTES = 8;
    private static final int MAX_TEXT_LENGTH = 1000;
    private static final String VALUE = "?";
    private static final String VALUE_LIST = "(...)";

    /** Throws {@code SqlException} if {@code statement} has an invalid token. */
    public static StatementDigest of(StatementText statement) {
        List<String> words = new ArrayList<>();
        Lexer lexer = new Lexer(statement.bytes(), 0, statement.bytes().length, statement.mode());
        while (lexer.readToken() != TokenType.END) {
            String word = normalizeToken(lexer, words.isEmpty() ? "" : words.getLast());
            if (word.equals(VALUE)) {
                removeSign(words);
            }
            words.add(word);
            if (word.equals(")")) {
                collapseList(words);
            }
        }
        String text = joinWords(words);
        return new StatementDigest(
                computeId(text),
                text.length() <= MAX_TEXT_LENGTH
                        ? text
                        : text.substring(0, MAX_TEXT_LENGTH / 2) + " ... "
                                + text.substring(text.length() - MAX_TEXT_LENGTH / 2));
    }

    private static String normalizeToken(Lexer lexer, String previous) {
        return switch (lexer.getType()) {
            case NUMBER, STRING, TYPED_LITERAL, PARAMETER -> VALUE;
            case QUOTED_IDENTIFIER ->
                SqlQuoting.quoteIdentifier(lexer.getValue().toString());
            case WORD, FUNCTION_KEYWORD -> {
                String keyword = lexer.getText().toUpperCase(Locale.ROOT);
                boolean isValue = (keyword.equals("NULL") || keyword.equals("TRUE") || keyword.equals("FALSE"))
                        && !previous.equals("IS")
                        && !previous.equals("NOT");
                yield isValue ? VALUE : ReservedWords.isReserved(keyword) ? keyword : lexer.getText();
            }
            case NAME_PART, VARIABLE, SYMBOL, END -> lexer.getText();
        };
    }

    /** Removes a minus sign that follows an operator, an opening parenthesis or a comma. */
    private static void removeSign(List<String> words) {
        if (words.size() >= 2 && words.getLast().equals("-")) {
            String before = words.get(words.size() - 2);
            if ("(,=<>".indexOf(before.charAt(before.length() - 1)) >= 0) {
                words.removeLast();
            }
        }
    }

    /** Replaces the list that has just ended if it has only values, and drops it if it follows another such list. */
    private static void collapseList(List<String> words) {
        int start = words.size() - 2;
        while (start >= 0
                && (words.get(start).equals(VALUE)
                        || words.get(start).equals(VALUE_LIST)
                        || words.get(start).equals(","))) {
            start--;
        }
        if (start < 0 || start == words.size() - 2 || !words.get(start).equals("(")) {
            return;
        }
        boolean repeatsList = start >= 2
                && words.get(start - 1).equals(",")
                && words.get(start - 2).equals(VALUE_LIST);
        words.subList(repeatsList ? start - 1 : start, words.size()).clear();
        if (!repeatsList) {
            words.add(VALUE_LIST);
        }
    }

    private static String joinWords(List<String> words) {
        StringBuilder text = new StringBuilder();
        String previous = "(";
        for (String word : words) {
            boolean isAttached = previous.equals("(")
                    || previous.equals(".")
                    || word.equals(")")
                    || word.equals(",")
                    || word.equals(".");
            text.append(isAttached ? "" : " ").append(word);
            previous = word;
        }
        return replaceControlCharacters(text.toString());
    }

    /** Returns {@code text} with spaces for the characters that could end a line of the log. */
    public static String replaceControlCharacters(String text) {
        return text.chars().anyMatch(Character::isISOControl) ? text.replaceAll("\\p{Cc}", " ") : text;
    }

    private static String computeId(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)), 0, ID_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks algorithm=SHA-256", e);
        }
    }
}

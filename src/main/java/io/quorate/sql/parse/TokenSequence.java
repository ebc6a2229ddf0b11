package io.quorate.sql.parse;

import io.quorate.sql.syntax.Node;
import java.util.List;
import java.util.Set;

/** The tokens that Druid parses, and the rules for their neighbors that MySQL enforces and Druid does not. */
record TokenSequence(List<Token> tokens) {
    static final Set<String> NILADIC_FUNCTIONS = ReservedWords.splitWords("""
            CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER LOCALTIME LOCALTIMESTAMP UTC_DATE UTC_TIME
            UTC_TIMESTAMP""");
    static final Set<String> INTERVAL_UNITS =
            ReservedWords.splitWords("MICROSECOND SECOND MINUTE HOUR DAY WEEK MONTH QUARTER YEAR");

    /** Returns the keyword or symbol at {@code index}, and otherwise an empty string. */
    String getText(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index).text() : "";
    }

    boolean isAnyOf(int index, String... texts) {
        return List.of(texts).contains(getText(index));
    }

    /** Returns whether the token is a literal, a parameter or a variable. */
    boolean isValue(int index) {
        return index >= 0 && index < tokens.size() && tokens.get(index).value() instanceof Node;
    }

    boolean isIdentifier(int index) {
        return index >= 0 && index < tokens.size() && TokenCursor.isIdentifier(tokens.get(index));
    }

    boolean endsOperand(int index) {
        return isValue(index)
                || isIdentifier(index)
                || isAnyOf(index, ")", "NULL", "TRUE", "FALSE")
                || NILADIC_FUNCTIONS.contains(getText(index))
                || INTERVAL_UNITS.stream().anyMatch(getText(index)::endsWith);
    }

    boolean hasValidNeighbors(int index) {
        return switch (getText(index)) {
            case "SELECT" ->
                index == 0
                        || isAnyOf(index - 1, "(", "UNION")
                        || isAnyOf(index - 2, "UNION")
                        || isAnyOf(0, "INSERT", "REPLACE");
            case "FROM" ->
                isAnyOf(index - 1, "*")
                        ? !isValue(index - 2)
                        : endsOperand(index - 1)
                                || isAnyOf(
                                        index - 1, "DELETE", "IGNORE", "LOW_PRIORITY", "LEADING", "TRAILING", "BOTH");
            case "DELETE" -> index == 0 && tokens.stream().anyMatch(token -> token.hasText("FROM"));
            case "AS" ->
                isValue(index + 1)
                        || isIdentifier(index + 1)
                        || isAnyOf(
                                index + 1, "BINARY", "CHAR", "DEC", "DECIMAL", "DOUBLE", "FLOAT", "REAL", "UNSIGNED");
            case "CHAR", "DEC", "DECIMAL", "DOUBLE", "FLOAT", "REAL" ->
                isAnyOf(index + 1, "(", ")") || isAnyOf(index - 1, "AS") || isAnyOf(index + 1, "CHARACTER");
            case "ORDER" -> isAnyOf(index - 1, ")") || !(isAnyOf(index - 2, "LIMIT") || isAnyOf(index - 4, "LIMIT"));
            case "IN" -> isAnyOf(index + 1, "(") || tokens.stream().anyMatch(token -> token.hasText("POSITION"));
            case ">" -> !isAnyOf(index + 1, ">");
            case "," -> !isAnyOf(index + 1, ")", ",");
            case ")" -> !isAnyOf(index + 1, "(") || isAnyOf(index + 2, "SELECT");
            default -> true;
        };
    }
}

package io.quorate.sql.parse;

import org.jspecify.annotations.Nullable;

/**
 * A token and its byte range in the statement.
 *
 * @param text a word in upper case, or a symbol; otherwise empty
 * @param value a {@code String} for an identifier or word, and a {@code Node} for a literal, parameter or variable
 */
public record Token(
        TokenType type,
        int start,
        int end,
        String text,
        @Nullable Object value) {
    public boolean hasText(String expected) {
        return text.equals(expected);
    }

    /** Returns the change in parenthesis depth that this token causes. */
    public int getDepthChange() {
        return hasText("(") ? 1 : hasText(")") ? -1 : 0;
    }
}

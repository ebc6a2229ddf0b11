package io.quorate.language.parse;

import io.quorate.language.syntax.Node;
import io.quorate.schema.value.Text;
import java.math.BigInteger;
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

    /** Returns whether this is a quoted string without a character set introducer. */
    public boolean isPlainString() {
        return type == TokenType.STRING && value instanceof Node.Literal literal && literal.value() instanceof Text;
    }

    /** Returns whether this is an integer literal of at most 64 bits. */
    public boolean isInteger() {
        return value instanceof Node.Literal literal
                && (literal.value() instanceof Long || literal.value() instanceof BigInteger);
    }
}

package io.quorate.language.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The text of a statement without comments: the key of the statement cache. */
public record StatementText(byte[] bytes, LexicalMode mode) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StatementText text && Arrays.equals(bytes, text.bytes) && mode.equals(text.mode);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return new String(bytes, UTF_8);
    }
}

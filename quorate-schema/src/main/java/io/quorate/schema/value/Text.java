package io.quorate.schema.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.SqlException;
import io.quorate.schema.collation.Utf8;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A character string as UTF-8 bytes, which must not be modified. Equality is bytewise, not by collation. */
public record Text(byte[] bytes) {
    public static final Text EMPTY = new Text(new byte[0]);
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    public static Text of(String value) {
        return new Text(value.getBytes(UTF_8));
    }

    public boolean isAscii() {
        return Utf8.isAscii(bytes, 0, bytes.length);
    }

    /** Like {@link #toString}, but throws error 1235 instead of replacing bytes, which only a literal or a parameter can need. */
    public String decodeValidString(String usage) {
        String string = toString();
        if (string.indexOf(REPLACEMENT_CHARACTER) >= 0 && !equals(of(string))) {
            throw SqlException.unsupported("a string that is not valid UTF-8 as " + usage);
        }
        return string;
    }

    public int countCharacters() {
        int count = 0;
        for (byte value : bytes) {
            count += (value & 0xC0) == 0x80 ? 0 : 1;
        }
        return count;
    }

    public Text stripTrailingSpaces() {
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == ' ') {
            length--;
        }
        return length == bytes.length ? this : new Text(Arrays.copyOf(bytes, length));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Text text && Arrays.equals(bytes, text.bytes);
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

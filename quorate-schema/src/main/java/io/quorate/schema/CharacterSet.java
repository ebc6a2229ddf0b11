package io.quorate.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.value.Text;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** A character repertoire. Text in every character set is held as UTF-8. */
public enum CharacterSet {
    UTF8MB4(4),
    UTF8MB3(3),
    LATIN1(1),
    ASCII(1),
    BINARY(1);

    /** MySQL's latin1 by byte value: windows-1252, with its five undefined bytes mapped to control characters. */
    private static final String LATIN1_CHARACTERS = listLatin1Characters();

    private final int maxBytesPerCharacter;

    CharacterSet(int maxBytesPerCharacter) {
        this.maxBytesPerCharacter = maxBytesPerCharacter;
    }

    public static Optional<CharacterSet> findByName(String name) {
        String canonicalName = name.equalsIgnoreCase("utf8") ? "utf8mb3" : name;
        return Arrays.stream(values())
                .filter(value -> value.name().equalsIgnoreCase(canonicalName))
                .findFirst();
    }

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getMaxBytesPerCharacter() {
        return maxBytesPerCharacter;
    }

    public Collation getDefaultCollation() {
        return switch (this) {
            case UTF8MB4 -> Collation.UTF8MB4_0900_AI_CI;
            case UTF8MB3 -> Collation.UTF8MB3_GENERAL_CI;
            case LATIN1 -> Collation.LATIN1_SWEDISH_CI;
            case ASCII -> Collation.ASCII_GENERAL_CI;
            case BINARY -> Collation.BINARY;
        };
    }

    /** Returns the collation that the BINARY attribute of a text type selects. */
    public Collation getBinaryCollation() {
        return Collation.findByName(getSqlName() + "_bin").orElse(Collation.BINARY);
    }

    /** Throws error 1253 unless {@code collation} belongs to this character set. */
    public void checkCollation(Collation collation) {
        if (collation.getCharacterSet() != this) {
            throw new SqlException(
                    ErrorCode.COLLATION_CHARACTER_SET_MISMATCH,
                    "COLLATION '%s' is not valid for CHARACTER SET '%s'"
                            .formatted(collation.getSqlName(), getSqlName()));
        }
    }

    public boolean containsCodePoint(int codePoint) {
        return switch (this) {
            case UTF8MB4, BINARY -> true;
            case UTF8MB3 -> codePoint <= 0xFFFF;
            case LATIN1 -> codePoint < 0x80 || getLatin1Byte(codePoint) >= 0;
            case ASCII -> codePoint < 0x80;
        };
    }

    /** Returns whether every character of {@code other} is in this character set. */
    public boolean containsAll(CharacterSet other) {
        return this == other || this == UTF8MB4 || other == ASCII || (this == UTF8MB3 && other == LATIN1);
    }

    /** Returns {@code text} in this character set's own encoding, with '?' for each character outside it. */
    public byte[] encodeText(Text text) {
        if (this == UTF8MB4 || this == BINARY || text.isAscii()) {
            return text.bytes();
        }
        StringBuilder encoded = new StringBuilder();
        text.toString()
                .codePoints()
                .map(codePoint -> containsCodePoint(codePoint) ? codePoint : '?')
                .map(codePoint -> this == LATIN1 ? getLatin1Byte(codePoint) : codePoint)
                .forEach(encoded::appendCodePoint);
        return encoded.toString().getBytes(this == UTF8MB3 ? UTF_8 : ISO_8859_1);
    }

    /** Returns the text that {@code bytes} encode in this character set, without validating it. */
    public Text decodeText(byte[] bytes) {
        if (this != LATIN1) {
            return new Text(bytes);
        }
        StringBuilder decoded = new StringBuilder(bytes.length);
        for (byte value : bytes) {
            decoded.append(LATIN1_CHARACTERS.charAt(value & 0xFF));
        }
        return Text.of(decoded.toString());
    }

    /** Returns the latin1 byte value of {@code codePoint}, or -1. */
    public static int getLatin1Byte(int codePoint) {
        return LATIN1_CHARACTERS.indexOf(codePoint);
    }

    private static String listLatin1Characters() {
        Charset charset = Charset.forName("windows-1252");
        StringBuilder characters = new StringBuilder();
        for (int value = 0; value < 256; value++) {
            char character = new String(new byte[] {(byte) value}, charset).charAt(0);
            characters.append(character == 0xFFFD ? (char) value : character);
        }
        return characters.toString();
    }
}

package io.quorate.schema;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The supported collations, with MySQL's ids. {@code CollationKeys} implements their order. */
public enum Collation {
    UTF8MB4_0900_AI_CI(255, CharacterSet.UTF8MB4),
    UTF8MB4_0900_BIN(309, CharacterSet.UTF8MB4),
    UTF8MB4_GENERAL_CI(45, CharacterSet.UTF8MB4),
    UTF8MB4_UNICODE_CI(224, CharacterSet.UTF8MB4),
    UTF8MB4_UNICODE_520_CI(246, CharacterSet.UTF8MB4),
    UTF8MB4_BIN(46, CharacterSet.UTF8MB4),
    UTF8MB3_GENERAL_CI(33, CharacterSet.UTF8MB3),
    UTF8MB3_UNICODE_CI(192, CharacterSet.UTF8MB3),
    UTF8MB3_BIN(83, CharacterSet.UTF8MB3),
    LATIN1_SWEDISH_CI(8, CharacterSet.LATIN1),
    LATIN1_BIN(47, CharacterSet.LATIN1),
    ASCII_GENERAL_CI(11, CharacterSet.ASCII),
    ASCII_BIN(65, CharacterSet.ASCII),
    BINARY(63, CharacterSet.BINARY);

    public static final Collation DEFAULT = UTF8MB4_0900_AI_CI;

    private final int id;
    private final CharacterSet characterSet;

    Collation(int id, CharacterSet characterSet) {
        this.id = id;
        this.characterSet = characterSet;
    }

    public static Optional<Collation> findByName(String name) {
        String canonicalName = name.toUpperCase(Locale.ROOT).replace("UTF8_", "UTF8MB3_");
        return Arrays.stream(values())
                .filter(value -> value.name().equals(canonicalName))
                .findFirst();
    }

    public static Optional<Collation> findById(int id) {
        return Arrays.stream(values()).filter(value -> value.id == id).findFirst();
    }

    public int getId() {
        return id;
    }

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public CharacterSet getCharacterSet() {
        return characterSet;
    }

    /** Returns whether strings compare as if the shorter one were padded with spaces. */
    public boolean isPadSpace() {
        return this != UTF8MB4_0900_AI_CI && this != UTF8MB4_0900_BIN && this != BINARY;
    }

    /** Returns whether this is the default collation of its character set. */
    public boolean isDefault() {
        return this == characterSet.getDefaultCollation();
    }

    /** Returns whether the weights are those of the Unicode Collation Algorithm. */
    public boolean usesUnicodeAlgorithm() {
        return this == UTF8MB4_0900_AI_CI
                || this == UTF8MB4_UNICODE_CI
                || this == UTF8MB4_UNICODE_520_CI
                || this == UTF8MB3_UNICODE_CI;
    }

    public boolean isCaseInsensitive() {
        return name().endsWith("_CI");
    }
}

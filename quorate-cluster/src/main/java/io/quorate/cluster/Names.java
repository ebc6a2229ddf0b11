package io.quorate.cluster;

import java.util.Locale;
import java.util.regex.Pattern;

/** The syntax of the identifiers that operators choose. They appear in file names, certificates and commands. */
public final class Names {
    private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

    private Names() {}

    /** Returns {@code name}, or throws IllegalArgumentException if it is malformed. */
    public static String validateName(String name) {
        if (!SYNTAX.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "'" + name
                            + "' is not a name, expected 1 to 63 letters, digits, '-', '_' or '.', starting with a letter or digit");
        }
        return name;
    }

    /** Returns the spelling of {@code constant} in files, JSON and command output. */
    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

package io.quorate.schema;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names that CHECK constraints and foreign keys derive from their table's: a prefix and a number. */
public final class ConstraintNames {
    private ConstraintNames() {}

    /** Returns the highest number that follows {@code prefix} in {@code names}, or 0. */
    public static long findLastNumber(String prefix, Stream<String> names) {
        return names.filter(name -> name.matches(Pattern.quote(prefix) + "\\d{1,9}"))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .max()
                .orElse(0);
    }

    static String replacePrefix(String name, String oldPrefix, String newPrefix) {
        return name.startsWith(oldPrefix) && name.length() > oldPrefix.length()
                ? newPrefix + name.substring(oldPrefix.length())
                : name;
    }
}

package io.quorate.language.runtime;

/** The supported flags of {@code sql_mode}, in the order in which MySQL prints them. */
public enum SqlMode {
    ANSI_QUOTES,
    IGNORE_SPACE,
    ONLY_FULL_GROUP_BY,
    NO_AUTO_VALUE_ON_ZERO,
    NO_BACKSLASH_ESCAPES,
    STRICT_TRANS_TABLES,
    STRICT_ALL_TABLES,
    NO_ZERO_IN_DATE,
    NO_ZERO_DATE,
    ERROR_FOR_DIVISION_BY_ZERO,
    TRADITIONAL,
    NO_ENGINE_SUBSTITUTION
}

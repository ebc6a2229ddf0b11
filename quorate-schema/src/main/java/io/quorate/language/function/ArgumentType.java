package io.quorate.language.function;

/** The conversion that a function applies to an argument. */
enum ArgumentType {
    /** A string that takes part in choosing the function's collation. */
    STRING,
    /** A string in the encoding of its own character set. */
    BYTES,
    INTEGER,
    DECIMAL,
    DOUBLE,
    DATETIME,
    TIME
}

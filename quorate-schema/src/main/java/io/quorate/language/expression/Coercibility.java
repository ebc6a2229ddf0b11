package io.quorate.language.expression;

/** MySQL's precedence of an operand's collation, strongest first. */
public enum Coercibility {
    EXPLICIT,
    /** The concatenation of columns with conflicting collations, which cannot be compared. */
    NONE,
    IMPLICIT,
    /** A user variable with the connection's collation. It acts as {@link #IMPLICIT}, but loses a conflict without an error. */
    VARIABLE,
    SYSCONST,
    COERCIBLE,
    /** A hexadecimal literal, which is as strong as {@link #COERCIBLE} and is also a number. */
    HEXADECIMAL,
    NUMERIC,
    /** The NULL literal. */
    IGNORABLE
}

package io.quorate.language.parse;

/** The lexical class of a token. */
public enum TokenType {
    /** A keyword or an unquoted identifier. */
    WORD,
    /** A word next to the period of a qualified name, which is an identifier even if it is reserved. */
    NAME_PART,
    /** A word that is a keyword because a parenthesis follows it. */
    FUNCTION_KEYWORD,
    QUOTED_IDENTIFIER,
    NUMBER,
    /** A string in the connection's collation, or a byte string that cannot be read as a number. */
    STRING,
    /** A string with a character set introducer, or a hexadecimal or bit literal of at most 8 bytes. */
    TYPED_LITERAL,
    PARAMETER,
    VARIABLE,
    SYMBOL,
    END
}

package io.quorate.language.parse;

/** The parts of {@code sql_mode} that change how text is split into tokens. */
public record LexicalMode(boolean noBackslashEscapes, boolean ansiQuotes, boolean ignoreSpace) {
    public static final LexicalMode DEFAULT = new LexicalMode(false, false, false);
}

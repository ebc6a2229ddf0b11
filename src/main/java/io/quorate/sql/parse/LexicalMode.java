package io.quorate.sql.parse;

/** The parts of {@code sql_mode} that change how text is split into tokens. */
public record LexicalMode(boolean noBackslashEscapes, boolean ansiQuotes) {}

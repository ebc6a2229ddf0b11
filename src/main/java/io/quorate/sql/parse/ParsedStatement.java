package io.quorate.sql.parse;

import io.quorate.sql.syntax.Statement;

/** A syntax tree, the numbers of its tokens and placeholders, and whether it contains the {@code :=} operator. */
public record ParsedStatement(Statement statement, int tokenCount, int parameterCount, boolean assignsVariables) {}

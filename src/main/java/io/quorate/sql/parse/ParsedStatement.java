package io.quorate.sql.parse;

import io.quorate.sql.syntax.Statement;

/** A syntax tree, the number of its placeholders, and whether it contains the {@code :=} operator. */
public record ParsedStatement(Statement statement, int parameterCount, boolean assignsVariables) {}

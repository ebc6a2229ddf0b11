package io.quorate.sql.parse;

import io.quorate.sql.syntax.Statement;

/** A syntax tree and the number of its placeholders. */
public record ParsedStatement(Statement statement, int parameterCount) {}

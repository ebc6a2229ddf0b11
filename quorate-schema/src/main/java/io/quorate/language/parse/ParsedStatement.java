package io.quorate.language.parse;

import io.quorate.language.syntax.Statement;
import java.util.Set;

/** A syntax tree, the numbers of its tokens and placeholders, and the user variables that it assigns with {@code :=}. */
public record ParsedStatement(Statement statement, int tokenCount, int parameterCount, Set<String> assignedVariables) {}

package io.quorate.language.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A text statement as the equivalent prepared statement and its arguments.
 *
 * @param additionalRows the rows of an INSERT after the first, if all of them consist of literals
 */
public record NormalizedStatement(
        StatementText text, @Nullable Object[] parameters, List<@Nullable Object[]> additionalRows) {}

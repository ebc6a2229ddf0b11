package io.quorate.sql.session;

import io.quorate.sql.api.PreparedStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its arguments. {@code source} is null unless the statement is a prepared one. */
record Invocation(
        CachedStatement statement,
        @Nullable Object[] parameters,
        List<@Nullable Object[]> additionalRows,
        PreparedStatement.@Nullable Source source) {}

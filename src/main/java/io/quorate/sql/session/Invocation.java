package io.quorate.sql.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its arguments. */
record Invocation(CachedStatement statement, @Nullable Object[] parameters, List<@Nullable Object[]> additionalRows) {}

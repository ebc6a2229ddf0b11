package io.quorate.sql.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result set in memory. */
public record RowSet(List<ResultColumn> columns, List<@Nullable Object[]> rows) {}

package io.quorate.migration.shadow;

import io.quorate.schema.ErrorCode;

/**
 * A source row that does not fit the target layout.
 *
 * @param row the values of the row's primary key
 * @param message names the column or index, and the value
 */
public record Conflict(ErrorCode code, String row, String message) {}

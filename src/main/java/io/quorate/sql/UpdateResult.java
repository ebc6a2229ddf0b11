package io.quorate.sql;

/** The result of a statement without a result set; {@code info} is MySQL's summary text, or empty. */
public record UpdateResult(long affectedRows, long insertId, String info) {
    public static final UpdateResult EMPTY = new UpdateResult(0, 0, "");
}

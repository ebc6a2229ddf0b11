package io.quorate.schema;

/** The value of a column that an INSERT omits. */
public sealed interface ColumnDefault {
    /** NULL for a nullable column; otherwise the INSERT must supply a value. */
    record None() implements ColumnDefault {}

    /** The INSERT must supply a value even if the column is nullable: the result of ALTER COLUMN ... DROP DEFAULT. */
    record Dropped() implements ColumnDefault {}

    /** A value in the representation of the column's type. */
    record Constant(Object value) implements ColumnDefault {}

    /** The start time of the statement, truncated to the column's scale. */
    record CurrentTimestamp() implements ColumnDefault {}

    /** The next value of the table's counter. */
    record AutoIncrement() implements ColumnDefault {}
}

package io.quorate.language.runtime;

/** The resource limits of the SQL engine. docs/reference/limits.md lists them with their errors. */
public final class SqlLimits {
    /** The limits on what one statement allocates at once are lower in proportion on a heap below 1 GiB. */
    private static final double HEAP_FACTOR = Math.min(1, Runtime.getRuntime().maxMemory() / (double) (1 << 30));

    public static final int MAX_TOKEN_COUNT = (int) (500_000 * HEAP_FACTOR);
    public static final int MAX_LITERAL_COUNT = (int) (2_000_000 * HEAP_FACTOR);
    public static final int MAX_PARAMETER_COUNT = 65_535;

    /** The tables of one FROM clause, as in MySQL. */
    public static final int MAX_JOIN_TABLE_COUNT = 61;

    /** The tables of a query and of all queries that enclose it, each of which adds to the depth of the stack. */
    public static final int MAX_NESTED_TABLE_COUNT = 128;

    public static final int MAX_ROW_BYTES = 16 << 20;
    public static final int MAX_STRING_BYTES = MAX_ROW_BYTES;

    /** The log entry of one transaction. */
    public static final int MAX_COMMIT_BYTES = (int) ((64 << 20) * HEAP_FACTOR);

    /** The locks, row images and undo records of one transaction. */
    public static final long MAX_TRANSACTION_MEMORY_BYTES = 256L << 20;

    /** The literals, syntax tree, plan, computed values and rows of one running statement. */
    public static final long MAX_STATEMENT_MEMORY_BYTES = 256L << 20;

    /** The user variables of one session. */
    public static final int MAX_USER_VARIABLE_BYTES = 4 << 20;

    /** The savepoints of one transaction. */
    public static final int MAX_SAVEPOINT_BYTES = 4 << 20;

    /** The syntax trees and plans of the distinct statements that the sessions of a node have prepared. */
    public static final long MAX_PREPARED_STATEMENT_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The amount of data whose processing counts as much as one scanned row. */
    public static final int BYTES_PER_WORK_UNIT = 512;

    /** The long statements that may wait for a processor before further ones are refused. */
    public static final int MAX_QUEUED_STATEMENTS = 512;

    private SqlLimits() {}
}

package io.quorate.language.syntax;

/** One occurrence of a table's name in a statement, and how the statement accesses that table. */
public record TableReference(TableSource.Named source, Mode mode, Statement.LockWait lockWait) {
    /** The locks that a statement takes on the rows of a table. */
    public enum Mode {
        SNAPSHOT,
        /** A table that an UPDATE or INSERT ... SELECT reads: shared locks at REPEATABLE READ, and otherwise a snapshot. */
        WRITE_SOURCE,
        /** A table that SET or DO reads: shared locks if the session can take any, and otherwise a snapshot. */
        EXPRESSION_SOURCE,
        SHARED,
        /** A table in the join of an UPDATE or DELETE: shared locks, unless the planner finds that it is a target. */
        POSSIBLE_TARGET,
        /** FOR UPDATE, or the target of a write. */
        EXCLUSIVE;

        public boolean mayReadSnapshot() {
            return this == SNAPSHOT || this == WRITE_SOURCE;
        }
    }
}

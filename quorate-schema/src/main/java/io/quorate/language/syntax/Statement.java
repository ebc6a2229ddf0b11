package io.quorate.language.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement before name resolution. */
public sealed interface Statement {
    /** A statement that has a plan. */
    sealed interface DataStatement extends Statement {}

    record Select(
            boolean distinct,
            List<SelectItem> items,
            @Nullable TableSource from,
            Selection selection,
            List<Node> groupBy,
            @Nullable Node having,
            @Nullable Locking locking)
            implements DataStatement {
        public Select withSelection(Selection newSelection) {
            return new Select(distinct, items, from, newSelection, groupBy, having, locking);
        }

        public Select withLocking(Locking newLocking) {
            return new Select(distinct, items, from, selection, groupBy, having, newLocking);
        }
    }

    /**
     * INSERT or REPLACE.
     *
     * @param columns empty for all columns
     * @param query the source of the rows if {@code rows} is empty
     * @param rowAlias the name by which {@code onDuplicate} refers to the new row
     */
    record Insert(
            TableSource.Named table,
            List<Node.ColumnName> columns,
            List<List<Node>> rows,
            @Nullable Select query,
            boolean ignore,
            boolean replace,
            @Nullable String rowAlias,
            List<Assignment> onDuplicate)
            implements DataStatement {}

    record Update(TableSource.Named table, List<Assignment> assignments, Selection selection, boolean ignore)
            implements DataStatement {}

    /** {@code target} is the name before FROM in {@code DELETE target FROM table}, which must denote {@code table}. */
    record Delete(TableSource.Named table, TableSource.@Nullable Named target, Selection selection, boolean ignore)
            implements DataStatement {}

    /** An UPDATE of a join, whose targets are the tables of the assigned columns. */
    record JoinUpdate(
            TableSource from,
            List<Assignment> assignments,
            @Nullable Node where,
            boolean ignore) implements DataStatement {}

    /** A DELETE of a join; each of {@code targets} is the name or the alias of one of its tables. */
    record JoinDelete(
            TableSource from,
            List<TableSource.Named> targets,
            @Nullable Node where,
            boolean ignore) implements DataStatement {}

    /** {@code isTree} stands for FORMAT=TREE. */
    record Explain(DataStatement statement, boolean isTree) implements Statement {}

    /** BEGIN or START TRANSACTION; {@code readOnly} is null if no access mode is given. */
    record Begin(@Nullable Boolean readOnly, boolean consistentSnapshot) implements Statement {}

    /** COMMIT or ROLLBACK. */
    record EndTransaction(boolean commit) implements Statement {}

    record Savepoint(String name) implements Statement {}

    record RollbackToSavepoint(String name) implements Statement {}

    record ReleaseSavepoint(String name) implements Statement {}

    /** SET TRANSACTION without a scope, which affects only the next transaction. */
    record SetNextTransaction(
            @Nullable String isolation, @Nullable Boolean readOnly) implements Statement {}

    /** SET; each target is a user or system variable. */
    record SetVariables(List<Assignment> assignments) implements Statement {}

    record Do(List<Node> expressions) implements Statement {}

    record Use(String database) implements Statement {}

    record Kill(Node connectionId, boolean queryOnly) implements Statement {}

    /** {@code local} tells whether every read lock is READ LOCAL. */
    record LockTables(List<TableSource.Named> readTables, List<TableSource.Named> writeTables, boolean local)
            implements Statement {}

    record UnlockTables() implements Statement {}

    /** {@code local} is true for FLUSH LOCAL, which mysqldump uses. */
    record FlushTables(boolean readLock, boolean local) implements Statement {}

    record ShowWarnings(boolean errorsOnly) implements Statement {}

    /** SHOW or DESCRIBE; {@code text} excludes the WHERE clause. */
    record Show(String text, @Nullable Node where) implements Statement {}

    record Ddl(String text) implements Statement {}

    /** An output expression; {@code name} is its alias if {@code aliased}, and otherwise derived from its text. */
    record SelectItem(Node expression, String name, boolean aliased) {}

    record OrderItem(Node expression, boolean descending) {}

    record Assignment(Node target, Node value) {}

    /** The WHERE, ORDER BY and LIMIT clauses. */
    record Selection(
            @Nullable Node where,
            List<OrderItem> orderBy,
            @Nullable Node limit,
            @Nullable Node offset) {
        public static Selection of(@Nullable Node where) {
            return new Selection(where, List.of(), null, null);
        }
    }

    /** FOR UPDATE or FOR SHARE, of the tables with {@code aliases}, or of all tables of its query if that is empty. */
    record Locking(boolean exclusive, LockWait lockWait, List<String> aliases) {
        public static final Locking FOR_UPDATE = new Locking(true, LockWait.WAIT);
        public static final Locking FOR_SHARE = new Locking(false, LockWait.WAIT);

        public Locking(boolean exclusive, LockWait lockWait) {
            this(exclusive, lockWait, List.of());
        }

        boolean appliesTo(TableSource.Named table) {
            return aliases.isEmpty() || aliases.contains(table.alias());
        }
    }

    /** The action on a row that another transaction has locked. */
    enum LockWait {
        WAIT,
        NOWAIT,
        SKIP_LOCKED
    }
}

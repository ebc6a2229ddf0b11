package io.quorate.sql.session;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.language.runtime.Role;
import io.quorate.language.runtime.Suspension;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableReference;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.plan.TableUse;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.InternalDatabase;
import io.quorate.transaction.TableAccess;
import io.quorate.transaction.TableWrites;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one attempt of a statement may access its tables, and is its only way to their rows.
 *
 * <p>It has two steps. The first uses the table names of the syntax tree, because an outdated catalog must not even
 * cause an error: it checks the table locks, the role and the epoch, and confirms the read. The second, {@link
 * #admitTables}, uses the tables of the plan: it enters their write gates and opens their snapshot. Both can restart
 * the statement, so they precede all of its effects.
 */
final class StatementAdmission {
    private static final Comparator<TableUse> GATE_ORDER =
            Comparator.comparingLong(TableUse::getTableId).thenComparing(TableUse::getMode, Comparator.reverseOrder());

    /** What the attempt holds for one {@link TableUse}. */
    private static final class TableHandle {
        private boolean locksRows;
        private @Nullable TableWrites writes;
        private @Nullable ReadView snapshot;
    }

    private final Execution execution;
    private List<TableUse> tables = List.of();
    private TableHandle[] handles = {};
    private long expressionEpoch = CommitService.NO_EPOCH;

    StatementAdmission(Execution execution) {
        this.execution = execution;
    }

    /** Returns whether the statement writes or locks rows, and so needs the primary. */
    boolean takesLocks() {
        return hasMode(mode -> mode != TableReference.Mode.SNAPSHOT);
    }

    /** Returns whether the statement names a table outside the system databases. */
    boolean namesUserTable() {
        for (TableReference reference : listReferences()) {
            if (findUserDatabase(reference.source()) != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the statement names a user table or a system table. */
    boolean namesTable() {
        return !listReferences().isEmpty();
    }

    /** The first step for PREPARE, which reads only the catalog. */
    void admitPreparation() {
        if (namesTable()) {
            execution.runner.confirmQuery();
        }
    }

    /** The first step for an expression of a statement without a plan, such as SET or DO. */
    void admitExpression() {
        if (!takesLocks() || !namesUserTable()) {
            admitQuery();
            return;
        }
        if (execution.getStatement() instanceof Statement.Show
                || execution.getStatement() instanceof Statement.Kill
                || TransactionRole.classifyStatement(execution) != TransactionRole.CONTINUES) {
            throw SqlException.unsupported("a subquery that locks rows in SHOW, KILL or SET autocommit");
        }
        SqlSession session = execution.session;
        if (hasMode(mode -> mode != TableReference.Mode.EXPRESSION_SOURCE)
                || (session.options.role().includes(Role.WRITER) && !session.isReplicaSession())) {
            // The value is assigned only after a confirmation, for which the statement cannot restart.
            execution.control.requireWorker();
            expressionEpoch = admitLocks();
            return;
        }
        // Outside a transaction the locks would end with the statement, so a new snapshot protects as much.
        admitQuery();
        if (session.isInTransaction() || !session.isAutocommit()) {
            throw SqlException.unsupported(
                    "a subquery of SET or DO in a transaction that cannot lock rows; use SELECT @name := ...");
        }
    }

    /** Returns the epoch in which the subqueries of SET or DO lock rows, or {@link CommitService#NO_EPOCH}. */
    long getExpressionEpoch() {
        return expressionEpoch;
    }

    /** The first step for a statement that takes no locks. */
    void admitQuery() {
        if (!namesTable()) {
            return;
        }
        checkTableLocks();
        SessionTransactions transactions = execution.session.transactions;
        transactions.checkEpoch();
        if (transactions.hasSnapshot()) {
            execution.checkReplicaReadable();
        } else {
            execution.runner.confirmQuery();
        }
    }

    /** The first step for a statement that {@link #takesLocks}. Returns the epoch in which it may. */
    long admitLocks() {
        checkTableLocks();
        SqlSession session = execution.session;
        session.checkRole(Role.WRITER, "Changing or locking rows");
        session.transactions.checkEpoch();
        if (hasMode(mode -> mode == TableReference.Mode.EXCLUSIVE || mode == TableReference.Mode.POSSIBLE_TARGET)) {
            session.transactions.checkWritable();
        }
        long epoch = session.requireWritableEpoch();
        if (hasMode(TableReference.Mode::mayReadSnapshot) && !session.transactions.hasSnapshot()) {
            execution.runner.confirmRead();
        }
        return epoch;
    }

    /** The second step, for all tables of a plan. */
    void admitTables(List<TableUse> planTables) {
        tables = planTables;
        checkTargetLocks();
        handles = new TableHandle[tables.size()];
        boolean locksRows = false;
        for (TableUse use :
                tables.size() <= 1 ? tables : tables.stream().sorted(GATE_ORDER).toList()) {
            TableHandle handle = new TableHandle();
            handles[use.index()] = handle;
            handle.locksRows = needsRowLocks(use);
            if (handle.locksRows) {
                handle.writes = enterGate(use);
                locksRows = true;
            } else {
                // As in MySQL, even a query that reads no row waits for a WRITE lock and begins the transaction.
                execution.awaitAccess(use.getTableId(), TableAccess.PLAIN_READ);
                execution.getTransaction().checkSnapshotLayout(use.table());
            }
        }
        // As in MySQL, a query of one table that can match no row opens no snapshot, and a statement that waits for
        // row locks opens it afterwards. Neither sends a row before then.
        if (!tables.isEmpty() && !locksRows && !isSingleTableQuery()) {
            openSnapshots();
        }
    }

    boolean locksRows(TableUse use) {
        return handles[use.index()].locksRows;
    }

    /** For a table that is read without locks, call it after {@link #awaitSnapshot}. */
    @Nullable
    TableWrites findWrites(TableUse use) {
        return handles[use.index()].writes;
    }

    ReadView awaitSnapshot(TableUse use) {
        TableHandle handle = handles[use.index()];
        if (handle.snapshot == null) {
            openLateSnapshots();
        }
        execution.runner.validator.recordSnapshotRead();
        return requireNonNull(handle.snapshot);
    }

    /** Follows the acquisition of a named lock, so that the reads after it see the writes of its previous holder. */
    void discardUnreadSnapshot() {
        if (execution.runner.validator.hasUnreadSnapshot() && execution.session.transactions.hasSnapshot()) {
            execution.getTransaction().closeSnapshot();
            Arrays.stream(handles).forEach(handle -> handle.snapshot = null);
        }
    }

    /** A statement that has had an irreversible effect cannot start again for a changed table. */
    private void openLateSnapshots() {
        try {
            openSnapshots();
        } catch (Suspension e) {
            throw execution.effects.isIrreversible()
                    ? new SqlException(
                            ErrorCode.DEADLOCK,
                            "The transaction was aborted by a schema change; try restarting transaction",
                            e)
                    : e;
        }
    }

    /** Checks every table against the catalog at once, so no later change of one of them affects the attempt. */
    private void openSnapshots() {
        List<TableDefinition> definitions = new ArrayList<>(tables.size());
        for (TableUse use : tables) {
            if (!locksRows(use)) {
                definitions.add(use.table().getDefinition());
            }
        }
        SnapshotProvider snapshots = new SnapshotProvider(execution);
        snapshots.awaitTransactionSnapshot(definitions);
        for (TableUse use : tables) {
            TableHandle handle = handles[use.index()];
            if (!handle.locksRows) {
                handle.snapshot = snapshots.getSnapshot(use.table());
                handle.writes = execution.getTransaction().findWrites(use.table());
            }
        }
    }

    private boolean isSingleTableQuery() {
        return listReferences().size() == 1
                && execution.getStatement() instanceof Statement.Select select
                && select.from() instanceof TableSource.Named;
    }

    private boolean needsRowLocks(TableUse use) {
        return switch (use.getMode()) {
            case SNAPSHOT -> false;
            case WRITE_SOURCE -> execution.getTransaction().isRepeatableRead() && !hasReplacingSnapshot(use);
            case EXPRESSION_SOURCE -> expressionEpoch != CommitService.NO_EPOCH && !hasReplacingSnapshot(use);
            case SHARED, POSSIBLE_TARGET -> !hasReplacingSnapshot(use);
            case EXCLUSIVE -> true;
        };
    }

    private boolean hasReplacingSnapshot(TableUse use) {
        return new SnapshotProvider(execution).replacesSharedLocks(use.table().getDefinition());
    }

    private TableWrites enterGate(TableUse use) {
        SqlSession session = execution.session;
        TableDefinition table = use.table().getDefinition();
        InternalDatabase.checkWriteAccess(table.database(), session.options);
        session.services.store.getImportTargets().checkWriteAccess(table.database());
        if (new SnapshotProvider(execution).holdsImportSnapshot(table)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED,
                    "Access denied to database '%s': this transaction reads a snapshot of its import, and can lock no row until UNLOCK TABLES"
                            .formatted(table.database()));
        }
        long epoch = session.requireWritableEpoch();
        if (session.services.commitService.getUnrestrictedEpoch() != epoch) {
            throw session.services.commitService.createWriteRefusal();
        }
        return execution
                .getTransaction()
                .openWrites(
                        use.table(),
                        use.getMode() == TableReference.Mode.EXCLUSIVE,
                        epoch,
                        execution.createLockRequester());
    }

    private void checkTableLocks() {
        SessionLocks locks = execution.session.transactions.locks;
        if (!locks.holdsTableLocks()) {
            return;
        }
        Catalog catalog = execution.session.services.store.getCatalog();
        Set<List<String>> usedAliases = new HashSet<>();
        for (TableReference reference : listReferences()) {
            TableSource.Named source = reference.source();
            String database = findUserDatabase(source);
            if (database != null) {
                // As in MySQL, each lock serves one reference.
                boolean isFirstUse = usedAliases.add(List.of(database, source.alias()));
                locks.checkTableLock(
                        source.alias(),
                        lock -> isFirstUse && lock.coversTable(catalog, database, source),
                        reference.mode() == TableReference.Mode.EXCLUSIVE);
            }
        }
    }

    /** Only the plan tells which tables of a join the statement changes, and which so need a WRITE lock. */
    private void checkTargetLocks() {
        SessionLocks locks = execution.session.transactions.locks;
        if (!locks.holdsTableLocks()) {
            return;
        }
        Catalog catalog = execution.session.services.store.getCatalog();
        for (TableUse use : tables) {
            TableSource.Named source = use.reference().source();
            if (use.isTargetOfJoin()) {
                String database = use.table().getDefinition().database();
                locks.checkTableLock(source.alias(), lock -> lock.coversTable(catalog, database, source), true);
            }
        }
    }

    private @Nullable String findUserDatabase(TableSource.Named table) {
        String database = table.database() != null ? table.database() : execution.getDatabase();
        return database == null || execution.session.services.metadata.isSystemDatabase(database) ? null : database;
    }

    private boolean hasMode(Predicate<TableReference.Mode> test) {
        for (TableReference reference : listReferences()) {
            if (test.test(reference.mode())) {
                return true;
            }
        }
        return false;
    }

    private List<TableReference> listReferences() {
        return execution.invocation.statement().getTableReferences();
    }
}

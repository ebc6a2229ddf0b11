package io.quorate.sql.plan;

import io.quorate.language.expression.Expression;
import io.quorate.language.runtime.StatementMemory;
import io.quorate.sql.access.AccessPath;
import io.quorate.sql.access.IndexScan;
import io.quorate.store.ReadView;
import io.quorate.transaction.TableWrites;
import io.quorate.transaction.Transaction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a user table that satisfy the predicate of an access path, from the snapshot or with locks.
 *
 * @param read the path, and how it is read with locks
 * @param filters whether the scan has a predicate
 * @param isWholeQuery whether this is the only table of the outermost query, whose limit {@code read} has
 */
public record TableScan(TableUse table, LockingRead read, boolean filters, boolean isWholeQuery) implements PlanNode {
    /** Returns a scan whose consumer decides when it ends. */
    static TableScan of(TableUse table, AccessPath path, boolean filters) {
        return new TableScan(
                table, new LockingRead(path, null, table.getLocking(), null, Limit.NONE, false), filters, false);
    }

    /** Returns the scans of a plan, without those of its subqueries. */
    public static Stream<TableScan> listScans(PlanNode node) {
        return node instanceof TableScan scan
                ? Stream.of(scan)
                : PlanPrinter.listInputs(node).stream().flatMap(TableScan::listScans);
    }

    @Override
    public boolean produceRows(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        StatementMemory memory = context.getStatementMemory();
        long mark = memory.getKeyBytes();
        try {
            if (!context.locksRows(table)) {
                return scanSnapshot(context, consumer);
            }
            TableWrites writes = context.getWrites(table);
            return isWholeQuery
                    ? read.produceRows(writes, context, consumer)
                    : read.streamRows(writes, context, consumer);
        } finally {
            memory.releaseKeyBytes(mark);
        }
    }

    /** Returns whether the scan reads the newest rows, and leaves other transactions free to add to them. */
    boolean locksOnlyRows(ExecutionContext context) {
        return context.locksRows(table) && !context.getTransaction().isRepeatableRead();
    }

    private boolean scanSnapshot(ExecutionContext context, Predicate<@Nullable Object[]> consumer) {
        SnapshotScan scan = new SnapshotScan(table, read.residual(), context, consumer);
        return IndexScan.scanRows(read.path(), scan, read.limit().getEnd(context), context, scan);
    }

    /** Replaces four lambdas, each of which would be allocated by a call into the JVM (journal/read-profile.md). */
    private record SnapshotScan(
            TableUse table,
            @Nullable Expression residual,
            ExecutionContext context,
            Predicate<@Nullable Object[]> consumer)
            implements IndexScan.Source, IndexScan.Visitor {
        @Override
        public ReadView awaitSnapshot() {
            return context.awaitSnapshot(table);
        }

        @Override
        public @Nullable TableWrites findWrites() {
            return context.findWrites(table);
        }

        @Override
        public Transaction getTransaction() {
            return context.getTransaction();
        }

        @Override
        public boolean visitRow(@Nullable Object[] values, byte[] image) {
            return (residual != null && !residual.isTrue(values, context)) || consumer.test(values);
        }
    }
}

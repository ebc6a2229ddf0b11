package io.quorate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Binding;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableReference;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.TableDefinition;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Collects the user tables of a statement while it is planned. */
public final class TableUses {
    private final ExecutionContext execution;
    private final IdentityHashMap<TableSource.Named, TableReference> references = new IdentityHashMap<>(2);
    private final IdentityHashMap<TableSource.Named, TableUse> usesBySource = new IdentityHashMap<>(2);
    private final List<TableUse> uses = new ArrayList<>();
    private final BitSet usesInDerivedTables = new BitSet();
    private final List<DerivedRead> derivedReads = new ArrayList<>(0);
    private final Map<Long, Long> rowCountsByTableId = new HashMap<>();
    private int nestedTableCount;

    public TableUses(List<TableReference> statementReferences, ExecutionContext execution) {
        this.execution = execution;
        statementReferences.forEach(reference -> references.put(reference.source(), reference));
    }

    TableUse addUse(TableSource.Named source, Supplier<TableLayout> resolver) {
        return usesBySource.computeIfAbsent(source, _ -> {
            uses.add(new TableUse(uses.size(), resolver.get(), requireNonNull(references.get(source))));
            return uses.getLast();
        });
    }

    /** Returns {@code use}, a possible target that no plan node reads yet, with exclusive locks. */
    TableUse markAsTarget(TableUse use) {
        TableSource.Named source = use.reference().source();
        TableUse target = new TableUse(
                use.index(),
                use.table(),
                new TableReference(source, TableReference.Mode.EXCLUSIVE, Statement.LockWait.WAIT),
                true);
        uses.set(use.index(), target);
        usesBySource.put(source, target);
        return target;
    }

    /** Adds a table that the statement does not name, and whose rows it locks because of a foreign key. */
    public TableUse addRelatedUse(TableLayout table, boolean exclusive) {
        TableDefinition definition = table.getDefinition();
        TableSource.Named source =
                new TableSource.Named(definition.database(), definition.name(), definition.name(), false, List.of());
        uses.add(new TableUse(
                uses.size(),
                table,
                new TableReference(
                        source,
                        exclusive ? TableReference.Mode.EXCLUSIVE : TableReference.Mode.SHARED,
                        Statement.LockWait.WAIT)));
        return uses.getLast();
    }

    public List<TableUse> listUses() {
        return List.copyOf(uses);
    }

    public int getUseCount() {
        return uses.size();
    }

    /** Records that the uses from {@code firstIndex} on belong to a derived table. */
    void markDerived(
            int firstIndex,
            String queryName,
            boolean isMaterialized,
            boolean isCorrelated,
            PlanNode.DerivedTable table) {
        usesInDerivedTables.set(firstIndex, uses.size());
        // A nested table is computed with this one, unless other references can share it.
        derivedReads.removeIf(nested ->
                nested.firstUseIndex() >= firstIndex && (nested.queryName().isEmpty() || !nested.isMaterialized()));
        derivedReads.add(new DerivedRead(
                firstIndex,
                uses.size(),
                queryName,
                isMaterialized,
                isCorrelated,
                Evaluator.ColumnValue.NO_SLOT,
                false,
                table));
    }

    /** Records that another table precedes {@code table} in the order of its join. */
    @SuppressWarnings("ReferenceEquality") // Two references to a WITH query can have equal plans.
    void markInnerTable(PlanNode table) {
        derivedReads.replaceAll(read -> read.table() == table ? read.toInnerTable() : read);
    }

    /**
     * Assigns a {@link DerivedRead#runSlot} to the derived tables of a subquery, whose uses start at {@code firstIndex}.
     * Returns it, or -1 if there are none.
     */
    int assignRunSlot(int firstIndex, IntSupplier slotAllocator) {
        int slot = Evaluator.ColumnValue.NO_SLOT;
        // Those of the subquery are the last ones.
        for (int index = derivedReads.size() - 1;
                index >= 0 && derivedReads.get(index).firstUseIndex() >= firstIndex;
                index--) {
            if (derivedReads.get(index).runSlot() == Evaluator.ColumnValue.NO_SLOT) {
                slot = slot == Evaluator.ColumnValue.NO_SLOT ? slotAllocator.getAsInt() : slot;
                derivedReads.set(index, derivedReads.get(index).withRunSlot(slot));
            }
        }
        return slot;
    }

    /** Returns the derived tables that read the table of {@code target}. */
    public List<DerivedRead> listDerivedReads(TableUse target) {
        return derivedReads.stream()
                .filter(read -> uses.subList(read.firstUseIndex(), read.endUseIndex()).stream()
                        .anyMatch(use -> use.getTableId() == target.getTableId()))
                .toList();
    }

    /** Returns whether a use from {@code firstIndex} on locks its rows at every isolation level. */
    boolean hasLockingUse(int firstIndex) {
        return uses.subList(firstIndex, uses.size()).stream()
                .map(use -> use.reference().mode())
                .anyMatch(mode -> mode == TableReference.Mode.SHARED || mode == TableReference.Mode.EXCLUSIVE);
    }

    /**
     * Returns whether a derived table among the uses from {@code firstIndex} on reads the table of {@code target}. As
     * MySQL does, throws error 1093 if a subquery reads it directly.
     */
    public boolean checkReadsOfTarget(TableUse target, int firstIndex) {
        boolean isRead = false;
        for (TableUse use : uses.subList(firstIndex, uses.size())) {
            if (use.index() != target.index() && use.getTableId() == target.getTableId()) {
                if (!usesInDerivedTables.get(use.index())) {
                    throw new SqlException(
                            ErrorCode.UPDATE_TABLE_USED,
                            "You can't specify target table '%s' for update in FROM clause"
                                    .formatted(target.reference().source().alias()));
                }
                isRead = true;
            }
        }
        return isRead;
    }

    /** Runs the {@code planner} of a query with {@code tableCount} tables, or throws if they exceed a limit. */
    <T> T planQuery(int tableCount, Supplier<T> planner) {
        if (tableCount > SqlLimits.MAX_JOIN_TABLE_COUNT
                || nestedTableCount + tableCount > SqlLimits.MAX_NESTED_TABLE_COUNT) {
            throw new SqlException(
                    ErrorCode.TOO_MANY_TABLES,
                    "Too many tables; the limits are %d in a join, and %d in a query and those that enclose it"
                            .formatted(SqlLimits.MAX_JOIN_TABLE_COUNT, SqlLimits.MAX_NESTED_TABLE_COUNT));
        }
        nestedTableCount += tableCount;
        try {
            return planner.get();
        } finally {
            nestedTableCount -= tableCount;
        }
    }

    long estimateRowCount(TableUse use, Binding binding) {
        return rowCountsByTableId.computeIfAbsent(use.getTableId(), _ -> {
            long rowCount = execution.estimateRowCount(use.table());
            binding.addGuard(new RowCountGuard(use.table(), rowCount));
            return rowCount;
        });
    }
}

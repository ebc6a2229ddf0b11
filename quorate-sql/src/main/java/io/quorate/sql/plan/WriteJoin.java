package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.Column;
import io.quorate.transaction.TableLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Plans the join of an UPDATE or DELETE of several tables. All targets are added before {@link #planRows}. */
public final class WriteJoin {
    /** A table that the statement changes, whose columns begin at {@code offset} in a joined row. */
    public record Target(TableUse use, int offset) {
        /** Returns a copy of the table's values in {@code joinedRow}, or null if an outer join has found no row. */
        public @Nullable Object @Nullable [] extractValues(@Nullable Object[] joinedRow) {
            TableLayout table = use.table();
            return joinedRow[offset + table.getColumnPositions(TableLayout.PRIMARY)[0]] == null
                    ? null
                    : Arrays.copyOfRange(joinedRow, offset, offset + table.getColumnCount());
        }

        public byte[] encodeKey(@Nullable Object[] values) {
            return use.table().getKeyCodec(TableLayout.PRIMARY).encodeKey(values);
        }
    }

    /**
     * The planned join.
     *
     * @param targets in the order in which {@code tree} reads them
     * @param hasFullScan whether {@code tree} reads all rows of a target
     */
    public record Rows(PlanNode tree, List<Target> targets, boolean hasFullScan) {}

    private final PlanningContext planning;
    private final List<TableSource> tables;
    private final FromClause from;
    private final int firstSubqueryUseIndex;
    private final Map<Integer, Target> targetsByTableIndex = new TreeMap<>();

    /** {@code deleteTargets} is empty for an UPDATE. */
    public WriteJoin(TableSource source, List<TableSource.Named> deleteTargets, PlanningContext planning) {
        this.planning = planning;
        tables = source.listTables();
        BitSet tableIndexes = new BitSet();
        for (TableSource.Named target : deleteTargets) {
            int tableIndex = planning.findDeleteTarget(target, tables);
            if (tableIndexes.get(tableIndex)) {
                throw SqlException.duplicateAlias(target.name());
            }
            tableIndexes.set(tableIndex);
        }
        from = planning.tables().planQuery(tables.size(), () -> new FromClause(source, planning, null));
        firstSubqueryUseIndex = planning.tables().getUseCount();
        tableIndexes.stream().forEach(tableIndex -> addTarget(tableIndex, "DELETE"));
    }

    public Scope getScope() {
        return from.getScope();
    }

    /** Returns the table of the column at {@code position} as a target of an UPDATE. */
    public Target addTargetOfColumn(int position) {
        return addTarget(from.findTableIndex(position), "UPDATE");
    }

    /** Returns the definition of the column at {@code position}, which must belong to a user table. */
    public Column getTableColumn(int position) {
        int tableIndex = from.findTableIndex(position);
        if (!(from.getRelations().get(tableIndex) instanceof Relation.UserTable table)) {
            throw SqlException.unsupported("DEFAULT() of a column of a derived table or a system table");
        }
        return table.use().table().getColumn(position - from.getOffset(tableIndex));
    }

    /** Runs {@code binding}, and returns the positions of the join's columns that its expressions read. */
    public BitSet findReadPositions(Runnable binding) {
        int mark = planning.references().getMark();
        binding.run();
        BitSet positions = new BitSet();
        planning.references().listReferences(mark).forEach(reference -> positions.set(reference.position()));
        return positions;
    }

    /** Call it after all other expressions of the statement are bound. */
    public Rows planRows(@Nullable Node where) {
        PlanNode tree = planning.tables()
                .planQuery(tables.size(), () -> new JoinPlanner(from, where, List.of(), false).planJoin(false));
        List<TableScan> scans = TableScan.listScans(tree).toList();
        List<Target> targets = scans.stream()
                .flatMap(scan -> targetsByTableIndex.values().stream()
                        .filter(target -> target.use().index() == scan.table().index()))
                .toList();
        targets.forEach(target -> planning.tables().checkReadsOfTarget(target.use(), firstSubqueryUseIndex));
        return new Rows(
                tree,
                targets,
                scans.stream()
                        .anyMatch(scan -> scan.table().isTargetOfJoin()
                                && scan.read().path().isFullScan()));
    }

    private Target addTarget(int tableIndex, String operation) {
        Target known = targetsByTableIndex.get(tableIndex);
        if (known != null) {
            return known;
        }
        if (tables.get(tableIndex) instanceof TableSource.Derived derived) {
            throw SqlException.nonUpdatableTable(derived.alias(), operation);
        }
        long tableId = planning.resolveUserTable((TableSource.Named) tables.get(tableIndex))
                .getDefinition()
                .id();
        if (targetsByTableIndex.values().stream()
                .anyMatch(target -> target.use().getTableId() == tableId)) {
            throw SqlException.unsupported("changing one table under two aliases");
        }
        Target target = new Target(from.markAsTarget(tableIndex), from.getOffset(tableIndex));
        targetsByTableIndex.put(tableIndex, target);
        return target;
    }
}

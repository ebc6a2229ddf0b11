package io.quorate.sql.plan;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.TableSource;
import io.quorate.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A FROM clause with its names resolved. A row of it has the columns of all tables, in the order of the text.
 */
final class FromClause {
    /**
     * An operand of a join.
     *
     * @param positions its columns in the order of {@code *}
     * @param merged those that USING has merged with another one, and that only a qualified name refers to
     */
    private record Operand(JoinGroup group, List<Integer> positions, BitSet merged) {}

    private final List<Relation> relations = new ArrayList<>();
    private final List<Integer> offsets = new ArrayList<>();
    private final List<Scope.Entry> entries = new ArrayList<>();
    private final Scope allColumns;
    private final Scope scope;
    private final JoinGroup group;
    /** The positions that each lateral table reads, by its index. */
    private final Map<Integer, BitSet> lateralReads = new HashMap<>();

    private int nextTableIndex;

    FromClause(@Nullable TableSource source, PlanningContext planning, @Nullable Scope outerScope) {
        if (source != null) {
            addRelations(source, false, 0, planning, outerScope);
        }
        offsets.add(entries.size());
        allColumns = new Scope(planning, entries, outerScope);
        lateralReads
                .values()
                .forEach(positions ->
                        positions.stream().forEach(position -> allColumns.getUsedColumns()[position] = true));
        Operand root = source == null ? null : resolveOperand(source);
        group = root == null ? new JoinGroup(List.of(), List.of()) : root.group();
        scope = root == null || relations.size() == 1 ? allColumns : createScope(root);
    }

    static int countTables(@Nullable TableSource source) {
        return source instanceof TableSource.Join join
                ? countTables(join.left()) + countTables(join.right())
                : source == null ? 0 : 1;
    }

    Scope getScope() {
        return scope;
    }

    /** Returns the joins with {@code where}, and with inner joins in place of the outer ones whose NULLs it rejects. */
    JoinGroup createJoinGroup(@Nullable Node where) {
        return group.addConditions(JoinGroup.Condition.splitPredicate(where, scope, "where clause"))
                .simplifyOuterJoins(this);
    }

    List<Relation> getRelations() {
        return relations;
    }

    /** Gives a user table exclusive locks, and returns it. Call it before the join is planned. */
    TableUse markAsTarget(int tableIndex) {
        Relation.UserTable table = (Relation.UserTable) relations.get(tableIndex);
        TableUse target = scope.getPlanning().tables().markAsTarget(table.use());
        relations.set(tableIndex, new Relation.UserTable(table.entries(), target));
        return target;
    }

    /** Returns the position of the first column of a table, or the width of a row for the number of tables. */
    int getOffset(int tableIndex) {
        return offsets.get(tableIndex);
    }

    int findTableIndex(int position) {
        int index = Collections.binarySearch(offsets, position);
        return index >= 0 ? index : -index - 2;
    }

    /** {@code laterTables} precede {@code source} in the text, but a RIGHT JOIN reads them after it. */
    private void addRelations(
            TableSource source,
            boolean isOptional,
            long laterTables,
            PlanningContext planning,
            @Nullable Scope outerScope) {
        switch (source) {
            case TableSource.Named table -> addRelation(Relation.planTable(table, planning), isOptional, planning);
            case TableSource.Derived derived
            when derived.kind() == TableSource.DerivedKind.LATERAL ->
                addRelation(planLateralTable(derived, laterTables, planning, outerScope), isOptional, planning);
            case TableSource.Derived derived ->
                addRelation(Relation.planDerivedTable(derived, planning, outerScope), isOptional, planning);
            case TableSource.Join join -> {
                boolean isRight = join.kind() == TableSource.JoinKind.RIGHT;
                int firstIndex = relations.size();
                addRelations(join.left(), isOptional || isRight, laterTables, planning, outerScope);
                long leftTables = (1L << relations.size()) - (1L << firstIndex);
                addRelations(
                        join.right(),
                        isOptional || join.kind() == TableSource.JoinKind.LEFT,
                        laterTables | (isRight ? leftTables : 0),
                        planning,
                        outerScope);
            }
        }
    }

    private Relation planLateralTable(
            TableSource.Derived derived, long laterTables, PlanningContext planning, @Nullable Scope outerScope) {
        Scope preceding = new Scope(planning, List.copyOf(entries), outerScope);
        int mark = planning.references().getMark();
        Relation.Computed table = Relation.planDerivedTable(derived, planning, preceding);
        BitSet positions = new BitSet();
        planning.references().listReferences(mark).stream()
                .filter(reference -> reference.depth() == preceding.getDepth())
                .forEach(reference -> positions.set(reference.position()));
        if ((findTables(positions) & laterTables) != 0 || preceding.getSubqueryAggregateCount() > 0) {
            throw SqlException.unsupported(
                    "a LATERAL table that reads the left operand of its RIGHT JOIN, or aggregates only outer columns");
        }
        lateralReads.put(relations.size(), positions);
        return positions.isEmpty()
                ? table
                : new Relation.Computed(table.entries(), new LateralTable(table.rows(), preceding.getSlot()), true);
    }

    private long findTables(BitSet positions) {
        return positions.stream()
                .mapToLong(position -> 1L << findTableIndex(position))
                .reduce(0, (first, second) -> first | second);
    }

    private void addRelation(Relation relation, boolean isOptional, PlanningContext planning) {
        Scope.Entry added = relation.entries().getFirst();
        for (Relation other : relations) {
            Scope.Entry entry = other.entries().getFirst();
            if (entry.tableAlias().equals(added.tableAlias()) && Objects.equals(entry.database(), added.database())) {
                throw SqlException.duplicateAlias(added.tableAlias());
            }
        }
        if (!relations.isEmpty()) {
            planning.binding().recordNodes(relation.entries().size());
        }
        relations.add(relation);
        offsets.add(entries.size());
        for (Scope.Entry entry : relation.entries()) {
            ResultColumn column = entry.column();
            entries.add(
                    isOptional
                            ? new Scope.Entry(
                                    entry.database(),
                                    entry.tableAlias(),
                                    new ResultColumn(column.name(), column.type(), true, column.origin()),
                                    false,
                                    entry.coercibility())
                            : entry);
        }
    }

    private Operand resolveOperand(TableSource source) {
        if (source instanceof TableSource.Join join) {
            return resolveJoin(join);
        }
        int index = nextTableIndex++;
        return new Operand(
                JoinGroup.ofTable(index, findTables(lateralReads.getOrDefault(index, new BitSet()))),
                IntStream.range(getOffset(index), getOffset(index + 1)).boxed().toList(),
                new BitSet());
    }

    private Operand resolveJoin(TableSource.Join join) {
        Operand left = resolveOperand(join.left());
        Operand right = resolveOperand(join.right());
        Operand first = join.kind() == TableSource.JoinKind.RIGHT ? right : left;
        Operand second = join.kind() == TableSource.JoinKind.RIGHT ? left : right;
        BitSet merged = new BitSet();
        merged.or(left.merged());
        merged.or(right.merged());
        SequencedSet<Integer> positions = new LinkedHashSet<>();
        List<Node> equalities = new ArrayList<>();
        if (join.isNatural() || !join.usingColumns().isEmpty()) {
            // As in MySQL, * starts with the common columns, and continues with the operand that they are taken from.
            matchColumns(join, first, second).forEach((kept, other) -> {
                positions.add(kept);
                merged.set(other);
                equalities.add(Node.Call.of("=", allColumns.nameColumn(kept), allColumns.nameColumn(other)));
            });
            positions.addAll(first.positions());
        }
        positions.addAll(left.positions());
        positions.addAll(right.positions());
        Scope joinScope = allColumns.restrictTo(List.copyOf(positions), merged);
        List<JoinGroup.Condition> conditions = JoinGroup.Condition.splitPredicate(
                equalities.isEmpty() ? join.condition() : Node.combineConjuncts(equalities), joinScope, "on clause");
        JoinGroup added = second.group().addConditions(conditions);
        return new Operand(
                first.group()
                        .joinWith(
                                join.kind() == TableSource.JoinKind.INNER ? added : added.makeOptional(),
                                join.isStraight() ? first.group().getTables() : 0),
                joinScope.getVisiblePositions(),
                merged);
    }

    /** Maps the positions of the compared columns of {@code first}, in its order, to those of {@code second}. */
    private Map<Integer, Integer> matchColumns(TableSource.Join join, Operand first, Operand second) {
        Scope firstScope = createScope(first);
        Scope secondScope = createScope(second);
        List<String> names = join.isNatural()
                ? first.positions().stream()
                        .map(position -> allColumns.getColumn(position).name())
                        .filter(name -> secondScope.findPosition(new Node.ColumnName(null, null, name)) >= 0)
                        .toList()
                : join.usingColumns();
        Map<Integer, Integer> matches = new TreeMap<>(Comparator.comparingInt(first.positions()::indexOf));
        for (String name : names) {
            Node.ColumnName column = new Node.ColumnName(null, null, name);
            matches.put(firstScope.getPosition(column, "from clause"), secondScope.getPosition(column, "from clause"));
        }
        return matches;
    }

    private Scope createScope(Operand operand) {
        return allColumns.restrictTo(operand.positions(), operand.merged());
    }
}

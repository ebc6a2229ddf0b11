package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Evaluator;
import io.quorate.language.expression.Expression;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.Column;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.RowIdColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.ResultColumn;
import io.quorate.transaction.TableLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns that the expressions of one query or write can name, by their position in its rows. */
public final class Scope {
    /**
     * A column of a table in the scope.
     *
     * @param needsQualifier whether only a name with the table alias refers to it
     * @param coercibility in a derived table, that of the expression which computes the column
     */
    public record Entry(
            @Nullable String database,
            String tableAlias,
            ResultColumn column,
            boolean needsQualifier,
            Coercibility coercibility) {
        public Entry(@Nullable String database, String tableAlias, ResultColumn column, boolean needsQualifier) {
            this(database, tableAlias, column, needsQualifier, Coercibility.ofColumn(column.type()));
        }

        boolean matchesName(Node.ColumnName name) {
            return column.name().equalsIgnoreCase(name.name())
                    && !column.name().equals(RowIdColumn.NAME)
                    && ((name.table() == null || name.table().isEmpty())
                            ? !needsQualifier
                            : matchesQualifier(name.table(), tableAlias))
                    && (name.database() == null || matchesQualifier(name.database(), database));
        }

        private boolean matchesQualifier(String qualifier, @Nullable String expected) {
            return DatabaseDefinition.INFORMATION_SCHEMA.equalsIgnoreCase(database)
                    ? qualifier.equalsIgnoreCase(expected)
                    : qualifier.equals(expected);
        }
    }

    private final PlanningContext planning;
    private final List<Entry> entries;
    private final @Nullable Scope parent;
    private final int depth;

    /** Holds the current row while a subquery of this scope runs. */
    private final int slot;

    private final boolean[] usedColumns;

    /** The positions that names can refer to, in the order of {@code *}. */
    private final List<Integer> visiblePositions;

    private List<Statement.SelectItem> selectItems = List.of();
    private int subqueryAggregateCount;

    public Scope(PlanningContext planning, List<Entry> entries, @Nullable Scope parent) {
        this(
                planning,
                entries,
                parent,
                new boolean[entries.size()],
                IntStream.range(0, entries.size()).boxed().toList());
    }

    private Scope(
            PlanningContext planning,
            List<Entry> entries,
            @Nullable Scope parent,
            boolean[] usedColumns,
            List<Integer> visiblePositions) {
        this.planning = planning;
        this.entries = entries;
        this.parent = parent;
        this.usedColumns = usedColumns;
        this.visiblePositions = visiblePositions;
        depth = parent == null ? 0 : parent.depth + 1;
        slot = planning.references().allocateSlot();
    }

    /** Returns the scope of a join within this one: only {@code positions}, of which USING has merged {@code merged}. */
    Scope restrictTo(List<Integer> positions, BitSet merged) {
        planning.binding().recordComparisons(entries.size());
        List<Entry> restricted = merged.isEmpty() ? entries : new ArrayList<>(entries);
        merged.stream().forEach(position -> {
            Entry entry = entries.get(position);
            restricted.set(
                    position,
                    new Entry(entry.database(), entry.tableAlias(), entry.column(), true, entry.coercibility()));
        });
        return new Scope(planning, restricted, parent, usedColumns, positions);
    }

    public static Scope ofTable(PlanningContext planning, TableLayout table, String alias) {
        return new Scope(planning, listEntries(table.getDefinition(), alias), null);
    }

    public static List<Entry> listEntries(@Nullable String database, String alias, List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> new Entry(database, alias, column, false))
                .toList();
    }

    public static List<Entry> listEntries(TableDefinition table, String alias) {
        return listEntries(
                table.database(),
                alias,
                table.columns().stream()
                        .map(column -> describeColumn(table, alias, column))
                        .toList());
    }

    private static ResultColumn describeColumn(TableDefinition table, String alias, Column column) {
        List<IndexDefinition> leadingIn = table.secondaryIndexes().stream()
                .filter(index -> index.columnIds().getFirst() == column.id())
                .toList();
        Predicate<IndexDefinition> isUnique =
                index -> index.unique() && index.columnIds().size() == 1;
        return new ResultColumn(
                column.name(),
                column.type(),
                column.nullable(),
                new ResultColumn.Origin(
                        table.database(),
                        alias,
                        table.name(),
                        column.name(),
                        table.primaryKey().columnIds().contains(column.id()),
                        leadingIn.stream().anyMatch(isUnique),
                        !leadingIn.stream().allMatch(isUnique),
                        column.isAutoIncrement()));
    }

    /** Returns a binder for a clause without aggregates; {@code clause} names it in errors. */
    public ExpressionBinder createBinder(String clause) {
        return createBinder((node, binder) -> resolveNode(node, binder, clause));
    }

    public ExpressionBinder createBinder(ExpressionBinder.Resolver resolver) {
        return new ExpressionBinder(planning.binding(), planning.assignedVariables(), resolver);
    }

    public Expression resolveNode(Node node, ExpressionBinder binder, String clause) {
        return switch (node) {
            case Node.ColumnName name -> resolveColumn(name, clause);
            case Node.Aggregate _ ->
                throw new SqlException(ErrorCode.INVALID_GROUP_FUNCTION_USE, "Invalid use of group function");
            case Node.WindowCall call -> throw call.createContextError();
            case Node.Call call -> throw SqlException.unsupported("function " + call.name() + " outside an assignment");
            default -> planning.subqueries().bindSubquery(node, this, binder, Evaluator.ColumnValue.NO_SLOT);
        };
    }

    /** Returns the position of a column of this scope, or throws error 1054. */
    public int getPosition(Node.ColumnName name, String clause) {
        int position = findPosition(name);
        if (position < 0) {
            throw createUnknownColumnError(name, clause);
        }
        return position;
    }

    public int getColumnCount() {
        return entries.size();
    }

    public ResultColumn getColumn(int position) {
        return entries.get(position).column();
    }

    public Expression bindColumn(int position) {
        usedColumns[position] = true;
        planning.references().addReference(new ColumnReferences.Reference(depth, position));
        Entry entry = entries.get(position);
        return Expression.ofColumn(entry.column().type(), entry.column().nullable(), position, entry.coercibility());
    }

    static SqlException createUnknownColumnError(Node.ColumnName name, String clause) {
        return name.name().equalsIgnoreCase("_rowid")
                ? SqlException.unsupported("_rowid; name the key column")
                : createUnknownColumnError(name.getQualifiedName(), clause);
    }

    static SqlException createUnknownColumnError(String name, String clause) {
        return new SqlException(ErrorCode.UNKNOWN_COLUMN, "Unknown column '" + name + "' in '" + clause + "'");
    }

    /** Returns the position of the column that {@code node} names, or -1. */
    public int findPosition(Node node) {
        planning.binding().recordComparisons(entries.size());
        int found = -1;
        for (int position : visiblePositions) {
            if (node instanceof Node.ColumnName name && entries.get(position).matchesName(name)) {
                if (found >= 0) {
                    throw new SqlException(
                            ErrorCode.AMBIGUOUS_COLUMN, "Column '" + name.getQualifiedName() + "' is ambiguous");
                }
                found = position;
            }
        }
        return found;
    }

    /** Returns whether {@code name} matches several columns, so that only a select list or GROUP BY can resolve it. */
    boolean isAmbiguous(Node.ColumnName name) {
        planning.binding().recordComparisons(entries.size());
        return visiblePositions.stream()
                        .filter(position -> entries.get(position).matchesName(name))
                        .count()
                > 1;
    }

    /** Returns whether two nodes differ at most in how they spell the same columns. */
    boolean areEquivalent(Node first, Node second) {
        planning.binding().recordComparisons(1);
        if (first instanceof Node.ColumnName && second instanceof Node.ColumnName && findPosition(first) >= 0) {
            return findPosition(first) == findPosition(second);
        }
        boolean sameOperation = switch (first) {
            case Node.Call call ->
                second instanceof Node.Call other && call.name().equals(other.name());
            case Node.Cast cast ->
                second instanceof Node.Cast other && cast.type().equals(other.type());
            case Node.Collate collate ->
                second instanceof Node.Collate other && collate.collation() == other.collation();
            default -> first.equals(second);
        };
        List<Node> children = first.getChildren();
        return sameOperation
                && children.size() == second.getChildren().size()
                && IntStream.range(0, children.size())
                        .allMatch(index -> areEquivalent(
                                children.get(index), second.getChildren().get(index)));
    }

    PlanningContext getPlanning() {
        return planning;
    }

    List<Entry> getEntries() {
        return entries;
    }

    /** Returns, by position, whether each column has been bound so far. */
    boolean[] getUsedColumns() {
        return usedColumns;
    }

    /** Returns the number of queries that enclose this one. */
    int getDepth() {
        return depth;
    }

    public int getSlot() {
        return slot;
    }

    List<Integer> getVisiblePositions() {
        return visiblePositions;
    }

    /** Returns the name that refers to the column at {@code position} wherever it is visible. */
    Node.ColumnName nameColumn(int position) {
        Entry entry = entries.get(position);
        return new Node.ColumnName(
                entry.database(), entry.tableAlias(), entry.column().name());
    }

    void setSelectItems(List<Statement.SelectItem> items) {
        selectItems = items;
    }

    /** Returns the column at {@code position} of the outer row in {@code rowSlot}. */
    Expression bindOuterColumn(int position, int rowSlot) {
        return bindColumn(position).withEvaluator(new Evaluator.ColumnValue(position, false, rowSlot));
    }

    /** Records an aggregate of this scope that reads only columns of enclosing ones. */
    void recordOuterAggregate() {
        for (Scope outer = parent; outer != null; outer = outer.parent) {
            outer.subqueryAggregateCount++;
        }
    }

    /** Returns the number of calls of {@link #recordOuterAggregate} in subqueries of this scope. */
    int getSubqueryAggregateCount() {
        return subqueryAggregateCount;
    }

    private Expression resolveColumn(Node.ColumnName name, String clause) {
        int ownPosition = findPosition(name);
        if (ownPosition >= 0) {
            return bindColumn(ownPosition);
        }
        for (Scope outer = parent; outer != null; outer = outer.parent) {
            int position = outer.findPosition(name);
            if (position >= 0) {
                return outer.bindOuterColumn(position, outer.slot);
            }
            if (name.table() == null
                    && outer.selectItems.stream().anyMatch(item -> item.name().equalsIgnoreCase(name.name()))) {
                throw SqlException.unsupported("an alias of an outer select list in a subquery");
            }
        }
        if (name.table() != null && entries.isEmpty() && parent == null && !clause.equals("having clause")) {
            throw new SqlException(
                    ErrorCode.UNKNOWN_TABLE_REFERENCE, "Unknown table '" + name.table() + "' in " + clause);
        }
        throw createUnknownColumnError(name, clause);
    }
}

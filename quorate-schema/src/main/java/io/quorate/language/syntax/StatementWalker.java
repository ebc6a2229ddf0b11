package io.quorate.language.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the expressions and tables of a statement, including those of its subqueries and derived tables. */
public final class StatementWalker {
    private final Predicate<Node> nodeTest;
    private final Consumer<Node> predicateVisitor;
    private final List<TableReference> tables = new ArrayList<>();

    /** The mode of the tables of a query without a locking clause, which InnoDB derives from the kind of statement. */
    private TableReference.Mode defaultMode = TableReference.Mode.SNAPSHOT;

    private boolean hasMatch;

    private StatementWalker(Predicate<Node> nodeTest, Consumer<Node> predicateVisitor) {
        this.nodeTest = nodeTest;
        this.predicateVisitor = predicateVisitor;
    }

    /** Passes every WHERE, HAVING and ON condition to {@code visitor}. */
    public static void visitPredicates(Statement.DataStatement statement, Consumer<Node> visitor) {
        new StatementWalker(_ -> false, visitor).walkStatement(statement);
    }

    /** Like {@link Node#containsNode}, but enters subqueries. */
    public static boolean containsNode(Node expression, Predicate<Node> test) {
        StatementWalker walker = new StatementWalker(test, _ -> {});
        walker.walkExpression(expression);
        return walker.hasMatch;
    }

    /** Returns whether the select list of {@code query}, or of one of its derived tables, has a node that passes {@code test}. */
    public static boolean selectsNode(Statement.Select query, Predicate<Node> test) {
        return query.items().stream().anyMatch(item -> containsNode(item.expression(), test))
                || selectsNodeInTable(query.from(), test);
    }

    /** Like {@link #selectsNode}, for the derived tables and unions of {@code source}. */
    public static boolean selectsNodeInTable(@Nullable TableSource source, Predicate<Node> test) {
        return switch (source) {
            case TableSource.Join join ->
                selectsNodeInTable(join.left(), test) || selectsNodeInTable(join.right(), test);
            case TableSource.Derived derived ->
                derived.branches().stream().anyMatch(branch -> selectsNode(branch, test));
            case null, default -> false;
        };
    }

    /** Returns the tables of all queries and writes in {@code statement}, with the target of a write first. */
    public static List<TableReference> listTables(Statement statement) {
        StatementWalker walker = new StatementWalker(_ -> false, _ -> {});
        walker.walkStatement(statement);
        return List.copyOf(walker.tables);
    }

    /** Returns whether {@code expression} has a subquery with a table. */
    public static boolean namesTable(Node expression) {
        return !listTables(new Statement.Do(List.of(expression))).isEmpty();
    }

    private void walkStatement(Statement statement) {
        switch (statement) {
            case Statement.Select select -> {
                walkSource(select.from(), select.locking());
                select.items().forEach(item -> walkExpression(item.expression()));
                walkSelection(select.selection());
                select.groupBy().forEach(this::walkExpression);
                walkPredicate(select.having());
            }
            case Statement.Insert insert -> {
                addTarget(
                        insert.table(),
                        insert.query() == null ? TableReference.Mode.SHARED : TableReference.Mode.WRITE_SOURCE);
                insert.rows().forEach(row -> row.forEach(this::walkExpression));
                if (insert.query() != null) {
                    walkStatement(insert.query());
                }
                walkAssignments(insert.onDuplicate());
            }
            case Statement.Update update -> {
                addTarget(update.table(), TableReference.Mode.WRITE_SOURCE);
                walkAssignments(update.assignments());
                walkSelection(update.selection());
            }
            case Statement.Delete delete -> {
                addTarget(delete.table(), TableReference.Mode.SHARED);
                walkSelection(delete.selection());
            }
            case Statement.JoinUpdate update -> {
                walkJoinOfWrite(update.from(), update.where());
                walkAssignments(update.assignments());
            }
            case Statement.JoinDelete delete -> walkJoinOfWrite(delete.from(), delete.where());
            case Statement.Explain explain -> walkStatement(explain.statement());
            case Statement.SetVariables set -> {
                defaultMode = TableReference.Mode.EXPRESSION_SOURCE;
                walkAssignments(set.assignments());
            }
            case Statement.Do(List<Node> expressions) -> {
                defaultMode = TableReference.Mode.EXPRESSION_SOURCE;
                expressions.forEach(this::walkExpression);
            }
            case Statement.Kill kill -> walkExpression(kill.connectionId());
            case Statement.Show show -> walkPredicate(show.where());
            default -> {}
        }
    }

    private void addTarget(TableSource.Named target, TableReference.Mode sourceMode) {
        tables.add(new TableReference(target, TableReference.Mode.EXCLUSIVE, Statement.LockWait.WAIT));
        defaultMode = sourceMode;
    }

    /** Unlike an UPDATE of one table, these statements lock what they read at READ COMMITTED too, as in InnoDB. */
    private void walkJoinOfWrite(TableSource from, @Nullable Node where) {
        defaultMode = TableReference.Mode.SHARED;
        walkSource(from, _ -> TableReference.Mode.POSSIBLE_TARGET, Statement.LockWait.WAIT);
        walkPredicate(where);
    }

    private void walkAssignments(List<Statement.Assignment> assignments) {
        assignments.forEach(assignment -> walkExpression(assignment.value()));
    }

    private void walkSource(@Nullable TableSource source, Statement.@Nullable Locking locking) {
        walkSource(
                source,
                table -> locking == null || !locking.appliesTo(table)
                        ? null
                        : locking.exclusive() ? TableReference.Mode.EXCLUSIVE : TableReference.Mode.SHARED,
                locking == null ? Statement.LockWait.WAIT : locking.lockWait());
    }

    /** {@code modes} returns null for the default mode. As in MySQL, it applies to neither derived tables nor subqueries. */
    private void walkSource(
            @Nullable TableSource source,
            Function<TableSource.Named, TableReference.@Nullable Mode> modes,
            Statement.LockWait lockWait) {
        switch (source) {
            case null -> {}
            case TableSource.Named table -> {
                TableReference.Mode mode = modes.apply(table);
                tables.add(
                        mode == null
                                ? new TableReference(table, defaultMode, Statement.LockWait.WAIT)
                                : new TableReference(table, mode, lockWait));
            }
            case TableSource.Join join -> {
                walkSource(join.left(), modes, lockWait);
                walkSource(join.right(), modes, lockWait);
                walkPredicate(join.condition());
            }
            case TableSource.Derived derived -> derived.branches().forEach(this::walkStatement);
        }
    }

    private void walkSelection(Statement.Selection selection) {
        walkPredicate(selection.where());
        selection.orderBy().forEach(item -> walkExpression(item.expression()));
    }

    private void walkPredicate(@Nullable Node predicate) {
        if (predicate != null) {
            predicateVisitor.accept(predicate);
            walkExpression(predicate);
        }
    }

    private void walkExpression(Node node) {
        hasMatch |= nodeTest.test(node);
        switch (node) {
            case Node.ScalarSubquery(Statement.Select query) -> walkStatement(query);
            case Node.Exists(Statement.Select query) -> walkStatement(query);
            case Node.InSubquery in -> walkStatement(in.query());
            case Node.AnySubquery any -> walkStatement(any.query());
            case Node.Aggregate aggregate -> aggregate.orderBy().forEach(item -> walkExpression(item.expression()));
            default -> {}
        }
        for (Node child : node.getChildren()) {
            walkExpression(child);
        }
    }
}

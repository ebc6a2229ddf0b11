package io.quorate.language.syntax;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the expressions of a statement, including those of its subqueries and derived tables. */
public final class StatementWalker {
    private final Predicate<Node> nodeTest;
    private final Consumer<Node> predicateVisitor;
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

    private void walkStatement(Statement.DataStatement statement) {
        switch (statement) {
            case Statement.Select select -> {
                select.items().forEach(item -> walkExpression(item.expression()));
                walkSource(select.from());
                walkSelection(select.selection());
                select.groupBy().forEach(this::walkExpression);
                walkPredicate(select.having());
            }
            case Statement.Insert insert -> {
                insert.rows().forEach(row -> row.forEach(this::walkExpression));
                if (insert.query() != null) {
                    walkStatement(insert.query());
                }
                insert.onDuplicate().forEach(assignment -> walkExpression(assignment.value()));
            }
            case Statement.Update update -> {
                update.assignments().forEach(assignment -> walkExpression(assignment.value()));
                walkSelection(update.selection());
            }
            case Statement.Delete delete -> walkSelection(delete.selection());
        }
    }

    private void walkSource(@Nullable TableSource source) {
        switch (source) {
            case null -> {}
            case TableSource.Named _ -> {}
            case TableSource.Join join -> {
                walkSource(join.left());
                walkSource(join.right());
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
            default -> {}
        }
        for (Node child : node.getChildren()) {
            walkExpression(child);
        }
    }
}

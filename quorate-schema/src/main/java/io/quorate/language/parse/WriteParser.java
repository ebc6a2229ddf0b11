package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, REPLACE, UPDATE and DELETE. The priority modifiers and QUICK have no effect, as under InnoDB. */
record WriteParser(TokenCursor cursor) {
    /** The columns of an INSERT, and either its rows or its query. */
    private record InsertSource(
            List<Node.ColumnName> columns, List<List<Node>> rows, Statement.@Nullable Select query) {}

    Statement.Insert readInsert() {
        boolean replace = cursor.readKeyword("INSERT", "REPLACE").equals("REPLACE");
        if (!cursor.acceptAny("LOW_PRIORITY", "DELAYED") && !replace) {
            cursor.acceptKeywords("HIGH_PRIORITY");
        }
        boolean ignore = !replace && cursor.acceptKeywords("IGNORE");
        cursor.acceptKeywords("INTO");
        TableSource.Named table = new TableParser(cursor).readName();
        InsertSource source = readInsertSource();
        String rowAlias = !replace && source.query() == null ? acceptRowAlias() : null;
        List<Statement.Assignment> onDuplicate =
                !replace && cursor.acceptKeywords("ON", "DUPLICATE", "KEY", "UPDATE") ? readAssignments() : List.of();

        if (table.name().equals(rowAlias)) {
            cursor.deferError(SqlException.duplicateAlias(table.name()));
        }
        return new Statement.Insert(
                table, source.columns(), source.rows(), source.query(), ignore, replace, rowAlias, onDuplicate);
    }

    Statement.DataStatement readUpdate() {
        cursor.expectKeywords("UPDATE");
        cursor.acceptKeywords("LOW_PRIORITY");
        boolean ignore = cursor.acceptKeywords("IGNORE");
        TableSource from = new TableParser(cursor).readSources();
        cursor.expectKeywords("SET");
        List<Statement.Assignment> assignments = readAssignments();
        Statement.Selection selection = readSelection();
        if (from instanceof TableSource.Named table) {
            return new Statement.Update(table, assignments, selection, ignore);
        }
        if (!selection.orderBy().isEmpty() || selection.limit() != null) {
            cursor.deferError(new SqlException(
                    ErrorCode.INCORRECT_USAGE,
                    "Incorrect usage of UPDATE and " + (selection.orderBy().isEmpty() ? "LIMIT" : "ORDER BY")));
        }
        return new Statement.JoinUpdate(from, assignments, selection.where(), ignore);
    }

    Statement.DataStatement readDelete() {
        cursor.expectKeywords("DELETE");
        boolean ignore = false;
        while (cursor.isNextAnyOf("LOW_PRIORITY", "QUICK", "IGNORE")) {
            ignore |= cursor.readToken().hasText("IGNORE");
        }
        boolean startsWithFrom = cursor.acceptKeywords("FROM");
        TableParser tables = new TableParser(cursor);
        TableSource.Named target = tables.readName();
        if (startsWithFrom && !cursor.isNextAnyOf(".", ",", "USING")) {
            return new Statement.Delete(tables.readAlias(target), null, readSelection(), ignore);
        }
        List<TableSource.Named> targets = new ArrayList<>(List.of(target));
        cursor.acceptKeywords(".", "*");
        while (cursor.acceptKeywords(",")) {
            targets.add(tables.readName());
            cursor.acceptKeywords(".", "*");
        }
        cursor.expectKeywords(startsWithFrom ? "USING" : "FROM");
        TableSource from = tables.readSources();
        // Hibernate writes a single-table DELETE in the multiple-table syntax, which has no ORDER BY and LIMIT.
        return from instanceof TableSource.Named table && targets.size() == 1
                ? new Statement.Delete(table, target, readWhere(), ignore)
                : new Statement.JoinDelete(from, targets, readWhere().where(), ignore);
    }

    private InsertSource readInsertSource() {
        if (cursor.acceptKeywords("SET")) {
            List<Statement.Assignment> assignments = readAssignments();
            return new InsertSource(
                    assignments.stream()
                            .map(assignment -> (Node.ColumnName) assignment.target())
                            .toList(),
                    List.of(assignments.stream()
                            .map(Statement.Assignment::value)
                            .toList()),
                    null);
        }
        QueryParser queries = new QueryParser(cursor);
        List<Node.ColumnName> columns = cursor.isNextAnyOf("(") && !queries.isQueryAt(0)
                ? readTuple(() -> OperandParser.readColumn(cursor))
                : List.of();
        if (cursor.peekToken(1).hasText("ROW") && cursor.acceptKeywords("VALUES")) {
            return new InsertSource(columns, readRowConstructors(), null);
        }
        if (queries.isQueryAt(0)) {
            Statement.Select query = queries.readQuery();
            return new InsertSource(columns, List.of(), query);
        }
        cursor.readKeyword("VALUES", "VALUE");
        return new InsertSource(columns, cursor.readList(() -> readTuple(this::readValue)), null);
    }

    private List<List<Node>> readRowConstructors() {
        List<List<Node>> rows = cursor.readList(() -> {
            cursor.expectKeywords("ROW");
            return readTuple(this::readValue);
        });
        cursor.refuseKeywords(
                "VALUES ROW followed by",
                Set.of("AS", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT", "FOR", "LOCK"));
        return rows;
    }

    private @Nullable String acceptRowAlias() {
        if (!cursor.acceptKeywords("AS")) {
            return null;
        }
        String alias = cursor.readIdentifier();
        cursor.refuseAny("column aliases for the inserted row", "(");
        return alias;
    }

    /** Reads a list in parentheses that can be empty. */
    private <T> List<T> readTuple(Supplier<T> elementReader) {
        return cursor.acceptKeywords("(", ")") ? List.of() : cursor.readParenthesizedList(elementReader);
    }

    private List<Statement.Assignment> readAssignments() {
        return cursor.readList(() -> {
            Node column = OperandParser.readColumn(cursor);
            cursor.readKeyword("=", ":=");
            return new Statement.Assignment(column, readValue());
        });
    }

    private Node readValue() {
        return !cursor.peekToken(1).hasText("(") && cursor.acceptKeywords("DEFAULT")
                ? new Node.Default()
                : new ExpressionParser(cursor).readExpression();
    }

    private Statement.Selection readSelection() {
        Statement.Selection selection =
                new QueryParser(cursor).readSelection(readWhere().where(), false);
        if (selection.orderBy().stream()
                .anyMatch(item ->
                        item.expression() instanceof Node.Literal literal && literal.value() instanceof Number)) {
            throw SqlException.unsupported("a column position in ORDER BY of UPDATE or DELETE");
        }
        return selection;
    }

    private Statement.Selection readWhere() {
        return Statement.Selection.of(new ExpressionParser(cursor).acceptClause("WHERE"));
    }
}

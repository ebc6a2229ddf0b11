package io.quorate.language.parse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.StatementWalker;
import io.quorate.language.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses queries: SELECT, UNION, and the ORDER BY, LIMIT and locking clauses. */
record QueryParser(TokenCursor cursor) {
    private static final Set<String> QUERY_KEYWORDS = ReservedWords.splitWords("SELECT WITH TABLE");
    private static final Set<String> QUERY_SUFFIXES =
            ReservedWords.splitWords(") UNION EXCEPT INTERSECT ORDER LIMIT FOR LOCK INTO");

    /** Returns whether a query, in any number of parentheses, starts at {@code distance} from the cursor. */
    boolean isQueryAt(int distance) {
        Token token = cursor.peekToken(distance);
        return QUERY_KEYWORDS.contains(token.text())
                || (token.hasText("VALUES") && cursor.peekToken(distance + 1).hasText("ROW"))
                || isSubqueryAt(distance);
    }

    /** Tells {@code ((SELECT 1) UNION SELECT 2)} from {@code ((SELECT 1) + 2)} without backtracking. */
    boolean isSubqueryAt(int distance) {
        return cursor.peekToken(distance).hasText("(")
                && isQueryAt(distance + 1)
                && (!cursor.peekToken(distance + 1).hasText("(")
                        || QUERY_SUFFIXES.contains(cursor.peekToken(cursor.findGroupEnd(distance + 1))
                                .text()));
    }

    Statement.Select readSubquery() {
        return cursor.getNesting().readSubtree(() -> cursor.readParenthesized(this::readQuery));
    }

    Statement.Select readQuery() {
        return cursor.getDefinitions().readInScope(this::readQueryBody);
    }

    private Statement.Select readQueryBody() {

        int start = cursor.getPosition();
        boolean parenthesized = cursor.isNextAnyOf("(");
        Statement.Select query = readBranch();
        if (cursor.isNextAnyOf("UNION")) {
            query = readUnion(query);
        }
        cursor.refuseAny("EXCEPT and INTERSECT", "EXCEPT", "INTERSECT");
        if (cursor.isNextAnyOf("ORDER", "LIMIT")) {
            query = applySelection(query, readSelection(null, true), parenthesized);
        }
        if (cursor.isNextAnyOf("FOR", "LOCK")) {
            Statement.Locking locking = readLocking(query.from());
            if (query.locking() != null || cursor.isNextAnyOf("FOR", "LOCK")) {
                throw SqlException.unsupported("several locking clauses in one query");
            }
            if (cursor.listTokensFrom(start).stream().anyMatch(token -> token.hasText("HIGH_PRIORITY"))) {
                throw SqlException.unsupported("HIGH_PRIORITY together with a locking clause");
            }
            if (query.from() instanceof TableSource.Derived union
                    && union.alias().isEmpty()
                    && !StatementWalker.listTables(query).isEmpty()) {
                throw SqlException.unsupported(
                        "a locking clause after a UNION or a limited query; put it in the parentheses of each query");
            }
            query = query.withLocking(locking);
        }
        cursor.refuseAny("SELECT INTO", "INTO");
        return query;
    }

    /** Outside the parentheses of {@code query}, the clauses {@code outer} see only its result. */
    private Statement.Select applySelection(Statement.Select query, Statement.Selection outer, boolean parenthesized) {
        Statement.Selection inner = query.selection();
        if (inner.limit() != null || (parenthesized && !namesOnlyResultColumns(outer.orderBy(), query))) {
            return selectAll(List.of(query), 0).withSelection(outer);
        }
        return query.withSelection(new Statement.Selection(
                inner.where(),
                outer.orderBy().isEmpty() ? inner.orderBy() : outer.orderBy(),
                outer.limit(),
                outer.offset()));
    }

    private static boolean namesOnlyResultColumns(List<Statement.OrderItem> order, Statement.Select query) {
        Set<String> names =
                query.items().stream().map(Statement.SelectItem::name).collect(Collectors.toSet());
        return order.stream()
                .map(Statement.OrderItem::expression)
                .allMatch(key -> key instanceof Node.Literal
                        || (key instanceof Node.ColumnName column
                                && column.table() == null
                                && (names.contains(column.name()) || names.contains("*"))));
    }

    /** Reads the optional ORDER BY and LIMIT clauses. */
    Statement.Selection readSelection(@Nullable Node where, boolean allowsOffset) {
        List<Statement.OrderItem> order = readOrder();
        if (!cursor.acceptKeywords("LIMIT")) {
            return new Statement.Selection(where, order, null, null);
        }
        Node first = readRowCount();
        return allowsOffset && cursor.acceptKeywords(",")
                ? new Statement.Selection(where, order, readRowCount(), first)
                : new Statement.Selection(
                        where, order, first, allowsOffset && cursor.acceptKeywords("OFFSET") ? readRowCount() : null);
    }

    /** Reads an optional ORDER BY clause. */
    List<Statement.OrderItem> readOrder() {
        return cursor.acceptKeywords("ORDER", "BY")
                ? cursor.readList(() -> new Statement.OrderItem(
                        new ExpressionParser(cursor).readExpression(),
                        !cursor.acceptKeywords("ASC") && cursor.acceptKeywords("DESC")))
                : List.of();
    }

    private Node readRowCount() {
        Token token = cursor.peekToken(0);
        if (token.type() != TokenType.PARAMETER && !token.isInteger()) {
            if (TokenCursor.isIdentifier(token)) {
                throw SqlException.unsupported("a variable of a stored program in LIMIT");
            }
            throw cursor.createSyntaxError(token);
        }
        return cursor.readValue();
    }

    /** Returns a query of all rows of {@code first} and of the branches that follow it. */
    private Statement.Select readUnion(Statement.Select first) {
        List<Statement.Select> branches = new ArrayList<>(List.of(first));
        int distinctBranchCount = 0;
        while (cursor.acceptKeywords("UNION")) {
            boolean distinct = cursor.acceptAny("DISTINCT", "DISTINCTROW") || !cursor.acceptKeywords("ALL");
            branches.add(readBranch());
            distinctBranchCount = distinct ? branches.size() : distinctBranchCount;
        }
        return selectAll(branches, distinctBranchCount);
    }

    private Statement.Select selectAll(List<Statement.Select> branches, int distinctBranchCount) {
        return new Statement.Select(
                false,
                List.of(SelectListParser.ALL_COLUMNS),
                cursor.getNesting()
                        .addLevel(new TableSource.Derived(
                                branches, distinctBranchCount, "", List.of(), TableSource.DerivedKind.PLAIN, "")),
                Statement.Selection.of(null),
                List.of(),
                null,
                null);
    }

    private Statement.Select readBranch() {
        if (cursor.isNextAnyOf("(")) {
            return readSubquery();
        }
        cursor.refuseAny("TABLE and VALUES as queries", "TABLE", "VALUES");
        cursor.expectKeywords("SELECT");
        cursor.getDefinitions().beginSelect();
        SelectListParser selectList = new SelectListParser(cursor);
        SelectListParser.Modifiers modifiers = selectList.readModifiers();
        List<Statement.SelectItem> items = selectList.readItems();
        cursor.refuseAny("SELECT INTO", "INTO");
        TableSource from = cursor.acceptKeywords("FROM") && !cursor.acceptKeywords("DUAL")
                ? new TableParser(cursor).readSources()
                : null;
        if (from != null && modifiers.straightJoin()) {
            from = TableParser.fixJoinOrder(from);
        }
        ExpressionParser expressions = new ExpressionParser(cursor);
        Node where = expressions.acceptClause("WHERE");
        List<Node> groupBy = cursor.acceptKeywords("GROUP", "BY") ? expressions.readExpressions() : List.of();
        if (!groupBy.isEmpty() && cursor.acceptKeywords("WITH", "ROLLUP")) {
            throw SqlException.unsupported("WITH ROLLUP");
        }
        Node having = expressions.acceptClause("HAVING");
        new WindowParser(cursor).skipDefinitions();
        cursor.refuseAny("QUALIFY", "QUALIFY");
        return new Statement.Select(
                modifiers.distinct(), items, from, Statement.Selection.of(where), groupBy, having, null);
    }

    private static boolean hasTable(@Nullable TableSource source, String alias) {
        return source instanceof TableSource.Join join
                ? hasTable(join.left(), alias) || hasTable(join.right(), alias)
                : source instanceof TableSource.Named table && table.alias().equals(alias);
    }

    private Statement.Locking readLocking(@Nullable TableSource source) {
        if (cursor.acceptKeywords("LOCK", "IN", "SHARE", "MODE")) {
            return Statement.Locking.FOR_SHARE;
        }
        cursor.expectKeywords("FOR");
        boolean exclusive = cursor.readKeyword("UPDATE", "SHARE").equals("UPDATE");
        List<String> aliases = cursor.acceptKeywords("OF") ? cursor.readList(cursor::readIdentifier) : List.of();
        if (!aliases.stream().allMatch(alias -> hasTable(source, alias))
                || Set.copyOf(aliases).size() < aliases.size()
                || (!aliases.isEmpty() && cursor.isNextAnyOf("."))) {
            throw SqlException.unsupported("a locking clause with OF and anything but distinct aliases of tables");
        }
        return new Statement.Locking(
                exclusive,
                cursor.acceptKeywords("NOWAIT")
                        ? Statement.LockWait.NOWAIT
                        : cursor.acceptKeywords("SKIP", "LOCKED")
                                ? Statement.LockWait.SKIP_LOCKED
                                : Statement.LockWait.WAIT,
                aliases);
    }
}

package io.quorate.sql.plan;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.schema.DatabaseDefinition;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A select list with {@code *} expanded, and the references to it by position and by alias. */
record SelectList(List<Statement.SelectItem> items, Scope scope) {
    static SelectList expandItems(List<Statement.SelectItem> items, Scope scope) {
        return new SelectList(
                items.stream()
                        .flatMap(item -> item.expression() instanceof Node.AllColumns all
                                ? listColumns(all, scope).stream()
                                : Stream.of(normalizeLabel(item, scope)))
                        .toList(),
                scope);
    }

    /** MySQL labels a column of information_schema in upper case, however the query spells it. */
    private static Statement.SelectItem normalizeLabel(Statement.SelectItem item, Scope scope) {
        int position = item.aliased() ? -1 : scope.findPosition(item.expression());
        boolean isSystemColumn = position >= 0
                && DatabaseDefinition.INFORMATION_SCHEMA.equalsIgnoreCase(
                        scope.getEntries().get(position).database());
        return isSystemColumn
                ? new Statement.SelectItem(item.expression(), item.name().toUpperCase(Locale.ROOT), false)
                : item;
    }

    private static List<Statement.SelectItem> listColumns(Node.AllColumns all, Scope scope) {
        scope.getPlanning().binding().recordNodes(scope.getEntries().size());
        // A join with USING changes the order of *, but not that of one table's columns.
        Stream<Integer> positions = scope.getVisiblePositions().stream();
        List<Statement.SelectItem> columns = (all.table() == null ? positions : positions.sorted())
                .filter(position -> scope.getEntries()
                        .get(position)
                        .matchesName(new Node.ColumnName(
                                all.database(),
                                all.table(),
                                scope.getColumn(position).name())))
                .map(position -> new Statement.SelectItem(
                        scope.nameColumn(position), scope.getColumn(position).name(), false))
                .toList();
        if (columns.isEmpty()) {
            throw all.table() == null
                    ? new SqlException(ErrorCode.NO_TABLES_USED, "No tables used")
                    : new SqlException(ErrorCode.UNKNOWN_TABLE, "Unknown table '" + all.table() + "'");
        }
        return columns;
    }

    List<Node> listExpressions() {
        return items.stream().map(Statement.SelectItem::expression).toList();
    }

    /** Returns the index of the item that is equivalent to {@code node}, or -1. */
    int findItem(Node node) {
        return IntStream.range(0, items.size())
                .filter(index -> scope.areEquivalent(items.get(index).expression(), node))
                .findFirst()
                .orElse(-1);
    }

    /** Resolves an item of ORDER BY or GROUP BY. Only in the former does an alias hide a column of the same name. */
    Node resolveKey(Node key, boolean aliasFirst, String clause) {
        if (key instanceof Node.Literal literal
                && literal.type() == null
                && literal.value() instanceof Number position
                && (position instanceof Long || position instanceof BigInteger)) {
            if (position.longValue() < 1 || position.longValue() > items.size()) {
                throw Scope.createUnknownColumnError(position.toString(), clause);
            }
            return items.get(position.intValue() - 1).expression();
        }
        return replaceAliases(
                key,
                column -> (key instanceof Node.ColumnName && (aliasFirst || scope.isAmbiguous(column)))
                        || scope.findPosition(column) < 0);
    }

    /** Resolves the names of a HAVING clause, in which a column of {@code groupBy} hides an alias. */
    Node resolveHaving(Node having, List<Node> groupBy) {
        List<Statement.SelectItem> groupColumns = groupBy.stream()
                .filter(Node.ColumnName.class::isInstance)
                .map(key -> new Statement.SelectItem(key, ((Node.ColumnName) key).name(), false))
                .toList();
        Node resolved = replaceAliases(
                new SelectList(groupColumns, scope).replaceAliases(having, scope::isAmbiguous),
                column -> scope.isAmbiguous(column)
                        || groupBy.stream().noneMatch(key -> scope.areEquivalent(key, column)));
        if (resolved.containsNode(Node.WindowCall.class::isInstance)
                && !having.containsNode(Node.WindowCall.class::isInstance)) {
            throw new SqlException(
                    ErrorCode.INVALID_WINDOW_ALIAS_USE,
                    "You cannot use the alias of an expression containing a window function in HAVING.");
        }
        return resolved;
    }

    /** Replaces each name that is an alias, and that {@code mayBeAlias} accepts, with the expression of its item. */
    private Node replaceAliases(Node node, Predicate<Node.ColumnName> mayBeAlias) {
        return switch (node) {
            case Node.ColumnName name when name.table() == null && mayBeAlias.test(name) -> findAlias(name);
            case Node.Call call ->
                new Node.Call(
                        call.name(),
                        call.arguments().stream()
                                .map(argument -> replaceAliases(argument, mayBeAlias))
                                .toList());
            case Node.Cast cast ->
                new Node.Cast(replaceAliases(cast.operand(), mayBeAlias), cast.type(), cast.usesConnectionCollation());
            case Node.Collate collate ->
                new Node.Collate(replaceAliases(collate.operand(), mayBeAlias), collate.collation());
            case Node.InSubquery in -> new Node.InSubquery(replaceAliases(in.operand(), mayBeAlias), in.query());
            case Node.AnySubquery any ->
                new Node.AnySubquery(replaceAliases(any.operand(), mayBeAlias), any.operator(), any.query());
            case Node.Aggregate aggregate ->
                new Node.Aggregate(
                        aggregate.name(),
                        aggregate.distinct(),
                        aggregate.arguments().stream()
                                .map(argument -> replaceAliases(argument, column -> scope.findPosition(column) < 0))
                                .toList(),
                        aggregate.orderBy(),
                        aggregate.separator());
            default -> node;
        };
    }

    private Node findAlias(Node.ColumnName name) {
        scope.getPlanning().binding().recordComparisons(items.size());
        List<Node> matches = items.stream()
                .filter(item -> item.name().equalsIgnoreCase(name.name()))
                .map(Statement.SelectItem::expression)
                .toList();
        // MySQL takes the first computed item of that name without looking further.
        for (Node match : matches) {
            if (!(match instanceof Node.ColumnName)) {
                return match;
            }
            if (!scope.areEquivalent(match, matches.getFirst())) {
                throw new SqlException(ErrorCode.AMBIGUOUS_COLUMN, "Column '" + name.name() + "' is ambiguous");
            }
        }
        return matches.isEmpty() ? name : matches.getFirst();
    }
}

package io.quorate.sql.parse;

import com.alibaba.druid.sql.ast.SQLExpr;
import com.alibaba.druid.sql.ast.SQLLimit;
import com.alibaba.druid.sql.ast.SQLObject;
import com.alibaba.druid.sql.ast.SQLOrderBy;
import com.alibaba.druid.sql.ast.SQLStatement;
import com.alibaba.druid.sql.ast.expr.SQLBinaryOpExpr;
import com.alibaba.druid.sql.ast.statement.SQLInsertStatement;
import com.alibaba.druid.sql.ast.statement.SQLReplaceStatement;
import com.alibaba.druid.sql.ast.statement.SQLSelect;
import com.alibaba.druid.sql.ast.statement.SQLSelectStatement;
import com.alibaba.druid.sql.dialect.mysql.ast.statement.MySqlDeleteStatement;
import com.alibaba.druid.sql.dialect.mysql.ast.statement.MySqlInsertStatement;
import com.alibaba.druid.sql.dialect.mysql.ast.statement.MySqlUpdateStatement;
import io.quorate.schema.SqlException;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses SELECT, INSERT, REPLACE, UPDATE and DELETE with Druid, after removing the clauses that Druid lacks. */
final class DataStatementParser {
    private final DruidInput input;
    private final QueryTranslator queries;
    private final ExpressionTranslator expressions;

    private DataStatementParser(TokenCursor cursor, List<Token> tokens) {
        input = new DruidInput(cursor, tokens);
        queries = new QueryTranslator(input);
        expressions = queries.getExpressionTranslator();
    }

    /** Parses the tokens before the next comma outside parentheses as an expression. */
    static Node parseExpression(TokenCursor cursor) {
        DataStatementParser parser = new DataStatementParser(cursor, cursor.readUntil(","));
        return parser.input.parseTokens(druid ->
                parser.expressions.translateExpression(druid.getExprParser().expr()));
    }

    static Statement.DataStatement parseStatement(TokenCursor cursor) {
        Token first = cursor.peekToken(0);
        List<Token> tokens = cursor.readUntil("AS", "SELECT");
        Statement.Locking locking = cursor.peekToken(0).hasText("SELECT") ? removeLockingClause(cursor) : null;
        String rowAlias = first.hasText("INSERT") && cursor.acceptKeywords("AS") ? cursor.readIdentifier() : null;
        if (rowAlias != null && cursor.peekToken(0).hasText("(")) {
            throw SqlException.unsupported("column aliases for the inserted row");
        }
        tokens.addAll(cursor.readUntil());
        if (first.hasText("DELETE")) {
            removeTargetWildcards(tokens);
        }
        DataStatementParser parser = new DataStatementParser(cursor, tokens);
        return parser.input.parseTokens(druid -> parser.translateStatement(druid.parseStatement(), locking, rowAlias));
    }

    /** Removes the {@code .*} that may follow each target of {@code DELETE targets FROM}, which has no effect. */
    private static void removeTargetWildcards(List<Token> tokens) {
        for (int index = 1; index + 1 < tokens.size() && !tokens.get(index - 1).hasText("FROM"); index++) {
            if (tokens.get(index).hasText(".") && tokens.get(index + 1).hasText("*")) {
                tokens.subList(index, index + 2).clear();
            }
        }
    }

    private static Statement.@Nullable Locking removeLockingClause(TokenCursor cursor) {
        for (String strength : List.of("UPDATE", "SHARE")) {
            boolean exclusive = strength.equals("UPDATE");
            if (cursor.removeSuffix("FOR", strength)) {
                return new Statement.Locking(exclusive, Statement.LockWait.WAIT);
            }
            if (cursor.removeSuffix("FOR", strength, "NOWAIT")) {
                return new Statement.Locking(exclusive, Statement.LockWait.NOWAIT);
            }
            if (cursor.removeSuffix("FOR", strength, "SKIP", "LOCKED")) {
                return new Statement.Locking(exclusive, Statement.LockWait.SKIP_LOCKED);
            }
        }
        return cursor.removeSuffix("LOCK", "IN", "SHARE", "MODE") ? Statement.Locking.FOR_SHARE : null;
    }

    private Statement.DataStatement translateStatement(
            SQLStatement statement, Statement.@Nullable Locking locking, @Nullable String rowAlias) {
        return switch (statement) {
            case SQLSelectStatement select -> queries.translateSelect(select.getSelect(), locking);
            case MySqlInsertStatement insert ->
                new Statement.Insert(
                        queries.translateTable(insert.getTableSource()),
                        translateColumns(insert.getColumns()),
                        translateRows(insert.getValuesList(), insert.getQuery()),
                        translateQuery(insert.getQuery(), locking),
                        insert.isIgnore(),
                        false,
                        rowAlias,
                        insert.getDuplicateKeyUpdate().stream()
                                .map(SQLBinaryOpExpr.class::cast)
                                .map(item -> translateAssignment(item.getLeft(), item.getRight()))
                                .toList());
            case SQLReplaceStatement replace ->
                new Statement.Insert(
                        queries.translateTable(replace.getTableSource()),
                        translateColumns(replace.getColumns()),
                        translateRows(replace.getValuesList(), replace.getQuery()),
                        translateQuery(
                                replace.getQuery() == null
                                        ? null
                                        : replace.getQuery().getSubQuery(),
                                locking),
                        false,
                        true,
                        null,
                        List.of());
            case MySqlUpdateStatement update ->
                new Statement.Update(
                        queries.translateTable(update.getTableSource()),
                        update.getItems().stream()
                                .map(item -> translateAssignment(item.getColumn(), item.getValue()))
                                .toList(),
                        translateSelection(update.getWhere(), update.getOrderBy(), update.getLimit()),
                        update.isIgnore());
            case MySqlDeleteStatement delete -> translateDelete(delete);
            default -> throw input.createSyntaxError();
        };
    }

    private Statement.Delete translateDelete(MySqlDeleteStatement delete) {
        TableSource.Named target = queries.translateTable(delete.getTableSource());
        // Hibernate writes a single-table DELETE as "DELETE alias FROM table alias".
        TableSource.Named table = delete.getFrom() == null ? target : queries.translateTable(delete.getFrom());
        if (delete.getUsing() != null || !table.alias().equals(target.alias())) {
            throw SqlException.unsupported("multiple-table DELETE");
        }
        return new Statement.Delete(
                table,
                translateSelection(delete.getWhere(), delete.getOrderBy(), delete.getLimit()),
                delete.isIgnore());
    }

    private Statement.Selection translateSelection(
            @Nullable SQLExpr where, @Nullable SQLOrderBy orderBy, @Nullable SQLLimit limit) {
        if (limit != null && limit.getOffset() != null) {
            throw input.createSyntaxError();
        }
        return queries.translateSelection(expressions.translateOptional(where), orderBy, limit);
    }

    private List<Node.ColumnName> translateColumns(List<SQLExpr> columns) {
        return columns.stream().map(expressions::translateColumn).toList();
    }

    private List<List<Node>> translateRows(List<SQLInsertStatement.ValuesClause> rows, @Nullable SQLObject query) {
        if (rows.isEmpty() == (query == null)) {
            throw input.createSyntaxError();
        }
        return rows.stream()
                .map(row -> expressions.translateAll(row.getValues()))
                .toList();
    }

    /** The query of an INSERT takes shared locks unless it has a locking clause. */
    private Statement.@Nullable Select translateQuery(@Nullable SQLSelect query, Statement.@Nullable Locking locking) {
        return query == null
                ? null
                : queries.translateSelect(query, locking == null ? Statement.Locking.FOR_SHARE : locking);
    }

    private Statement.Assignment translateAssignment(SQLExpr column, SQLExpr value) {
        return new Statement.Assignment(expressions.translateColumn(column), expressions.translateExpression(value));
    }
}

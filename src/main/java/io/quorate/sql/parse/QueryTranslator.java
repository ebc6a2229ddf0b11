package io.quorate.sql.parse;

import static java.util.Objects.requireNonNullElse;

import com.alibaba.druid.sql.ast.SQLExpr;
import com.alibaba.druid.sql.ast.SQLHint;
import com.alibaba.druid.sql.ast.SQLLimit;
import com.alibaba.druid.sql.ast.SQLName;
import com.alibaba.druid.sql.ast.SQLOrderBy;
import com.alibaba.druid.sql.ast.SQLSetQuantifier;
import com.alibaba.druid.sql.ast.statement.SQLExprTableSource;
import com.alibaba.druid.sql.ast.statement.SQLJoinTableSource;
import com.alibaba.druid.sql.ast.statement.SQLSelect;
import com.alibaba.druid.sql.ast.statement.SQLSelectGroupByClause;
import com.alibaba.druid.sql.ast.statement.SQLSelectItem;
import com.alibaba.druid.sql.ast.statement.SQLSelectQuery;
import com.alibaba.druid.sql.ast.statement.SQLSubqueryTableSource;
import com.alibaba.druid.sql.ast.statement.SQLTableSource;
import com.alibaba.druid.sql.ast.statement.SQLUnionOperator;
import com.alibaba.druid.sql.ast.statement.SQLUnionQuery;
import com.alibaba.druid.sql.ast.statement.SQLUnionQueryTableSource;
import com.alibaba.druid.sql.dialect.mysql.ast.MySqlIgnoreIndexHint;
import com.alibaba.druid.sql.dialect.mysql.ast.MySqlIndexHintImpl;
import com.alibaba.druid.sql.dialect.mysql.ast.statement.MySqlSelectQueryBlock;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import io.quorate.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates Druid's queries and table references. Subqueries are visited in textual order. */
final class QueryTranslator {
    private static final int MAX_COLUMN_NAME_LENGTH = 255;

    private final DruidInput input;
    private final ExpressionTranslator expressions;

    QueryTranslator(DruidInput input) {
        this.input = input;
        this.expressions = new ExpressionTranslator(input, select -> translateSelect(select, null));
    }

    ExpressionTranslator getExpressionTranslator() {
        return expressions;
    }

    Statement.Select translateSelect(SQLSelect select, Statement.@Nullable Locking locking) {
        Statement.Select query = translateQuery(select.getQuery(), locking);
        return select.getOrderBy() == null && select.getLimit() == null
                ? query
                : selectAll(new TableSource.Derived(List.of(query), 0, ""), select.getOrderBy(), select.getLimit());
    }

    private Statement.Select translateQuery(SQLSelectQuery query, Statement.@Nullable Locking locking) {
        return switch (query) {
            case MySqlSelectQueryBlock block -> translateBlock(block, locking);
            case SQLUnionQuery union -> selectAll(translateUnion(union), union.getOrderBy(), union.getLimit());
            default -> throw SqlException.unsupported("VALUES as a query");
        };
    }

    private Statement.Select selectAll(TableSource source, @Nullable SQLOrderBy orderBy, @Nullable SQLLimit limit) {
        List<Statement.SelectItem> items = List.of(new Statement.SelectItem(new Node.AllColumns(null), "*", false));
        return new Statement.Select(
                false, items, source, translateSelection(null, orderBy, limit), List.of(), null, null);
    }

    private TableSource.Derived translateUnion(SQLUnionQuery union) {
        List<Statement.Select> branches = new ArrayList<>();
        int distinctBranchCount = 0;
        for (SQLSelectQuery relation : union.getRelations()) {
            if (branches.isEmpty()
                    && relation instanceof SQLUnionQuery nested
                    && nested.getOrderBy() == null
                    && nested.getLimit() == null) {
                TableSource.Derived prefix = translateUnion(nested);
                branches.addAll(prefix.branches());
                distinctBranchCount = prefix.distinctBranchCount();
            } else {
                branches.add(translateQuery(relation, null));
            }
        }
        return new TableSource.Derived(
                branches,
                union.getOperator() == SQLUnionOperator.UNION_ALL ? distinctBranchCount : branches.size(),
                "");
    }

    private Statement.Select translateBlock(MySqlSelectQueryBlock block, Statement.@Nullable Locking locking) {
        if (block.getInto() != null) {
            throw SqlException.unsupported("SELECT INTO");
        }
        if (block.isForUpdate() || block.isForShare()) {
            throw SqlException.unsupported("a locking clause that is not at the end of the statement");
        }
        List<String> texts = input.readSelectItemTexts();
        if (texts.size() != block.getSelectList().size()) {
            throw input.createSyntaxError();
        }
        List<Statement.SelectItem> items = new ArrayList<>();
        for (SQLSelectItem item : block.getSelectList()) {
            items.add(translateItem(item, texts.get(items.size())));
        }
        boolean hasTable = block.getFrom() != null
                && !(block.getFrom() instanceof SQLExprTableSource table
                        && "DUAL".equalsIgnoreCase(table.getTableName()));
        TableSource from = hasTable ? translateSource(block.getFrom()) : null;
        Node where = expressions.translateOptional(block.getWhere());
        SQLSelectGroupByClause grouping = requireNonNullElse(block.getGroupBy(), new SQLSelectGroupByClause());
        List<Node> groupBy = expressions.translateAll(grouping.getItems());
        Node having = expressions.translateOptional(grouping.getHaving());
        boolean distinct = block.getDistionOption() == SQLSetQuantifier.DISTINCT
                || block.getDistionOption() == SQLSetQuantifier.DISTINCTROW;
        return new Statement.Select(
                distinct,
                items,
                from,
                translateSelection(where, block.getOrderBy(), block.getLimit()),
                groupBy,
                having,
                locking);
    }

    private Statement.SelectItem translateItem(SQLSelectItem item, String text) {
        Node expression = expressions.translateExpression(item.getExpr());
        boolean aliased = item.getAlias() != null;
        String name = aliased ? input.resolveName(item.getAlias()) : deriveColumnName(expression, text);
        return new Statement.SelectItem(
                expression, name.substring(0, Math.min(name.length(), MAX_COLUMN_NAME_LENGTH)), aliased);
    }

    private static String deriveColumnName(Node expression, String sourceText) {
        return switch (expression) {
            case Node.ColumnName column -> column.name();
            case Node.Literal literal when literal.value() instanceof Text string -> string.toString();
            case Node.Literal literal when literal.value() == null -> "NULL";
            default -> sourceText;
        };
    }

    Statement.Selection translateSelection(
            @Nullable Node where, @Nullable SQLOrderBy orderBy, @Nullable SQLLimit limit) {
        return new Statement.Selection(
                where,
                expressions.translateOrder(orderBy),
                limit == null ? null : translateCount(limit.getRowCount()),
                limit == null ? null : translateCount(limit.getOffset()));
    }

    private @Nullable Node translateCount(@Nullable SQLExpr count) {
        Node node = expressions.translateOptional(count);
        if (node == null || node instanceof Node.Literal || node instanceof Node.Parameter) {
            return node;
        }
        throw input.createSyntaxError();
    }

    private TableSource translateSource(SQLTableSource source) {
        return switch (source) {
            case SQLExprTableSource table -> translateTable(table);
            case SQLJoinTableSource join -> translateJoin(join);
            case SQLSubqueryTableSource subquery ->
                createDerivedTable(translateSelect(subquery.getSelect(), null), source);
            case SQLUnionQueryTableSource union -> createDerivedTable(translateQuery(union.getUnion(), null), source);
            default -> throw SqlException.unsupported("VALUES as a table");
        };
    }

    private TableSource createDerivedTable(Statement.Select query, SQLTableSource source) {
        if (source.getAlias() == null) {
            throw new SqlException(
                    ErrorCode.DERIVED_TABLE_WITHOUT_ALIAS, "Every derived table must have its own alias");
        }
        return new TableSource.Derived(List.of(query), 0, input.resolveName(source.getAlias()));
    }

    private TableSource translateJoin(SQLJoinTableSource join) {
        boolean outer = switch (join.getJoinType()) {
            case COMMA, JOIN, INNER_JOIN, CROSS_JOIN -> false;
            case LEFT_OUTER_JOIN -> true;
            default -> throw SqlException.unsupported(join.getJoinType().name);
        };
        return new TableSource.Join(
                translateSource(join.getLeft()),
                translateSource(join.getRight()),
                outer,
                expressions.translateOptional(join.getCondition()),
                join.getUsing().stream()
                        .map(column -> expressions.translateColumn(column).name())
                        .toList());
    }

    TableSource.Named translateTable(@Nullable SQLTableSource source) {
        if (!(source instanceof SQLExprTableSource table)) {
            throw source == null ? input.createSyntaxError() : SqlException.unsupported("writes to multiple tables");
        }
        Node.ColumnName name = expressions.translateColumn(table.getExpr());
        String alias = table.getAlias() == null ? name.name() : input.resolveName(table.getAlias());
        return new TableSource.Named(
                name.table(),
                name.name(),
                alias,
                table.getHints().stream().map(this::translateHint).toList());
    }

    private TableSource.IndexHint translateHint(SQLHint hint) {
        List<String> names = ((MySqlIndexHintImpl) hint)
                .getIndexList().stream()
                        .map(SQLName::getSimpleName)
                        .map(name -> name.equals(IndexDefinition.PRIMARY_NAME) ? name : input.resolveName(name))
                        .toList();
        return new TableSource.IndexHint(hint instanceof MySqlIgnoreIndexHint, names);
    }
}

package io.quorate.sql.parse;

import static java.util.Objects.requireNonNullElse;

import com.alibaba.druid.sql.ast.SQLExpr;
import com.alibaba.druid.sql.ast.SQLOrderBy;
import com.alibaba.druid.sql.ast.SQLOrderingSpecification;
import com.alibaba.druid.sql.ast.expr.SQLAllColumnExpr;
import com.alibaba.druid.sql.ast.expr.SQLBetweenExpr;
import com.alibaba.druid.sql.ast.expr.SQLBinaryOpExpr;
import com.alibaba.druid.sql.ast.expr.SQLBinaryOperator;
import com.alibaba.druid.sql.ast.expr.SQLBooleanExpr;
import com.alibaba.druid.sql.ast.expr.SQLCaseExpr;
import com.alibaba.druid.sql.ast.expr.SQLCharExpr;
import com.alibaba.druid.sql.ast.expr.SQLDefaultExpr;
import com.alibaba.druid.sql.ast.expr.SQLExistsExpr;
import com.alibaba.druid.sql.ast.expr.SQLIdentifierExpr;
import com.alibaba.druid.sql.ast.expr.SQLInListExpr;
import com.alibaba.druid.sql.ast.expr.SQLInSubQueryExpr;
import com.alibaba.druid.sql.ast.expr.SQLIntervalExpr;
import com.alibaba.druid.sql.ast.expr.SQLListExpr;
import com.alibaba.druid.sql.ast.expr.SQLNotExpr;
import com.alibaba.druid.sql.ast.expr.SQLNullExpr;
import com.alibaba.druid.sql.ast.expr.SQLPropertyExpr;
import com.alibaba.druid.sql.ast.expr.SQLQueryExpr;
import com.alibaba.druid.sql.ast.expr.SQLUnaryExpr;
import com.alibaba.druid.sql.ast.statement.SQLSelect;
import com.alibaba.druid.sql.ast.statement.SQLSelectOrderByItem;
import com.alibaba.druid.sql.dialect.mysql.ast.expr.MySqlCharExpr;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlException;
import io.quorate.schema.TypeKind;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Translates Druid's expressions, and refuses every form that it does not know. */
final class ExpressionTranslator {
    private final DruidInput input;
    private final Function<SQLSelect, Statement.Select> queryTranslator;
    private int depth;

    ExpressionTranslator(DruidInput input, Function<SQLSelect, Statement.Select> queryTranslator) {
        this.input = input;
        this.queryTranslator = queryTranslator;
    }

    @Nullable
    Node translateOptional(@Nullable SQLExpr expression) {
        return expression == null ? null : translateExpression(expression);
    }

    List<Node> translateAll(List<SQLExpr> expressions) {
        List<Node> nodes = new ArrayList<>();
        for (SQLExpr expression : expressions) {
            nodes.add(translateExpression(expression));
        }
        return nodes;
    }

    List<Statement.OrderItem> translateOrder(@Nullable SQLOrderBy orderBy) {
        List<Statement.OrderItem> items = new ArrayList<>();
        for (SQLSelectOrderByItem item : orderBy == null ? List.<SQLSelectOrderByItem>of() : orderBy.getItems()) {
            items.add(new Statement.OrderItem(
                    applyCollation(translateExpression(item.getExpr()), item.getCollate()),
                    item.getType() == SQLOrderingSpecification.DESC));
        }
        return items;
    }

    Node.ColumnName translateColumn(SQLExpr expression) {
        if (translateExpression(expression) instanceof Node.ColumnName column) {
            return column;
        }
        throw input.createSyntaxError();
    }

    Node translateExpression(@Nullable SQLExpr expression) {
        if (++depth > DruidInput.MAX_EXPRESSION_DEPTH) {
            throw DruidInput.createDepthError();
        }
        Node node = switch (expression) {
            case null -> throw input.createSyntaxError();
            case MySqlCharExpr value -> applyCollation(input.resolveValue(value.getText()), value.getCollate());
            case SQLCharExpr value -> input.resolveValue(value.getText());
            case SQLNullExpr _ -> Node.Literal.NULL;
            case SQLBooleanExpr value -> Node.Literal.of(value.getBooleanValue() ? 1L : 0L);
            case SQLDefaultExpr _ -> new Node.Default();
            case SQLIdentifierExpr name ->
                applyCollation(new Node.ColumnName(null, null, input.resolveName(name.getName())), name.getCollate());
            case SQLPropertyExpr name -> translateQualifiedName(name);
            case SQLAllColumnExpr all ->
                new Node.AllColumns(
                        all.getOwner() == null
                                ? null
                                : translateColumn(all.getOwner()).name());
            case SQLNotExpr not -> Node.Call.of("NOT", translateExpression(not.getExpr()));
            case SQLUnaryExpr unary -> translateUnary(unary);
            case SQLBinaryOpExpr binary -> translateBinary(binary);
            case SQLBetweenExpr between -> translateBetween(between);
            case SQLInListExpr in ->
                translatePredicate(in.getExpr(), in.isNot(), operand -> translateInList(operand, in.getTargetList()));
            case SQLInSubQueryExpr in ->
                translatePredicate(
                        in.getExpr(),
                        in.isNot(),
                        operand -> new Node.InSubquery(operand, queryTranslator.apply(in.getSubQuery())));
            case SQLExistsExpr exists ->
                negateIf(exists.isNot(), new Node.Exists(queryTranslator.apply(exists.getSubQuery())));
            case SQLQueryExpr query -> new Node.ScalarSubquery(queryTranslator.apply(query.getSubQuery()));
            case SQLListExpr row -> new Node.Call(RowComparisons.ROW, translateAll(row.getItems()));
            case SQLCaseExpr caseExpression -> translateCase(caseExpression);
            default -> new FunctionTranslator(input, this).translateFunction(expression);
        };
        depth--;
        return node;
    }

    private Node translateQualifiedName(SQLPropertyExpr name) {
        Node.ColumnName owner = translateColumn(name.getOwner());
        if (owner.database() != null) {
            throw input.createSyntaxError();
        }
        return name.getName().equals("*")
                ? new Node.AllColumns(owner.name())
                : new Node.ColumnName(owner.table(), owner.name(), input.resolveName(name.getName()));
    }

    private Node applyCollation(Node operand, @Nullable String placeholder) {
        if (placeholder == null) {
            return operand;
        }
        String name = input.resolveKeyword(placeholder).toLowerCase(Locale.ROOT);
        return new Node.Collate(
                operand, Collation.findByName(name).orElseThrow(() -> SqlException.unsupported("collation " + name)));
    }

    private Node translateUnary(SQLUnaryExpr unary) {
        Node operand = translateExpression(unary.getExpr());
        return switch (unary.getOperator()) {
            case Plus -> operand;
            case Negative -> Node.Call.of("UNARY -", operand);
            case Not, NOT -> Node.Call.of("NOT", operand);
            case Compl -> Node.Call.of("~", operand);
            case BINARY -> new Node.Cast(operand, ColumnType.of(TypeKind.VARBINARY, -1, 0), false);
            default -> throw input.createSyntaxError();
        };
    }

    private Node translateBinary(SQLBinaryOpExpr binary) {
        SQLBinaryOperator operator = binary.getOperator();
        if (isComparison(operator)) {
            return RowComparisons.createComparison(
                    getComparisonName(binary),
                    translateExpression(binary.getLeft()),
                    translateExpression(binary.getRight()));
        }
        return switch (operator) {
            case BooleanAnd -> translateChain("AND", binary);
            case BooleanOr -> translateChain("OR", binary);
            case BooleanXor -> translateOperands("XOR", binary);
            case Add, Subtract -> translateAdditive(binary);
            case Modulus, Mod -> translateOperands("MOD", binary);
            case Multiply, Divide, DIV, BitwiseAnd, BitwiseOr, BitwiseXor, LeftShift, RightShift, Assignment ->
                translateOperands(operator.name, binary);
            case Is, IsNot -> negateIf(operator == SQLBinaryOperator.IsNot, translateIs(binary));
            case Like, NotLike -> translateLike(binary, null);
            case Escape -> translateLike((SQLBinaryOpExpr) binary.getLeft(), binary.getRight());
            case RegExp, RLike, NotRegExp, NotRLike ->
                translatePredicate(
                        binary.getLeft(),
                        operator.name.startsWith("NOT"),
                        operand -> Node.Call.of("REGEXP_LIKE", operand, translateExpression(binary.getRight())));
            case COLLATE ->
                applyCollation(
                        translateExpression(binary.getLeft()), binary.getRight().toString());
            default -> throw SqlException.unsupported("operator " + operator.name);
        };
    }

    private static boolean isComparison(SQLBinaryOperator operator) {
        return switch (operator) {
            case Equality,
                    NotEqual,
                    LessThanOrGreater,
                    LessThan,
                    LessThanOrEqual,
                    GreaterThan,
                    GreaterThanOrEqual,
                    LessThanOrEqualOrGreaterThan -> true;
            default -> false;
        };
    }

    private static String getComparisonName(SQLBinaryOpExpr comparison) {
        return comparison.getOperator() == SQLBinaryOperator.NotEqual ? "<>" : comparison.getOperator().name;
    }

    private Node translateOperands(String name, SQLBinaryOpExpr binary) {
        return Node.Call.of(name, translateExpression(binary.getLeft()), translateExpression(binary.getRight()));
    }

    /** Flattens a left-deep chain without recursion, so that its length does not count as depth. */
    private Node translateChain(String name, SQLBinaryOpExpr chain) {
        List<SQLExpr> operands = new ArrayList<>();
        SQLExpr remainder = chain;
        while (remainder instanceof SQLBinaryOpExpr link && link.getOperator() == chain.getOperator()) {
            operands.add(link.getRight());
            remainder = link.getLeft();
        }
        operands.add(remainder);
        return new Node.Call(name, translateAll(operands.reversed()));
    }

    private Node translateAdditive(SQLBinaryOpExpr binary) {
        boolean addition = binary.getOperator() == SQLBinaryOperator.Add;
        FunctionTranslator functions = new FunctionTranslator(input, this);
        if (binary.getRight() instanceof SQLIntervalExpr interval) {
            return functions.translateDateArithmetic(addition, binary.getLeft(), interval);
        }
        return addition && binary.getLeft() instanceof SQLIntervalExpr interval
                ? functions.translateDateArithmetic(true, binary.getRight(), interval)
                : translateOperands(binary.getOperator().name, binary);
    }

    private Node translateIs(SQLBinaryOpExpr test) {
        String name = switch (test.getRight()) {
            case SQLNullExpr _ -> "ISNULL";
            case SQLBooleanExpr value -> value.getBooleanValue() ? "IS TRUE" : "IS FALSE";
            case SQLIdentifierExpr word
            when input.resolveKeyword(word.getName()).equals("UNKNOWN") -> "ISNULL";
            default -> throw input.createSyntaxError();
        };
        return Node.Call.of(name, translateExpression(test.getLeft()));
    }

    private Node translateLike(SQLBinaryOpExpr like, @Nullable SQLExpr escape) {
        return translatePredicate(
                like.getLeft(),
                like.getOperator() == SQLBinaryOperator.NotLike,
                operand -> escape == null
                        ? Node.Call.of("LIKE", operand, translateExpression(like.getRight()))
                        : Node.Call.of(
                                "LIKE", operand, translateExpression(like.getRight()), translateExpression(escape)));
    }

    private Node translateBetween(SQLBetweenExpr between) {
        if (between.getEndExpr() instanceof SQLBinaryOpExpr end
                && end.getOperator().isRelational()
                && !end.isParenthesized()) {
            throw SqlException.unsupported("a comparison after BETWEEN without parentheses");
        }
        return translatePredicate(
                between.getTestExpr(),
                between.isNot(),
                operand -> Node.Call.of(
                        "BETWEEN",
                        operand,
                        translateExpression(between.getBeginExpr()),
                        translateExpression(between.getEndExpr())));
    }

    private Node translateInList(Node operand, List<SQLExpr> candidates) {
        if (candidates.isEmpty()) {
            throw input.createSyntaxError();
        }
        return RowComparisons.createMembership(operand, translateAll(candidates));
    }

    /**
     * Druid reads {@code a = b IN (c)} as {@code (a = b) IN (c)}; in MySQL, predicates bind tighter than comparisons.
     */
    private Node translatePredicate(SQLExpr operand, boolean negated, UnaryOperator<Node> predicateFactory) {
        if (operand instanceof SQLBinaryOpExpr comparison
                && isComparison(comparison.getOperator())
                && !comparison.isParenthesized()) {
            Node left = translateExpression(comparison.getLeft());
            return Node.Call.of(
                    getComparisonName(comparison),
                    left,
                    negateIf(negated, predicateFactory.apply(translateExpression(comparison.getRight()))));
        }
        return negateIf(negated, predicateFactory.apply(translateExpression(operand)));
    }

    /** Returns a call whose arguments are pairs of condition and result, followed by the ELSE result. */
    private Node translateCase(SQLCaseExpr expression) {
        Node operand = translateOptional(expression.getValueExpr());
        List<Node> arguments = new ArrayList<>();
        for (SQLCaseExpr.Item item : expression.getItems()) {
            Node condition = translateExpression(item.getConditionExpr());
            arguments.add(condition);
            arguments.add(translateExpression(item.getValueExpr()));
        }
        arguments.add(requireNonNullElse(translateOptional(expression.getElseExpr()), Node.Literal.NULL));
        if (operand != null) {
            arguments.addFirst(operand);
        }
        return new Node.Call(operand == null ? "CASE" : "SIMPLE CASE", arguments);
    }

    private static Node negateIf(boolean negated, Node node) {
        return negated ? Node.Call.of("NOT", node) : node;
    }
}

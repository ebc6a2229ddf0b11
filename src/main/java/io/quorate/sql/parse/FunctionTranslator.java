package io.quorate.sql.parse;

import static java.util.Objects.requireNonNullElse;

import com.alibaba.druid.sql.ast.SQLDataType;
import com.alibaba.druid.sql.ast.SQLDataTypeImpl;
import com.alibaba.druid.sql.ast.SQLDataTypeRefExpr;
import com.alibaba.druid.sql.ast.SQLExpr;
import com.alibaba.druid.sql.ast.expr.SQLAggregateExpr;
import com.alibaba.druid.sql.ast.expr.SQLAggregateOption;
import com.alibaba.druid.sql.ast.expr.SQLAllExpr;
import com.alibaba.druid.sql.ast.expr.SQLAnyExpr;
import com.alibaba.druid.sql.ast.expr.SQLCastExpr;
import com.alibaba.druid.sql.ast.expr.SQLCharExpr;
import com.alibaba.druid.sql.ast.expr.SQLDateExpr;
import com.alibaba.druid.sql.ast.expr.SQLExtractExpr;
import com.alibaba.druid.sql.ast.expr.SQLIntervalExpr;
import com.alibaba.druid.sql.ast.expr.SQLIntervalUnit;
import com.alibaba.druid.sql.ast.expr.SQLMethodInvokeExpr;
import com.alibaba.druid.sql.ast.expr.SQLSomeExpr;
import com.alibaba.druid.sql.ast.expr.SQLTimeExpr;
import com.alibaba.druid.sql.ast.expr.SQLTimestampExpr;
import com.alibaba.druid.sql.ast.statement.SQLCharacterDataType;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TypeKind;
import io.quorate.schema.value.Temporals;
import io.quorate.schema.value.Text;
import io.quorate.sql.syntax.Node;
import io.quorate.sql.syntax.Statement;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Translates function calls, casts and temporal literals. */
final class FunctionTranslator {
    static final Set<String> AGGREGATES =
            ReservedWords.splitWords("COUNT SUM AVG MIN MAX GROUP_CONCAT BIT_AND BIT_OR BIT_XOR");
    private static final int DEFAULT_DECIMAL_PRECISION = 10;
    private static final int MAX_FLOAT_PRECISION = 24;

    private final DruidInput input;
    private final ExpressionTranslator expressions;

    FunctionTranslator(DruidInput input, ExpressionTranslator expressions) {
        this.input = input;
        this.expressions = expressions;
    }

    Node translateFunction(SQLExpr expression) {
        return switch (expression) {
            case SQLMethodInvokeExpr call
            when call.getMethodName() != null -> translateCall(input.resolveKeyword(call.getMethodName()), call);
            case SQLCastExpr cast -> translateCast(cast.getExpr(), cast.getDataType());
            case SQLExtractExpr extract ->
                Node.Call.of(
                        "EXTRACT",
                        createKeyword(extract.getUnit().name()),
                        expressions.translateExpression(extract.getValue()));
            case SQLDateExpr date -> translateTemporalLiteral(TypeKind.DATE, date.getValue());
            case SQLTimeExpr time -> translateTemporalLiteral(TypeKind.TIME, time.getValue());
            case SQLTimestampExpr timestamp -> translateTemporalLiteral(TypeKind.DATETIME, timestamp.getValue());
            case SQLAnyExpr _, SQLSomeExpr _, SQLAllExpr _ ->
                throw SqlException.unsupported("ANY, SOME and ALL subqueries");
            default -> throw input.createSyntaxError();
        };
    }

    Node translateDateArithmetic(boolean addition, SQLExpr operand, SQLExpr amount) {
        SQLIntervalExpr interval =
                amount instanceof SQLIntervalExpr given ? given : new SQLIntervalExpr(amount, SQLIntervalUnit.DAY);
        if (interval.getUnit() == null) {
            throw input.createSyntaxError();
        }
        return Node.Call.of(
                addition ? "DATE_ADD" : "DATE_SUB",
                expressions.translateExpression(operand),
                expressions.translateExpression(interval.getValue()),
                createKeyword(interval.getUnit().name()));
    }

    private Node translateCall(String name, SQLMethodInvokeExpr call) {
        if (call.getOwner() != null) {
            throw SqlException.unsupported("stored functions");
        }
        if (AGGREGATES.contains(name)) {
            return translateAggregate(name, call);
        }
        List<SQLExpr> arguments = call.getArguments();
        return switch (name) {
            case "DATE_ADD", "ADDDATE", "DATE_SUB", "SUBDATE" -> {
                checkSyntax(arguments.size() == 2);
                yield translateDateArithmetic(name.contains("ADD"), arguments.getFirst(), arguments.getLast());
            }
            case "TIMESTAMPADD", "TIMESTAMPDIFF" -> translateCallWithUnit(name, arguments);
            case "CONVERT" -> translateConvert(call);
            case "TRIM" -> translateTrim(call);
            default -> {
                if (call.getUsing() != null) {
                    throw SqlException.unsupported(name + " with USING");
                }
                checkSyntax(name.startsWith("SUBSTR") || (call.getFrom() == null && call.getFor() == null));
                yield new Node.Call(
                        name,
                        expressions.translateAll(
                                Stream.concat(arguments.stream(), Stream.of(call.getFrom(), call.getFor()))
                                        .filter(Objects::nonNull)
                                        .toList()));
            }
        };
    }

    private Node translateCallWithUnit(String name, List<SQLExpr> arguments) {
        checkSyntax(arguments.size() == 3);
        Node unit = createKeyword(
                input.resolveKeyword(arguments.getFirst().toString()).replace("SQL_TSI_", ""));
        Node second = expressions.translateExpression(arguments.get(1));
        Node third = expressions.translateExpression(arguments.get(2));
        return name.equals("TIMESTAMPADD")
                ? Node.Call.of("DATE_ADD", third, second, unit)
                : Node.Call.of(name, unit, second, third);
    }

    private Node translateTrim(SQLMethodInvokeExpr call) {
        List<Node> arguments = expressions.translateAll(call.getArguments());
        checkSyntax(call.getFrom() == null ? arguments.size() == 1 : arguments.size() <= 1);
        Node side = createKeyword(requireNonNullElse(call.getTrimOption(), "BOTH"));
        Node operand =
                call.getFrom() == null ? arguments.removeFirst() : expressions.translateExpression(call.getFrom());
        return Node.Call.of("TRIM", operand, arguments.isEmpty() ? createKeyword(" ") : arguments.getFirst(), side);
    }

    private Node translateAggregate(String name, SQLMethodInvokeExpr call) {
        List<Node> arguments = expressions.translateAll(call.getArguments());
        SQLAggregateExpr aggregate = call instanceof SQLAggregateExpr given ? given : new SQLAggregateExpr(name);
        boolean distinct = aggregate.getOption() == SQLAggregateOption.DISTINCT;
        boolean concatenation = name.equals("GROUP_CONCAT");
        checkSyntax(arguments.size() == 1
                || (arguments.size() > 1 && (concatenation || (distinct && name.equals("COUNT")))));
        if (name.equals("COUNT") && !distinct) {
            arguments.remove(new Node.AllColumns(null));
        }
        List<Statement.OrderItem> orderBy =
                concatenation ? expressions.translateOrder(aggregate.getOrderBy()) : List.of();
        String separator = concatenation && call.getAttribute("SEPARATOR") instanceof SQLCharExpr given
                ? input.resolveName(given.getText())
                : ",";
        return new Node.Aggregate(name, distinct, arguments, orderBy, Text.of(separator));
    }

    private Node translateConvert(SQLMethodInvokeExpr call) {
        List<SQLExpr> arguments = call.getArguments();
        checkSyntax(arguments.size() == (call.getUsing() == null ? 2 : 1));
        if (call.getUsing() != null) {
            return new Node.Cast(
                    expressions.translateExpression(arguments.getFirst()),
                    createStringType(-1, call.getUsing().toString()),
                    false);
        }
        return translateCast(
                arguments.getFirst(),
                arguments.getLast() instanceof SQLDataTypeRefExpr type
                        ? type.getDataType()
                        : new SQLDataTypeImpl(arguments.getLast().toString()));
    }

    private Node translateCast(SQLExpr operand, SQLDataType target) {
        Node value = expressions.translateExpression(operand);
        String name = input.resolveKeyword(target.getName());
        String characterSet = target instanceof SQLCharacterDataType text ? text.getCharSetName() : null;
        ColumnType type = switch (name) {
            case "SIGNED" -> ColumnType.BIGINT;
            case "UNSIGNED" -> ColumnType.BIGINT_UNSIGNED;
            case "DOUBLE", "REAL" -> ColumnType.DOUBLE;
            case "FLOAT" ->
                getTypeArgument(target, 0, 0) > MAX_FLOAT_PRECISION ? ColumnType.DOUBLE : ColumnType.of(TypeKind.FLOAT);
            case "DECIMAL", "DEC" ->
                ColumnType.ofDecimal(
                        getTypeArgument(target, 0, DEFAULT_DECIMAL_PRECISION), getTypeArgument(target, 1, 0));
            case "DATE" -> ColumnType.DATE;
            case "TIME", "DATETIME" -> ColumnType.of(TypeKind.valueOf(name), 0, getTypeArgument(target, 0, 0));
            case "JSON" -> ColumnType.JSON;
            case "BINARY" -> createStringType(getTypeArgument(target, 0, -1), name);
            case "CHAR" ->
                createStringType(getTypeArgument(target, 0, -1), requireNonNullElse(characterSet, "utf8mb4"));
            default -> throw SqlException.unsupported("CAST to " + name);
        };
        return new Node.Cast(value, type, name.equals("CHAR") && characterSet == null);
    }

    private ColumnType createStringType(int length, String placeholder) {
        String name = input.resolveKeyword(placeholder);
        CharacterSet characterSet =
                CharacterSet.findByName(name).orElseThrow(() -> SqlException.unsupported("character set " + name));
        return characterSet == CharacterSet.BINARY
                ? ColumnType.of(TypeKind.VARBINARY, length, 0)
                : ColumnType.ofVarchar(length, characterSet.getDefaultCollation());
    }

    private int getTypeArgument(SQLDataType type, int index, int defaultValue) {
        if (index >= type.getArguments().size()) {
            return defaultValue;
        }
        if (expressions.translateExpression(type.getArguments().get(index)) instanceof Node.Literal literal
                && literal.value() instanceof Long value) {
            return Math.clamp(value, 0, Integer.MAX_VALUE);
        }
        throw input.createSyntaxError();
    }

    private Node translateTemporalLiteral(TypeKind kind, String placeholder) {
        String text = input.resolveName(placeholder).strip();
        Object value = kind == TypeKind.TIME ? Temporals.parseTime(text) : Temporals.parseDateTime(text);
        if (value == null || (kind == TypeKind.DATE && text.contains(" "))) {
            throw new SqlException(ErrorCode.INCORRECT_VALUE, "Incorrect " + kind + " value: '" + text + "'");
        }
        if (kind == TypeKind.DATE) {
            return Node.Literal.of(((LocalDateTime) value).toLocalDate());
        }
        int scale = text.contains(".")
                ? Math.min(text.length() - 1 - text.lastIndexOf('.'), ColumnType.MAX_TEMPORAL_SCALE)
                : 0;
        return new Node.Literal(value, ColumnType.of(kind, 0, scale));
    }

    private void checkSyntax(boolean valid) {
        if (!valid) {
            throw input.createSyntaxError();
        }
    }

    private static Node createKeyword(String keyword) {
        return Node.Literal.of(Text.of(keyword));
    }
}

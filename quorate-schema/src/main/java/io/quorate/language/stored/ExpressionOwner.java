package io.quorate.language.stored;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Casts;
import io.quorate.language.function.ExpressionBinder;
import io.quorate.language.parse.StatementParser;
import io.quorate.language.syntax.Node;
import io.quorate.schema.Column;
import io.quorate.schema.StoredExpression;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** The CHECK constraint or generated column that a stored expression defines, which decides MySQL's error codes. */
public record ExpressionOwner(String name, boolean isCheck) {
    private static final int MAX_TEXT_LENGTH = 32 << 10;

    public static ExpressionOwner ofCheck(String name) {
        return new ExpressionOwner(name, true);
    }

    public static ExpressionOwner ofColumn(String name) {
        return new ExpressionOwner(name, false);
    }

    /** Throws the errors in the calls and casts of {@code syntax} that MySQL finds in its parser. */
    public static void checkParsable(Node syntax) {
        for (Node node : syntax.listNodes()) {
            if (node instanceof Node.Call call && StoredFunctions.isDeterministic(call.name())) {
                ExpressionBinder.checkSignature(call);
            } else if (node instanceof Node.Cast cast) {
                Casts.checkTargetType(cast.type());
            }
        }
    }

    /** Checks what does not depend on the table, and returns the argument for {@link #resolveExpression}. */
    public StoredExpression createUnresolved(Node syntax) {
        checkParsable(syntax);
        syntax.listNodes().forEach(this::checkAllowedInMysql);
        for (Node node : syntax.listNodes()) {
            if (node instanceof Node.Call call && !StoredFunctions.isDeterministic(call.name())) {
                throw StoredFunctions.createUnsupportedError("function " + call.name());
            }
        }
        String text = new ExpressionPrinter(UnaryOperator.identity()).printNode(syntax);
        if (text.length() > MAX_TEXT_LENGTH) {
            throw StoredFunctions.createUnsupportedError("more than " + MAX_TEXT_LENGTH + " characters");
        }
        return new StoredExpression(text, List.of());
    }

    /** Returns {@code expression} with the ids and declared names of its columns, if it is valid for their types. */
    public StoredExpression resolveExpression(StoredExpression expression, TableDefinition table) {
        Node syntax = StatementParser.parseExpression(expression.text());
        Set<Integer> columnIds = new TreeSet<>();
        String text = new ExpressionPrinter(columnName -> {
                    Column column = getOperandColumn(table, columnName);
                    columnIds.add(column.id());
                    return column.name();
                })
                .printNode(syntax);
        DeterminismRules rules = new DeterminismRules(table, expression.version());
        rules.checkExpression(syntax);
        if (!isCheck) {
            rules.checkAssignment(
                    syntax, table.columns().get(table.findColumnPosition(name)).type());
        }
        return new StoredExpression(text, List.copyOf(columnIds), expression.version());
    }

    private Column getOperandColumn(TableDefinition table, String columnName) {
        int position = table.findColumnPosition(columnName);
        if (position < 0 || position >= table.declaredColumns().size()) {
            throw createError(
                    ErrorCode.UNKNOWN_COLUMN, ErrorCode.UNKNOWN_COLUMN, "the unknown column '" + columnName + "'");
        }
        Column column = table.columns().get(position);
        if (column.isAutoIncrement()) {
            throw createError(
                    ErrorCode.CHECK_AUTO_INCREMENT,
                    ErrorCode.GENERATED_COLUMN_AUTO_INCREMENT,
                    "an auto-increment column");
        }
        return column;
    }

    private void checkAllowedInMysql(Node node) {
        switch (node) {
            case Node.UserVariable _, Node.SystemVariable _ ->
                throw createError(
                        ErrorCode.CHECK_VARIABLE, ErrorCode.GENERATED_COLUMN_VARIABLE, "a user or system variable");
            case Node.ScalarSubquery _, Node.Exists _, Node.InSubquery _, Node.AnySubquery _ ->
                throw createError(ErrorCode.CHECK_SUBQUERY, ErrorCode.GENERATED_COLUMN_SUBQUERY, "a subquery");
            case Node.WindowCall call -> throw call.createContextError();
            case Node.Aggregate _ ->
                throw new SqlException(ErrorCode.INVALID_GROUP_FUNCTION_USE, "Invalid use of group function");
            case Node.Call call
            when StoredFunctions.isDisallowedInMysql(call.name()) ->
                throw createError(
                        ErrorCode.CHECK_FUNCTION, ErrorCode.GENERATED_COLUMN_FUNCTION, "the function " + call.name());
            default -> {}
        }
    }

    private SqlException createError(ErrorCode checkCode, ErrorCode columnCode, String operand) {
        return new SqlException(
                isCheck ? checkCode : columnCode,
                "%s '%s' cannot refer to %s."
                        .formatted(isCheck ? "Check constraint" : "Generated column", name, operand));
    }
}

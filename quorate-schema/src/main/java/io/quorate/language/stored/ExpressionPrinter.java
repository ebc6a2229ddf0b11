package io.quorate.language.stored;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.quorate.language.syntax.Node;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Binary;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Prints an expression as MySQL's SHOW CREATE TABLE does. Parsing and printing the result gives the same text.
 *
 * @param columnNames maps the name of a column as written to its declared name
 * @param rewrites the functions to apply to the text of particular nodes
 */
record ExpressionPrinter(UnaryOperator<String> columnNames, Map<Node, UnaryOperator<String>> rewrites) {

    ExpressionPrinter(UnaryOperator<String> columnNames) {
        this(columnNames, Map.of());
    }

    String printNode(Node node) {
        return rewrites.getOrDefault(node, UnaryOperator.identity()).apply(printWithoutRewrite(node));
    }

    private String printWithoutRewrite(Node node) {
        return switch (node) {
            case Node.ColumnName column -> SqlQuoting.quoteIdentifier(columnNames.apply(column.name()));
            case Node.Literal literal -> LiteralPrinter.printLiteral(literal);
            case Node.HexLiteral(Binary value, boolean _) -> SqlQuoting.quoteBytes(value.bytes());
            case Node.Cast cast -> "cast(%s as %s)".formatted(printNode(cast.operand()), printCastType(cast.type()));
            case Node.Collate collate ->
                "(%s collate %s)"
                        .formatted(
                                printNode(collate.operand()),
                                collate.collation().getSqlName());
            case Node.Call call -> call.isPredicate() ? printCondition(call, false) : printCall(call);
            default -> throw StoredFunctions.createUnsupportedError("a parameter");
        };
    }

    /** MySQL moves a negation inward, and compares any other operand of a logical operator with 0. */
    private String printCondition(Node node, boolean negated) {
        if (!node.isPredicate()) {
            return "(0 %s %s)".formatted(negated ? "=" : "<>", printNode(node));
        }
        if (!(node instanceof Node.Call(String name, List<Node> operands))) {
            return negateIf(negated, printNode(node));
        }
        if (((Node.Call) node).isRowComparison()) {
            return printCondition(operands.getFirst(), negated);
        }
        String not = negated ? "not " : "";
        return switch (name) {
            case "NOT" -> printCondition(operands.getFirst(), !negated);
            case "AND", "OR" -> {
                boolean isConjunction = name.equals("AND") != negated;
                yield printChainOperands(node, negated, isConjunction)
                        .collect(joining(isConjunction ? " and " : " or ", "(", ")"));
            }
            case "XOR" ->
                "(%s xor %s)"
                        .formatted(
                                printCondition(operands.getFirst(), negated),
                                printCondition(operands.getLast(), false));
            case "IS TRUE", "IS FALSE" ->
                "(%s is %s%s)".formatted(printCondition(operands.getFirst(), false), not, name.equals("IS TRUE"));
            case "ISNULL" -> fillTemplate("(%s is " + not + "null)", operands);
            case "BETWEEN" -> fillTemplate("(%s " + not + "between %s and %s)", operands);
            case "IN" ->
                "(%s %sin (%s))"
                        .formatted(
                                printNode(operands.getFirst()), not, printList(operands.subList(1, operands.size())));
            case "=", "<>", "<", "<=", ">", ">=" ->
                printOperator(negated ? requireNonNull(Node.Call.NEGATED_COMPARISONS.get(name)) : name, operands);
            default -> negateIf(negated, printCall((Node.Call) node));
        };
    }

    private Stream<String> printChainOperands(Node node, boolean negated, boolean isConjunction) {
        return switch (node) {
            case Node.Call call
            when call.name().equals("NOT") ->
                printChainOperands(call.arguments().getFirst(), !negated, isConjunction);
            case Node.Call call
            when call.name().equals(isConjunction != negated ? "AND" : "OR") ->
                call.arguments().stream().flatMap(operand -> printChainOperands(operand, negated, isConjunction));
            default -> Stream.of(printCondition(node, negated));
        };
    }

    private static String negateIf(boolean negated, String condition) {
        return negated ? "(not(" + condition + "))" : condition;
    }

    private String printCall(Node.Call call) {
        String name = StoredFunctions.getCanonicalName(call.name());
        List<Node> arguments = call.arguments();
        return switch (name) {
            case "+", "-", "*", "/", "DIV", "&", "|", "^", "<<", ">>", "<=>" -> printOperator(name, arguments);
            case "MOD" -> printOperator("%", arguments);
            case "UNARY -" -> printFunction("-", arguments);
            case "LIKE" -> fillTemplate(arguments.size() == 2 ? "(%s like %s)" : "(%s like %s escape %s)", arguments);
            case "CASE" -> "(case " + printBranches(arguments);
            case "SIMPLE CASE" ->
                "(case %s %s"
                        .formatted(
                                printNode(arguments.getFirst()), printBranches(arguments.subList(1, arguments.size())));
            case "TRIM" -> printTrim(arguments);
            case "INSTR" -> printFunction("LOCATE", arguments.reversed());
            case "ROUND", "WEEK", "YEARWEEK" ->
                printFunction(
                        name, arguments.size() == 1 ? List.of(arguments.getFirst(), Node.Literal.of(0L)) : arguments);
            case "WEEKOFYEAR" -> fillTemplate("week(%s,3)", arguments);
            case "DATE" -> fillTemplate("cast(%s as date)", arguments);
            case "DATEDIFF" -> fillTemplate("(to_days(%s) - to_days(%s))", arguments);
            case "DATE_ADD", "DATE_SUB" ->
                "(%s %s interval %s %s)"
                        .formatted(
                                printNode(arguments.get(0)),
                                name.equals("DATE_ADD") ? "+" : "-",
                                printNode(arguments.get(1)),
                                printKeyword(arguments.get(2)));
            case "EXTRACT" ->
                "extract(%s from %s)".formatted(printKeyword(arguments.get(0)), printNode(arguments.get(1)));
            case "TIMESTAMPDIFF" ->
                "timestampdiff(%s,%s)"
                        .formatted(
                                printKeyword(arguments.getFirst()).toUpperCase(Locale.ROOT),
                                printList(arguments.subList(1, 3)));
            case "JSON_LENGTH" ->
                fillTemplate(arguments.size() == 1 ? "json_length(%s)" : "json_length(json_extract(%s,%s))", arguments);
            case "JSON_VALUE" ->
                fillTemplate("json_value(%s, %s returning ", arguments)
                        + printReturnedType(requireNonNull(((Node.Literal) arguments.getLast()).type())) + ")";
            default -> printFunction(name, arguments);
        };
    }

    private String printBranches(List<Node> arguments) {
        StringBuilder output = new StringBuilder();
        for (int index = 0; index < arguments.size() - 1; index += 2) {
            output.append(fillTemplate("when %s then %s ", arguments.subList(index, index + 2)));
        }
        return output
                + (arguments.getLast().equals(Node.Literal.OMITTED)
                        ? ""
                        : "else " + printNode(arguments.getLast()) + " ")
                + "end)";
    }

    private String printTrim(List<Node> arguments) {
        String side = printKeyword(arguments.getLast());
        boolean isDefault = side.equals("both") && arguments.get(1).equals(Node.Literal.ofText(" "));
        return fillTemplate(isDefault ? "trim(%s)" : "trim(" + side + " %2$s from %1$s)", arguments);
    }

    private static String printCastType(ColumnType type) {
        if (type.kind().isString()) {
            return "char%s charset %s"
                    .formatted(
                            type.length() < 0 ? "" : "(" + type.length() + ")",
                            type.collation().getCharacterSet().getSqlName());
        }
        return type.kind().isInteger() ? (type.unsigned() ? "unsigned" : "signed") : type.toSql();
    }

    private static String printReturnedType(ColumnType type) {
        if (!type.kind().isText()) {
            return printCastType(type).replace(",", ", ");
        }
        return "char(" + type.length() + ")"
                + (type.collation().isDefault()
                        ? " character set " + type.collation().getCharacterSet().getSqlName()
                        : "");
    }

    /** Prints a unit or a side, which the parser represents as a literal. */
    private static String printKeyword(Node keyword) {
        return String.valueOf(((Node.Literal) keyword).value()).toLowerCase(Locale.ROOT);
    }

    private String printOperator(String operator, List<Node> operands) {
        return "(%s %s %s)".formatted(printNode(operands.getFirst()), operator, printNode(operands.getLast()));
    }

    private String printFunction(String name, List<Node> arguments) {
        return name.toLowerCase(Locale.ROOT) + "(" + printList(arguments) + ")";
    }

    private String printList(List<Node> nodes) {
        return nodes.stream().map(this::printNode).collect(joining(","));
    }

    private String fillTemplate(String template, List<Node> nodes) {
        return template.formatted(nodes.stream().map(this::printNode).toArray());
    }
}

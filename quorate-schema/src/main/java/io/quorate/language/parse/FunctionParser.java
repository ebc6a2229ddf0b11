package io.quorate.language.parse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses function calls, including those with keywords among their arguments. */
record FunctionParser(TokenCursor cursor, ExpressionParser expressions) {
    private static final Set<String> AGGREGATES = ReservedWords.splitWords("""
            COUNT SUM AVG MIN MAX GROUP_CONCAT BIT_AND BIT_OR BIT_XOR JSON_ARRAYAGG JSON_OBJECTAGG STD STDDEV STDDEV_POP
            STDDEV_SAMP VARIANCE VAR_POP VAR_SAMP""");
    private static final Set<String> DISTINCT_AGGREGATES =
            ReservedWords.splitWords("COUNT SUM AVG MIN MAX GROUP_CONCAT");

    /** The functions whose parentheses are optional. */
    private static final Set<String> NILADIC_FUNCTIONS = ReservedWords.splitWords("""
            CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER LOCALTIME LOCALTIMESTAMP UTC_DATE UTC_TIME
            UTC_TIMESTAMP""");

    /** The unsupported functions whose names are reserved, or whose arguments are not a list of expressions. */
    private static final Set<String> UNSUPPORTED_FUNCTIONS =
            ReservedWords.splitWords("CHAR CHARACTER GET_FORMAT GROUPING INSERT ST_COLLECT WEIGHT_STRING");

    boolean isCallNext() {
        return cursor.peekToken(1).hasText("(")
                || NILADIC_FUNCTIONS.contains(cursor.peekToken(0).text());
    }

    Node readCall() {
        Token token = cursor.readToken();
        String name = token.text();
        if (!cursor.acceptKeywords("(")) {
            return Node.Call.of(name);
        }
        if (UNSUPPORTED_FUNCTIONS.contains(name)) {
            throw SqlException.unsupported("function " + name);
        }
        if (WindowParser.FUNCTIONS.contains(name)) {
            return new WindowParser(cursor).readCall(name);
        }
        Node call = TokenCursor.isIdentifier(token) && ReservedWords.FUNCTION_KEYWORDS.contains(name)
                ? readOrdinaryArguments(token)
                : AGGREGATES.contains(name) ? readAggregateArguments(name) : readArguments(token);
        cursor.expectKeywords(")");
        return call instanceof Node.Aggregate aggregate && cursor.isNextAnyOf("OVER")
                ? new WindowParser(cursor).readOverClause(aggregate)
                : call;
    }

    private Node readArguments(Token token) {
        String name = token.text();
        return switch (name) {
            case "CAST" -> new CastParser(cursor, expressions.readExpression()).readCast();
            case "CONVERT" -> new CastParser(cursor, expressions.readExpression()).readConversion();
            case "DEFAULT", "VALUES" -> Node.Call.of(name, OperandParser.readColumn(cursor));
            case "JSON_VALUE" -> new CastParser(cursor, expressions.readExpression()).readJsonValue();
            case "TRIM" -> readTrimArguments();
            case "SUBSTRING", "SUBSTR", "MID" -> readSubstringArguments(name);
            case "POSITION" -> Node.Call.of("LOCATE", expressions.readArithmetic(), readArgumentAfter("IN"));
            case "EXTRACT" -> Node.Call.of(name, Interval.readUnit(cursor, true), readArgumentAfter("FROM"));
            case "DATE_ADD", "ADDDATE", "DATE_SUB", "SUBDATE" -> readDateArithmeticArguments(name);
            case "TIMESTAMPADD" -> {
                Node unit = Interval.readUnit(cursor, false);
                yield new Interval(readArgumentAfter(","), unit).applyTo(readArgumentAfter(","), true);
            }
            case "TIMESTAMPDIFF" ->
                Node.Call.of(name, Interval.readUnit(cursor, false), readArgumentAfter(","), readArgumentAfter(","));
            case "NOW", "CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP", "SYSDATE" -> readPrecisionArgument(name);
            case "CURTIME", "CURRENT_TIME", "UTC_TIME", "UTC_TIMESTAMP" -> readPrecisionArgument(name);
            case "CURDATE", "CURRENT_DATE", "UTC_DATE", "DATABASE", "SCHEMA", "ROW_COUNT" -> Node.Call.of(name);
            case "USER", "CURRENT_USER", "SESSION_USER", "SYSTEM_USER" -> Node.Call.of(name);
            case "YEAR", "QUARTER", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "MICROSECOND" ->
                readCountedArguments(name, 1, 1);
            case "DATE", "TIME", "ASCII", "REVERSE" -> readCountedArguments(name, 1, 1);
            case "TIMESTAMP", "WEEK", "LOG" -> readCountedArguments(name, 1, 2);
            case "LEFT", "RIGHT", "MOD", "REPEAT", "TRUNCATE" -> readCountedArguments(name, 2, 2);
            case "IF", "REPLACE" -> readCountedArguments(name, 3, 3);
            case "COALESCE" -> new Node.Call(name, expressions.readExpressions());
            default -> readOrdinaryArguments(token);
        };
    }

    /** Reads the arguments of a function that is not part of the grammar, whose number is checked when it is bound. */
    private Node readOrdinaryArguments(Token token) {
        if (!TokenCursor.isIdentifier(token)) {
            throw cursor.createSyntaxError(token);
        }
        String name = String.valueOf(token.value()).toUpperCase(Locale.ROOT);
        List<Node> arguments = cursor.isNextAnyOf(")") ? List.of() : expressions.readExpressions();
        if (cursor.isNextAnyOf("AS")
                || cursor.peekToken(0).isPlainString()
                || TokenCursor.isIdentifier(cursor.peekToken(0))) {
            throw SqlException.unsupported("an alias for an argument of function " + name);
        }
        if (cursor.isNextAnyOf(")")
                && (token.type() == TokenType.QUOTED_IDENTIFIER || ReservedWords.FUNCTION_KEYWORDS.contains(name))) {
            throw SqlException.unsupported(
                    "stored functions; to call a built-in function, write " + name + "( without quotes or a space");
        }
        return new Node.Call(name, arguments);
    }

    private Node readCountedArguments(String name, int minCount, int maxCount) {
        List<Node> arguments = new ArrayList<>(List.of(expressions.readExpression()));
        while (arguments.size() < minCount || (arguments.size() < maxCount && cursor.isNextAnyOf(","))) {
            arguments.add(readArgumentAfter(","));
        }
        return new Node.Call(name, arguments);
    }

    private Node readPrecisionArgument(String name) {
        return cursor.isNextAnyOf(")")
                ? Node.Call.of(name)
                : Node.Call.of(name, Node.Literal.of(cursor.readUnsignedInteger()));
    }

    private Node readTrimArguments() {
        boolean hasSide = cursor.isNextAnyOf("LEADING", "TRAILING", "BOTH");
        Node side = Node.Literal.ofText(hasSide ? cursor.readToken().text() : "BOTH");
        Node space = Node.Literal.ofText(" ");
        Node first = hasSide && cursor.isNextAnyOf("FROM") ? space : expressions.readExpression();
        return hasSide || cursor.isNextAnyOf("FROM")
                ? Node.Call.of("TRIM", readArgumentAfter("FROM"), first, side)
                : Node.Call.of("TRIM", first, space, side);
    }

    private Node readSubstringArguments(String name) {
        Node string = expressions.readExpression();
        String lengthSeparator = cursor.readKeyword(",", "FROM").equals(",") ? "," : "FOR";
        Node position = expressions.readExpression();
        Node length = expressions.acceptClause(lengthSeparator);
        return length == null ? Node.Call.of(name, string, position) : Node.Call.of(name, string, position, length);
    }

    private Node readDateArithmeticArguments(String name) {
        Node date = expressions.readExpression();
        cursor.expectKeywords(",");
        Interval interval = name.startsWith("DATE_") || cursor.isNextAnyOf("INTERVAL")
                ? Interval.readFrom(cursor)
                : new Interval(expressions.readExpression(), Node.Literal.ofText("DAY"));
        cursor.refuseAny("date arithmetic as the second argument of " + name, "+");
        return interval.applyTo(date, name.contains("ADD"));
    }

    private Node readAggregateArguments(String name) {
        boolean distinct = DISTINCT_AGGREGATES.contains(name) && cursor.acceptAny("DISTINCT", "DISTINCTROW");
        if (name.equals("GROUP_CONCAT")) {
            return new Node.Aggregate(
                    name,
                    distinct,
                    expressions.readExpressions(),
                    new QueryParser(cursor).readOrder(),
                    Text.of(cursor.acceptKeywords("SEPARATOR") ? cursor.readStringOrBytes() : ","));
        }
        List<Node> arguments;
        if (distinct && name.equals("COUNT")) {
            arguments = expressions.readExpressions();
        } else if (name.equals("JSON_OBJECTAGG")) {
            arguments = List.of(expressions.readExpression(), readArgumentAfter(","));
        } else {
            cursor.acceptKeywords("ALL");
            arguments = name.equals("COUNT") && cursor.acceptKeywords("*")
                    ? List.of()
                    : List.of(expressions.readExpression());
        }
        return new Node.Aggregate(name, distinct, arguments, List.of(), Text.of(","));
    }

    private Node readArgumentAfter(String separator) {
        cursor.expectKeywords(separator);
        return expressions.readExpression();
    }
}

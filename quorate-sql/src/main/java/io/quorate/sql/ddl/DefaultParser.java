package io.quorate.sql.ddl;

import io.quorate.base.SqlException;
import io.quorate.language.parse.Token;
import io.quorate.language.parse.TokenCursor;
import io.quorate.language.parse.TokenType;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.ColumnType;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Numbers;
import io.quorate.schema.value.Text;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Parses the operands of DEFAULT and ON UPDATE. */
final class DefaultParser {
    /** The supported expressions without arguments, by their tokens. */
    private static final Map<String, DefaultClause> EXPRESSIONS = Map.of(
            "CURDATE ( ) )",
            new DefaultClause.Call(ColumnDefault.Function.CURDATE, 0),
            "CURRENT_DATE ( ) )",
            new DefaultClause.Call(ColumnDefault.Function.CURDATE, 0),
            "CURRENT_DATE )",
            new DefaultClause.Call(ColumnDefault.Function.CURDATE, 0),
            "UUID ( ) )",
            new DefaultClause.Call(ColumnDefault.Function.UUID, 0),
            "UUID_TO_BIN ( UUID ( ) ) )",
            new DefaultClause.Call(ColumnDefault.Function.BINARY_UUID, 0),
            "UTC_TIMESTAMP ( ) )",
            new DefaultClause.Call(ColumnDefault.Function.UTC_TIMESTAMP, 0),
            "UTC_TIMESTAMP )",
            new DefaultClause.Call(ColumnDefault.Function.UTC_TIMESTAMP, 0),
            "UNIX_TIMESTAMP ( ) )",
            new DefaultClause.Call(ColumnDefault.Function.UNIX_TIMESTAMP, 0),
            "JSON_OBJECT ( ) )",
            new DefaultClause.ConstantExpression("json_object()", Text.of("{}")),
            "JSON_ARRAY ( ) )",
            new DefaultClause.ConstantExpression("json_array()", Text.of("[]")));

    private DefaultParser() {}

    static DefaultClause readDefault(TokenCursor cursor) {
        return acceptCurrentTimestamp(cursor)
                .map(DefaultClause.class::cast)
                .orElseGet(() -> readLiteralOrExpression(cursor));
    }

    /** Reads the operand of SET DEFAULT, which cannot be CURRENT_TIMESTAMP without parentheses. */
    static DefaultClause readLiteralOrExpression(TokenCursor cursor) {
        boolean parenthesized = cursor.isNextAnyOf("(");
        Object value = cursor.peekToken(parenthesized ? 1 : 0).value();
        DefaultClause clause = readOperand(cursor);
        if (value instanceof Node.Literal(Text text, ColumnType type)
                && type != null
                && type.collation().getCharacterSet() == CharacterSet.LATIN1
                && !text.isAscii()) {
            Binary bytes = new Binary(CharacterSet.LATIN1.encodeText(text));
            return new DefaultClause.Latin1String(
                    clause,
                    parenthesized ? new DefaultClause.HexExpression(bytes) : new DefaultClause.HexLiteral(bytes));
        }
        return clause;
    }

    private static DefaultClause readOperand(TokenCursor cursor) {
        if (cursor.acceptKeywords("(")) {
            return readExpression(cursor)
                    .orElseThrow(
                            () -> SqlException.unsupported(
                                    "default expressions other than a literal, NOW(), CURDATE(), UTC_TIMESTAMP(), UNIX_TIMESTAMP(), UUID(), UUID_TO_BIN(UUID()), JSON_OBJECT() and JSON_ARRAY()"));
        }
        return readLiteral(cursor);
    }

    /** Reads a supported expression and the parenthesis that closes it. */
    private static Optional<DefaultClause> readExpression(TokenCursor cursor) {
        for (Map.Entry<String, DefaultClause> expression : EXPRESSIONS.entrySet()) {
            if (cursor.acceptKeywords(expression.getKey().split(" ", -1))) {
                return Optional.of(expression.getValue());
            }
        }
        if (cursor.acceptKeywords("UUID_TO_BIN", "(", "UUID", "(", ")", ",")) {
            return readLiteral(cursor).equals(new DefaultClause.Literal(1L)) && cursor.acceptKeywords(")", ")")
                    ? Optional.of(new DefaultClause.Call(ColumnDefault.Function.ORDERED_UUID, 0))
                    : Optional.empty();
        }
        Optional<DefaultClause> clause = acceptCurrentTimestamp(cursor)
                .filter(now -> now.scale() >= 0 && now.scale() <= ColumnType.MAX_TEMPORAL_SCALE)
                .<DefaultClause>map(now -> new DefaultClause.Call(ColumnDefault.Function.NOW, now.scale()))
                .or(() -> readConstantExpression(cursor));
        return cursor.acceptKeywords(")") ? clause : Optional.empty();
    }

    private static Optional<DefaultClause> readConstantExpression(TokenCursor cursor) {
        boolean negative = cursor.acceptKeywords("-");
        boolean parenthesized = negative && cursor.acceptKeywords("(");
        Token token = cursor.peekToken(0);
        if (!negative && token.value() instanceof Node.HexLiteral(Binary bytes, boolean _)) {
            cursor.readToken();
            return Optional.of(new DefaultClause.HexExpression(bytes));
        }
        boolean isKeyword = Stream.of("NULL", "TRUE", "FALSE").anyMatch(token::hasText);
        if (!(negative ? token.type() == TokenType.NUMBER : isKeyword || token.value() instanceof Node.Literal)
                || !(readLiteral(cursor) instanceof DefaultClause.Literal(Object value))
                || (parenthesized && !cursor.acceptKeywords(")"))) {
            return Optional.empty();
        }
        String text = cursor.getText(List.of(token));
        return Optional.of(
                switch (value) {
                    case null -> new DefaultClause.ConstantExpression("NULL", null);
                    case Number number
                    when negative ->
                        new DefaultClause.ConstantExpression("-(" + text + ")", Numbers.negateNumber(number));
                    case Text string ->
                        new DefaultClause.ConstantExpression(
                                "_utf8mb4" + SqlQuoting.quoteString(string.toString()), string);
                    default ->
                        new DefaultClause.ConstantExpression(isKeyword ? text.toLowerCase(Locale.ROOT) : text, value);
                });
    }

    private static DefaultClause readLiteral(TokenCursor cursor) {
        cursor.refuseKeywords("default literal of type", Set.of("DATE", "TIME", "TIMESTAMP"));
        boolean negative = cursor.isNextAnyOf("-");
        boolean signed = cursor.acceptAny("+", "-");
        Token token = cursor.peekToken(0);
        if (signed && token.type() != TokenType.NUMBER) {
            throw cursor.createSyntaxError(token);
        }
        return switch (token.value() instanceof Node
                ? cursor.readValue()
                : cursor.readToken().value()) {
            case Node.Literal literal
            when negative && literal.value() instanceof Number number ->
                new DefaultClause.Literal(Numbers.negateNumber(number));
            case Node.Literal literal -> new DefaultClause.Literal(literal.value());
            case Node.HexLiteral literal -> new DefaultClause.HexLiteral(literal.value());
            case String _ when token.hasText("NULL") -> new DefaultClause.Literal(null);
            case String _ when token.hasText("TRUE") -> new DefaultClause.Literal(1L);
            case String _ when token.hasText("FALSE") -> new DefaultClause.Literal(0L);
            case null, default -> throw cursor.createSyntaxError(token);
        };
    }

    static Optional<DefaultClause.CurrentTimestamp> acceptCurrentTimestamp(TokenCursor cursor) {
        if (!cursor.acceptAny("CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP")
                && !(cursor.peekToken(1).hasText("(") && cursor.acceptKeywords("NOW"))) {
            return Optional.empty();
        }
        int scale = 0;
        if (!cursor.acceptKeywords("(", ")") && cursor.acceptKeywords("(")) {
            scale = Math.clamp(cursor.readUnsignedInteger(), -1, Integer.MAX_VALUE);
            cursor.expectKeywords(")");
        }
        return Optional.of(new DefaultClause.CurrentTimestamp(scale));
    }
}

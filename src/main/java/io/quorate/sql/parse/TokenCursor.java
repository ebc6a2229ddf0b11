package io.quorate.sql.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.quorate.schema.SqlException;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.value.Text;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.syntax.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The tokens of a statement and a position in them. Reading past the last token gives an END token. */
public final class TokenCursor {

    private final byte[] text;
    private final List<Token> tokens = new ArrayList<>();
    private final Token endToken;
    private int parameterCount;
    private int position;

    public TokenCursor(StatementText statement) {
        text = statement.bytes();
        endToken = new Token(TokenType.END, text.length, text.length, "", null);
        Lexer lexer = new Lexer(text, 0, text.length, statement.mode());
        while (lexer.readToken() != TokenType.END) {
            Lexer.checkCount(tokens.size() + 1, SqlLimits.MAX_TOKEN_COUNT, "tokens");
            tokens.add(createToken(lexer));
        }
    }

    /** Returns the tokens of one statement in the default lexical mode, without comments and the final semicolon. */
    public static TokenCursor of(String sql) {
        byte[] bytes = sql.getBytes(UTF_8);
        return new TokenCursor(
                StatementNormalizer.removeComments(bytes, 0, bytes.length, new LexicalMode(false, false)));
    }

    /** Returns a statement without comments, written for {@code mode}, as the equivalent text in the default mode. */
    public static String convertToDefaultMode(String sql, LexicalMode mode) {
        if (!mode.ansiQuotes() && !mode.noBackslashEscapes()) {
            return sql;
        }
        TokenCursor cursor = new TokenCursor(new StatementText(sql.getBytes(UTF_8), mode));
        return cursor.tokens.stream()
                .map(token -> switch (token.value()) {
                    case String name
                    when token.type() == TokenType.QUOTED_IDENTIFIER -> SqlQuoting.quoteIdentifier(name);
                    case Node.Literal _
                    when mode.noBackslashEscapes() ->
                        cursor.getText(List.of(token)).replace("\\", "\\\\");
                    case null, default -> cursor.getText(List.of(token));
                })
                .collect(joining(" "));
    }

    private Token createToken(Lexer lexer) {
        TokenType type = lexer.getType();
        Object value = switch (type) {
            case WORD, SYMBOL, END -> lexer.getText();
            case NUMBER, STRING -> Node.Literal.of(lexer.getValue());
            case PARAMETER -> new Node.Parameter(parameterCount++);
            case QUOTED_IDENTIFIER, TYPED_LITERAL, VARIABLE -> lexer.getValue();
        };
        // A word next to a period is an identifier even if it is reserved.
        boolean qualified = (lexer.getEnd() < text.length && text[lexer.getEnd()] == '.')
                || (!tokens.isEmpty() && tokens.getLast().hasText("."));
        if (type == TokenType.WORD && qualified) {
            type = TokenType.QUOTED_IDENTIFIER;
        }
        String keyword = type == TokenType.WORD || type == TokenType.SYMBOL
                ? value.toString().toUpperCase(Locale.ROOT)
                : "";
        return new Token(type, lexer.getStart(), lexer.getEnd(), keyword, value);
    }

    public int getParameterCount() {
        return parameterCount;
    }

    boolean containsSymbol(String symbol) {
        return tokens.stream().anyMatch(token -> token.hasText(symbol));
    }

    public Token peekToken(int distance) {
        return position + distance < tokens.size() ? tokens.get(position + distance) : endToken;
    }

    public Token readToken() {
        Token token = peekToken(0);
        position = Math.min(position + 1, tokens.size());
        return token;
    }

    public boolean isAtEnd() {
        return position == tokens.size();
    }

    /** Consumes the next tokens if they are exactly {@code keywords}. */
    public boolean acceptKeywords(String... keywords) {
        for (int i = 0; i < keywords.length; i++) {
            if (!peekToken(i).hasText(keywords[i])) {
                return false;
            }
        }
        position += keywords.length;
        return true;
    }

    /** Consumes the next token if it is one of {@code keywords}. */
    public boolean acceptAny(String... keywords) {
        return Arrays.stream(keywords).anyMatch(this::acceptKeywords);
    }

    public void expectKeywords(String... keywords) {
        if (!acceptKeywords(keywords)) {
            throw createSyntaxError(peekToken(0));
        }
    }

    public void expectEnd() {
        if (!isAtEnd()) {
            throw createSyntaxError(peekToken(0));
        }
    }

    public int getPosition() {
        return position;
    }

    public void setPosition(int position) {
        this.position = position;
    }

    /** Removes the last tokens of the statement if they are exactly {@code keywords}. */
    public boolean removeSuffix(String... keywords) {
        List<Token> suffix = tokens.subList(Math.max(position, tokens.size() - keywords.length), tokens.size());
        boolean matches = suffix.stream().map(Token::text).toList().equals(List.of(keywords));
        if (matches) {
            suffix.clear();
        }
        return matches;
    }

    public String readIdentifier() {
        Token token = readToken();
        if (!isIdentifier(token)) {
            throw createSyntaxError(token);
        }
        return String.valueOf(token.value());
    }

    public static boolean isIdentifier(Token token) {
        return token.type() == TokenType.QUOTED_IDENTIFIER
                || (token.type() == TokenType.WORD && !ReservedWords.isReserved(token.text()));
    }

    /** Reads a word, an identifier or a string, as the name of a character set or a collation. */
    public String readName() {
        Token token = readToken();
        return switch (token.value()) {
            case String name when token.type() != TokenType.SYMBOL -> name;
            case Node.Literal literal when literal.value() instanceof Text name -> name.toString();
            case null, default -> throw createSyntaxError(token);
        };
    }

    /** Consumes the tokens before the end or the first of {@code terminators} outside parentheses. */
    public List<Token> readUntil(String... terminators) {
        List<String> terminatorList = List.of(terminators);
        int first = position;
        int depth = 0;
        while (!isAtEnd() && (depth > 0 || !terminatorList.contains(peekToken(0).text()))) {
            depth += readToken().getDepthChange();
        }
        return new ArrayList<>(tokens.subList(first, position));
    }

    public String getText(List<Token> range) {
        return range.isEmpty()
                ? ""
                : new String(
                        text,
                        range.getFirst().start(),
                        range.getLast().end() - range.getFirst().start(),
                        UTF_8);
    }

    public SqlException createSyntaxError(Token token) {
        return Lexer.createSyntaxError(text, token.start(), text.length);
    }
}

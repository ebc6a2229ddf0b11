package io.quorate.language.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.quorate.base.ByteWriter;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.collation.Utf8;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tokens of a statement and a position in them. Reading past the last token gives an END token. */
public final class TokenCursor {

    private final byte[] text;
    private final LexicalMode mode;
    private final List<Token> tokens = new ArrayList<>();
    private final Token endToken;
    private final NestingLimit nesting = new NestingLimit();
    private final NamedDefinitions definitions = new NamedDefinitions(this);

    /** For each token, the position after it, or after its closing parenthesis if it is an opening one. */
    private final int[] groupEnds;

    private int parameterCount;
    private int position;
    private boolean selectsVersion2Expressions;
    private @Nullable SqlException deferredError;

    public TokenCursor(StatementText statement) {
        text = statement.bytes();
        mode = statement.mode();
        endToken = new Token(TokenType.END, text.length, text.length, "", null);
        Lexer lexer = new Lexer(text, 0, text.length, statement.mode());
        while (lexer.readToken() != TokenType.END) {
            Lexer.checkCount(tokens.size() + 1, SqlLimits.MAX_TOKEN_COUNT, "tokens");
            tokens.add(createToken(lexer));
        }
        groupEnds = matchParentheses(tokens);
    }

    /** Makes every later {@link ExpressionDeclaration} select version 2, as its comment does. */
    public void selectVersion2Expressions() {
        selectsVersion2Expressions = true;
    }

    boolean selectsVersion2Expressions() {
        return selectsVersion2Expressions;
    }

    private static int[] matchParentheses(List<Token> tokens) {
        int[] ends = new int[tokens.size()];
        int[] openPositions = new int[NestingLimit.MAX_PARENTHESIS_DEPTH];
        int depth = 0;
        for (int index = 0; index < ends.length; index++) {
            ends[index] = index + 1;
            if (tokens.get(index).hasText("(")) {
                if (depth == openPositions.length) {
                    throw NestingLimit.createError();
                }
                openPositions[depth++] = index;
            } else if (tokens.get(index).hasText(")") && depth > 0) {
                ends[openPositions[--depth]] = index + 1;
            }
        }
        return ends;
    }

    /** Returns the tokens of one statement in the default lexical mode, without comments and the final semicolon. */
    public static TokenCursor of(String sql) {
        byte[] bytes = sql.getBytes(UTF_8);
        return new TokenCursor(StatementNormalizer.removeComments(bytes, 0, bytes.length, LexicalMode.DEFAULT));
    }

    /** Returns a statement without comments, written for {@code mode}, as the equivalent text in the default mode. */
    public static String convertToDefaultMode(String sql, LexicalMode mode) {
        if (!mode.ansiQuotes() && !mode.noBackslashEscapes()) {
            return sql;
        }
        TokenCursor cursor = new TokenCursor(new StatementText(sql.getBytes(UTF_8), mode));
        return cursor.tokens.stream()
                .map(token -> switch (token.value()) {
                    case String name when token.text().isEmpty() -> SqlQuoting.quoteIdentifier(name);
                    case Node.Literal _
                    when mode.noBackslashEscapes() ->
                        cursor.getText(List.of(token)).replace("\\", "\\\\");
                    case null, default -> cursor.getText(List.of(token));
                })
                .collect(joining(" "));
    }

    /**
     * Returns a definition from a latin1 connection, in which each non-ASCII default names that character set, so that a
     * binary column gets the bytes that the client sent.
     */
    public static String introduceLatin1Defaults(String sql, LexicalMode mode) {
        byte[] bytes = sql.getBytes(UTF_8);
        TokenCursor cursor = new TokenCursor(new StatementText(bytes, mode));
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        boolean followsDefault = false;
        for (Token token : cursor.tokens) {
            if (followsDefault
                    && token.isPlainString()
                    && token.value() instanceof Node.Literal literal
                    && literal.value() instanceof Text text
                    && !text.isAscii()) {
                result.append(new String(bytes, copiedEnd, token.start() - copiedEnd, UTF_8))
                        .append(" _latin1 ")
                        .append(SqlQuoting.quoteBytes(CharacterSet.LATIN1.encodeText(text)))
                        .append(' ');
                copiedEnd = token.end();
            }
            followsDefault = token.hasText("DEFAULT") || (followsDefault && token.hasText("("));
        }
        return result.append(new String(bytes, copiedEnd, bytes.length - copiedEnd, UTF_8))
                .toString();
    }

    /** Returns the tokens of {@code statement} other than its _binary literals, whose bytes no character set applies to. */
    public static Text removeBinaryLiterals(StatementText statement) {
        ByteWriter result = new ByteWriter();
        for (Token token : new TokenCursor(statement).tokens) {
            if (!(token.value() instanceof Node.Literal literal && literal.value() instanceof Binary)) {
                result.writeBytes(Arrays.copyOfRange(statement.bytes(), token.start(), token.end()));
            }
        }
        return new Text(result.toByteArray());
    }

    private Token createToken(Lexer lexer) {
        TokenType type = lexer.getType();
        Object value = switch (type) {
            case WORD, NAME_PART, FUNCTION_KEYWORD, SYMBOL, END -> lexer.getText();
            case NUMBER, STRING -> Node.Literal.of(lexer.getValue());
            case PARAMETER -> new Node.Parameter(parameterCount++);
            case QUOTED_IDENTIFIER, TYPED_LITERAL, VARIABLE -> lexer.getValue();
        };

        String keyword = type == TokenType.WORD || type == TokenType.SYMBOL
                ? value.toString().toUpperCase(Locale.ROOT)
                : "";
        if (ReservedWords.FUNCTION_KEYWORDS.contains(keyword) && lexer.isBeforeParenthesis()) {
            type = TokenType.FUNCTION_KEYWORD;
        }
        return new Token(type, lexer.getStart(), lexer.getEnd(), keyword, value);
    }

    public int getParameterCount() {
        return parameterCount;
    }

    /** Returns the names of the user variables that precede a {@code :=} operator. */
    Set<String> listAssignedVariables() {
        Set<String> names = new HashSet<>();
        for (int index = 1; index < tokens.size(); index++) {
            if (tokens.get(index).hasText(":=")
                    && tokens.get(index - 1).value() instanceof Node.UserVariable(String name)) {
                names.add(name);
            }
        }
        return Set.copyOf(names);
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
        boolean matches = isNextAnyOf(keywords);
        position += matches ? 1 : 0;
        return matches;
    }

    public boolean isNextAnyOf(String... keywords) {
        return Arrays.asList(keywords).contains(peekToken(0).text());
    }

    /** Reads and returns one of {@code keywords}. */
    public String readKeyword(String... keywords) {
        if (!isNextAnyOf(keywords)) {
            throw createSyntaxError(peekToken(0));
        }
        return readToken().text();
    }

    /** Throws error 1235, naming {@code feature}, if the next token is one of {@code keywords}. */
    public void refuseAny(String feature, String... keywords) {
        if (isNextAnyOf(keywords)) {
            throw SqlException.unsupported(feature);
        }
    }

    /** Throws error 1235, naming {@code category} and the keyword, if the next token is one of {@code keywords}. */
    public void refuseKeywords(String category, Set<String> keywords) {
        String keyword = peekToken(0).text();
        if (keywords.contains(keyword)) {
            throw SqlException.unsupported(category + " " + keyword);
        }
    }

    /** Reads one or more elements that are separated by commas. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementReader.get());
        } while (acceptKeywords(","));
        return elements;
    }

    public <T> T readParenthesized(Supplier<T> contentReader) {
        expectKeywords("(");
        T content = contentReader.get();
        expectKeywords(")");
        return content;
    }

    public <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
        return readParenthesized(() -> readList(elementReader));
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
        if (deferredError != null) {
            throw deferredError;
        }
    }

    /** Makes {@link #expectEnd} throw {@code error}, because MySQL reports a later syntax error first. */
    void deferError(SqlException error) {
        deferredError = requireNonNullElse(deferredError, error);
    }

    public int getPosition() {
        return position;
    }

    public void setPosition(int position) {
        this.position = position;
    }

    /** Returns the distance of the token after the one at {@code distance}, or after the parentheses that it opens. */
    public int findGroupEnd(int distance) {
        return groupEnds[position + distance] - position;
    }

    LexicalMode getMode() {
        return mode;
    }

    NamedDefinitions getDefinitions() {
        return definitions;
    }

    NestingLimit getNesting() {
        return nesting;
    }

    /** Returns the tokens that were read since the position was {@code start}. */
    List<Token> listTokensFrom(int start) {
        return tokens.subList(start, position);
    }

    /** Reads a literal, a parameter or a variable. Adjacent strings are one literal. */
    public Node readValue() {
        Token token = readToken();
        if (!(token.value() instanceof Node value)) {
            throw createSyntaxError(token);
        }
        if (!token.isPlainString() || !peekToken(0).isPlainString()) {
            return value;
        }
        ByteWriter joined = new ByteWriter();
        joined.writeBytes(getString(token).bytes());
        while (peekToken(0).isPlainString()) {
            joined.writeBytes(getString(readToken()).bytes());
        }
        return Node.Literal.of(new Text(joined.toByteArray()));
    }

    /** Reads one quoted string. */
    public String readString() {
        return getString(readToken()).toString();
    }

    /** Reads a quoted string, or a hexadecimal or bit literal that stands for text. */
    public String readStringOrBytes() {
        Token token = readToken();
        Object value = switch (token.value()) {
            case Node.HexLiteral literal -> literal.value();
            case Node.Literal literal when text[token.start()] != '_' -> literal.value();
            case null, default -> null;
        };
        if (!(value instanceof Binary(byte[] bytes))) {
            return getString(token).toString();
        }
        if (!Utf8.isAscii(bytes, 0, bytes.length)) {
            throw SqlException.unsupported("non-ASCII text as a hexadecimal or bit literal here; use a quoted string");
        }
        return new String(bytes, UTF_8);
    }

    private Text getString(Token token) {
        if (token.isPlainString()
                && token.value() instanceof Node.Literal literal
                && literal.value() instanceof Text string) {
            return string;
        }
        throw createSyntaxError(token);
    }

    /** Reads an integer literal of up to 64 bits, which is returned as an unsigned value. */
    public long readUnsignedInteger() {
        Token token = readToken();
        if (token.isInteger()
                && token.value() instanceof Node.Literal literal
                && literal.value() instanceof Number number) {
            return number.longValue();
        }
        throw token.type() == TokenType.NUMBER
                ? SqlException.unsupported("the number " + getText(List.of(token)) + " in place of an integer")
                : createSyntaxError(token);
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
                || token.type() == TokenType.NAME_PART
                || (token.type() == TokenType.WORD && !ReservedWords.isReserved(token.text()));
    }

    /** Reads an identifier, a string, or one of {@code reservedWords}. */
    public String readName(String... reservedWords) {
        if (isNextAnyOf(reservedWords)) {
            return readToken().text();
        }
        return peekToken(0).isPlainString() ? readString() : readIdentifier();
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

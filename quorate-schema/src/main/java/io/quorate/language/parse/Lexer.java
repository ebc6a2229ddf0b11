package io.quorate.language.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ServerProperties;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Text;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A cursor over MySQL's tokens in UTF-8 text. It skips comments and expands versioned comments. */
final class Lexer {
    private static final int VERSION_DIGITS = 5;
    private static final int ERROR_CONTEXT_LENGTH = 80;
    private static final List<String> LONG_SYMBOLS =
            List.of("<=>", "->>", "<=", ">=", "<>", "!=", "<<", ">>", "&&", "||", ":=", "->");

    private final byte[] text;
    private final int limit;
    private final LexicalMode mode;
    private int position;
    private int start;
    private TokenType type = TokenType.END;
    private @Nullable Object value;
    private boolean afterComment;
    private boolean inVersionedComment;
    private boolean expandsVersion2Comment;

    Lexer(byte[] text, int offset, int limit, LexicalMode mode) {
        this.text = text;
        this.position = offset;
        this.start = offset;
        this.limit = limit;
        this.mode = mode;
    }

    static SqlException createSyntaxError(byte[] text, int offset, int limit) {
        String context = new String(text, offset, Math.min(ERROR_CONTEXT_LENGTH, limit - offset), UTF_8);
        return new SqlException(ErrorCode.PARSE_ERROR, "You have an error in your SQL syntax near '" + context + "'");
    }

    static void checkCount(int count, int maxCount, String unit) {
        if (count > maxCount) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "Statement has more than " + maxCount + " " + unit + "; split it into smaller statements");
        }
    }

    TokenType getType() {
        return type;
    }

    int getStart() {
        return start;
    }

    int getEnd() {
        return position;
    }

    /**
     * Returns the SQL value of a NUMBER or STRING, the name of a QUOTED_IDENTIFIER, or the {@code Node} of a
     * TYPED_LITERAL or VARIABLE.
     */
    Object getValue() {
        return requireNonNull(value);
    }

    String getText() {
        return new String(text, start, position - start, UTF_8);
    }

    /** Returns whether a comment or a comment delimiter lies between the previous token and this one. */
    boolean isAfterComment() {
        return afterComment;
    }

    /** Makes the content of each later {@link ExpressionDeclaration#VERSION_2_COMMENT} a token. */
    void enableVersion2Comment() {
        expandsVersion2Comment = true;
    }

    boolean isSymbol(char symbol) {
        return type == TokenType.SYMBOL && text[start] == symbol && position == start + 1;
    }

    /** Returns whether the token is {@code ->} or {@code ->>}. */
    boolean isJsonOperator() {
        return type == TokenType.SYMBOL && text[start] == '-' && position > start + 1;
    }

    boolean isWord(String upperCaseWord) {
        if (type != TokenType.WORD || position - start != upperCaseWord.length()) {
            return false;
        }
        for (int i = start; i < position; i++) {
            if ((text[i] & ~0x20) != upperCaseWord.charAt(i - start)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a parenthesis follows the token: directly, or under IGNORE_SPACE also after white space. */
    boolean isBeforeParenthesis() {
        int end = position;
        if (mode.ignoreSpace()) {
            skipSpace();
        }
        boolean found = peekByte(0) == '(';
        position = end;
        return found;
    }

    /** Extends the current string token over the strings that follow it. */
    void joinAdjacentStrings() {
        int tokenStart = start;
        if (value instanceof Text first && skipToAdjacentString()) {
            ByteWriter joined = new ByteWriter();
            joined.writeBytes(first.bytes());
            do {
                joined.writeBytes(scanQuoted(!mode.noBackslashEscapes()));
            } while (skipToAdjacentString());
            value = new Text(joined.toByteArray());
        }
        start = tokenStart;
    }

    TokenType readToken() {
        int previousEnd = position;
        afterComment = skipSpaceAndComments();
        start = position;
        if (position == limit && inVersionedComment) {
            throw createSyntaxError(text, position, limit);
        }
        boolean adjacent = position == previousEnd;
        if (adjacent && type == TokenType.NAME_PART && peekByte(0) == '.') {
            position++;
            type = TokenType.SYMBOL;
        } else if (adjacent && type == TokenType.SYMBOL && text[position - 1] == '.' && isWordByte(peekByte(0))) {
            skipWord();
            type = TokenType.NAME_PART;
        } else {
            type = position == limit ? TokenType.END : scanToken();
        }
        if (type == TokenType.WORD && peekByte(0) == '.' && isWordByte(peekByte(1))) {
            type = TokenType.NAME_PART;
        }
        return type;
    }

    /** Returns an independent lexer that continues after the current token. */
    Lexer copyState() {
        Lexer copy = new Lexer(text, position, limit, mode);
        copy.inVersionedComment = inVersionedComment;
        return copy;
    }

    private TokenType scanToken() {
        int first = peekByte(0);
        if (isDigit(first) || (first == '.' && isDigit(peekByte(1)))) {
            return scanNumber();
        }
        if (isWordByte(first)) {
            return scanWord();
        }
        if (isStringQuote(first)) {
            value = new Text(scanQuoted(!mode.noBackslashEscapes()));
            return TokenType.STRING;
        }
        return switch (first) {
            case '`', '"' -> {
                value = new String(scanQuoted(false), UTF_8);
                yield TokenType.QUOTED_IDENTIFIER;
            }
            case '@' -> scanVariable();
            case '<', '>', '!', '&', '|', ':', '-' -> {
                position += LONG_SYMBOLS.stream()
                        .filter(this::startsWith)
                        .findFirst()
                        .map(String::length)
                        .orElse(1);
                yield TokenType.SYMBOL;
            }
            default -> {
                position++;
                yield first == '?' ? TokenType.PARAMETER : TokenType.SYMBOL;
            }
        };
    }

    private TokenType scanWord() {
        skipWord();
        if (text[start] == '$' && getText().indexOf('$', 1) > 0) {
            // MySQL reads this as the start of a dollar-quoted string, which only stored programs can contain.
            throw createSyntaxError(text, start, limit);
        }
        int prefix = text[start] | 0x20;
        if (position == start + 1 && peekByte(0) == '\'') {
            if (prefix == 'x' || prefix == 'b') {
                String digits = new String(scanQuoted(false), ISO_8859_1);
                if ((prefix == 'x' && digits.length() % 2 != 0) || !Literals.hasOnlyDigits(digits, prefix == 'x')) {
                    throw createSyntaxError(text, start, limit);
                }
                return setHexValue(Literals.parseDigits(digits, prefix == 'x'), prefix == 'b');
            }
            if (prefix == 'n') {
                return scanIntroducedLiteral(CharacterSet.UTF8MB3);
            }
        }
        return text[start] == '_'
                ? CharacterSet.findByName(getText().substring(1))
                        .map(this::scanIntroducedLiteral)
                        .orElse(TokenType.WORD)
                : TokenType.WORD;
    }

    private TokenType scanIntroducedLiteral(CharacterSet characterSet) {
        int introducerStart = start;
        skipSpaceAndComments();
        start = position;
        value = null;
        if (position < limit && peekByte(0) != '_' && (peekByte(0) | 0x20) != 'n') {
            scanToken();
            joinAdjacentStrings();
        }
        start = introducerStart;
        byte[] bytes = switch (value) {
            case Text string -> string.bytes();
            case Binary binary -> binary.bytes();
            case Node.HexLiteral literal -> literal.value().bytes();
            case null, default -> throw createSyntaxError(text, start, limit);
        };
        if (characterSet == CharacterSet.BINARY) {
            value = new Binary(bytes);
            return TokenType.STRING;
        }
        Text decoded = characterSet.decodeText(bytes);
        value = new Node.Literal(
                decoded, ColumnType.ofVarchar(decoded.countCharacters(), characterSet.getDefaultCollation()));
        return TokenType.TYPED_LITERAL;
    }

    private TokenType setHexValue(Binary bytes, boolean isBitLiteral) {
        if (bytes.bytes().length > Long.BYTES) {
            value = bytes;
            return TokenType.STRING;
        }
        value = new Node.HexLiteral(bytes, isBitLiteral);
        return TokenType.TYPED_LITERAL;
    }

    private TokenType scanNumber() {
        skipDigits();
        boolean hasPoint = peekByte(0) == '.';
        if (hasPoint) {
            position++;
            skipDigits();
        }
        int signLength = peekByte(1) == '-' || peekByte(1) == '+' ? 1 : 0;
        if ((peekByte(0) | 0x20) == 'e' && isDigit(peekByte(1 + signLength))) {
            position += 1 + signLength;
            skipDigits();
            value = Literals.parseDouble(getText());
        } else if (!hasPoint && isWordByte(peekByte(0))) {
            return scanWordAfterDigits();
        } else {
            value = Literals.parseExactNumber(text, start, position);
        }
        return TokenType.NUMBER;
    }

    private TokenType scanWordAfterDigits() {
        skipWord();
        String word = getText();
        String digits = word.substring(2);
        boolean hexadecimal = word.startsWith("0x");
        return (hexadecimal || word.startsWith("0b"))
                        && !digits.isEmpty()
                        && Literals.hasOnlyDigits(digits, hexadecimal)
                ? setHexValue(Literals.parseDigits(digits, hexadecimal), !hexadecimal)
                : TokenType.WORD;
    }

    private TokenType scanVariable() {
        boolean system = peekByte(1) == '@';
        position += system ? 2 : 1;
        String name = scanVariableName().toLowerCase(Locale.ROOT);
        if (system && name.endsWith(".") && peekByte(0) == '`') {
            name += scanVariableName().toLowerCase(Locale.ROOT);
        }
        if (system && (name.isEmpty() || name.endsWith("."))) {
            throw createSyntaxError(text, start, limit);
        }
        value = system
                ? new Node.SystemVariable(
                        name.replaceFirst("^(global|session|local)\\.", ""),
                        name.startsWith("global.")
                                ? Node.VariableScope.GLOBAL
                                : name.contains(".") ? Node.VariableScope.SESSION : Node.VariableScope.UNSPECIFIED)
                : new Node.UserVariable(name);
        return TokenType.VARIABLE;
    }

    private String scanVariableName() {
        if (peekByte(0) == '`' || peekByte(0) == '\'' || peekByte(0) == '"') {
            return new String(scanQuoted(false), UTF_8);
        }
        int nameStart = position;
        while (isWordByte(peekByte(0)) || peekByte(0) == '.') {
            position++;
        }
        return new String(text, nameStart, position - nameStart, UTF_8);
    }

    private boolean skipToAdjacentString() {
        int end = position;
        boolean wasInVersionedComment = inVersionedComment;
        skipSpaceAndComments();
        if (isStringQuote(peekByte(0))) {
            return true;
        }
        position = end;
        inVersionedComment = wasInVersionedComment;
        return false;
    }

    private byte[] scanQuoted(boolean backslashEscapes) {
        byte quote = text[position];
        int contentStart = position + 1;
        boolean escaped = false;
        int index = contentStart;
        while (index < limit) {
            byte current = text[index];
            if (current != quote && (current != '\\' || !backslashEscapes)) {
                index++;
            } else if (current == quote && (index + 1 == limit || text[index + 1] != quote)) {
                position = index + 1;
                byte[] content = Arrays.copyOfRange(text, contentStart, index);
                return escaped ? Literals.removeEscapes(content, quote, backslashEscapes) : content;
            } else {
                escaped = true;
                index += 2;
            }
        }
        throw createSyntaxError(text, position, limit);
    }

    /** Returns whether there was a comment. */
    private boolean skipSpaceAndComments() {
        boolean found = false;
        skipSpace();
        while (skipComment()) {
            found = true;
            skipSpace();
        }
        return found;
    }

    private boolean skipComment() {
        int first = peekByte(0);
        if (first == '#' || (first == '-' && peekByte(1) == '-' && (peekByte(2) <= ' ' || peekByte(2) == 0x7F))) {
            while (position < limit && text[position] != '\n') {
                position++;
            }
        } else if (first == '/' && peekByte(1) == '*') {
            skipBlockComment();
        } else if (inVersionedComment && startsWith("*/")) {
            inVersionedComment = false;
            position += 2;
        } else {
            return false;
        }
        return true;
    }

    private void skipBlockComment() {
        int commentStart = position;
        boolean selectsVersion2 = expandsVersion2Comment && startsWith(ExpressionDeclaration.VERSION_2_COMMENT);
        position += 2;
        boolean hint = peekByte(0) == '+';
        boolean versioned = peekByte(0) == '!';
        if (versioned) {
            start = ++position;
            skipDigits();
            if (position - start < VERSION_DIGITS) {
                position = start;
            }
            if (selectsVersion2
                    || position == start
                    || Double.parseDouble(getText()) <= ServerProperties.VERSION_NUMBER) {
                inVersionedComment = true;
                return;
            }
        }
        start = position;
        skipToCommentEnd(commentStart, versioned);
        if (hint && getText().matches("(?is).*(SET_VAR|MAX_EXECUTION_TIME).*")) {
            throw SqlException.unsupported("the optimizer hints SET_VAR and MAX_EXECUTION_TIME");
        }
        position += 2;
    }

    private void skipToCommentEnd(int commentStart, boolean allowsNesting) {
        while (!startsWith("*/")) {
            if (allowsNesting && startsWith("/*")) {
                position += 2;
                skipToCommentEnd(commentStart, false);
                position++;
            }
            if (++position >= limit) {
                throw createSyntaxError(text, commentStart, limit);
            }
        }
    }

    private void skipSpace() {
        while (peekByte(0) == ' ' || (peekByte(0) >= '\t' && peekByte(0) <= '\r')) {
            position++;
        }
    }

    private void skipWord() {
        while (isWordByte(peekByte(0))) {
            position++;
        }
    }

    private void skipDigits() {
        while (isDigit(peekByte(0))) {
            position++;
        }
    }

    private boolean startsWith(String prefix) {
        for (int i = 0; i < prefix.length(); i++) {
            if (peekByte(i) != prefix.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the unsigned byte at {@code distance} from the position, or -1 beyond the limit. */
    private int peekByte(int distance) {
        return position + distance < limit ? text[position + distance] & 0xFF : -1;
    }

    private boolean isStringQuote(int character) {
        return character == '\'' || (character == '"' && !mode.ansiQuotes());
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordByte(int character) {
        int lowerCase = character | 0x20;
        return (lowerCase >= 'a' && lowerCase <= 'z')
                || isDigit(character)
                || character == '_'
                || character == '$'
                || character >= 0x80;
    }
}

package io.quorate.sql.ddl;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.parse.ReservedWords;
import io.quorate.sql.parse.Token;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.sql.parse.TokenType;
import io.quorate.sql.syntax.Node;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Reads the literals, lists and names that several DDL statements share. */
final class DdlTokens {
    private static final int MAX_NAME_LENGTH = 64;

    /** Options that tune MySQL's physical storage and have no effect on any result. */
    private static final Set<String> STORAGE_HINTS = ReservedWords.splitWords("""
            ROW_FORMAT KEY_BLOCK_SIZE COMPRESSION AVG_ROW_LENGTH MAX_ROWS MIN_ROWS PACK_KEYS CHECKSUM DELAY_KEY_WRITE
            STATS_PERSISTENT STATS_AUTO_RECALC STATS_SAMPLE_PAGES TABLESPACE""");

    private DdlTokens() {}

    /** Reads {@code keyword} and the optional equals sign after it. */
    static boolean acceptOption(TokenCursor cursor, String keyword) {
        return cursor.acceptKeywords(keyword, "=") || cursor.acceptKeywords(keyword);
    }

    static boolean acceptStorageHint(TokenCursor cursor) {
        String keyword = cursor.peekToken(0).text();
        if (!STORAGE_HINTS.contains(keyword)) {
            return false;
        }
        acceptOption(cursor, keyword);
        Token value = cursor.readToken();
        if (value.type() == TokenType.END || value.type() == TokenType.SYMBOL) {
            throw cursor.createSyntaxError(value);
        }
        return true;
    }

    /** Throws error 1235 if the next token is a key of {@code featuresByKeyword}. */
    static void refuseFeatures(TokenCursor cursor, Map<String, String> featuresByKeyword) {
        String feature = featuresByKeyword.get(cursor.peekToken(0).text());
        if (feature != null) {
            throw SqlException.unsupported(feature);
        }
    }

    /** Throws error 1235, naming {@code category} and the keyword, if the next token is one of {@code keywords}. */
    static void refuseKeywords(TokenCursor cursor, String category, Set<String> keywords) {
        String keyword = cursor.peekToken(0).text();
        if (keywords.contains(keyword)) {
            throw SqlException.unsupported(category + " " + keyword);
        }
    }

    static <T> List<T> readList(TokenCursor cursor, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementReader.get());
        } while (cursor.acceptKeywords(","));
        return elements;
    }

    static <T> List<T> readParenthesizedList(TokenCursor cursor, Supplier<T> elementReader) {
        cursor.expectKeywords("(");
        List<T> elements = readList(cursor, elementReader);
        cursor.expectKeywords(")");
        return elements;
    }

    static String readString(TokenCursor cursor) {
        Token token = cursor.readToken();
        if (token.value() instanceof Node.Literal literal && literal.value() instanceof Text text) {
            return text.toString();
        }
        throw cursor.createSyntaxError(token);
    }

    /** Reads an integer literal of up to 64 bits, which is returned as an unsigned value. */
    static long readUnsignedInteger(TokenCursor cursor) {
        Token token = cursor.readToken();
        if (token.value() instanceof Node.Literal literal
                && literal.value() instanceof Number number
                && (number instanceof Long || number instanceof BigInteger)) {
            return number.longValue();
        }
        throw cursor.createSyntaxError(token);
    }

    static String readComment(TokenCursor cursor, int maxLength, ErrorCode tooLongCode) {
        String comment = readString(cursor);
        if (comment.codePoints().count() > maxLength) {
            throw new SqlException(tooLongCode, "Comment is too long (max = " + maxLength + ")");
        }
        return comment;
    }

    /** Returns {@code name} if it is valid for a new object of {@code objectType}. */
    static String checkName(String name, String objectType, ErrorCode invalidCode) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new SqlException(
                    ErrorCode.IDENTIFIER_TOO_LONG,
                    "Identifier name '" + ValueFormat.describeValue(name, 0) + "' is too long");
        }
        if (name.isEmpty()
                || name.endsWith(" ")
                || name.codePoints().anyMatch(codePoint -> codePoint == 0 || !Character.isBmpCodePoint(codePoint))) {
            throw new SqlException(invalidCode, "Incorrect %s name '%s'".formatted(objectType, name));
        }
        return name;
    }
}

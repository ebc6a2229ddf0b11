package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.Token;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.value.ValueFormat;
import java.util.Map;

/** Reads the literals, lists and names that several DDL statements share. */
final class DdlTokens {
    private static final int MAX_NAME_LENGTH = 64;
    private static final int MAX_SAMPLE_PAGE_COUNT = 65_535;

    private DdlTokens() {}

    /** Reads {@code keyword} and the optional equals sign after it. */
    static boolean acceptOption(TokenCursor cursor, String keyword) {
        return cursor.acceptKeywords(keyword, "=") || cursor.acceptKeywords(keyword);
    }

    /** Reads a table option that tunes MySQL's physical storage and has no effect on any result. */
    static boolean acceptStorageHint(TokenCursor cursor) {
        String keyword = cursor.peekToken(0).text();
        Runnable valueReader = switch (keyword) {
            case "KEY_BLOCK_SIZE", "AVG_ROW_LENGTH", "MAX_ROWS", "MIN_ROWS" -> cursor::readUnsignedInteger;
            case "CHECKSUM", "TABLE_CHECKSUM", "DELAY_KEY_WRITE" -> cursor::readUnsignedInteger;
            case "PACK_KEYS", "STATS_PERSISTENT", "STATS_AUTO_RECALC" -> () -> readIntegerOrDefault(cursor, 0, 1);
            case "STATS_SAMPLE_PAGES" -> () -> readIntegerOrDefault(cursor, 1, MAX_SAMPLE_PAGE_COUNT);
            case "ROW_FORMAT" ->
                () -> cursor.readKeyword("DEFAULT", "DYNAMIC", "FIXED", "COMPRESSED", "REDUNDANT", "COMPACT");
            case "COMPRESSION" -> cursor::readString;
            case "TABLESPACE" -> cursor::readIdentifier;
            default -> null;
        };
        if (valueReader != null) {
            acceptOption(cursor, keyword);
            valueReader.run();
        }
        return valueReader != null;
    }

    private static void readIntegerOrDefault(TokenCursor cursor, long minimum, long maximum) {
        Token token = cursor.peekToken(0);
        long value = cursor.acceptKeywords("DEFAULT") ? minimum : cursor.readUnsignedInteger();
        if (value < minimum || value > maximum) {
            throw cursor.createSyntaxError(token);
        }
    }

    /** Throws error 1235 if the next token is a key of {@code featuresByKeyword}. */
    static void refuseFeatures(TokenCursor cursor, Map<String, String> featuresByKeyword) {
        String feature = featuresByKeyword.get(cursor.peekToken(0).text());
        if (feature != null) {
            throw SqlException.unsupported(feature);
        }
    }

    static String readComment(TokenCursor cursor, int maxLength, ErrorCode tooLongCode, DeferredChecks checks) {
        String comment = cursor.readString();
        checks.runCheck(() -> {
            if (comment.codePoints().count() > maxLength) {
                throw new SqlException(tooLongCode, "Comment is too long (max = " + maxLength + ")");
            }
        });
        return comment;
    }

    static void checkNameLength(String name) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new SqlException(
                    ErrorCode.IDENTIFIER_TOO_LONG,
                    "Identifier name '" + ValueFormat.describeValue(name, 0) + "' is too long");
        }
    }

    /** Returns {@code name} if it is valid for a new object of {@code objectType}. */
    static String checkName(String name, String objectType, ErrorCode invalidCode) {
        checkNameLength(name);
        if (name.isEmpty()
                || name.endsWith(" ")
                || name.codePoints().anyMatch(codePoint -> codePoint == 0 || !Character.isBmpCodePoint(codePoint))) {
            throw new SqlException(invalidCode, "Incorrect %s name '%s'".formatted(objectType, name));
        }
        return name;
    }
}

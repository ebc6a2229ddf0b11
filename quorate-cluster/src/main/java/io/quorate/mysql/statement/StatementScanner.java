package io.quorate.mysql.statement;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.base.ByteWriter;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.ServerProperties;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits and classifies statement text by its quotes, comments and first words, without parsing it. */
public final class StatementScanner {
    private static final int CLASSIFIED_PREFIX_BYTES = 64;
    private static final int VERSION_DIGITS = 5;
    private static final Pattern KILL =
            Pattern.compile("KILL\\s+(?:(?:QUERY|CONNECTION)\\s+)?(\\d{1,18})\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern SESSION_RESET = Pattern.compile("(?:ROLLBACK|SET|USE)\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern AUTOCOMMIT_OFF =
            Pattern.compile("SET\\s+autocommit\\s*=\\s*0", Pattern.CASE_INSENSITIVE);
    private static final Pattern INTRODUCER =
            Pattern.compile("\\b(?:_(?:binary|latin1|ascii|utf8(?:mb[34])?)\\s*['\"]|N')\\z", Pattern.CASE_INSENSITIVE);

    private StatementScanner() {}

    /** Returns the offset of the semicolon that ends the statement at {@code offset}, or the length of the text. */
    public static int findStatementEnd(byte[] text, int offset, boolean backslashEscapes, boolean ansiQuotes) {
        ElementReader elements = new ElementReader(text, backslashEscapes, ansiQuotes);
        int position = offset;
        while (position < text.length && (text[position] != ';' || elements.inVersionedComment)) {
            position = elements.skipElement(position);
        }
        return position;
    }

    /** Returns the offset of the statement after the one that ends at {@code end}, or the length of the text. */
    public static int findNextStatement(byte[] text, int end) {
        int position = end;
        while (position < text.length && (text[position] == ';' || isWhitespace(text[position]))) {
            position++;
        }
        return position;
    }

    /** Returns the connection id that the statement at {@code offset} kills, if it is a KILL of a literal id. */
    public static OptionalLong findKillTarget(byte[] text, int offset) {
        int start = skipToFirstWord(text, offset);
        if (start == text.length || (text[start] != 'K' && text[start] != 'k')) {
            return OptionalLong.empty();
        }
        Matcher matcher = KILL.matcher(decodePrefix(text, start));
        return matcher.lookingAt() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /**
     * Returns whether a statement at or after {@code offset} is ROLLBACK, SET or USE, with or without backslash escapes.
     * A pool reuses an open connection even if such a statement failed, for example with autocommit still off.
     */
    public static boolean hasSessionReset(byte[] text, int offset) {
        return hasSessionReset(text, offset, true) || hasSessionReset(text, offset, false);
    }

    private static boolean hasSessionReset(byte[] text, int offset, boolean backslashEscapes) {
        for (int start = offset;
                start < text.length;
                start = findNextStatement(text, findStatementEnd(text, start, backslashEscapes, false))) {
            int wordStart = skipToFirstWord(text, start);
            if (wordStart < text.length
                    && SESSION_RESET.matcher(decodePrefix(text, wordStart)).lookingAt()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the text from {@code offset} to its end is SET autocommit = 0, as drivers send it. */
    public static boolean isAutocommitOff(byte[] text, int offset) {
        int start = skipToFirstWord(text, offset);
        return start < text.length
                && text.length - start <= CLASSIFIED_PREFIX_BYTES
                && AUTOCOMMIT_OFF.matcher(decodePrefix(text, start)).matches();
    }

    /**
     * Converts a statement from the {@code client} character set to UTF-8. A literal with an introducer, such as _binary,
     * keeps its bytes. As in MySQL, the strings that continue it get those of the {@code connection} character set.
     */
    public static byte[] convertStatement(
            byte[] text, CharacterSet client, CharacterSet connection, boolean backslashEscapes, boolean ansiQuotes) {
        ByteWriter converted = new ByteWriter(text.length);
        ElementReader elements = new ElementReader(text, backslashEscapes, ansiQuotes);
        CharacterSet target = CharacterSet.UTF8MB4;
        boolean isIntroduced = false;
        for (int start = 0, end; start < text.length; start = end) {
            end = elements.skipElement(start);
            boolean isString = text[start] == '\'' || (text[start] == '"' && !ansiQuotes);
            if (isString && !isIntroduced) {
                isIntroduced = hasIntroducer(text, start);
                target = isIntroduced ? client : CharacterSet.UTF8MB4;
            } else if (isString && text[start - 1] != text[start]) {
                // A doubled quote does not begin another string.
                target = connection;
            } else if (!isString) {
                isIntroduced &= isWhitespace(text[start]) || skipComment(text, start) > start;
                target = CharacterSet.UTF8MB4;
            }
            byte[] element = Arrays.copyOfRange(text, start, end);
            boolean isUnchanged = target == client || target == CharacterSet.BINARY;
            converted.writeBytes(isUnchanged ? element : target.encodeText(client.decodeText(element)));
        }
        return converted.toByteArray();
    }

    private static boolean hasIntroducer(byte[] text, int literalStart) {
        int start = Math.max(0, literalStart - CLASSIFIED_PREFIX_BYTES);
        return INTRODUCER
                .matcher(new String(text, start, literalStart + 1 - start, ISO_8859_1))
                .find();
    }

    /** Divides a text into elements, in order. As for the parser, the content of a versioned comment is SQL. */
    private static final class ElementReader {
        private final byte[] text;
        private final boolean backslashEscapes;
        private final boolean ansiQuotes;
        private boolean inVersionedComment;

        ElementReader(byte[] text, boolean backslashEscapes, boolean ansiQuotes) {
            this.text = text;
            this.backslashEscapes = backslashEscapes;
            this.ansiQuotes = ansiQuotes;
        }

        /** Returns the offset after the quoted text, comment, comment delimiter or single byte at {@code start}. */
        int skipElement(int start) {
            return switch (text[start]) {
                case '\'' -> skipQuoted(text, start, backslashEscapes);
                case '"' -> skipQuoted(text, start, backslashEscapes && !ansiQuotes);
                case '`' -> skipQuoted(text, start, false);
                case '#', '-', '/' -> {
                    inVersionedComment |= skipVersionPrefix(text, start) > start;
                    yield Math.max(start + 1, skipComment(text, start));
                }
                case '*' -> {
                    boolean endsComment = inVersionedComment && hasPair(text, start, '*', '/');
                    inVersionedComment &= !endsComment;
                    yield start + (endsComment ? 2 : 1);
                }
                default -> start + 1;
            };
        }
    }

    private static String decodePrefix(byte[] text, int start) {
        return new String(text, start, Math.min(CLASSIFIED_PREFIX_BYTES, text.length - start), ISO_8859_1);
    }

    private static int skipToFirstWord(byte[] text, int offset) {
        int position = offset;
        while (position < text.length) {
            int next = isWhitespace(text[position]) ? position + 1 : skipComment(text, position);
            if (next == position) {
                break;
            }
            position = next;
        }
        return position;
    }

    private static int skipQuoted(byte[] text, int start, boolean backslashEscapes) {
        int position = start + 1;
        while (position < text.length && text[position] != text[start]) {
            position += backslashEscapes && text[position] == '\\' ? 2 : 1;
        }
        return Math.min(position + 1, text.length);
    }

    /** Returns the offset of the SQL in the versioned comment at {@code start}, or {@code start} if there is none. */
    private static int skipVersionPrefix(byte[] text, int start) {
        int digitStart = start + 3;
        if (!hasPair(text, start, '/', '*') || !hasPair(text, start + 1, '*', '!')) {
            return start;
        }
        int position = digitStart;
        double version = 0;
        for (; position < text.length && text[position] >= '0' && text[position] <= '9'; position++) {
            version = 10 * version + (text[position] - '0');
        }
        if (position - digitStart < VERSION_DIGITS) {
            return digitStart;
        }
        return version <= ServerProperties.VERSION_NUMBER ? position : start;
    }

    /**
     * Returns the offset after the comment at {@code start}, or {@code start} if no comment starts there. Of a versioned
     * comment, it skips only the prefix.
     */
    private static int skipComment(byte[] text, int start) {
        int position = skipVersionPrefix(text, start);
        if (position > start) {
            return position;
        }
        if (hasPair(text, start, '/', '*')) {
            position += 2;
            // The comment of a later version may contain other comments.
            int maxDepth = hasPair(text, start + 1, '*', '!') ? 2 : 1;
            for (int depth = 1; depth > 0 && position < text.length; position++) {
                if (depth < maxDepth && hasPair(text, position, '/', '*')) {
                    depth++;
                    position++;
                } else if (hasPair(text, position, '*', '/')) {
                    depth--;
                    position++;
                }
            }
            return position;
        }
        boolean isDashComment =
                hasPair(text, start, '-', '-') && (start + 2 == text.length || isSpaceOrControl(text[start + 2]));
        if (isDashComment || text[start] == '#') {
            while (position < text.length && text[position] != '\n') {
                position++;
            }
        }
        return position;
    }

    private static boolean hasPair(byte[] text, int position, char first, char second) {
        return position + 1 < text.length && text[position] == first && text[position + 1] == second;
    }

    private static boolean isSpaceOrControl(byte character) {
        return (character >= 0 && character <= ' ') || character == 0x7F;
    }

    private static boolean isWhitespace(byte character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }
}

package io.quorate.language.parse;

import io.quorate.base.ByteWriter;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.schema.value.Numbers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the literals of a text statement with placeholders in one pass, so that statements that differ only in
 * their values share one syntax tree and one plan. Literals stay in the text where they determine a column name, a
 * type or a column position.
 */
public final class StatementNormalizer {
    /** The effect of a keyword on the extraction of literals. */
    private enum Action {
        NONE,
        START_QUERY("SELECT"),
        START_WRITE("INSERT", "REPLACE", "UPDATE", "DELETE"),
        START_ROWS("VALUES"),
        EXTRACT("WHERE", "SET"),
        EXTRACT_INTEGERS("LIMIT"),
        KEEP_CLAUSE("GROUP", "ORDER", "HAVING"),
        KEEP_OPERANDS(
                "AS",
                "COLLATE",
                "USING",
                "CHARSET",
                "SEPARATOR",
                "ESCAPE",
                "DATE",
                "TIME",
                "TIMESTAMP",
                "DATETIME",
                "CHAR",
                "CHARACTER",
                "NCHAR",
                "BINARY",
                "DECIMAL",
                "DEC",
                "FLOAT",
                "NOW",
                "CURRENT_TIMESTAMP",
                "LOCALTIME",
                "LOCALTIMESTAMP",
                "SYSDATE",
                "UTC_TIMESTAMP",
                "CURTIME",
                "CURRENT_TIME",
                "UTC_TIME",
                "ROUND",
                "TRUNCATE",
                "UNIX_TIMESTAMP",
                "TIMEDIFF",
                "CONVERT_TZ",
                "REGEXP_LIKE",
                "STR_TO_DATE",
                "JSON_VALUE");

        private final String keywords;

        Action(String... keywords) {
            this.keywords = String.join(" ", keywords);
        }
    }

    private record Keyword(String word, Action action) {}

    private static final Object MIN_INTEGER_MAGNITUDE =
            Literals.parseExactNumber("9223372036854775808".getBytes(StandardCharsets.US_ASCII), 0, 19);
    private static final int INITIAL_MASK = 0x1F;
    private static final Keyword[][] KEYWORDS_BY_INITIAL = IntStream.rangeClosed(0, INITIAL_MASK)
            .mapToObj(StatementNormalizer::listKeywords)
            .toArray(Keyword[][]::new);

    private final byte[] text;
    private final int limit;
    private final LexicalMode mode;
    private final ByteWriter output = new ByteWriter(128);
    private final List<Object> parameters = new ArrayList<>();
    private List<@Nullable Object[]> additionalRows = List.of();
    private Lexer lexer;

    /** The range of text that has been scanned but not yet written to the output. */
    private int pendingStart;

    private int pendingEnd;

    private int depth;
    private boolean extractionAllowed;

    /** The action of the last keyword outside parentheses that started a statement or a clause. */
    private Action clause = Action.NONE;

    private boolean inFirstRow;

    /** Literals at or above this parenthesis depth stay in the text. */
    private int keptDepth = Integer.MAX_VALUE;

    private StatementNormalizer(byte[] text, int offset, int length, LexicalMode mode) {
        this.text = text;
        this.limit = offset + length;
        this.mode = mode;
        this.lexer = new Lexer(text, offset, limit, mode);
    }

    public static NormalizedStatement extractLiterals(byte[] text, int offset, int length, LexicalMode mode) {
        StatementNormalizer normalizer = new StatementNormalizer(text, offset, length, mode);
        StatementText normalized = normalizer.scanStatement(false);
        return new NormalizedStatement(normalized, normalizer.parameters.toArray(), normalizer.additionalRows);
    }

    public static StatementText removeComments(byte[] text, int offset, int length, LexicalMode mode) {
        return new StatementNormalizer(text, offset, length, mode).scanStatement(true);
    }

    private static Keyword[] listKeywords(int initial) {
        return Arrays.stream(Action.values())
                .flatMap(action -> Arrays.stream(action.keywords.split(" ")).map(word -> new Keyword(word, action)))
                .filter(keyword -> !keyword.word().isEmpty() && (keyword.word().charAt(0) & INITIAL_MASK) == initial)
                .toArray(Keyword[]::new);
    }

    private StatementText scanStatement(boolean prepared) {
        lexer.readToken();
        // The log stores the text of ALTER TABLE, which a node of an earlier release must be able to parse.
        if (lexer.isWord("CREATE")) {
            lexer.enableVersion2Comment();
        }
        pendingStart = lexer.getStart();
        pendingEnd = lexer.getEnd();
        Action previous = findAction();
        clause = previous;
        extractionAllowed = !prepared && (previous == Action.START_QUERY || previous == Action.START_WRITE);
        while (lexer.readToken() != TokenType.END && !lexer.isSymbol(';')) {
            if (lexer.getType() == TokenType.PARAMETER && !prepared) {
                throw Lexer.createSyntaxError(text, lexer.getStart(), limit);
            }
            if (lexer.isAfterComment()) {
                replaceComment();
            }
            previous = handleToken(previous == Action.KEEP_OPERANDS);
        }
        if (lexer.isAfterComment() && endsWithTwoDashes()) {
            replaceComment();
        }
        while (lexer.isSymbol(';')) {
            lexer.readToken();
        }
        if (lexer.getType() != TokenType.END) {
            throw Lexer.createSyntaxError(text, lexer.getStart(), limit);
        }
        flushPendingText(limit);
        return new StatementText(output.toByteArray(), mode);
    }

    private void replaceComment() {
        // A space after two minus signs would start a comment.
        byte[] separator = (endsWithTwoDashes() ? "/**/" : " ").getBytes(StandardCharsets.US_ASCII);
        flushPendingText(lexer.getStart());
        output.writeBytes(separator);
    }

    private boolean endsWithTwoDashes() {
        return pendingEnd - pendingStart >= 2 && text[pendingEnd - 1] == '-' && text[pendingEnd - 2] == '-';
    }

    private Action handleToken(boolean keepOperands) {
        if (isValue(lexer)
                && extractionAllowed
                && isExtractedInClause()
                && depth < keptDepth
                && !keepOperands
                && !isMinIntegerMagnitude()) {
            lexer.joinAdjacentStrings();
            pendingEnd = lexer.getStart();
            flushPendingText(lexer.getEnd());
            output.writeByte('?');
            parameters.add(lexer.getValue());
            Lexer.checkCount(parameters.size(), SqlLimits.MAX_LITERAL_COUNT, "literals");
            return Action.NONE;
        }
        pendingEnd = lexer.getEnd();
        Action action = findAction();
        if (lexer.isSymbol('(')) {
            depth++;
            keptDepth = keepOperands ? Math.min(keptDepth, depth) : keptDepth;
        } else if (lexer.isSymbol(')')) {
            closeParenthesis();
        } else if (action == Action.START_QUERY) {
            extractionAllowed = false;
        } else if (depth > 0) {
            // Inside parentheses, SET precedes the name of a character set.
            return action == Action.EXTRACT ? Action.KEEP_OPERANDS : action;
        } else if (action == Action.START_ROWS && clause == Action.START_WRITE) {
            inFirstRow = true;
            clause = Action.EXTRACT;
        } else if (action == Action.EXTRACT || action == Action.EXTRACT_INTEGERS || action == Action.KEEP_CLAUSE) {
            clause = action;
        } else if (action == Action.START_WRITE && clause == Action.START_WRITE) {
            // After ON DUPLICATE KEY UPDATE, VALUES is a function.
            clause = Action.EXTRACT;
        }
        return action;
    }

    /** LIMIT accepts more types as parameters than as literals, so the parser must see any literal but an integer. */
    private boolean isExtractedInClause() {
        return clause == Action.EXTRACT || (clause == Action.EXTRACT_INTEGERS && lexer.getValue() instanceof Long);
    }

    /** Only as a literal is the negation of this number a BIGINT. */
    private boolean isMinIntegerMagnitude() {
        return MIN_INTEGER_MAGNITUDE.equals(lexer.getValue());
    }

    private void closeParenthesis() {
        if (--depth < keptDepth) {
            keptDepth = Integer.MAX_VALUE;
        }
        if (depth == 0 && inFirstRow && extractionAllowed) {
            inFirstRow = false;
            extractAdditionalRows();
        }
    }

    /** Consumes the remaining rows of an INSERT if all their values are literals, and otherwise nothing. */
    private void extractAdditionalRows() {
        Lexer rowLexer = lexer.copyState();
        List<@Nullable Object[]> rows = new ArrayList<>();
        List<@Nullable Object> values = new ArrayList<>();
        Lexer afterRows = lexer;
        int valueCount = 0;
        while (readSymbol(rowLexer, ',')) {
            if (!readLiteralRow(rowLexer, values)) {
                return;
            }
            valueCount += values.size();
            Lexer.checkCount(valueCount, SqlLimits.MAX_LITERAL_COUNT, "literals");
            rows.add(values.toArray());
            values.clear();
            afterRows = rowLexer.copyState();
        }
        if (!rows.isEmpty() && (rowLexer.getType() != TokenType.SYMBOL || rowLexer.isSymbol(';'))) {
            additionalRows = rows;
            flushPendingText(afterRows.getEnd());
            lexer = afterRows;
        }
    }

    private static boolean readLiteralRow(Lexer lexer, List<@Nullable Object> values) {
        if (!readSymbol(lexer, '(')) {
            return false;
        }
        do {
            if (readSymbol(lexer, '-')) {
                if (lexer.readToken() != TokenType.NUMBER) {
                    return false;
                }
                values.add(Numbers.negateNumber((Number) lexer.getValue()));
            } else if (isValue(lexer)) {
                values.add(lexer.getValue());
            } else if (lexer.isWord("NULL")) {
                values.add(null);
            } else if (lexer.isWord("TRUE") || lexer.isWord("FALSE")) {
                values.add(lexer.isWord("TRUE") ? 1L : 0L);
            } else {
                return false;
            }
        } while (readSymbol(lexer, ',') && values.size() < SqlLimits.MAX_LITERAL_COUNT);
        return lexer.isSymbol(')');
    }

    private static boolean readSymbol(Lexer lexer, char symbol) {
        lexer.readToken();
        return lexer.isSymbol(symbol);
    }

    private static boolean isValue(Lexer lexer) {
        return lexer.getType() == TokenType.NUMBER || lexer.getType() == TokenType.STRING;
    }

    private Action findAction() {
        if (lexer.getType() == TokenType.WORD) {
            for (Keyword keyword : KEYWORDS_BY_INITIAL[text[lexer.getStart()] & INITIAL_MASK]) {
                if (lexer.isWord(keyword.word())) {
                    return keyword.action();
                }
            }
        }
        return lexer.isJsonOperator() ? Action.KEEP_OPERANDS : Action.NONE;
    }

    private void flushPendingText(int nextStart) {
        output.writeBytes(text, pendingStart, pendingEnd - pendingStart);
        pendingStart = nextStart;
        pendingEnd = nextStart;
    }
}

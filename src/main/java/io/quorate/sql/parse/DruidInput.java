package io.quorate.sql.parse;

import com.alibaba.druid.sql.dialect.mysql.parser.MySqlStatementParser;
import com.alibaba.druid.sql.parser.ParserException;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.value.Text;
import io.quorate.sql.syntax.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;

/**
 * Rewrites tokens to the text that Druid parses.
 *
 * <p>Druid decodes several literal forms differently from MySQL, treats many unreserved words as keywords and accepts
 * clauses of other dialects. It therefore sees only supported keywords, function names and placeholders: each literal,
 * parameter and variable becomes a string, and each identifier a quoted name, that holds the token's index.
 */
final class DruidInput {
    static final int MAX_EXPRESSION_DEPTH = 200;
    private static final int MAX_PARENTHESIS_DEPTH = 64;

    /** Modifiers that cannot change a result. */
    private static final Set<String> IGNORED_MODIFIERS = ReservedWords.splitWords(
            "SQL_NO_CACHE SQL_BUFFER_RESULT SQL_BIG_RESULT SQL_SMALL_RESULT HIGH_PRIORITY LOW_PRIORITY DELAYED");

    private static final Set<String> FUNCTIONS_WITH_KEYWORDS =
            ReservedWords.splitWords("CAST EXTRACT POSITION SUBSTRING SUBSTR TRIM");
    private static final Set<String> RESERVED_FUNCTIONS =
            ReservedWords.splitWords("DATABASE SCHEMA IF LEFT RIGHT REPEAT REPLACE INSERT");

    private static final Set<String> SELECT_LIST_TERMINATORS =
            ReservedWords.splitWords("FROM WHERE GROUP HAVING ORDER LIMIT UNION INTO FOR )");
    private static final Set<String> QUANTIFIERS = ReservedWords.splitWords("ALL DISTINCT DISTINCTROW");
    private static final Set<String> SYMBOLS =
            ReservedWords.splitWords("( ) , . * + - / % = < > <= >= <> != <=> << >> & | ^ ~ ! && || := -> ->>");
    private static final String FUNCTION_PREFIX = "function_";

    private final TokenCursor cursor;
    private final List<Token> tokens;
    private final TokenSequence sequence;
    private final BitSet unusedPlaceholders = new BitSet();
    private final Deque<Integer> intervalDepths = new ArrayDeque<>();
    private final Deque<Integer> caseDepths = new ArrayDeque<>();
    private int depth;
    private int selectIndex = -1;

    DruidInput(TokenCursor cursor, List<Token> tokens) {
        this.cursor = cursor;
        this.tokens = tokens;
        this.sequence = new TokenSequence(tokens);
    }

    static SqlException createDepthError() {
        return new SqlException(
                ErrorCode.STACK_OVERRUN,
                "Expression is nested too deeply: the limits are %d levels of parentheses and %d levels of operators"
                        .formatted(MAX_PARENTHESIS_DEPTH, MAX_EXPRESSION_DEPTH));
    }

    /** Runs {@code translation} on a parser of the rewritten text, and checks that no token was dropped. */
    <T> T parseTokens(Function<MySqlStatementParser, T> translation) {
        try {
            MySqlStatementParser parser = new MySqlStatementParser(renderTokens());
            T result = translation.apply(parser);
            if (parser.getLexer().token() != com.alibaba.druid.sql.parser.Token.EOF || !unusedPlaceholders.isEmpty()) {
                throw createSyntaxError();
            }
            return result;
        } catch (ParserException | IllegalArgumentException | ClassCastException e) {
            // Druid reports an unknown interval unit and some misplaced operands with the latter two.
            throw createSyntaxError();
        } catch (StackOverflowError e) {
            throw createDepthError();
        }
    }

    SqlException createSyntaxError() {
        return cursor.createSyntaxError(tokens.isEmpty() ? cursor.peekToken(0) : tokens.getFirst());
    }

    /** Returns the literal, parameter or variable for the text of a placeholder string. */
    Node resolveValue(String placeholder) {
        if (resolveToken(placeholder).value() instanceof Node node) {
            return node;
        }
        throw createSyntaxError();
    }

    /** Returns the identifier or string for a quoted placeholder. */
    String resolveName(String quotedPlaceholder) {
        return switch (resolveToken(quotedPlaceholder.replaceAll("[`'\"]", "")).value()) {
            case String name -> name;
            case Node.Literal literal when literal.value() instanceof Text name -> name.toString();
            case null, default -> throw createSyntaxError();
        };
    }

    /** Returns the upper-case form of a word that Druid saw either as itself or as a placeholder. */
    String resolveKeyword(String word) {
        String placeholder = word.replace(FUNCTION_PREFIX, "");
        return (Character.isLetter(placeholder.charAt(0)) ? word : resolveName(placeholder)).toUpperCase(Locale.ROOT);
    }

    private Token resolveToken(String placeholder) {
        int index = Integer.parseInt(placeholder);
        // Druid joins adjacent strings, which then hold no valid index.
        if (index >= tokens.size()) {
            throw createSyntaxError();
        }
        unusedPlaceholders.clear(index);
        return tokens.get(index);
    }

    /** Returns the source text of each item of the next select list, in textual order. */
    List<String> readSelectItemTexts() {
        do {
            if (++selectIndex == tokens.size()) {
                throw createSyntaxError();
            }
        } while (!tokens.get(selectIndex).hasText("SELECT"));
        int itemStart = selectIndex + 1;
        while (QUANTIFIERS.contains(getText(itemStart)) || IGNORED_MODIFIERS.contains(getText(itemStart))) {
            itemStart++;
        }
        List<String> texts = new ArrayList<>();
        int itemDepth = 0;
        int index = itemStart;
        while (index < tokens.size() && (itemDepth > 0 || !SELECT_LIST_TERMINATORS.contains(getText(index)))) {
            if (itemDepth == 0 && getText(index).equals(",")) {
                texts.add(cursor.getText(tokens.subList(itemStart, index)));
                itemStart = index + 1;
            }
            itemDepth += tokens.get(index++).getDepthChange();
        }
        texts.add(cursor.getText(tokens.subList(itemStart, index)));
        return texts;
    }

    private String renderTokens() {
        StringJoiner text = new StringJoiner(" ");
        for (int index = 0; index < tokens.size(); index++) {
            depth += tokens.get(index).getDepthChange();
            if (depth > MAX_PARENTHESIS_DEPTH) {
                throw createDepthError();
            }
            text.add(
                    switch (tokens.get(index).type()) {
                        case WORD -> renderWord(index);
                        case SYMBOL -> renderSymbol(index);
                        case QUOTED_IDENTIFIER -> renderPlaceholder("`", index, "`");
                        default -> renderPlaceholder("'", index, "'");
                    });
        }
        return text.toString();
    }

    private String renderSymbol(int index) {
        if (getText(index).equals("{")) {
            throw SqlException.unsupported("ODBC escape syntax");
        }
        if (!SYMBOLS.contains(getText(index)) || !sequence.hasValidNeighbors(index)) {
            throw cursor.createSyntaxError(tokens.get(index));
        }
        // Druid rejects a unary plus before a string.
        return getText(index).equals("+") && !sequence.endsOperand(index - 1) ? "" : getText(index);
    }

    private String renderPlaceholder(String prefix, int index, String suffix) {
        unusedPlaceholders.set(index);
        // Druid would concatenate a value's placeholder and a string alias that follows it.
        boolean isAlias = sequence.isValue(index) && sequence.isValue(index - 1);
        return (isAlias ? "AS " : "") + prefix + index + suffix;
    }

    private String renderWord(int index) {
        String word = getText(index);
        boolean called = getText(index + 1).equals("(");
        if (IGNORED_MODIFIERS.contains(word)
                || (word.equals("QUICK") && sequence.isAnyOf(index - 1, "DELETE"))
                || (word.equals("ROW") && called)
                || ((word.equals("INT") || word.equals("INTEGER"))
                        && getText(index - 1).endsWith("SIGNED"))) {
            return "";
        }
        boolean isReservedFunction =
                RESERVED_FUNCTIONS.contains(word) || (word.equals("MOD") && !sequence.endsOperand(index - 1));
        if (TokenSequence.NILADIC_FUNCTIONS.contains(word) || (called && isReservedFunction)) {
            return renderPlaceholder(FUNCTION_PREFIX, index, called ? "" : "()");
        }
        if (ReservedWords.isReserved(word)) {
            return renderReservedWord(index);
        }
        if (word.equals("SOUNDS")
                && sequence.endsOperand(index - 1)
                && getText(index + 1).equals("LIKE")) {
            throw SqlException.unsupported("SOUNDS LIKE");
        }
        if (word.equals("CHARSET") && (sequence.isAnyOf(index - 1, "CHAR") || sequence.isAnyOf(index - 4, "CHAR"))) {
            return "CHARACTER SET";
        }
        if (word.startsWith("$$")) {
            throw cursor.createSyntaxError(tokens.get(index));
        }
        return isContextualKeyword(index, called) ? word : renderPlaceholder("`", index, "`");
    }

    private String renderReservedWord(int index) {
        String word = getText(index);
        if (ReservedWords.UNSUPPORTED.contains(word)) {
            throw SqlException.unsupported(
                    word.equals("WITH") && getText(index + 1).equals("ROLLUP") ? "WITH ROLLUP" : word);
        }
        if (!ReservedWords.SUPPORTED.contains(word) || !sequence.hasValidNeighbors(index)) {
            throw cursor.createSyntaxError(tokens.get(index));
        }
        if (word.equals("INTERVAL")) {
            intervalDepths.push(depth);
        } else if (word.equals("CASE")) {
            caseDepths.push(depth);
        }
        return word;
    }

    private boolean isContextualKeyword(int index, boolean called) {
        String word = getText(index);
        if (called) {
            return word.equals("VALUE")
                    || word.equals("ANY")
                    || word.equals("SOME")
                    || (!sequence.isAnyOf(index - 1, "INTO", "INSERT", "REPLACE")
                            && (FUNCTIONS_WITH_KEYWORDS.contains(word)
                                    || FunctionTranslator.AGGREGATES.contains(word)));
        }
        if (TokenSequence.INTERVAL_UNITS.contains(word)) {
            return getText(index - 2).equals("EXTRACT")
                    || (sequence.endsOperand(index - 1) && intervalDepths.removeFirstOccurrence(depth));
        }

        return switch (word) {
            case "END" -> sequence.endsOperand(index - 1) && caseDepths.removeFirstOccurrence(depth);
            case "ESCAPE", "OFFSET", "DATE", "TIME", "TIMESTAMP" -> sequence.isValue(index + 1);
            case "DUPLICATE" -> getText(index + 1).equals("KEY");
            default -> false;
        };
    }

    private String getText(int index) {
        return sequence.getText(index);
    }
}

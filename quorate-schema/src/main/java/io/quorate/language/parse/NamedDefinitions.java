package io.quorate.language.parse;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.language.syntax.Window;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The queries of WITH and the windows of WINDOW that the parser's position can name. Each reference parses the tokens
 * of its definition again, because planning identifies tables and subqueries by the identity of their nodes.
 */
final class NamedDefinitions {
    /** Each query of WITH can double the size of the next. */
    private static final int MAX_REPEATED_TOKEN_COUNT = SqlLimits.MAX_TOKEN_COUNT / 5;

    private static final Set<String> VOLATILE_TOKENS =
            ReservedWords.splitWords("RAND UUID SYSDATE SLEEP GET_LOCK RELEASE_LOCK RELEASE_ALL_LOCKS :=");

    /** A query of WITH, whose parenthesis is at token {@code position}, and which can name {@code previous}. */
    record CommonTable(
            String name,
            List<String> columnNames,
            int position,
            @Nullable CommonTable previous) {}

    private final TokenCursor cursor;
    private final BitSet referencedPositions = new BitSet(0);
    private @Nullable CommonTable lastTable;
    private int queryPosition = -1;
    private boolean isCheckingSyntax;
    private int repeatedTokenCount;

    NamedDefinitions(TokenCursor cursor) {
        this.cursor = cursor;
    }

    int getRepeatedTokenCount() {
        return repeatedTokenCount;
    }

    /** Reads an optional WITH clause, and then runs {@code bodyReader}, which can name its queries. */
    <T> T readInScope(Supplier<T> bodyReader) {
        CommonTable outerTable = lastTable;
        int outerPosition = queryPosition;
        if (cursor.acceptKeywords("WITH")) {
            cursor.refuseAny("WITH RECURSIVE", "RECURSIVE");
            Set<String> names = new HashSet<>();
            do {
                readDefinition(names);
            } while (cursor.acceptKeywords(","));
            if (cursor.isNextAnyOf("WITH")) {
                throw cursor.createSyntaxError(cursor.peekToken(0));
            }
        }
        T body = bodyReader.get();
        lastTable = outerTable;
        queryPosition = outerPosition;
        return body;
    }

    private void readDefinition(Set<String> earlierNames) {
        String name = cursor.readIdentifier();
        if (!earlierNames.add(name)) {
            cursor.deferError(SqlException.duplicateAlias(name));
        }
        List<String> columnNames = new TableParser(cursor).readColumnNames();
        cursor.expectKeywords("AS");
        int position = cursor.getPosition();
        boolean wasCheckingSyntax = isCheckingSyntax;
        isCheckingSyntax = true;
        var _ = new QueryParser(cursor).readSubquery();
        isCheckingSyntax = wasCheckingSyntax;
        lastTable = new CommonTable(name, columnNames, position, lastTable);
    }

    @Nullable
    CommonTable findTable(TableSource.Named table) {
        CommonTable candidate = table.database() != null || isCheckingSyntax ? null : lastTable;
        while (candidate != null && !candidate.name().equals(table.name())) {
            candidate = candidate.previous();
        }
        return candidate;
    }

    Statement.Select readQuery(CommonTable table) {
        CommonTable visible = lastTable;
        lastTable = table.previous();
        Statement.Select query = readAt(table.position(), new QueryParser(cursor)::readSubquery);
        lastTable = visible;
        return query;
    }

    /** Records that a SELECT begins at the cursor, to whose WINDOW clause the following names of windows refer. */
    void beginSelect() {
        queryPosition = cursor.getPosition();
    }

    /** Runs {@code reader} at the parenthesis of the window {@code name}, or throws error 3579. */
    Window readWindow(String name, Supplier<Window> reader) {
        int returnPosition = cursor.getPosition();
        cursor.setPosition(queryPosition < 0 ? returnPosition : queryPosition);
        int skippedCount = 0;
        while (!cursor.isAtEnd() && !cursor.isNextAnyOf(")", "UNION") && !isWindowDefinitionNext(name)) {
            cursor.setPosition(cursor.getPosition() + cursor.findGroupEnd(0));
            skippedCount++;
        }
        addRepeatedTokens(skippedCount / Long.SIZE);
        boolean isDefined = isWindowDefinitionNext(name);
        int position = cursor.getPosition() + 3;
        cursor.setPosition(returnPosition);
        if (!isDefined) {
            throw new SqlException(ErrorCode.UNKNOWN_WINDOW, "Window name '" + name + "' is not defined.");
        }
        return readAt(position, reader);
    }

    private boolean isWindowDefinitionNext(String name) {
        return cursor.peekToken(3).hasText("(")
                && cursor.peekToken(2).hasText("AS")
                && cursor.isNextAnyOf("WINDOW", ",")
                && cursor.peekToken(1).value() instanceof String candidate
                && candidate.equalsIgnoreCase(name);
    }

    private <T> T readAt(int position, Supplier<T> reader) {
        int returnPosition = cursor.getPosition();
        cursor.setPosition(position);
        if (referencedPositions.get(position) || isCheckingSyntax) {
            int tokenCount = cursor.findGroupEnd(0);
            addRepeatedTokens(tokenCount);
            if (!isCheckingSyntax
                    && IntStream.range(0, tokenCount)
                            .anyMatch(distance -> VOLATILE_TOKENS.contains(
                                    cursor.peekToken(distance).text()))) {
                throw SqlException.unsupported(
                        "several references to a WITH query or a window with a function such as RAND()");
            }
        }
        referencedPositions.set(position, referencedPositions.get(position) || !isCheckingSyntax);
        T definition = cursor.getNesting().readSubtree(reader);
        cursor.setPosition(returnPosition);
        return definition;
    }

    private void addRepeatedTokens(int count) {
        repeatedTokenCount += count;
        Lexer.checkCount(repeatedTokenCount, MAX_REPEATED_TOKEN_COUNT, "tokens in repeated WITH queries and windows");
    }
}

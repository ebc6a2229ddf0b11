package io.quorate.language.parse;

import io.quorate.base.SqlException;
import io.quorate.language.syntax.Node;
import io.quorate.language.syntax.Statement;
import io.quorate.language.syntax.TableSource;
import io.quorate.schema.ConversionVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Classifies a statement by its first keywords, and parses the statements that control a session. */
public final class StatementParser {
    private static final Set<String> DATA_KEYWORDS =
            ReservedWords.splitWords("SELECT INSERT REPLACE UPDATE DELETE WITH (");
    private static final Set<String> UNSUPPORTED_KEYWORDS = ReservedWords.splitWords("""
            ANALYZE BINLOG CACHE CALL CHANGE CHECK CHECKSUM CLONE DEALLOCATE EXECUTE GET GRANT HANDLER HELP IMPORT
            INSTALL LOAD OPTIMIZE PREPARE PURGE REPAIR RESET RESIGNAL RESTART REVOKE SHUTDOWN SIGNAL STOP TABLE
            UNINSTALL VALUES XA""");

    private final TokenCursor cursor;

    private StatementParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    public static ParsedStatement parseStatement(StatementText text) {
        TokenCursor cursor = new TokenCursor(text);
        Statement statement =
                cursor.isAtEnd() ? new Statement.Do(List.of()) : new StatementParser(cursor).readStatement();
        cursor.expectEnd();
        SideEffectRules.checkStatement(statement);
        return new ParsedStatement(
                statement,
                cursor.getPosition() + cursor.getDefinitions().getRepeatedTokenCount(),
                cursor.getParameterCount(),
                cursor.listAssignedVariables());
    }

    private Statement readStatement() {
        String keyword = cursor.peekToken(0).text();
        if (DATA_KEYWORDS.contains(keyword)) {
            return readDataStatement();
        }
        return switch (keyword) {
            case "CREATE", "ALTER", "DROP", "TRUNCATE", "RENAME" ->
                new Statement.Ddl(cursor.getText(cursor.readUntil()));
            case "SHOW" -> readShow();
            case "EXPLAIN", "DESCRIBE", "DESC" -> readExplain();
            default -> readSessionStatement(cursor.readToken());
        };
    }

    private Statement readSessionStatement(Token first) {
        return switch (first.text()) {
            case "SET" -> new SetParser(cursor).readSet();
            case "BEGIN" -> {
                cursor.acceptKeywords("WORK");
                yield new Statement.Begin(null, false);
            }
            case "START" -> readStartTransaction();
            case "COMMIT", "ROLLBACK" -> readEndTransaction(first.hasText("COMMIT"));
            case "SAVEPOINT" -> new Statement.Savepoint(cursor.readIdentifier());
            case "RELEASE" -> {
                cursor.expectKeywords("SAVEPOINT");
                yield new Statement.ReleaseSavepoint(cursor.readIdentifier());
            }
            case "USE" -> new Statement.Use(cursor.readIdentifier());
            case "DO" ->
                new Statement.Do(new SelectListParser(cursor)
                        .readItems().stream()
                                .map(Statement.SelectItem::expression)
                                .toList());
            case "KILL" -> {
                boolean queryOnly = !cursor.acceptKeywords("CONNECTION") && cursor.acceptKeywords("QUERY");
                yield new Statement.Kill(new ExpressionParser(cursor).readExpression(), queryOnly);
            }
            case "FLUSH" -> readFlush();
            case "LOCK", "UNLOCK" -> readTablesStatement(first);
            default ->
                throw UNSUPPORTED_KEYWORDS.contains(first.text())
                        ? SqlException.unsupported(first.text() + " statements")
                        : cursor.createSyntaxError(first);
        };
    }

    private Statement readShow() {
        boolean errorsOnly = cursor.acceptKeywords("SHOW", "ERRORS");
        if (errorsOnly || cursor.acceptKeywords("SHOW", "WARNINGS")) {
            cursor.refuseAny("SHOW WARNINGS with LIMIT", "LIMIT");
            return new Statement.ShowWarnings(errorsOnly);
        }
        String text = cursor.getText(cursor.readUntil("WHERE"));
        return new Statement.Show(text, new ExpressionParser(cursor).acceptClause("WHERE"));
    }

    private Statement readExplain() {
        Token second = cursor.peekToken(1);
        boolean isTree = cursor.peekToken(3).hasText("TREE");
        boolean hasFormat = second.hasText("FORMAT")
                && cursor.peekToken(2).hasText("=")
                && (isTree || cursor.peekToken(3).hasText("TRADITIONAL"));
        if (DATA_KEYWORDS.contains(cursor.peekToken(hasFormat ? 4 : 1).text())) {
            cursor.readToken();
            if (hasFormat) {
                cursor.expectKeywords("FORMAT", "=", isTree ? "TREE" : "TRADITIONAL");
            }
            return new Statement.Explain(readDataStatement(), hasFormat && isTree);
        }
        if (ReservedWords.isReserved(second.text()) || cursor.peekToken(2).hasText("=")) {
            throw SqlException.unsupported("EXPLAIN " + second.text());
        }
        return new Statement.Show(cursor.getText(cursor.readUntil()), null);
    }

    private Statement.DataStatement readDataStatement() {
        return switch (cursor.peekToken(0).text()) {
            case "INSERT", "REPLACE" -> new WriteParser(cursor).readInsert();
            case "UPDATE" -> new WriteParser(cursor).readUpdate();
            case "DELETE" -> new WriteParser(cursor).readDelete();
            case "WITH" ->
                cursor.getDefinitions()
                        .readInScope(() -> cursor.isNextAnyOf("UPDATE", "DELETE")
                                ? readDataStatement()
                                : new QueryParser(cursor).readQuery());
            default -> new QueryParser(cursor).readQuery();
        };
    }

    private Statement readStartTransaction() {
        cursor.refuseAny("START REPLICA", "REPLICA", "GROUP_REPLICATION");
        cursor.expectKeywords("TRANSACTION");
        Boolean readOnly = null;
        boolean consistentSnapshot = false;
        for (boolean hasOption = !cursor.isAtEnd(); hasOption; hasOption = cursor.acceptKeywords(",")) {
            if (cursor.acceptKeywords("WITH", "CONSISTENT", "SNAPSHOT")) {
                consistentSnapshot = true;
            } else {
                Token first = cursor.peekToken(0);
                Boolean previous = readOnly;
                readOnly = new SetParser(cursor).readAccessMode();
                if (previous != null && !previous.equals(readOnly)) {
                    throw cursor.createSyntaxError(first);
                }
            }
        }
        return new Statement.Begin(readOnly, consistentSnapshot);
    }

    private Statement readEndTransaction(boolean commit) {
        cursor.acceptKeywords("WORK");
        if (!commit && cursor.acceptKeywords("TO")) {
            cursor.acceptKeywords("SAVEPOINT");
            return new Statement.RollbackToSavepoint(cursor.readIdentifier());
        }
        cursor.acceptKeywords("AND", "NO", "CHAIN");
        cursor.acceptKeywords("NO", "RELEASE");
        cursor.refuseAny("AND CHAIN and RELEASE", "AND", "RELEASE");
        return new Statement.EndTransaction(commit);
    }

    private Statement readFlush() {
        boolean isLocal = cursor.acceptKeywords("LOCAL");
        if (!isLocal) {
            cursor.acceptKeywords("NO_WRITE_TO_BINLOG");
        }
        if (!cursor.acceptAny("TABLES", "TABLE")) {
            Token subject = cursor.peekToken(0);
            throw subject.type() == TokenType.WORD
                    ? SqlException.unsupported("FLUSH " + subject.text())
                    : cursor.createSyntaxError(subject);
        }
        if (TokenCursor.isIdentifier(cursor.peekToken(0))) {
            throw SqlException.unsupported("FLUSH TABLES with table names");
        }
        return new Statement.FlushTables(cursor.acceptKeywords("WITH", "READ", "LOCK"), isLocal);
    }

    private Statement readTablesStatement(Token first) {
        cursor.refuseAny(first.text() + " INSTANCE", "INSTANCE");
        cursor.readKeyword("TABLES", "TABLE");
        return first.hasText("LOCK") ? readLockTables() : new Statement.UnlockTables();
    }

    private Statement readLockTables() {
        TableParser tables = new TableParser(cursor);
        List<TableSource.Named> readTables = new ArrayList<>();
        List<TableSource.Named> writeTables = new ArrayList<>();
        boolean local = true;
        do {
            TableSource.Named table = tables.readAlias(tables.readName());
            if (cursor.acceptKeywords("WRITE")) {
                writeTables.add(table);
            } else {
                cursor.expectKeywords("READ");
                local &= cursor.acceptKeywords("LOCAL");
                readTables.add(table);
            }
        } while (cursor.acceptKeywords(","));
        return new Statement.LockTables(readTables, writeTables, local);
    }

    /** Parses the text of a stored expression, in which an earlier release may have accepted a TIME out of range. */
    public static Node parseExpression(String text) {
        TokenCursor cursor = TokenCursor.of(text);
        Node expression = ConversionVersion.V2.callInScope(() -> readExpression(cursor));
        cursor.expectEnd();
        return expression;
    }

    public static Node readExpression(TokenCursor cursor) {
        return new ExpressionParser(cursor).readExpression();
    }
}

package io.quorate.sql.ddl;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.SqlException;
import io.quorate.sql.parse.ReservedWords;
import io.quorate.sql.parse.Token;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.sql.parse.TokenType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses and collects the clauses of one CREATE TABLE, ALTER TABLE, CREATE INDEX or DROP INDEX statement. */
final class TableClauseParser {
    private static final int MAX_INDEX_COMMENT_LENGTH = 1024;
    private static final int MAX_TABLE_COMMENT_LENGTH = 2048;

    private static final Map<String, String> UNSUPPORTED_ELEMENTS = Map.of(
            "FOREIGN",
            "foreign keys",
            "CHECK",
            "CHECK constraints",
            "FULLTEXT",
            "FULLTEXT indexes",
            "SPATIAL",
            "SPATIAL indexes",
            "PARTITION",
            "partitioning",
            "AS",
            "CREATE TABLE ... SELECT",
            "SELECT",
            "CREATE TABLE ... SELECT");
    private static final Set<String> UNSUPPORTED_ACTIONS = ReservedWords.splitWords("""
            ORDER DISCARD IMPORT COALESCE REORGANIZE EXCHANGE ANALYZE OPTIMIZE REBUILD REPAIR REMOVE TRUNCATE WITH
            WITHOUT SECONDARY_LOAD SECONDARY_UNLOAD""");
    private static final Set<String> UNSUPPORTED_OPTIONS = ReservedWords.splitWords("""
            TABLESPACE DATA INDEX CONNECTION UNION INSERT_METHOD PASSWORD STORAGE ENGINE_ATTRIBUTE SECONDARY_ENGINE
            SECONDARY_ENGINE_ATTRIBUTE AUTOEXTEND_SIZE""");

    /** Options that tune MySQL's physical storage and have no effect on any result. */
    private static final Set<String> STORAGE_HINTS = ReservedWords.splitWords("""
            ROW_FORMAT KEY_BLOCK_SIZE COMPRESSION AVG_ROW_LENGTH MAX_ROWS MIN_ROWS PACK_KEYS CHECKSUM DELAY_KEY_WRITE
            STATS_PERSISTENT STATS_AUTO_RECALC STATS_SAMPLE_PAGES""");

    private final TokenCursor cursor;
    private final List<TableClause> clauses = new ArrayList<>();

    private final Consumer<SqlException> errorHandler;

    /** If {@code errorHandler} returns, parsing continues after the column or index definition that has the error. */
    TableClauseParser(TokenCursor cursor, Consumer<SqlException> errorHandler) {
        this.cursor = cursor;
        this.errorHandler = errorHandler;
    }

    TableClauses getClauses() {
        return new TableClauses(List.copyOf(clauses));
    }

    /** Reads a column or index definition. */
    private void readElement() {
        int start = cursor.getPosition();
        try {
            if (!acceptIndex()) {
                clauses.add(new TableClause.AddColumn(readColumn(), null));
            }
        } catch (SqlException e) {
            errorHandler.accept(e);
            cursor.setPosition(start);
            cursor.readUntil(",", ")");
        }
    }

    void readElements() {
        cursor.expectKeywords("(");
        do {
            readElement();
        } while (cursor.acceptKeywords(","));
        cursor.expectKeywords(")");
    }

    /** Reads table options up to the next comma or the end of the statement. */
    void readOptions() {
        do {
            readOption();
        } while (!cursor.isAtEnd() && !cursor.peekToken(0).hasText(","));
    }

    /** Reads one action of ALTER TABLE; {@code tableNameReader} reads the operand of RENAME TO. */
    void readAction(Supplier<TableName> tableNameReader) {
        DdlTokens.refuseKeywords(cursor, "ALTER TABLE ...", UNSUPPORTED_ACTIONS);
        if (cursor.acceptKeywords("ADD")) {
            readAdd();
        } else if (cursor.acceptKeywords("DROP")) {
            clauses.add(readDrop());
        } else if (cursor.acceptKeywords("MODIFY")) {
            cursor.acceptKeywords("COLUMN");
            ColumnSpecification column = readColumn();
            clauses.add(new TableClause.ChangeColumn(column.name(), column, acceptPosition()));
        } else if (cursor.acceptKeywords("CHANGE")) {
            cursor.acceptKeywords("COLUMN");
            clauses.add(new TableClause.ChangeColumn(cursor.readIdentifier(), readColumn(), acceptPosition()));
        } else if (cursor.acceptKeywords("ALTER")) {
            clauses.add(readAlterColumn());
        } else if (cursor.acceptKeywords("RENAME")) {
            clauses.add(readRename(tableNameReader));
        } else if (cursor.acceptKeywords("CONVERT", "TO")) {
            clauses.add(new TableClause.ConvertColumns());
            readOptions();
        } else if (cursor.acceptKeywords("FORCE")) {
            clauses.add(new TableClause.ForceRewrite());
        } else if (!acceptAlgorithmOrLock()
                && !cursor.acceptKeywords("DISABLE", "KEYS")
                && !cursor.acceptKeywords("ENABLE", "KEYS")) {
            readOptions();
        }
    }

    /** Reads what follows the table name in CREATE INDEX. */
    void readCreateIndex(String name, boolean unique) {
        readIndexBody(checkIndexName(name), unique);
        readAlgorithmAndLock();
    }

    /** Reads what follows the table name in DROP INDEX. */
    void readDropIndex(String name) {
        clauses.add(new TableClause.DropIndex(name));
        readAlgorithmAndLock();
    }

    /** Reads USING BTREE or USING HASH; InnoDB builds an ordered index for both. */
    boolean acceptIndexType() {
        return cursor.acceptKeywords("USING", "BTREE") || cursor.acceptKeywords("USING", "HASH");
    }

    private ColumnSpecification readColumn() {
        return ColumnParser.readColumn(cursor, clauses::add);
    }

    private void readAdd() {
        if (acceptIndex()) {
            return;
        }
        cursor.acceptKeywords("COLUMN");
        if (cursor.peekToken(0).hasText("(")) {
            readElements();
        } else {
            clauses.add(new TableClause.AddColumn(readColumn(), acceptPosition()));
        }
    }

    private TableClause.@Nullable Position acceptPosition() {
        if (cursor.acceptKeywords("FIRST")) {
            return new TableClause.Position(null);
        }
        return cursor.acceptKeywords("AFTER") ? new TableClause.Position(cursor.readIdentifier()) : null;
    }

    private TableClause readDrop() {
        DdlTokens.refuseFeatures(cursor, UNSUPPORTED_ELEMENTS);
        DdlTokens.refuseKeywords(cursor, "ALTER TABLE ... DROP", Set.of("CONSTRAINT"));
        if (cursor.acceptKeywords("PRIMARY", "KEY")) {
            return new TableClause.DropIndex(IndexDefinition.PRIMARY_NAME);
        }
        if (cursor.acceptAny("KEY", "INDEX")) {
            return new TableClause.DropIndex(cursor.readIdentifier());
        }
        cursor.acceptKeywords("COLUMN");
        String name = cursor.readIdentifier();
        cursor.acceptAny("RESTRICT", "CASCADE");
        return new TableClause.DropColumn(name);
    }

    private TableClause readAlterColumn() {
        DdlTokens.refuseKeywords(cursor, "ALTER TABLE ... ALTER", Set.of("INDEX", "CHECK", "CONSTRAINT"));
        cursor.acceptKeywords("COLUMN");
        String name = cursor.readIdentifier();
        if (cursor.acceptKeywords("DROP", "DEFAULT")) {
            return new TableClause.AlterDefault(name, null);
        }
        cursor.expectKeywords("SET");
        DdlTokens.refuseKeywords(cursor, "ALTER COLUMN ... SET", Set.of("VISIBLE", "INVISIBLE"));
        cursor.expectKeywords("DEFAULT");
        return new TableClause.AlterDefault(name, ColumnParser.readDefault(cursor));
    }

    private TableClause readRename(Supplier<TableName> tableNameReader) {
        boolean isColumn = cursor.acceptKeywords("COLUMN");
        if (!isColumn && !cursor.acceptAny("INDEX", "KEY")) {
            cursor.acceptAny("TO", "AS");
            return new TableClause.RenameTable(tableNameReader.get());
        }
        String name = cursor.readIdentifier();
        cursor.expectKeywords("TO");
        String newName = cursor.readIdentifier();
        return isColumn
                ? new TableClause.RenameColumn(
                        name, DdlTokens.checkName(newName, "column", ErrorCode.INVALID_COLUMN_NAME))
                : new TableClause.RenameIndex(checkIndexName(name), checkIndexName(newName));
    }

    private boolean acceptIndex() {
        boolean isConstraint = cursor.acceptKeywords("CONSTRAINT");
        String name = isConstraint && TokenCursor.isIdentifier(cursor.peekToken(0)) ? cursor.readIdentifier() : null;
        DdlTokens.refuseFeatures(cursor, UNSUPPORTED_ELEMENTS);
        if (cursor.acceptKeywords("PRIMARY", "KEY")) {
            acceptIndexName(null);
            readIndexBody(IndexDefinition.PRIMARY_NAME, true);
            return true;
        }
        boolean unique = cursor.acceptKeywords("UNIQUE");
        if (isConstraint && !unique) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        if (!cursor.acceptAny("KEY", "INDEX") && !unique) {
            return false;
        }
        readIndexBody(acceptIndexName(name), unique);
        return true;
    }

    private @Nullable String acceptIndexName(@Nullable String constraintName) {
        String name = TokenCursor.isIdentifier(cursor.peekToken(0)) ? cursor.readIdentifier() : constraintName;
        return name == null ? null : checkIndexName(name);
    }

    private static String checkIndexName(String name) {
        if (name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME)) {
            throw new SqlException(ErrorCode.INVALID_INDEX_NAME, "Incorrect index name '" + name + "'");
        }
        return DdlTokens.checkName(name, "index", ErrorCode.INVALID_INDEX_NAME);
    }

    private void readIndexBody(@Nullable String name, boolean unique) {
        acceptIndexType();
        List<String> columnNames = DdlTokens.readParenthesizedList(cursor, this::readKeyPart);
        String comment = "";
        do {
            if (cursor.acceptKeywords("COMMENT")) {
                comment = DdlTokens.readComment(cursor, MAX_INDEX_COMMENT_LENGTH, ErrorCode.INDEX_COMMENT_TOO_LONG);
            }
        } while (acceptIndexType() || cursor.acceptKeywords("VISIBLE") || acceptStorageHint());
        DdlTokens.refuseKeywords(cursor, "index option", Set.of("INVISIBLE", "ENGINE_ATTRIBUTE"));
        clauses.add(new TableClause.AddIndex(name, unique, columnNames, comment));
    }

    private String readKeyPart() {
        DdlTokens.refuseFeatures(cursor, Map.of("(", "indexes on expressions"));
        String columnName = cursor.readIdentifier();
        DdlTokens.refuseFeatures(cursor, Map.of("(", "indexes on column prefixes", "DESC", "descending indexes"));
        cursor.acceptKeywords("ASC");
        return columnName;
    }

    private void readAlgorithmAndLock() {
        if (acceptAlgorithmOrLock()) {
            acceptAlgorithmOrLock();
        }
    }

    private boolean acceptAlgorithmOrLock() {
        if (acceptOption("LOCK")) {
            String lock = cursor.readName().toUpperCase(Locale.ROOT);
            return switch (lock) {
                case "NONE", "DEFAULT" -> true;
                case "SHARED", "EXCLUSIVE" -> throw SqlException.unsupported("LOCK=" + lock);
                default -> throw new SqlException(ErrorCode.UNKNOWN_ALTER_LOCK, "Unknown LOCK type '" + lock + "'");
            };
        }
        if (!acceptOption("ALGORITHM")) {
            return false;
        }
        String algorithm = cursor.readName();
        switch (algorithm.toUpperCase(Locale.ROOT)) {
            case "COPY" -> clauses.add(new TableClause.ForceRewrite());
            case "INSTANT" -> clauses.add(new TableClause.RequireInstant());
            case "INPLACE", "DEFAULT" -> {}
            default ->
                throw new SqlException(ErrorCode.UNKNOWN_ALTER_ALGORITHM, "Unknown ALGORITHM '" + algorithm + "'");
        }
        return true;
    }

    private void readOption() {
        DdlTokens.refuseFeatures(cursor, UNSUPPORTED_ELEMENTS);
        DdlTokens.refuseKeywords(cursor, "table option", UNSUPPORTED_OPTIONS);
        if (acceptOption("ENGINE")) {
            String engine = cursor.readName();
            if (!engine.equalsIgnoreCase("InnoDB")) {
                throw SqlException.unsupported("ENGINE=" + engine);
            }
        } else if (acceptOption("AUTO_INCREMENT")) {
            clauses.add(new TableClause.SetAutoIncrement(DdlTokens.readUnsignedInteger(cursor)));
        } else if (acceptOption("COMMENT")) {
            clauses.add(new TableClause.SetComment(
                    DdlTokens.readComment(cursor, MAX_TABLE_COMMENT_LENGTH, ErrorCode.TABLE_COMMENT_TOO_LONG)));
        } else if (!acceptStorageHint()) {
            clauses.add(new TableClause.SetCollation(readDatabaseOption()));
        }
    }

    /** Reads one of the options that databases and tables share. */
    CollationClause readDatabaseOption() {
        cursor.acceptKeywords("DEFAULT");
        if (acceptOption("ENCRYPTION")) {
            if (!DdlTokens.readString(cursor).equalsIgnoreCase("N")) {
                throw SqlException.unsupported("ENCRYPTION");
            }
            return CollationClause.NONE;
        }
        DdlTokens.refuseFeatures(cursor, Map.of("READ", "READ ONLY databases"));
        CollationClause collation = CollationClause.acceptFrom(cursor);
        if (collation == null) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        return collation;
    }

    private boolean acceptStorageHint() {
        String keyword = cursor.peekToken(0).text();
        if (!STORAGE_HINTS.contains(keyword)) {
            return false;
        }
        acceptOption(keyword);
        Token value = cursor.readToken();
        if (value.type() == TokenType.END || value.type() == TokenType.SYMBOL) {
            throw cursor.createSyntaxError(value);
        }
        return true;
    }

    private boolean acceptOption(String keyword) {
        return cursor.acceptKeywords(keyword, "=") || cursor.acceptKeywords(keyword);
    }
}

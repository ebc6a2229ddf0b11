package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.CollationNames;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.IndexDefinition;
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

    private static final int MAX_TABLE_COMMENT_LENGTH = 2048;

    static final Map<String, String> UNSUPPORTED_ELEMENTS =
            Map.of("FULLTEXT", "FULLTEXT indexes", "SPATIAL", "SPATIAL indexes", "PARTITION", "partitioning");

    private static final Set<String> QUERY_KEYWORDS =
            ReservedWords.splitWords("AS SELECT IGNORE REPLACE WITH TABLE VALUES (");
    private static final Set<String> UNSUPPORTED_ACTIONS = ReservedWords.splitWords("""
            CHECK ORDER DISCARD IMPORT COALESCE REORGANIZE EXCHANGE ANALYZE OPTIMIZE REBUILD REPAIR REMOVE TRUNCATE WITH
            WITHOUT SECONDARY_LOAD SECONDARY_UNLOAD""");
    private static final Set<String> UNSUPPORTED_OPTIONS = ReservedWords.splitWords("""
            DATA INDEX CONNECTION UNION INSERT_METHOD PASSWORD STORAGE ENGINE_ATTRIBUTE SECONDARY_ENGINE
            SECONDARY_ENGINE_ATTRIBUTE AUTOEXTEND_SIZE START""");

    /** The engines that store their own rows, so that a table can keep its meaning under another of them. */
    private static final Set<String> ROW_STORE_ENGINES =
            Set.of("INNODB", "MYISAM", "ARIA", "MEMORY", "HEAP", "ROCKSDB");

    private final TokenCursor cursor;
    private final IndexParser indexParser;
    private final List<TableClause> clauses = new ArrayList<>();

    private final ErrorRecovery recovery;
    private final DeferredChecks checks;

    /** If {@code errorHandler} returns, parsing continues after the clause that has the error. */
    TableClauseParser(TokenCursor cursor, Consumer<SqlException> errorHandler, DeferredChecks checks) {
        this.cursor = cursor;
        this.checks = checks;
        this.indexParser = new IndexParser(cursor, checks);
        this.recovery = new ErrorRecovery(cursor, errorHandler);
    }

    TableClauses getClauses() {
        return new TableClauses(List.copyOf(clauses));
    }

    /** Reads a column or index definition. */
    private void readElement() {
        if (!acceptIndexOrConstraint()) {
            clauses.add(new TableClause.AddColumn(readColumn(), null));
        }
    }

    private void readElements() {
        cursor.expectKeywords("(");
        do {
            recovery.readElement(this::readElement);
        } while (cursor.acceptKeywords(","));
        cursor.expectKeywords(")");
    }

    /** Reads what follows the table name in CREATE TABLE. */
    void readTableDefinition() {
        if (cursor.isNextAnyOf("(")
                && !QUERY_KEYWORDS.contains(cursor.peekToken(1).text())) {
            readElements();
        }
        int optionsStart = cursor.getPosition();
        recovery.readAttributes(() -> {
            if (cursor.isAtEnd()) {
                return false;
            }
            if (QUERY_KEYWORDS.contains(cursor.peekToken(0).text()) || cursor.isNextAnyOf("PARTITION")) {
                boolean partitioned = cursor.readUntil().getFirst().hasText("PARTITION");
                throw SqlException.unsupported(partitioned ? "partitioning" : "CREATE TABLE ... SELECT");
            }
            if (cursor.getPosition() > optionsStart) {
                cursor.acceptKeywords(",");
            }
            readOption();
            return true;
        });
    }

    /** Reads the actions of ALTER TABLE; {@code tableNameReader} reads the operand of RENAME TO. */
    void readActions(Supplier<TableName> tableNameReader) {
        for (boolean hasAction = !cursor.isAtEnd(); hasAction; hasAction = cursor.acceptKeywords(",")) {
            recovery.readElement(() -> readAction(tableNameReader));
        }
        cursor.refuseAny("partitioning", "PARTITION", "REMOVE");
    }

    private void readAction(Supplier<TableName> tableNameReader) {
        cursor.refuseKeywords("ALTER TABLE ...", UNSUPPORTED_ACTIONS);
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
            clauses.add(readAlter());
        } else if (cursor.acceptKeywords("RENAME")) {
            clauses.add(readRename(tableNameReader));
        } else if (cursor.acceptKeywords("CONVERT", "TO")) {
            readConversion();
        } else if (cursor.acceptKeywords("FORCE")) {
            clauses.add(new TableClause.ForceRewrite(false));
        } else if (!acceptAlgorithmOrLock()
                && !cursor.acceptKeywords("DISABLE", "KEYS")
                && !cursor.acceptKeywords("ENABLE", "KEYS")) {
            do {
                readOption();
            } while (!cursor.isAtEnd() && !cursor.isNextAnyOf(",", "REMOVE"));
        }
    }

    private void readConversion() {
        if (!CollationNames.acceptCharacterSetKeyword(cursor)) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        cursor.refuseAny("DEFAULT as a character set", "DEFAULT");
        CharacterSet characterSet = CollationNames.readCharacterSet(cursor);
        CollationClause collation = new CollationClause(
                characterSet,
                cursor.acceptKeywords("COLLATE")
                        ? CollationNames.readCollation(cursor)
                        : characterSet.getDefaultCollation(),
                false);
        clauses.add(new TableClause.ConvertColumns(collation));
    }

    /** Reads what follows the table name in CREATE INDEX. */
    void readCreateIndex(String name, boolean unique) {
        clauses.add(indexParser.readBody(indexParser.checkName(name), unique));
        readAlgorithmAndLock();
    }

    /** Reads what follows the table name in DROP INDEX. */
    void readDropIndex(String name) {
        clauses.add(new TableClause.DropIndex(name));
        readAlgorithmAndLock();
    }

    private ColumnSpecification readColumn() {
        return ColumnParser.readColumn(recovery, checks, clauses::add);
    }

    private void readAdd() {
        if (acceptIndexOrConstraint()) {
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
        if (cursor.acceptKeywords("FOREIGN", "KEY")) {
            return new TableClause.DropForeignKey(cursor.readIdentifier());
        }
        if (cursor.acceptKeywords("CHECK")) {
            return new TableClause.DropCheck(cursor.readIdentifier());
        }
        if (cursor.acceptKeywords("CONSTRAINT")) {
            return new TableClause.DropConstraint(cursor.readIdentifier());
        }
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

    private TableClause readAlter() {
        if (cursor.isNextAnyOf("CHECK", "CONSTRAINT")) {
            return CheckParser.readEnforcementChange(cursor);
        }
        return cursor.acceptKeywords("INDEX") ? readAlterIndex() : readAlterColumn();
    }

    private TableClause readAlterIndex() {
        String name = cursor.readIdentifier();
        boolean visible = cursor.acceptKeywords("VISIBLE");
        if (!visible) {
            cursor.expectKeywords("INVISIBLE");
        }
        return new TableClause.SetIndexVisibility(name, visible);
    }

    private TableClause readAlterColumn() {

        cursor.acceptKeywords("COLUMN");
        String name = cursor.readIdentifier();
        if (cursor.acceptKeywords("DROP", "DEFAULT")) {
            return new TableClause.AlterDefault(name, null);
        }
        cursor.expectKeywords("SET");
        cursor.refuseKeywords("ALTER COLUMN ... SET", Set.of("VISIBLE", "INVISIBLE"));
        cursor.expectKeywords("DEFAULT");
        return new TableClause.AlterDefault(name, DefaultParser.readLiteralOrExpression(cursor));
    }

    private TableClause readRename(Supplier<TableName> tableNameReader) {
        boolean isColumn = cursor.acceptKeywords("COLUMN");
        if (!isColumn && !cursor.acceptAny("INDEX", "KEY")) {
            cursor.acceptAny("TO", "AS", "=");
            return new TableClause.RenameTable(tableNameReader.get());
        }
        String name = cursor.readIdentifier();
        cursor.expectKeywords("TO");
        String newName = cursor.readIdentifier();
        if (isColumn) {
            checks.runCheck(() -> ColumnParser.checkName(newName));
            return new TableClause.RenameColumn(name, newName);
        }
        checks.runCheck(() -> IndexParser.checkSecondary(name));
        indexParser.checkName(newName);
        return new TableClause.RenameIndex(name, newName);
    }

    private boolean acceptIndexOrConstraint() {
        return clauses.addAll(indexParser.acceptDefinition());
    }

    private void readAlgorithmAndLock() {
        if (acceptAlgorithmOrLock()) {
            acceptAlgorithmOrLock();
        }
    }

    private boolean acceptAlgorithmOrLock() {
        if (DdlTokens.acceptOption(cursor, "LOCK")) {
            String lock = readIdentifierOrDefault().toUpperCase(Locale.ROOT);
            return switch (lock) {
                // Other sessions see the change as one that was made at the cut-over, as they would under any lock.
                case "NONE", "DEFAULT", "SHARED", "EXCLUSIVE" -> true;
                default -> throw new SqlException(ErrorCode.UNKNOWN_ALTER_LOCK, "Unknown LOCK type '" + lock + "'");
            };
        }
        if (!DdlTokens.acceptOption(cursor, "ALGORITHM")) {
            return false;
        }
        String algorithm = readIdentifierOrDefault();
        switch (algorithm.toUpperCase(Locale.ROOT)) {
            case "COPY" -> clauses.add(new TableClause.ForceRewrite(true));
            case "INSTANT" -> clauses.add(new TableClause.RequireInstant());
            case "INPLACE", "DEFAULT" -> {}
            default ->
                throw new SqlException(ErrorCode.UNKNOWN_ALTER_ALGORITHM, "Unknown ALGORITHM '" + algorithm + "'");
        }
        return true;
    }

    private String readIdentifierOrDefault() {
        return cursor.acceptKeywords("DEFAULT") ? "DEFAULT" : cursor.readIdentifier();
    }

    private void readOption() {
        DdlTokens.refuseFeatures(cursor, UNSUPPORTED_ELEMENTS);
        cursor.refuseKeywords("table option", UNSUPPORTED_OPTIONS);
        if (DdlTokens.acceptOption(cursor, "ENGINE")) {
            String engine = cursor.readName();
            if (!ROW_STORE_ENGINES.contains(engine.toUpperCase(Locale.ROOT))) {
                throw SqlException.unsupported("ENGINE=" + engine);
            }
            clauses.add(new TableClause.SetEngine(engine));
        } else if (DdlTokens.acceptOption(cursor, "AUTO_INCREMENT")) {
            clauses.add(new TableClause.SetAutoIncrement(cursor.readUnsignedInteger()));
        } else if (DdlTokens.acceptOption(cursor, "COMMENT")) {
            clauses.add(new TableClause.SetComment(
                    DdlTokens.readComment(cursor, MAX_TABLE_COMMENT_LENGTH, ErrorCode.TABLE_COMMENT_TOO_LONG, checks)));
        } else if (cursor.isNextAnyOf("DEFAULT") && cursor.peekToken(1).hasText("ENCRYPTION")) {
            throw cursor.createSyntaxError(cursor.peekToken(1));
        } else if (!DdlTokens.acceptStorageHint(cursor)) {
            clauses.add(new TableClause.SetCollation(readDatabaseOption()));
        }
    }

    /** Reads one of the options that databases and tables share. */
    CollationClause readDatabaseOption() {
        cursor.acceptKeywords("DEFAULT");
        if (DdlTokens.acceptOption(cursor, "ENCRYPTION")) {
            if (!cursor.readString().equalsIgnoreCase("N")) {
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
}

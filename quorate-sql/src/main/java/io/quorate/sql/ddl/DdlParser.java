package io.quorate.sql.ddl;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.parse.Token;
import io.quorate.language.parse.TokenCursor;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses DDL by recursive descent. Each token is either understood or the cause of an error, so no clause can be
 * ignored: error 1235 for a feature of MySQL that is not implemented, and error 1064 for anything else.
 */
public final class DdlParser {
    private static final Map<String, String> UNSUPPORTED_OBJECTS = Map.ofEntries(
            Map.entry("TEMPORARY", "temporary tables"),
            Map.entry("VIEW", "views"),
            Map.entry("TRIGGER", "triggers"),
            Map.entry("EVENT", "events"),
            Map.entry("PROCEDURE", "stored procedures"),
            Map.entry("FUNCTION", "stored functions"),
            Map.entry("FULLTEXT", "FULLTEXT indexes"),
            Map.entry("SPATIAL", "SPATIAL indexes"),
            Map.entry("USER", "account statements; use quorate user"),
            Map.entry("ROLE", "account statements; use quorate user"),
            Map.entry("TABLESPACE", "tablespaces"),
            Map.entry("LOGFILE", "log file groups"),
            Map.entry("SERVER", "federated servers"),
            Map.entry("RESOURCE", "resource groups"),
            Map.entry("INSTANCE", "ALTER INSTANCE"));

    private final TokenCursor cursor;
    private final @Nullable String defaultDatabase;
    private final DeferredChecks checks;
    private final TableClauseParser clauseParser;

    private DdlParser(
            TokenCursor cursor,
            @Nullable String defaultDatabase,
            Consumer<SqlException> errorHandler,
            DeferredChecks checks) {
        this.cursor = cursor;
        this.defaultDatabase = defaultDatabase;
        this.checks = checks;
        clauseParser = new TableClauseParser(cursor, errorHandler, checks);
    }

    /** Parses one statement, which may have comments and a final semicolon. */
    public static DdlStatement parseStatement(String sql, @Nullable String defaultDatabase) {
        return parseStatement(TokenCursor.of(sql), defaultDatabase);
    }

    static DdlStatement parseStatement(TokenCursor cursor, @Nullable String defaultDatabase) {
        DeferredChecks checks = new DeferredChecks();
        DdlStatement statement = parseStatement(cursor, defaultDatabase, checks);
        checks.throwFirstError();
        return statement;
    }

    /** The statement must not be executed if {@code checks} then has an error. */
    static DdlStatement parseStatement(TokenCursor cursor, @Nullable String defaultDatabase, DeferredChecks checks) {
        return parseStatement(cursor, defaultDatabase, checks, error -> {
            throw error;
        });
    }

    /** Returns the errors of a statement that do not depend on the catalog: every unsupported feature, or else the first other error. */
    public static List<SqlException> listErrors(String sql) {
        List<SqlException> errors = new ArrayList<>();
        collectError(errors, () -> {
            DeferredChecks checks = new DeferredChecks();
            DdlStatement statement = parseStatement(TokenCursor.of(sql), "", checks, errors::add);
            collectError(errors, checks::throwFirstError);
            if (statement instanceof CreateTable create) {
                create.listValidations().forEach(validation -> collectError(errors, validation));
            }
        });
        return errors;
    }

    private static void collectError(List<SqlException> errors, Runnable validation) {
        try {
            validation.run();
        } catch (SqlException e) {
            // Any other error can be a consequence of a skipped definition.
            if (errors.isEmpty() || e.getCode() == ErrorCode.NOT_SUPPORTED) {
                errors.add(e);
            }
        }
    }

    private static DdlStatement parseStatement(
            TokenCursor cursor,
            @Nullable String defaultDatabase,
            DeferredChecks checks,
            Consumer<SqlException> errorHandler) {
        DdlStatement statement = new DdlParser(cursor, defaultDatabase, errorHandler, checks).readStatement();
        cursor.expectEnd();
        return statement;
    }

    /** Parses a statement that starts a migration: ALTER TABLE, CREATE INDEX or DROP INDEX. */
    public static AlterTable parseAlterTable(String sql, @Nullable String defaultDatabase) {
        if (parseStatement(sql, defaultDatabase) instanceof AlterTable statement) {
            return statement;
        }
        throw new SqlException(
                ErrorCode.INVALID_ARGUMENTS,
                "A migration needs ALTER TABLE (other than RENAME TO alone), CREATE INDEX or DROP INDEX; run other statements with a MySQL client");
    }

    private DdlStatement readStatement() {
        Token first = cursor.readToken();
        return switch (first.text()) {
            case "CREATE" -> readCreate();
            case "ALTER" -> cursor.acceptAny("DATABASE", "SCHEMA") ? readAlterDatabase() : readAlterTable();
            case "DROP" -> readDrop();
            case "RENAME" -> {
                expectObjectType("TABLE", "TABLES");
                yield new DdlStatement.RenameTables(cursor.readList(this::readRename));
            }
            case "TRUNCATE" -> {
                cursor.acceptKeywords("TABLE");
                yield new DdlStatement.TruncateTable(readTableName());
            }
            default -> throw cursor.createSyntaxError(first);
        };
    }

    private void expectObjectType(String... keywords) {
        Token first = cursor.peekToken(0);
        if (!cursor.acceptAny(keywords)) {
            // Clauses such as DEFINER can precede the object type.
            cursor.readUntil(UNSUPPORTED_OBJECTS.keySet().toArray(String[]::new));
            DdlTokens.refuseFeatures(cursor, UNSUPPORTED_OBJECTS);
            throw cursor.createSyntaxError(first);
        }
    }

    private DdlStatement readCreate() {
        if (cursor.acceptAny("DATABASE", "SCHEMA")) {
            boolean ifNotExists = cursor.acceptKeywords("IF", "NOT", "EXISTS");
            String name = checkDatabase(cursor.readIdentifier());
            return new DdlStatement.CreateDatabase(
                    new DatabaseDefinition(name, readDatabaseOptions().resolveCollation(Collation.DEFAULT)),
                    ifNotExists);
        }
        boolean unique = cursor.acceptKeywords("UNIQUE", "INDEX");
        if (!unique && !cursor.acceptKeywords("INDEX")) {
            return readCreateTable();
        }
        String name = cursor.readIdentifier();
        new IndexParser(cursor, checks).acceptIndexType();
        cursor.expectKeywords("ON");
        TableName table = readTableName();
        clauseParser.readCreateIndex(name, unique);
        return new AlterTable(table, clauseParser.getClauses());
    }

    private DdlStatement readCreateTable() {
        expectObjectType("TABLE");
        boolean ifNotExists = cursor.acceptKeywords("IF", "NOT", "EXISTS");
        TableName table = readTableName();
        boolean parenthesized = cursor.acceptKeywords("(", "LIKE");
        if (parenthesized || cursor.acceptKeywords("LIKE")) {
            TableName source = readTableName();
            if (parenthesized) {
                cursor.expectKeywords(")");
            }
            TableName.checkDistinct(List.of(table, source));
            return new DdlStatement.CreateTableLike(table, ifNotExists, source);
        }
        clauseParser.readTableDefinition();
        return new CreateTable(table, ifNotExists, clauseParser.getClauses());
    }

    private DdlStatement readAlterTable() {
        expectObjectType("TABLE");
        TableName table = readTableName();
        clauseParser.readActions(this::readValidTableName);
        TableClauses clauses = clauseParser.getClauses();
        List<TableClause.RenameTable> renames = clauses.listAll(TableClause.RenameTable.class);
        if (renames.isEmpty()
                || renames.getLast().target().equals(table)
                || clauses.clauses().size() > 1) {
            return new AlterTable(table, clauses);
        }

        return new DdlStatement.RenameTables(
                List.of(new DdlStatement.Rename(table, renames.getLast().target())));
    }

    private DdlStatement readAlterDatabase() {
        boolean hasName = TokenCursor.isIdentifier(cursor.peekToken(0));
        String name = hasName ? cursor.readIdentifier() : TableName.requireDatabase(defaultDatabase);
        if (cursor.isAtEnd()) {
            throw cursor.createSyntaxError(cursor.peekToken(0));
        }
        return new DdlStatement.AlterDatabase(checkDatabase(name), readDatabaseOptions());
    }

    private CollationClause readDatabaseOptions() {
        CollationClause collation = CollationClause.NONE;
        while (!cursor.isAtEnd()) {
            collation = collation.mergeWith(clauseParser.readDatabaseOption());
        }
        // A mismatch is an error of the parser.
        collation.resolveCollation(Collation.DEFAULT);
        return collation;
    }

    private DdlStatement readDrop() {
        if (cursor.acceptAny("DATABASE", "SCHEMA")) {
            boolean ifExists = cursor.acceptKeywords("IF", "EXISTS");
            return new DdlStatement.DropDatabase(checkDatabase(cursor.readIdentifier()), ifExists);
        }
        if (cursor.acceptKeywords("INDEX")) {
            String name = cursor.readIdentifier();
            cursor.expectKeywords("ON");
            TableName table = readTableName();
            clauseParser.readDropIndex(name);
            return new AlterTable(table, clauseParser.getClauses());
        }
        expectObjectType("TABLE", "TABLES");
        boolean ifExists = cursor.acceptKeywords("IF", "EXISTS");
        List<TableName> tables = cursor.readList(this::readTableName);
        cursor.acceptAny("RESTRICT", "CASCADE");
        cursor.expectEnd();
        TableName.checkDistinct(tables);
        return new DdlStatement.DropTables(tables, ifExists);
    }

    private DdlStatement.Rename readRename() {
        TableName source = readTableName();
        cursor.expectKeywords("TO");
        return new DdlStatement.Rename(source, readTableName());
    }

    /** MySQL denies this use of information_schema before the implicit commit, and any other after it. */
    private TableName readTableName() {
        TableName table = readValidTableName();
        if (table.database().equalsIgnoreCase(DatabaseDefinition.INFORMATION_SCHEMA)) {
            checkUserDatabase(table.database());
        }
        return table;
    }

    private TableName readValidTableName() {
        TableName table = TableName.readFrom(cursor, defaultDatabase);
        DdlTokens.checkName(table.name(), "table", ErrorCode.INVALID_TABLE_NAME);
        if (!table.database().equals(defaultDatabase)) {
            checkDatabaseName(table.database());
        }
        checks.runCheck(() -> checkUserDatabase(table.database()));
        return table;
    }

    /** Returns {@code name}, the operand of CREATE, ALTER or DROP DATABASE. */
    private String checkDatabase(String name) {
        checks.runCheck(() -> {
            checkDatabaseName(name);
            checkUserDatabase(name);
        });
        return name;
    }

    private static void checkDatabaseName(String name) {
        DdlTokens.checkName(name, "database", ErrorCode.INVALID_DATABASE_NAME);
    }

    private static void checkUserDatabase(String name) {
        if (DatabaseDefinition.isSystemName(name)) {
            throw new SqlException(
                    ErrorCode.DATABASE_ACCESS_DENIED, "Access denied to database '" + name + "', which is read-only");
        }
    }
}

package io.quorate.sql.metadata;

import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.SqlException;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Text;
import io.quorate.sql.DdlService;
import io.quorate.sql.ResultColumn;
import io.quorate.sql.RowSet;
import io.quorate.sql.StatementContext;
import io.quorate.sql.ddl.TableName;
import io.quorate.sql.function.LikePattern;
import io.quorate.sql.parse.Token;
import io.quorate.sql.parse.TokenCursor;
import io.quorate.sql.parse.TokenType;
import io.quorate.sql.syntax.Node;
import io.quorate.store.catalog.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses and runs one SHOW or DESCRIBE statement. Most are projections of a system table. */
final class ShowExecutor {
    private static final ColumnType STATEMENT_TYPE = ColumnType.ofVarchar(1024, Collation.DEFAULT);

    private final TokenCursor cursor;
    private final SystemRows systemRows;
    private final DdlService ddlService;
    private final StatementContext context;
    private final Catalog catalog;

    ShowExecutor(String sql, SystemRows systemRows, DdlService ddlService) {
        this.cursor = TokenCursor.of(sql);
        this.systemRows = systemRows;
        this.ddlService = ddlService;
        context = systemRows.context();
        catalog = systemRows.view().getCatalog();
    }

    RowSet executeStatement() {
        RowSet result = cursor.readToken().hasText("SHOW") ? executeShow() : executeDescribe();
        cursor.expectEnd();
        return result;
    }

    private RowSet executeDescribe() {
        RowSet columns = projectRows("columns", List.of(getTable(TableName.readFrom(cursor, context.getDatabase()))));
        return cursor.isAtEnd() ? columns : filterRows(columns, cursor.readName());
    }

    private RowSet executeShow() {
        String variant = cursor.acceptKeywords("FULL") ? "full_" : "";
        boolean global = !cursor.acceptAny("SESSION", "LOCAL") && cursor.acceptKeywords("GLOBAL");
        Token subject = cursor.readToken();
        RowSet result = switch (subject.text()) {
            case "DATABASES", "SCHEMAS" -> appendPatternToLabel(projectRows("databases", List.of()), "Database");
            case "TABLES" -> showTables(variant + "tables");
            case "TABLE" -> {
                cursor.expectKeywords("STATUS");
                yield projectTables("table_status", readDatabase());
            }
            case "COLUMNS", "FIELDS" -> projectRows(variant + "columns", List.of(readSourceTable()));
            case "INDEX", "INDEXES", "KEYS" -> projectRows("index", List.of(readSourceTable()));
            case "TRIGGERS", "EVENTS" -> projectTables(subject.text().toLowerCase(Locale.ROOT), readDatabase());
            case "VARIABLES" -> projectRows(global ? "global_variables" : "session_variables", List.of());
            case "STATUS", "COLLATION", "CHARSET", "ENGINES", "PROCESSLIST" ->
                projectRows(subject.text().toLowerCase(Locale.ROOT), List.of());
            case "CHARACTER" -> projectAfterKeyword("SET", "charset");
            case "STORAGE" -> projectAfterKeyword("ENGINES", "engines");
            case "PROCEDURE", "FUNCTION" -> projectAfterKeyword("STATUS", "routine_status");
            case "CREATE" -> cursor.acceptAny("DATABASE", "SCHEMA") ? showCreateDatabase() : showCreateTable();
            case "GRANTS" -> showGrants();
            case "MIGRATIONS" -> ddlService.listMigrations();
            default ->
                throw subject.type() == TokenType.WORD
                        ? SqlException.unsupported("SHOW " + subject.text())
                        : cursor.createSyntaxError(subject);
        };
        return cursor.acceptKeywords("LIKE") ? filterRows(result, cursor.readName()) : result;
    }

    private RowSet showTables(String statementName) {
        String database = readDatabase();
        return appendPatternToLabel(projectTables(statementName, database), "Tables_in_" + database);
    }

    private RowSet showCreateDatabase() {
        boolean ifNotExists = cursor.acceptKeywords("IF", "NOT", "EXISTS");
        DatabaseDefinition database = getDatabase(cursor.readIdentifier());
        return createSingleRow(
                List.of("Database", "Create Database"),
                database.name(),
                DefinitionFormatter.formatDatabase(database, ifNotExists));
    }

    private RowSet showCreateTable() {
        if (!cursor.acceptKeywords("TABLE")) {
            throw SqlException.unsupported("SHOW CREATE " + cursor.peekToken(0).text());
        }
        TableDefinition table = getTable(TableName.readFrom(cursor, context.getDatabase()));
        String statement = DefinitionFormatter.formatTable(
                table, systemRows.store().getNextAutoIncrement(table.id()), context.getTimeZone());
        return createSingleRow(List.of("Table", "Create Table"), table.name(), statement);
    }

    private RowSet showGrants() {
        if (cursor.acceptKeywords("FOR", "CURRENT_USER")) {
            cursor.acceptKeywords("(", ")");
        }
        if (!cursor.isAtEnd()) {
            throw SqlException.unsupported("SHOW GRANTS for another account");
        }
        String privileges = switch (context.getOptions().role()) {
            case READER -> "SELECT";
            case WRITER -> "SELECT, INSERT, UPDATE, DELETE, LOCK TABLES";
            case ADMIN -> "ALL PRIVILEGES";
        };
        String user = context.getOptions().user();
        return createSingleRow(
                List.of("Grants for " + user + "@%"),
                "GRANT " + privileges + " ON *.* TO " + SqlQuoting.quoteIdentifier(user) + "@`%`");
    }

    private String readDatabase() {
        return getDatabase(
                        cursor.acceptAny("FROM", "IN")
                                ? cursor.readIdentifier()
                                : TableName.requireDatabase(context.getDatabase()))
                .name();
    }

    /** Reads {@code FROM table [FROM database]}. */
    private TableDefinition readSourceTable() {
        if (!cursor.acceptKeywords("IN")) {
            cursor.expectKeywords("FROM");
        }
        String database = context.getDatabase();
        String name = cursor.readIdentifier();
        if (cursor.acceptKeywords(".")) {
            database = name;
            name = cursor.readIdentifier();
        }
        return getTable(new TableName(
                cursor.acceptAny("FROM", "IN") ? cursor.readIdentifier() : TableName.requireDatabase(database), name));
    }

    private DatabaseDefinition getDatabase(String name) {
        String canonicalName = DatabaseDefinition.isSystemName(name) ? name.toLowerCase(Locale.ROOT) : name;
        return systemRows.listDatabases().stream()
                .filter(database -> database.name().equals(canonicalName))
                .findFirst()
                .orElseThrow(() -> SqlException.unknownDatabase(name));
    }

    private TableDefinition getTable(TableName table) {
        if (DatabaseDefinition.isSystemName(table.database())) {
            throw SqlException.unsupported("describing system tables");
        }
        return catalog.getTable(getDatabase(table.database()).name(), table.name());
    }

    private RowSet projectAfterKeyword(String keyword, String statementName) {
        cursor.expectKeywords(keyword);
        return projectRows(statementName, List.of());
    }

    private RowSet projectTables(String statementName, String database) {
        return projectRows(statementName, catalog.listTables(database), row -> row.hasValue("TABLE_SCHEMA", database));
    }

    private RowSet projectRows(String statementName, List<TableDefinition> tables) {
        return projectRows(statementName, tables, _ -> true);
    }

    private RowSet projectRows(String statementName, List<TableDefinition> tables, Predicate<MetadataRow> filter) {
        SystemTables.Projection projection = SystemTables.getProjection(statementName);
        return new RowSet(
                projection.columns(),
                MetadataRow.toArrays(
                        systemRows.readRows(projection.source(), tables).filter(filter), projection.sourceNames()));
    }

    /** Names the first column {@code label}, followed by the statement's LIKE pattern if it has one. */
    private RowSet appendPatternToLabel(RowSet result, String label) {
        String suffix = cursor.peekToken(1).value() instanceof Node.Literal pattern ? " (" + pattern.value() + ")" : "";
        List<ResultColumn> columns = new ArrayList<>(result.columns());
        columns.set(0, ResultColumn.of(label + suffix, columns.getFirst().type()));
        return new RowSet(columns, result.rows());
    }

    /** Keeps the rows whose first column is LIKE {@code pattern}. */
    private static RowSet filterRows(RowSet result, String pattern) {
        LikePattern matcher = new LikePattern(
                pattern, '\\', result.columns().getFirst().type().collation());
        List<@Nullable Object[]> rows = new ArrayList<>(result.rows());
        rows.removeIf(row -> !matcher.matches(String.valueOf(row[0])));
        return new RowSet(result.columns(), rows);
    }

    private static RowSet createSingleRow(List<String> labels, String... values) {
        return new RowSet(
                labels.stream()
                        .map(label -> ResultColumn.of(label, STATEMENT_TYPE))
                        .toList(),
                Collections.singletonList(Arrays.stream(values).map(Text::of).toArray()));
    }
}

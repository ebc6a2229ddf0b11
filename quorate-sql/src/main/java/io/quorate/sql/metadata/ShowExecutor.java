package io.quorate.sql.metadata;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.function.LikePattern;
import io.quorate.language.parse.CollationNames;
import io.quorate.language.parse.ReservedWords;
import io.quorate.language.parse.Token;
import io.quorate.language.parse.TokenCursor;
import io.quorate.language.stored.PortableExpression;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.SqlQuoting;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Text;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.api.ResultColumn;
import io.quorate.sql.api.RowSet;
import io.quorate.sql.api.StatementContext;
import io.quorate.sql.ddl.TableName;
import io.quorate.store.catalog.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses and runs one SHOW or DESCRIBE statement. Most are projections of a system table. */
final class ShowExecutor {
    private static final ColumnType STATEMENT_TYPE = ColumnType.ofVarchar(1024, Collation.DEFAULT);

    private static final Set<String> SCOPED_SUBJECTS = Set.of("VARIABLES", "STATUS");
    private static final Map<String, Set<String>> SUBJECTS_BY_MODIFIER = Map.of(
            "FULL",
            Set.of("TABLES", "COLUMNS", "FIELDS", "TRIGGERS", "PROCESSLIST"),
            "STORAGE",
            Set.of("ENGINES"),
            "GLOBAL",
            SCOPED_SUBJECTS,
            "SESSION",
            SCOPED_SUBJECTS,
            "LOCAL",
            SCOPED_SUBJECTS);
    private static final Set<String> UNFILTERED_SUBJECTS =
            Set.of("BINARY", "CREATE", "ENGINES", "GRANTS", "PROCESSLIST");
    private static final Set<String> UNSUPPORTED_SUBJECTS = ReservedWords.splitWords("""
            BINLOG COUNT ENGINE EXTENDED OPEN PARSE_TREE PLUGINS PRIVILEGES PROFILE PROFILES RELAYLOG REPLICA
            REPLICAS""");

    private final TokenCursor cursor;
    private final SystemRows systemRows;
    private final DdlService ddlService;
    private final StatementContext context;
    private final Catalog catalog;
    private @Nullable String pattern;
    private boolean readsRows = true;

    ShowExecutor(String sql, SystemRows systemRows, DdlService ddlService) {
        this.cursor = TokenCursor.of(sql);
        this.systemRows = systemRows;
        this.ddlService = ddlService;
        context = systemRows.context();
        catalog = systemRows.view().getCatalog();
    }

    /** {@code hasCondition} says whether a WHERE clause follows the text. */
    RowSet executeStatement(boolean hasCondition) {
        boolean describes = !cursor.readToken().hasText("SHOW");
        Supplier<RowSet> query = describes ? readDescribe() : readShow(hasCondition);
        cursor.expectEnd();
        return pattern == null ? query.get() : filterRows(query.get(), pattern);
    }

    /** Returns the columns for COM_STMT_PREPARE. As in MySQL, the database or table need not exist yet. */
    List<ResultColumn> describeColumns(boolean hasCondition) {
        readsRows = false;
        return executeStatement(hasCondition).columns();
    }

    private Supplier<RowSet> readDescribe() {
        TableName table = TableName.readFrom(cursor, context.getDatabase());
        if (!cursor.isAtEnd()) {
            pattern = TokenCursor.isIdentifier(cursor.peekToken(0))
                    ? cursor.readIdentifier()
                    : cursor.readStringOrBytes();
        }
        return () -> projectTable("columns", table);
    }

    private Supplier<RowSet> readShow(boolean hasCondition) {
        String modifier = SUBJECTS_BY_MODIFIER.containsKey(cursor.peekToken(0).text())
                ? cursor.readToken().text()
                : "";
        Token subject = cursor.peekToken(0);
        if (!modifier.isEmpty()
                && !SUBJECTS_BY_MODIFIER.getOrDefault(modifier, Set.of()).contains(subject.text())) {
            throw cursor.createSyntaxError(subject);
        }
        Supplier<RowSet> query = readSubject(modifier);
        boolean filterable = !UNFILTERED_SUBJECTS.contains(subject.text());
        if (filterable
                && !List.of("INDEX", "INDEXES", "KEYS").contains(subject.text())
                && cursor.acceptKeywords("LIKE")) {
            pattern = cursor.readString();
        }
        if (hasCondition && (!filterable || pattern != null)) {
            throw new SqlException(ErrorCode.PARSE_ERROR, "You have an error in your SQL syntax near 'WHERE'");
        }
        // MySQL reports the columns of the unfiltered statements only at execution.
        boolean isDescribable = filterable && !subject.hasText("MIGRATIONS");
        return readsRows || isDescribable ? query : () -> new RowSet(List.of(), List.of());
    }

    private Supplier<RowSet> readSubject(String modifier) {
        cursor.refuseKeywords("SHOW", UNSUPPORTED_SUBJECTS);
        if (CollationNames.acceptCharacterSetKeyword(cursor)) {
            return () -> projectRows("charset", List.of());
        }
        String variant = modifier.equals("FULL") ? "full_" : "";
        Token subject = cursor.readToken();
        String name = subject.text().toLowerCase(Locale.ROOT);
        return switch (subject.text()) {
            case "DATABASES", "SCHEMAS" -> () -> appendPatternToLabel(projectRows("databases", List.of()), "Database");
            case "TABLES" ->
                readDatabase(database ->
                        appendPatternToLabel(projectTables(variant + name, database), "Tables_in_" + database));
            case "TABLE" -> {
                cursor.expectKeywords("STATUS");
                yield readDatabase(database -> projectTables("table_status", database));
            }
            case "COLUMNS", "FIELDS" -> readSourceTable(variant + "columns");
            case "INDEX", "INDEXES", "KEYS" -> readSourceTable("index");
            case "TRIGGERS", "EVENTS" -> readDatabase(database -> projectTables(name, database));
            case "VARIABLES" ->
                () -> projectRows(modifier.equals("GLOBAL") ? "global_variables" : "session_variables", List.of());
            case "STATUS", "COLLATION", "ENGINES", "PROCESSLIST" -> () -> projectRows(name, List.of());
            case "PROCEDURE", "FUNCTION" -> {
                cursor.refuseAny("stored programs", "CODE");
                cursor.expectKeywords("STATUS");
                yield () -> projectRows("routine_status", List.of());
            }
            case "CREATE" -> cursor.acceptAny("DATABASE", "SCHEMA") ? readCreateDatabase() : readCreateTable();
            case "BINARY" -> readBinaryLog();
            case "GRANTS" -> readGrants();
            case "MIGRATIONS" -> ddlService::listMigrations;
            default -> throw cursor.createSyntaxError(subject);
        };
    }

    private Supplier<RowSet> readCreateDatabase() {
        boolean ifNotExists = cursor.acceptKeywords("IF", "NOT", "EXISTS");
        String name = cursor.readIdentifier();
        return () -> {
            DatabaseDefinition database = getDatabase(name);
            return createSingleRow(
                    List.of("Database", "Create Database"),
                    database.name(),
                    DefinitionFormatter.formatDatabase(database, ifNotExists));
        };
    }

    private Supplier<RowSet> readCreateTable() {
        cursor.refuseKeywords("SHOW CREATE", Set.of("EVENT", "FUNCTION", "PROCEDURE", "TRIGGER", "USER", "VIEW"));
        cursor.expectKeywords("TABLE");
        TableName table = TableName.readFrom(cursor, context.getDatabase());
        return () -> showCreateTable(getTable(table));
    }

    private RowSet showCreateTable(TableDefinition table) {
        if (context.findBinlogSnapshot() != null) {
            checkCurrentColumns(table);
        }
        context.recordShownTable(table);
        String statement = DefinitionFormatter.formatTable(
                table,
                systemRows.store().getNextAutoIncrement(table.id()),
                context.getTimeZone(),
                expression -> PortableExpression.formatVersionedText(expression, table.columns()));
        return createSingleRow(List.of("Table", "Create Table"), table.name(), statement);
    }

    /** Queries return the current columns, also in a dump's other connections. */
    private void checkCurrentColumns(TableDefinition table) {
        TableDefinition current = systemRows.store().getCatalog().findTable(table.database(), table.name());
        if (current != null && !current.declaredColumns().equals(table.declaredColumns())) {
            throw new SqlException(
                    ErrorCode.TABLE_DEFINITION_CHANGED,
                    "Table definition has changed, please retry transaction: the columns of '%s' differ from those of the snapshot"
                            .formatted(table.getQualifiedName()));
        }
    }

    private Supplier<RowSet> readBinaryLog() {
        BinlogStatements statements = new BinlogStatements(context);
        if (cursor.acceptKeywords("LOGS")) {
            return statements::showFiles;
        }
        cursor.expectKeywords("LOG", "STATUS");
        return statements::showStatus;
    }

    private Supplier<RowSet> readGrants() {
        if (cursor.acceptKeywords("FOR", "CURRENT_USER")) {
            cursor.acceptKeywords("(", ")");
        }
        cursor.refuseAny("SHOW GRANTS for another account", "FOR", "USING");
        return this::showGrants;
    }

    private RowSet showGrants() {
        String privileges = switch (context.getOptions().role()) {
            case READER -> "SELECT";
            case REPLICATION -> "SELECT, RELOAD, SHOW DATABASES, LOCK TABLES, REPLICATION SLAVE, REPLICATION CLIENT";
            case WRITER -> "SELECT, INSERT, UPDATE, DELETE, LOCK TABLES";
            case ADMIN -> "ALL PRIVILEGES";
        };
        String user = context.getOptions().user();
        return createSingleRow(
                List.of("Grants for " + user + "@%"),
                "GRANT " + privileges + " ON *.* TO " + SqlQuoting.quoteIdentifier(user) + "@`%`");
    }

    /** Reads {@code [FROM database]}. */
    private Supplier<RowSet> readDatabase(Function<String, RowSet> query) {
        String name = cursor.acceptAny("FROM", "IN") ? cursor.readIdentifier() : context.getDatabase();
        return () -> {
            String database = TableName.requireDatabase(name);
            return query.apply(readsRows ? getDatabase(database).name() : database);
        };
    }

    /** Reads {@code FROM table [FROM database]}. */
    private Supplier<RowSet> readSourceTable(String statementName) {
        cursor.readKeyword("FROM", "IN");
        String database = context.getDatabase();
        String name = cursor.readIdentifier();
        if (cursor.acceptKeywords(".")) {
            database = name;
            name = cursor.readIdentifier();
        }
        TableName table = new TableName(
                cursor.acceptAny("FROM", "IN") ? cursor.readIdentifier() : TableName.requireDatabase(database), name);
        return () -> projectTable(statementName, table);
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

    private RowSet projectTable(String statementName, TableName table) {
        return projectRows(statementName, readsRows ? List.of(getTable(table)) : List.of());
    }

    private RowSet projectTables(String statementName, String database) {
        return projectRows(statementName, catalog.listTables(database), row -> row.hasValue("TABLE_SCHEMA", database));
    }

    private RowSet projectRows(String statementName, List<TableDefinition> tables) {
        return projectRows(statementName, tables, _ -> true);
    }

    private RowSet projectRows(String statementName, List<TableDefinition> tables, Predicate<MetadataRow> filter) {
        SystemTables.Projection projection = SystemTables.getProjection(statementName);
        if (!readsRows) {
            return new RowSet(projection.columns(), List.of());
        }
        return new RowSet(
                projection.columns(),
                MetadataRow.collectArrays(
                        systemRows.readRows(projection.source(), tables).filter(filter),
                        projection.sourceNames(),
                        context));
    }

    /** Names the first column {@code label}, followed by the statement's LIKE pattern if it has one. */
    private RowSet appendPatternToLabel(RowSet result, String label) {
        String suffix = pattern == null ? "" : " (" + pattern + ")";
        List<ResultColumn> columns = new ArrayList<>(result.columns());
        columns.set(0, columns.getFirst().withName(label + suffix));
        return new RowSet(columns, result.rows());
    }

    /** Keeps the rows whose first column is LIKE {@code pattern}. */
    private RowSet filterRows(RowSet result, String pattern) {
        LikePattern matcher = new LikePattern(
                pattern,
                context.getLexicalMode().noBackslashEscapes() ? -1 : '\\',
                result.columns().getFirst().type().collation());
        List<@Nullable Object[]> rows = new ArrayList<>(result.rows());
        rows.removeIf(row -> !matcher.matches(String.valueOf(row[0]), _ -> {}));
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

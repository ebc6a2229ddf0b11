package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static io.quorate.schema.SqlQuoting.quoteString;

import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.metadata.DefinitionFormatter;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the definitions of a source database, and lists all that prevents its import. Used for one inspection. */
public final class SourceInspector {
    private static final int MIN_VERSION = 80022;
    private static final Pattern VERSION = Pattern.compile("(\\d+)\\.(\\d+)\\.(\\d+)");
    private static final Pattern GRANT = Pattern.compile("(GRANT|REVOKE) ([A-Z_, ]+) ON (\\*|`.+?`)\\.\\* ");
    private static final List<Map.Entry<String, String>> REQUIRED_SETTINGS = List.of(
            Map.entry("log_bin", "ON"),
            Map.entry("gtid_mode", "ON"),
            Map.entry("binlog_format", "ROW"),
            Map.entry("binlog_row_image", "FULL"),
            Map.entry("binlog_row_value_options", ""),
            Map.entry("binlog_order_commits", "ON"),
            Map.entry("log_replica_updates", "ON"));

    /** An import's record has this text if its source had a filter at the start, so it must not change. */
    private static final String FILTER_WARNING =
            "the binary log has a filter, which can omit DDL such as TRUNCATE, so 'quorate import complete' compares every row";

    /** An import's record has this text after each view or stored program that it may omit, so it must not change. */
    private static final String OMITTED_SUFFIX = " is not imported";

    private final SourceConnection connection;
    private final String database;
    private final Map<String, String> variables = new HashMap<>();
    /** The privileges that apply to the whole database. */
    private final Set<String> privileges = new HashSet<>();

    private final Set<String> problems = new LinkedHashSet<>();
    private final List<String> warnings = new ArrayList<>();

    public SourceInspector(SourceConnection connection, String database) {
        this.connection = connection;
        this.database = database;
        // Releases before 8.0.26 have only the older names.
        connection
                .queryRows("SHOW GLOBAL VARIABLES")
                .forEach(row -> variables.put(row.get(0).replace("slave", "replica"), row.get(1)));
        readPrivileges();
    }

    /** Returns what {@code imported} lacks, or all if that is null, or throws {@link ImportException} with every problem. */
    public SourceSchema readSchema(ImportApi.StartRequest request, @Nullable SourceSchema imported, int maxIndexCount) {
        checkSettings();
        checkPrivileges();
        findMissingLockPrivilege().ifPresent(problems::add);
        if (problems.isEmpty()) {
            WriteFence.findRestartWarning(connection).ifPresent(warnings::add);
        }
        String gtids = connection.readExecutedGtids().toString();
        String collationName = listSchemaRows("DEFAULT_COLLATION_NAME", "SCHEMATA", "SCHEMA_NAME").stream()
                .map(List::getFirst)
                .findFirst()
                .orElseThrow(() ->
                        new ImportException("the source has no database '" + database + "' that its account can read"));
        Optional<Collation> collation = Collation.findByName(collationName);
        if (collation.isEmpty()) {
            problems.add("the default collation %s of the database is not supported".formatted(collationName));
        }
        List<SourceTable> importedTables = imported == null ? List.of() : imported.parseTables();
        Set<String> importedNames = listNames(importedTables);
        List<SourceSchema.Table> tables = readTables(name -> !importedNames.contains(name)).stream()
                .map(table -> new SourceSchema.Table(
                        FloatDefaults.restoreDigits(connection, database, table.statement()),
                        table.rowCount(),
                        table.rowBytes()))
                .toList();
        List<SourceTable> parsedTables = tables.stream()
                .map(table -> new SourceTable(database, table.statement()))
                .toList();
        problems.addAll(CascadeGraph.listProblems(parsedTables, importedTables));
        int indexCount = parsedTables.stream()
                .mapToInt(table -> table.getDefinition().indexes().size())
                .sum();
        if (indexCount > maxIndexCount) {
            problems.add(
                    "the tables have %d indexes, and the group can take %d more".formatted(indexCount, maxIndexCount));
        }
        listNewObjects(imported == null ? List.of() : imported.warnings()).forEach(object -> {
            if (request.tablesOnly()) {
                warnings.add(object + OMITTED_SUFFIX);
            } else {
                problems.add(object + " cannot be imported; --tables-only proceeds without it");
            }
        });
        throwProblems();
        CascadeGraph cascades = new CascadeGraph(parsedTables);
        problems.addAll(cascades.listPaddingProblems(listRedundantTableNames()));
        throwProblems();
        List<SourceSchema.Table> sortedTables = cascades.sortTables().stream()
                .map(table -> tables.get(parsedTables.indexOf(table)))
                .toList();
        return new SourceSchema(database, collation.orElseThrow(), gtids, sortedTables, warnings, request.jsonAsText());
    }

    private Set<String> listRedundantTableNames() {
        return listSchemaRows("TABLE_NAME, IFNULL(ROW_FORMAT, '')", "TABLES", "TABLE_SCHEMA").stream()
                .filter(row -> row.get(1).equals("Redundant"))
                .map(List::getFirst)
                .collect(Collectors.toSet());
    }

    /** Throws {@link ImportException} with every setting and missing privilege that prevents a started import. */
    public void checkServer() {
        checkSettings();
        checkPrivileges();
        throwProblems();
    }

    boolean canReadReplicaStatus() {
        return privileges.contains("REPLICATION CLIENT") && getVersion() >= MIN_VERSION;
    }

    /** Returns whether the source filters its binary log, or did when {@code schema} was read. Call {@link #checkServer} first. */
    public boolean mayOmitStatements(SourceSchema schema) {
        return warnings.contains(FILTER_WARNING) || schema.warnings().contains(FILTER_WARNING);
    }

    private void throwProblems() {
        if (!problems.isEmpty()) {
            throw new ImportException("cannot import database " + database + ":\n  " + String.join("\n  ", problems));
        }
    }

    /** Returns the current state of {@code expectedTables}, and stops the import if a definition has changed. */
    public List<SourceTable> readUnchangedTables(List<SourceTable> expectedTables) {
        List<SourceTable> tables = readTables(listNames(expectedTables)::contains).stream()
                .map(table -> new SourceTable(database, table.statement()))
                .toList();
        Map<String, String> expected = formatDefinitions(expectedTables);
        Map<String, String> actual = formatDefinitions(tables);
        expected.keySet().stream()
                .filter(name -> !Objects.equals(expected.get(name), actual.get(name)))
                .forEach(name -> problems.add("table " + name + " was created, altered or dropped"));
        if (!problems.isEmpty()) {
            throw new ImportException("DDL ran on the source: " + String.join("; ", problems));
        }
        return tables;
    }

    /** Returns what the operator must correct before the completion, and cannot once the source is read-only. */
    public Optional<String> findCompletionObstacle(SourceSchema schema, List<SourceTable> tables) {
        List<String> additions = listAdditions(schema, tables);
        return additions.isEmpty()
                ? findMissingLockPrivilege()
                : Optional.of(
                        "the source database has changed since the start: it has %s; repeat 'quorate import start', or drop that there"
                                .formatted(String.join(", ", additions)));
    }

    /** Describes the tables, views and stored programs that are not in {@code schema}, which has {@code tables}. */
    public List<String> listAdditions(SourceSchema schema, List<SourceTable> tables) {
        Set<String> importedNames = listNames(tables);
        Stream<String> newTables = listSchemaRows("TABLE_NAME, TABLE_TYPE", "TABLES", "TABLE_SCHEMA").stream()
                .filter(row -> row.get(1).equals("BASE TABLE") && !importedNames.contains(row.get(0)))
                .map(row -> "table " + row.get(0));
        return Stream.concat(newTables, listNewObjects(schema.warnings()).stream())
                .toList();
    }

    private static Set<String> listNames(List<SourceTable> tables) {
        return tables.stream().map(SourceTable::getName).collect(Collectors.toSet());
    }

    private Optional<String> findMissingLockPrivilege() {
        return privileges.contains("LOCK TABLES")
                ? Optional.empty()
                : Optional.of("the source account lacks the privilege LOCK TABLES");
    }

    private static Map<String, String> formatDefinitions(List<SourceTable> tables) {
        return tables.stream()
                .collect(Collectors.toMap(
                        SourceTable::toString,
                        table -> DefinitionFormatter.formatTable(table.getDefinition(), 1, ZoneOffset.UTC)));
    }

    private String getVariable(String name) {
        return variables.getOrDefault(name, "");
    }

    /** Returns the version in the form of MySQL's versioned comments, or 0 for another product. */
    private int getVersion() {
        Matcher version = VERSION.matcher(getVariable("version"));
        return version.lookingAt() && variables.containsKey("gtid_mode")
                ? IntStream.rangeClosed(1, 3)
                        .reduce(0, (number, part) -> number * 100 + Integer.parseInt(version.group(part)))
                : 0;
    }

    private void checkSettings() {
        if (getVersion() < MIN_VERSION) {
            throw new ImportException(
                    "the source has version=" + getVariable("version") + ", expected MySQL 8.0.22 or later");
        }
        for (Map.Entry<String, String> setting : REQUIRED_SETTINGS) {
            String value = getVariable(setting.getKey());
            if (!value.equals(setting.getValue())) {
                problems.add(
                        "the source has %s='%s', expected '%s'".formatted(setting.getKey(), value, setting.getValue()));
            }
        }
        if (getVariable("lower_case_table_names").equals("2")) {
            problems.add("the source has lower_case_table_names=2, expected 0 or 1");
        }
        for (String name : List.of("sync_binlog", "innodb_flush_log_at_trx_commit")) {
            if (!getVariable(name).equals("1")) {
                warnings.add("the source has %s=%s and can lose transactions in a crash, which stops the import"
                        .formatted(name, getVariable(name)));
            }
        }
    }

    private void readPrivileges() {
        for (List<String> row : connection.queryRows("SHOW GRANTS")) {
            Matcher grant = GRANT.matcher(row.getFirst());
            if (grant.lookingAt()
                    && List.of("*", quoteIdentifier(database))
                            .contains(grant.group(3).replace("\\", ""))) {
                List<String> names = grant.group(2).equals("ALL PRIVILEGES")
                        ? List.of("SELECT", "LOCK TABLES", "TRIGGER", "EVENT")
                        : List.of(grant.group(2).split(", ?", -1));
                names.forEach(grant.group(1).equals("GRANT") ? privileges::add : privileges::remove);
            }
        }
    }

    /** Without SELECT on the whole database, MySQL would hide some of its tables. */
    private void checkPrivileges() {
        Stream.of("SELECT", "REPLICATION SLAVE", "REPLICATION CLIENT")
                .filter(name -> !privileges.contains(name))
                .forEach(name -> problems.add("the source account lacks the privilege " + name));
        Stream.of("TRIGGER", "EVENT", "SHOW_ROUTINE")
                .filter(name -> !privileges.contains(name))
                .forEach(name -> warnings.add(
                        "without the privilege " + name + ", stored programs that are not imported may be unlisted"));
        if (privileges.contains("REPLICATION CLIENT")) {
            checkBinlogFilters();
        }
    }

    private void checkBinlogFilters() {
        for (List<String> status :
                connection.queryRows(getVersion() >= 80200 ? "SHOW BINARY LOG STATUS" : "SHOW MASTER STATUS")) {
            String included = status.get(2);
            String excluded = status.get(3);
            if ((!included.isEmpty() && !containsDatabase(included)) || containsDatabase(excluded)) {
                problems.add("the binary log omits the database: binlog-do-db='%s', binlog-ignore-db='%s'"
                        .formatted(included, excluded));
            }
            if (!included.isEmpty() || !excluded.isEmpty()) {
                warnings.add(FILTER_WARNING);
            }
        }
    }

    private boolean containsDatabase(String names) {
        return ("," + names + ",").contains("," + database + ",");
    }

    private List<SourceSchema.Table> readTables(Predicate<String> isSelected) {
        List<SourceSchema.Table> tables = new ArrayList<>();
        for (List<String> row : listSchemaRows(
                "TABLE_NAME, TABLE_TYPE, ENGINE, IFNULL(TABLE_ROWS, 0), IFNULL(AVG_ROW_LENGTH, 0)",
                "TABLES",
                "TABLE_SCHEMA")) {
            if (!row.get(1).equals("BASE TABLE") || !isSelected.test(row.get(0))) {
                continue;
            }
            String statement = connection
                    .queryRows("SHOW CREATE TABLE " + quoteIdentifier(database) + "." + quoteIdentifier(row.get(0)))
                    .getFirst()
                    .get(1);
            List<String> errors = listTableErrors(statement, row.get(2));
            errors.forEach(error -> problems.add("table " + row.get(0) + ": " + error));
            if (errors.isEmpty()) {
                tables.add(new SourceSchema.Table(statement, Long.parseLong(row.get(3)), Long.parseLong(row.get(4))));
            }
        }
        return tables;
    }

    private List<String> listTableErrors(String statement, String engine) {
        List<String> errors = new ArrayList<>();
        DdlParser.listErrors(statement).forEach(error -> errors.add(error.getMessage()));
        if (!engine.equals("InnoDB")) {
            errors.add("ENGINE=" + engine + " has no snapshots, expected InnoDB");
        }
        if (!errors.isEmpty()) {
            return errors;
        }
        SourceTable table = new SourceTable(database, statement);

        for (Column column : table.getColumns()) {
            CharacterSet charset = column.type().collation().getCharacterSet();
            if ((charset == CharacterSet.UTF8MB4 || charset == CharacterSet.ASCII)
                    && column.type().enumValues().stream().anyMatch(label -> label.contains("?"))) {
                errors.add("a label of column " + column.name()
                        + " has '?', which MySQL also prints for "
                        + (charset == CharacterSet.ASCII ? "any byte above 0x7F" : "any 4-byte character"));
            }
        }
        if (statement.contains("?") && hasAlteredExpression(table.getDefinition())) {
            errors.add(
                    "MySQL prints '?' for a character in a CHECK, a generated column or a default; write it as CONVERT(x'...' USING utf8mb4)");
        }
        return errors;
    }

    /** Unlike SHOW CREATE TABLE, {@code information_schema} replaces no character of an expression by '?'. */
    private boolean hasAlteredExpression(TableDefinition table) {
        StringBuilder printed = new StringBuilder();
        table.checks().forEach(check -> printed.append(check.condition().text()));
        for (Column column : table.columns()) {
            column.findExpression().ifPresent(expression -> printed.append(expression.text()));
            if (column.defaultValue() instanceof ColumnDefault.ConstantExpression expression) {
                printed.append(expression.text());
            }
        }
        String stored = connection
                .queryRows("""
                SELECT IF(EXTRA LIKE 'DEFAULT_GENERATED%%', COLUMN_DEFAULT, GENERATION_EXPRESSION)
                FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = %1$s AND TABLE_NAME = %2$s
                UNION ALL SELECT CHECK_CLAUSE FROM information_schema.CHECK_CONSTRAINTS
                NATURAL JOIN information_schema.TABLE_CONSTRAINTS WHERE TABLE_SCHEMA = %1$s AND TABLE_NAME = %2$s
                """.formatted(quoteString(database), quoteString(table.name())))
                .toString();
        return countQuestionMarks(printed) > countQuestionMarks(stored);
    }

    private static long countQuestionMarks(CharSequence text) {
        return text.chars().filter(character -> character == '?').count();
    }

    /** Lists the views and stored programs whose omission {@code knownWarnings} do not report. */
    private List<String> listNewObjects(List<String> knownWarnings) {
        return Stream.of(
                        listSchemaRows("'view', TABLE_NAME", "VIEWS", "TABLE_SCHEMA"),
                        listSchemaRows("'trigger', TRIGGER_NAME", "TRIGGERS", "TRIGGER_SCHEMA"),
                        listSchemaRows("LOWER(ROUTINE_TYPE), ROUTINE_NAME", "ROUTINES", "ROUTINE_SCHEMA"),
                        listSchemaRows("'event', EVENT_NAME", "EVENTS", "EVENT_SCHEMA"))
                .flatMap(List::stream)
                .map(row -> String.join(" ", row))
                .filter(object -> !knownWarnings.contains(object + OMITTED_SUFFIX))
                .toList();
    }

    private List<List<String>> listSchemaRows(String items, String view, String databaseColumn) {
        return connection.queryRows(
                "SELECT %s FROM information_schema.%s WHERE %s = %s AND CAST(%3$s AS BINARY) = %4$s ORDER BY 1"
                        .formatted(items, view, databaseColumn, quoteString(database)));
    }
}

package io.quorate.sql.metadata;

import io.quorate.language.parse.ReservedWords;
import io.quorate.schema.CharacterSet;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.api.DigestSummary;
import io.quorate.sql.api.StatementContext;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.InternalDatabase;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces the rows of the system tables for one statement, from one view of the store. */
record SystemRows(Store store, ReadView view, StatementContext context) {
    private static final long PICOSECONDS_PER_NANOSECOND = 1000;

    /** Returns the rows of a system table; those that describe user tables are limited to {@code tables}. */
    Stream<MetadataRow> readRows(SystemTables.SystemTable systemTable, List<TableDefinition> tables) {
        Stream<TableRows> tableRows = tables.stream().map(TableRows::new);
        return switch (systemTable.name()) {
            case "information_schema.schemata" -> listDatabases().stream().map(SystemRows::describeDatabase);
            case "information_schema.tables" ->
                Stream.concat(
                        SystemTables.listNames().stream().map(SystemRows::describeSystemTable),
                        tableRows.map(this::describeTable));
            case "information_schema.partitions" -> tableRows.map(this::describeTable);
            case "information_schema.character_sets" ->
                Arrays.stream(CharacterSet.values()).map(SystemRows::describeCharacterSet);
            case "information_schema.collations", "information_schema.collation_character_set_applicability" ->
                Arrays.stream(Collation.values()).map(SystemRows::describeCollation);
            case "information_schema.engines" -> Stream.of(describeEngine());
            case "information_schema.keywords" ->
                ReservedWords.listWords().stream()
                        .map(word -> new MetadataRow().set("WORD", word).set("RESERVED", 1));
            case "information_schema.processlist" ->
                context.listSessions().stream().map(SystemRows::describeSession);
            case "performance_schema.events_statements_summary_by_digest" ->
                context.listDigests().stream().map(SystemRows::describeDigest);
            case "performance_schema.global_variables" -> describeVariables(context.listSystemVariables(true));
            case "performance_schema.session_variables" -> describeVariables(context.listSystemVariables(false));
            case "performance_schema.global_status", "performance_schema.session_status" ->
                describeVariables(listStatusVariables());
            case "performance_schema.user_variables_by_thread" -> describeVariables(context.listUserVariables());
            default -> {
                Function<TableRows, Stream<MetadataRow>> describer = findDefinitionDescriber(systemTable);
                // The other tables list objects that cannot exist, such as views and triggers.
                yield describer == null ? Stream.empty() : tableRows.flatMap(describer);
            }
        };
    }

    /** Returns null unless {@code systemTable} describes the parts of definitions. The result outlasts {@code view}. */
    @Nullable
    Function<TableRows, Stream<MetadataRow>> findDefinitionDescriber(SystemTables.SystemTable systemTable) {
        Catalog catalog = view.getCatalog();
        return switch (systemTable.name()) {
            case "information_schema.columns" ->
                rows -> rows.describeColumns(
                        context.getTimeZone(), context.getOptions().role());
            case "information_schema.statistics" -> rows -> rows.describeIndexColumns(_ -> true);
            case "information_schema.key_column_usage" -> TableRows::describeKeyColumns;
            case "information_schema.referential_constraints" -> rows -> rows.describeReferences(catalog);
            case "information_schema.table_constraints" -> TableRows::describeConstraints;
            case "information_schema.check_constraints" -> TableRows::describeChecks;
            default -> null;
        };
    }

    /** Returns the system and user databases, sorted by name. */
    List<DatabaseDefinition> listDatabases() {
        Stream<DatabaseDefinition> systemDatabases = Stream.of(
                        DatabaseDefinition.INFORMATION_SCHEMA, DatabaseDefinition.PERFORMANCE_SCHEMA)
                .map(name -> new DatabaseDefinition(name, Collation.UTF8MB3_GENERAL_CI));
        return Stream.concat(systemDatabases, view.getCatalog().listDatabases().stream())
                // A dump of all databases could not be loaded if it included this one.
                .filter(database -> !database.name().equals(InternalDatabase.NAME))
                .sorted(Comparator.comparing(DatabaseDefinition::name))
                .toList();
    }

    private MetadataRow describeTable(TableRows rows) {
        return rows.describeTable(view, store.getNextAutoIncrement(rows.table().id()));
    }

    private Map<String, Long> listStatusVariables() {
        return new TreeMap<>(Map.of(
                "Threads_connected",
                (long) context.listSessions().size(),
                "Uptime",
                TimeUnit.MILLISECONDS.toSeconds(
                        ManagementFactory.getRuntimeMXBean().getUptime())));
    }

    private Stream<MetadataRow> describeVariables(Map<String, ?> variables) {
        return variables.entrySet().stream()
                .map(variable -> new MetadataRow()
                        .set("THREAD_ID", context.getOptions().connectionId())
                        .set("VARIABLE_NAME", variable.getKey())
                        .set(
                                "VARIABLE_VALUE",
                                ValueFormat.format(
                                        variable.getValue(), ValueFormat.UNKNOWN_SCALE, context.getTimeZone())));
    }

    private static MetadataRow describeDatabase(DatabaseDefinition database) {
        return new MetadataRow()
                .set("CATALOG_NAME", TableRows.CATALOG)
                .set("SCHEMA_NAME", database.name())
                .set(
                        "DEFAULT_CHARACTER_SET_NAME",
                        database.collation().getCharacterSet().getSqlName())
                .set("DEFAULT_COLLATION_NAME", database.collation().getSqlName())
                .set("DEFAULT_ENCRYPTION", "NO");
    }

    private static MetadataRow describeSystemTable(String qualifiedName) {
        String[] parts = qualifiedName.split("\\.", 2);
        return new MetadataRow()
                .set("TABLE_CATALOG", TableRows.CATALOG)
                .set("TABLE_SCHEMA", parts[0])
                .set(
                        "TABLE_NAME",
                        parts[0].equals(DatabaseDefinition.INFORMATION_SCHEMA)
                                ? parts[1].toUpperCase(Locale.ROOT)
                                : parts[1])
                .set("TABLE_TYPE", "SYSTEM VIEW")
                .set("TABLE_COMMENT", "");
    }

    private static MetadataRow describeCharacterSet(CharacterSet characterSet) {
        return new MetadataRow()
                .setAll(characterSet.getSqlName(), "CHARACTER_SET_NAME", "DESCRIPTION")
                .set("DEFAULT_COLLATE_NAME", characterSet.getDefaultCollation().getSqlName())
                .set("MAXLEN", characterSet.getMaxBytesPerCharacter());
    }

    private static MetadataRow describeCollation(Collation collation) {
        return new MetadataRow()
                .set("COLLATION_NAME", collation.getSqlName())
                .set("CHARACTER_SET_NAME", collation.getCharacterSet().getSqlName())
                .set("ID", collation.getId())
                .set("IS_DEFAULT", collation.isDefault() ? "Yes" : "")
                .set("IS_COMPILED", "Yes")
                .set("SORTLEN", 1)
                .set("PAD_ATTRIBUTE", collation.isPadSpace() ? "PAD SPACE" : "NO PAD");
    }

    private static MetadataRow describeEngine() {
        return new MetadataRow()
                .set("ENGINE", DefinitionFormatter.ENGINE)
                .set("SUPPORT", "DEFAULT")
                .set("COMMENT", "Alias of Quorate's replicated storage")
                .setAll("YES", "TRANSACTIONS", "SAVEPOINTS")
                .set("XA", "NO");
    }

    private static MetadataRow describeDigest(DigestSummary summary) {
        return new MetadataRow()
                .set("DIGEST", summary.digest().id())
                .set("DIGEST_TEXT", summary.digest().text())
                .set("COUNT_STAR", summary.count())
                .set("SUM_TIMER_WAIT", PICOSECONDS_PER_NANOSECOND * summary.totalNanos())
                .set("AVG_TIMER_WAIT", PICOSECONDS_PER_NANOSECOND * (summary.totalNanos() / summary.count()))
                .set("MAX_TIMER_WAIT", PICOSECONDS_PER_NANOSECOND * summary.maxNanos())
                .set("SUM_ERRORS", summary.errorCount())
                .set("SUM_ROWS_AFFECTED", summary.affectedRowCount())
                .set("SUM_ROWS_SENT", summary.sentRowCount());
    }

    private static MetadataRow describeSession(StatementContext.SessionSummary session) {
        boolean isIdle = session.statement() == null;
        return new MetadataRow()
                .set("ID", session.connectionId())
                .set("USER", session.user())
                .set("HOST", session.host())
                .set("DB", session.database())
                .set("COMMAND", isIdle ? "Sleep" : "Query")
                .set("TIME", session.elapsedSeconds())
                .set("STATE", isIdle ? "" : Objects.requireNonNullElse(session.lockWait(), "executing"))
                .set("INFO", session.statement());
    }
}

package io.quorate.node.binlog;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.quorate.node.changes.SchemaChange;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnDefault;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.value.Text;
import io.quorate.schema.value.ValueFormat;
import io.quorate.sql.metadata.DefinitionFormatter;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.transaction.InternalDatabase;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the statements that repeat a change of the catalog on MySQL. */
final class DdlQueries {
    private DdlQueries() {}

    /** Returns at most {@link CatalogTransition#countStatements} statements, and none for what clients do not see. */
    static List<Query> listQueries(SchemaChange change, boolean isVersion5) {
        Stream<Query> queries;
        if (change.steps().isEmpty()) {
            queries = CutOverQueries.listQueries(change, isVersion5).stream();
        } else {
            queries = switch (change.steps().getFirst()) {
                case CatalogChange.DropDatabase(String name) ->
                    Stream.of(createDatabaseQuery("DROP DATABASE " + quoteIdentifier(name), name));
                case CatalogChange.DropTable _ -> Stream.of(describeRemoval("DROP TABLE ", change));
                case CatalogChange.TruncateTable _ -> Stream.of(describeRemoval("TRUNCATE TABLE ", change));
                case CatalogChange.RenameTable _ -> Stream.of(describeRenames(change));
                case CatalogChange.CreateDatabase _, CatalogChange.AlterDatabase _, CatalogChange.CreateTable _ ->
                    Stream.concat(
                            change.transition().addedDatabases().stream()
                                    .map(database -> describeDatabase(database, change)),
                            change.addedTables().stream().map(table -> describeCreation(table, change)));
            };
        }
        List<TableChange> children = new ArrayList<>(change.dependents());
        if (isVersion5 && change.steps().stream().anyMatch(CatalogChange.RenameTable.class::isInstance)) {
            for (int index = 0; index < change.removedTables().size(); index++) {
                children.add(new TableChange(
                        change.removedTables().get(index), change.addedTables().get(index)));
            }
        }
        return Stream.of(describeWidenedKeys(children, true), queries, describeWidenedKeys(children, false))
                .flatMap(Function.identity())
                .filter(query -> !query.database().equals(InternalDatabase.NAME))
                .toList();
    }

    /** MySQL lacks a foreign key while it {@link ForeignKey#isWidened}. Drops the keys that become {@code widened}, or adds those that stop being so. */
    private static Stream<Query> describeWidenedKeys(List<TableChange> children, boolean widened) {
        return children.stream().flatMap(child -> {
            TableDefinition table = widened ? child.source() : child.target();
            return CatalogTransition.listWideningChanges(child).entrySet().stream()
                    .filter(key -> key.getValue().isWidened() == widened)
                    .map(key -> widened
                            ? " DROP FOREIGN KEY "
                                    + quoteIdentifier(key.getKey().name())
                            : " ADD " + key.getValue().toSql(table))
                    .map(clause -> new Query("ALTER TABLE " + formatName(table) + clause, table.database()));
        });
    }

    /** Returns {@code table} with the defaults and foreign keys that a statement for MySQL must print. */
    static TableDefinition adaptTable(TableDefinition table) {
        return table.withForeignKeys(table.foreignKeys().stream()
                        .filter(key -> !key.isWidened())
                        .toList())
                .withColumns(table.columns().stream()
                        .map(column -> column.withDefault(adaptDefault(table, column)))
                        .toList());
    }

    private static ColumnDefault adaptDefault(TableDefinition table, Column column) {
        return switch (column.defaultValue()) {
            // An import adds the secondary indexes last, and MySQL refuses AUTO_INCREMENT until the column has one.
            case ColumnDefault.AutoIncrement _
            when table.indexes().stream().noneMatch(index -> index.columnIds().getFirst() == column.id()) ->
                new ColumnDefault.None();
            // SHOW CREATE TABLE omits digits, but the existing rows get the exact value.
            case ColumnDefault.Constant(Number number)
            when number instanceof Float || number instanceof Double ->
                new ColumnDefault.Constant(Text.of(ValueFormat.format(number.doubleValue(), 0, ZoneOffset.UTC)));
            default -> column.defaultValue();
        };
    }

    static String formatName(TableDefinition table) {
        return quoteIdentifier(table.database()) + "." + quoteIdentifier(table.name());
    }

    static String formatCollation(Collation collation) {
        return "DEFAULT CHARACTER SET %s COLLATE %s"
                .formatted(collation.getCharacterSet().getSqlName(), collation.getSqlName());
    }

    private static Query createDatabaseQuery(String text, String database) {
        return new Query(text, database, false, ZoneOffset.UTC, null);
    }

    private static Query describeDatabase(DatabaseDefinition database, SchemaChange change) {
        String verb = change.transition().removedDatabases().isEmpty() ? "CREATE" : "ALTER";
        return createDatabaseQuery(
                "%s DATABASE %s %s"
                        .formatted(verb, quoteIdentifier(database.name()), formatCollation(database.collation())),
                database.name());
    }

    private static Query describeCreation(TableDefinition table, SchemaChange change) {
        long autoIncrement = change.steps().stream()
                .mapToLong(step -> step instanceof CatalogChange.CreateTable create
                                && create.table().hasName(table.database(), table.name())
                        ? create.autoIncrement()
                        : 0)
                .sum();
        return new Query(
                DefinitionFormatter.formatTable(
                        adaptTable(table), autoIncrement == 0 ? 1 : autoIncrement, ZoneOffset.UTC),
                table.database());
    }

    private static Query describeRemoval(String command, SchemaChange change) {
        return new Query(
                change.removedTables().stream().map(DdlQueries::formatName).collect(joining(", ", command, "")),
                change.removedTables().getFirst().database());
    }

    /** Keeps the steps, because an exchange of names needs its intermediate one. */
    private static Query describeRenames(SchemaChange change) {
        Map<Long, TableDefinition> tables = new HashMap<>();
        change.removedTables().forEach(table -> tables.put(table.id(), table));
        // A child that ends with its old name is a dependent.
        change.dependents().forEach(child -> tables.put(child.source().id(), child.source()));
        StringJoiner text = new StringJoiner(", ", "RENAME TABLE ", "");
        for (CatalogChange step : change.steps()) {
            CatalogChange.RenameTable rename = (CatalogChange.RenameTable) step;
            TableDefinition source = requireNonNull(tables.get(rename.tableId()));
            TableDefinition target = source.withName(rename.database(), rename.name());
            tables.put(rename.tableId(), target);
            text.add(formatName(source) + " TO " + formatName(target));
        }
        return new Query(text.toString(), change.removedTables().getFirst().database());
    }
}

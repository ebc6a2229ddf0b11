package io.quorate.store.catalog;

import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One change of the catalog. An {@code autoIncrement} of 0 leaves the table's counter unchanged. */
public sealed interface CatalogChange {
    record CreateDatabase(DatabaseDefinition database) implements CatalogChange {}

    record AlterDatabase(DatabaseDefinition database) implements CatalogChange {}

    /** Also drops the tables of the database. */
    record DropDatabase(String name) implements CatalogChange {}

    /** Apply assigns the table id and all keyspace ids. */
    record CreateTable(TableDefinition table, long autoIncrement) implements CatalogChange {}

    record DropTable(long tableId) implements CatalogChange {}

    /** Replaces the table with an empty one that has a new table id. */
    record TruncateTable(long tableId) implements CatalogChange {}

    record RenameTable(long tableId, String database, String name) implements CatalogChange {}

    default int countNewKeyspaces(Catalog catalog) {
        TableDefinition table = switch (this) {
            case CreateTable create -> create.table();
            case TruncateTable(long tableId) -> catalog.findTable(tableId);
            default -> null;
        };
        return table == null ? 0 : table.indexes().size();
    }

    /** Returns the databases that this change modifies in {@code catalog}. */
    default Stream<String> listAffectedDatabases(Catalog catalog) {
        Stream<String> sources = listAffectedTableIds(catalog).stream()
                .map(catalog::findTable)
                .filter(Objects::nonNull)
                .map(TableDefinition::database);
        Stream<String> targets = switch (this) {
            case CreateDatabase create -> Stream.of(create.database().name());
            case AlterDatabase alter -> Stream.of(alter.database().name());
            case DropDatabase drop -> Stream.of(drop.name());
            case CreateTable create -> Stream.of(create.table().database());
            case RenameTable rename -> Stream.of(rename.database());
            case DropTable _, TruncateTable _ -> Stream.empty();
        };
        return Stream.concat(sources, targets);
    }

    /** Returns the ids of the tables in {@code catalog} that this change modifies or drops. */
    default List<Long> listAffectedTableIds(Catalog catalog) {
        return switch (this) {
            case CreateDatabase _, AlterDatabase _, CreateTable _ -> List.of();
            case DropDatabase(String name) ->
                catalog.listTables(name).stream().map(TableDefinition::id).toList();
            case DropTable(long tableId) -> List.of(tableId);
            case TruncateTable(long tableId) -> List.of(tableId);
            case RenameTable rename -> List.of(rename.tableId());
        };
    }
}

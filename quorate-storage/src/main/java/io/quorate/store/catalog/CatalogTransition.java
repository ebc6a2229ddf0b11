package io.quorate.store.catalog;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one log entry on the catalog. An altered database, and a renamed or migrated table, is both removed
 * and added. A truncated table is added with a new id. Databases are ordered by name, and tables by id.
 *
 * @param cutOver null unless a migration has changed the table
 */
public record CatalogTransition(
        List<DatabaseDefinition> removedDatabases,
        List<DatabaseDefinition> addedDatabases,
        List<TableLayout> removedTables,
        List<TableLayout> addedTables,
        @Nullable CutOver cutOver,
        Dependents dependents) {

    /** The length of the name of a time zone, which otherwise follows, never starts with this byte. */
    private static final int DEPENDENTS_MARKER = 0;

    /**
     * The inputs of a migration that its two definitions do not show.
     *
     * @param zone the time zone of its conversions
     * @param autoIncrement its AUTO_INCREMENT option, or 0
     */
    public record CutOver(ZoneId zone, long autoIncrement, CutOverSplit split) {
        public CutOver(ZoneId zone, long autoIncrement) {
            this(zone, autoIncrement, CutOverSplit.NONE);
        }
    }

    /**
     * The removed and added tables in which only foreign keys have followed their parents.
     *
     * @param statementCount the number of those keys whose {@link ForeignKey#isWidened} has changed. From group version 5
     *     on, it includes the keys of the tables that a RENAME TABLE has renamed.
     */
    public record Dependents(List<Long> tableIds, int statementCount) {
        static final Dependents NONE = new Dependents(List.of(), 0);
    }

    /** Identifies one definition of a table, as the header of a write entry does. */
    public record TableLayout(long tableId, long layoutVersion) {}

    public static CatalogTransition compareCatalogs(
            Catalog previous, Catalog next, @Nullable CutOver cutOver, boolean isVersion5) {
        List<TableLayout> removedTables = subtractTables(previous, next);
        List<Long> dependentIds = new ArrayList<>();
        List<TableChange> otherChanges = new ArrayList<>();
        int statementCount = 0;
        for (TableLayout layout : removedTables) {
            TableDefinition source = requireNonNull(previous.findTable(layout.tableId()));
            TableDefinition target = next.findTable(layout.tableId());
            if (target != null) {
                TableChange change = new TableChange(source, target);
                boolean isDependent =
                        !target.equals(source) && omitParents(target).equals(omitParents(source));
                if (isDependent) {
                    dependentIds.add(layout.tableId());
                } else {
                    otherChanges.add(change);
                }
                if (isDependent || (isVersion5 && cutOver == null)) {
                    statementCount += listWideningChanges(change).size();
                }
            }
        }
        return new CatalogTransition(
                subtractDatabases(previous, next),
                subtractDatabases(next, previous),
                removedTables,
                subtractTables(next, previous),
                isVersion5 && cutOver != null && !otherChanges.isEmpty()
                        ? new CutOver(
                                cutOver.zone(),
                                cutOver.autoIncrement(),
                                CutOverSplit.planSplit(
                                        otherChanges.getFirst(),
                                        cutOver.zone(),
                                        !previous.listChildren(
                                                        otherChanges.getFirst().source())
                                                .isEmpty()))
                        : cutOver,
                new Dependents(List.copyOf(dependentIds), statementCount));
    }

    /** Maps each foreign key whose {@link ForeignKey#isWidened} changes from its source form to its target form, in the order of the names. */
    public static Map<ForeignKey, ForeignKey> listWideningChanges(TableChange change) {
        Map<ForeignKey, ForeignKey> changes = new LinkedHashMap<>();
        for (ForeignKey key : change.source().foreignKeys()) {
            change.target()
                    .findForeignKey(key.followRename(
                                    change.source().name(), change.target().name())
                            .name())
                    .filter(changed -> changed.isWidened() != key.isWidened())
                    .ifPresent(changed -> changes.put(key, changed));
        }
        return changes;
    }

    private static TableDefinition omitParents(TableDefinition table) {
        return table.editForeignKeys(
                key -> key.withParent(new ForeignKey.Parent("", "", List.of())).withWidened(false));
    }

    /** Returns how many DDL statements have this effect. Only an import creates several objects in one entry. */
    public int countStatements() {
        int dependentCount = dependents.tableIds().size();
        return dependents.statementCount()
                + (cutOver == null ? 0 : cutOver.split().countAdditionalStatements())
                + (removedTables.size() == dependentCount
                        ? Math.max(1, addedDatabases.size() + addedTables.size() - dependentCount)
                        : 1);
    }

    private static List<DatabaseDefinition> subtractDatabases(Catalog catalog, Catalog other) {
        return catalog.listDatabases().stream()
                .filter(database -> !database.equals(other.findDatabase(database.name())))
                .toList();
    }

    private static List<TableLayout> subtractTables(Catalog catalog, Catalog other) {
        return catalog.getVersionedTables().keySet().stream()
                .filter(tableId -> catalog.getLayoutVersion(tableId) != other.getLayoutVersion(tableId))
                .sorted()
                .map(tableId -> new TableLayout(tableId, catalog.getLayoutVersion(tableId)))
                .toList();
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        for (List<DatabaseDefinition> databases : List.of(removedDatabases, addedDatabases)) {
            writer.writeList(databases, database -> DefinitionCodec.writeDatabase(database, writer));
        }
        for (List<TableLayout> tables : List.of(removedTables, addedTables)) {
            writer.writeList(tables, layout -> {
                writer.writeVarLong(layout.tableId());
                writer.writeVarLong(layout.layoutVersion());
            });
        }
        if (!dependents.equals(Dependents.NONE)) {
            writer.writeByte(DEPENDENTS_MARKER);
            writer.writeList(dependents.tableIds(), writer::writeVarLong);
            writer.writeVarInt(dependents.statementCount());
        }
        if (cutOver != null) {
            writer.writeString(cutOver.zone().getId());
            writer.writeVarLong(cutOver.autoIncrement());
            if (!cutOver.split().equals(CutOverSplit.NONE)) {
                writer.writeVarInt(cutOver.split().encodeFlags());
            }
        }
        return writer.toByteArray();
    }

    public static CatalogTransition decode(byte[] record) {
        ByteReader reader = new ByteReader(record);
        List<DatabaseDefinition> removedDatabases = readDatabases(reader);
        List<DatabaseDefinition> addedDatabases = readDatabases(reader);
        List<TableLayout> removedTables = readLayouts(reader);
        List<TableLayout> addedTables = readLayouts(reader);
        Dependents dependents = Dependents.NONE;
        if (reader.hasRemaining() && record[reader.position()] == DEPENDENTS_MARKER) {
            reader.skip(1);
            dependents = new Dependents(reader.readList(reader::readVarLong), reader.readVarInt());
        }
        CutOver cutOver = reader.hasRemaining() ? readCutOver(reader) : null;
        return new CatalogTransition(removedDatabases, addedDatabases, removedTables, addedTables, cutOver, dependents);
    }

    private static CutOver readCutOver(ByteReader reader) {
        return new CutOver(
                ZoneId.of(reader.readString()),
                reader.readVarLong(),
                reader.hasRemaining() ? CutOverSplit.decodeFlags(reader.readVarInt()) : CutOverSplit.NONE);
    }

    private static List<DatabaseDefinition> readDatabases(ByteReader reader) {
        return reader.readList(() -> DefinitionCodec.readDatabase(reader));
    }

    private static List<TableLayout> readLayouts(ByteReader reader) {
        return reader.readList(() -> new TableLayout(reader.readVarLong(), reader.readVarLong()));
    }
}

package io.quorate.sql.ddl;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnChange;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogEditor;
import io.quorate.transaction.InternalDatabase;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks a schema change against the tables that foreign keys relate to the changed one. Failures are {@code SqlException}s. */
public record ForeignKeyRules(Catalog catalog, GroupVersion groupVersion, ForeignKeyMode mode) {

    /** Returns the new {@code table} with its parents' spelling of the referenced columns. */
    TableDefinition resolveCreation(TableDefinition table) {
        return table.editForeignKeys(key -> resolveNewKey(table, key));
    }

    /** Like {@link #resolveCreation}, for the target of an ALTER TABLE or a revert. Also sets {@link ForeignKey#isWidened}. */
    public TableDefinition resolveChange(TableDefinition source, TableDefinition target) {
        if (!catalog.hasForeignKeys() && target.foreignKeys().isEmpty()) {
            return target;
        }
        List<ForeignKey> addedKeys = new TableChange(source, target).listAddedForeignKeys();
        TableDefinition resolved =
                target.editForeignKeys(key -> addedKeys.contains(key) ? resolveNewKey(target, key) : key);
        for (ForeignKeyLink link : catalog.listLinksTo(source)) {
            if (!link.isSelfReference()) {
                checkKeptLink(link, link.key().followParent(source, resolved), link.child(), resolved);
            }
        }
        for (ForeignKey key : source.foreignKeys()) {
            ForeignKeyLink link = catalog.findLink(source, key);
            ForeignKey kept = resolved.findForeignKey(
                            key.followRename(source.name(), target.name()).name())
                    .orElse(null);
            if (kept != null && kept.findChildIndex(resolved) < 0) {
                throw createNeededIndexError(source.indexes().get(key.findChildIndex(source)));
            }
            if (link != null && kept != null) {
                checkKeptLink(link, kept, resolved, link.isSelfReference() ? resolved : link.parent());
            }
        }
        checkRenames(new TableChange(source, resolved));
        CatalogEditor trial = CatalogEditor.createTrial(catalog, groupVersion.widensLabelKeys());
        trial.replaceTable(resolved, 0);
        return requireNonNull(trial.buildCatalog().findTable(target.id()));
    }

    /** MySQL renames a key's column only in place, so a replica could not repeat a change that also needs its COPY algorithm. */
    private void checkRenames(TableChange change) {
        TableDefinition source = change.source();
        Stream<Integer> referencedIds = catalog.listLinksTo(source).stream()
                .flatMap(link -> link.listParentColumns().stream())
                .map(Column::id);
        boolean renamesColumn = Stream.concat(
                        referencedIds, source.foreignKeys().stream().flatMap(key -> key.columnIds().stream()))
                .anyMatch(id -> change.target()
                        .findColumnById(id)
                        .filter(column -> !column.name()
                                .equalsIgnoreCase(
                                        source.findColumnById(id).orElseThrow().name()))
                        .isPresent());
        if (renamesColumn && CopyAlgorithm.isRequired(new TableClauses(List.of()), change, ForeignKeyMode.UNCHECKED)) {
            throw new SqlException(
                    ErrorCode.ALTER_ALGORITHM_REASON,
                    "ALGORITHM=COPY is not supported. Reason: Columns participating in a foreign key are renamed. Rename them in a statement of their own.");
        }
    }

    /** Throws unless every child of {@code parent} is among {@code droppedIds}. */
    void checkDrop(TableDefinition parent, Collection<Long> droppedIds) {
        findOtherLink(parent, droppedIds).ifPresent(link -> {
            throw new SqlException(
                    ErrorCode.DROP_REFERENCED_TABLE,
                    "Cannot drop table '%s' referenced by a foreign key constraint '%s' on table '%s'."
                            .formatted(
                                    parent.name(),
                                    link.key().name(),
                                    link.child().name()));
        });
    }

    void checkTruncation(TableDefinition parent) {
        findOtherLink(parent, List.of(parent.id())).ifPresent(link -> {
            throw new SqlException(
                    ErrorCode.TRUNCATE_REFERENCED_TABLE,
                    "Cannot truncate a table referenced in a foreign key constraint (%s.%s, CONSTRAINT %s)"
                            .formatted(
                                    quoteIdentifier(link.child().database()),
                                    quoteIdentifier(link.child().name()),
                                    quoteIdentifier(link.key().name())));
        });
    }

    private Optional<ForeignKeyLink> findOtherLink(TableDefinition parent, Collection<Long> childIds) {
        return mode == ForeignKeyMode.UNCHECKED
                ? Optional.empty()
                : catalog.listLinksTo(parent).stream()
                        .filter(link -> !childIds.contains(link.child().id()))
                        .findFirst();
    }

    /** Throws error 1235 if {@code table} has a foreign key, and the group cannot store one. */
    void checkGroupVersion(TableDefinition table) {
        if (!table.foreignKeys().isEmpty()) {
            groupVersion.requireAtLeast(GroupVersion.V4, "a foreign key");
        }
    }

    private ForeignKey resolveNewKey(TableDefinition child, ForeignKey key) {
        checkGroupVersion(child);
        InternalDatabase.checkUserDatabase(child.database());
        InternalDatabase.checkUserDatabase(key.parent().database());
        ForeignKeyLink link = catalog.findLink(child, key);
        if (link == null) {
            if (mode != ForeignKeyMode.UNCHECKED) {
                throw key.createMissingParentError();
            }
            return key;
        }
        if (mode == ForeignKeyMode.CHECKED) {
            link.checkNotWidened();
        }
        return key.withParent(new ForeignKey.Parent(
                key.parent().database(),
                key.parent().table(),
                link.listParentColumns().stream().map(Column::name).toList()));
    }

    /** {@code key}, {@code child} and {@code parent} are the parts of {@code link} after the change. */
    private void checkKeptLink(ForeignKeyLink link, ForeignKey key, TableDefinition child, TableDefinition parent) {
        link.checkReferencedColumnsKept(parent);
        IndexDefinition parentIndex = link.parent().indexes().get(link.parentIndex());
        if (ForeignKeyLink.findParentIndex(parent, parentIndex.columnIds(), -1) < 0) {
            throw createNeededIndexError(parentIndex);
        }
        ForeignKeyLink changed = ForeignKeyLink.resolveKey(child, key, parent);
        if (mode == ForeignKeyMode.CHECKED && !link.isWidened()) {
            changed.checkNotWidened();
        }
        findRefusedColumn(link, link.listParentColumns(), changed.listParentColumns())
                .ifPresent(column -> {
                    throw link.createReferencedChangeError(column);
                });
        if (mode != ForeignKeyMode.UNCHECKED) {
            link.checkReferencedValuesKept(parent);
        }
        findRefusedColumn(link, link.listChildColumns(), changed.listChildColumns())
                .ifPresent(column -> {
                    throw new SqlException(
                            ErrorCode.CHANGE_REFERENCING_COLUMN,
                            "Cannot change column '%s': used in a foreign key constraint '%s'"
                                    .formatted(column.name(), key.name()));
                });
    }

    private Optional<Column> findRefusedColumn(ForeignKeyLink link, List<Column> sources, List<Column> targets) {
        return IntStream.range(0, sources.size())
                .filter(part -> isRefused(link, new ColumnChange(sources.get(part), targets.get(part))))
                .mapToObj(sources::get)
                .findFirst();
    }

    /** A column that keeps its keys keeps every reference. MySQL also refuses each change that needs its COPY algorithm, but has no widened key. */
    private boolean isRefused(ForeignKeyLink link, ColumnChange change) {
        return switch (mode) {
            case UNCHECKED -> false;
            case OPERATOR -> change.mayChangeKeys();
            case CHECKED ->
                change.mayChangeKeys()
                        || !(link.isWidened()
                                || CopyAlgorithm.keepsStorage(
                                        change.source().type(), change.target().type()));
        };
    }

    static SqlException createNeededIndexError(IndexDefinition index) {
        return new SqlException(
                ErrorCode.FOREIGN_KEY_NEEDS_INDEX,
                "Cannot drop index '" + index.name() + "': needed in a foreign key constraint");
    }
}

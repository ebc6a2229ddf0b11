package io.quorate.node.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.migration.shadow.Conflict;
import io.quorate.node.changes.RowChanges;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.codec.RowDescriptions;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.TableLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Looks up the values of one new foreign key in the target layout of a migration and in its parent. Not thread-safe. */
final class ForeignKeyProbe {
    private final ForeignKeyLink link;
    private final TableLayout child;
    private final KeyCodec childKeys;
    private final KeyCodec parentKeys;
    private final int partCount;

    // The parent's layout in the last change that was read from the log, which can be older or newer than that of the
    // link.
    private TableDefinition parentLayout;
    private RowCodec parentRows;
    private KeyCodec parentRowKeys;

    ForeignKeyProbe(Catalog catalog, ForeignKeyLink link) {
        this.link = link;
        child = new TableLayout(catalog, link.child());
        childKeys = child.getKeyCodec(link.childIndex());
        parentKeys = new KeyCodec(link.parent(), link.parent().indexes().get(link.parentIndex()));
        partCount = link.key().columnIds().size();
        parentLayout = link.parent();
        parentRows = new RowCodec(parentLayout);
        parentRowKeys = parentKeys;
    }

    String getName() {
        return link.key().name();
    }

    /** Identifies the parent's keys: the id changes if the parent is truncated, replaced or gets another such index. */
    long getParentKeyspaceId() {
        return link.parent().indexes().get(link.parentIndex()).keyspaceId();
    }

    Cursor openChildEntries(ReadView view, byte[] start) {
        return view.openUncachedCursor(getChildKeyspaceId(), start, null);
    }

    private long getChildKeyspaceId() {
        return child.getIndex(link.childIndex()).keyspaceId();
    }

    /** Returns the parent's key that an entry of the child's index references, or null if one of its columns is NULL. */
    byte @Nullable [] toParentKey(byte[] childEntry) {
        return childKeys.convertPrefix(childEntry, partCount, parentKeys);
    }

    /** Returns the parent's key that a child row references after a change, unless its index entry stays. The values are in the target layout. */
    byte @Nullable [] findReferencedKey(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        byte[] entry = findChangedEntry(childKeys, after, before);
        return entry == null ? null : toParentKey(entry);
    }

    boolean isSelfReference() {
        return link.isSelfReference();
    }

    /** Like {@link #findRemovedKey}, for the values of a self-reference in the target layout. */
    byte @Nullable [] findRemovedOwnKey(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        return findRemovedKey(parentKeys, before, after);
    }

    /** Returns the parent's key that a change of another table may have removed, or null. */
    byte @Nullable [] findRemovedKey(RowChanges.Row row) {
        TableDefinition table = row.table().definition();
        if (table.id() != link.parent().id() || row.before() == null) {
            return null;
        }
        if (!table.equals(parentLayout)) {
            parentLayout = table;
            parentRows = new RowCodec(table);
            parentRowKeys = table.indexes().stream()
                    .filter(index -> index.keyspaceId() == getParentKeyspaceId())
                    .findFirst()
                    .map(index -> new KeyCodec(table, index))
                    .orElseThrow();
        }
        return findRemovedKey(
                parentRowKeys,
                parentRows.decodeRow(row.before()),
                row.after() == null ? null : parentRows.decodeRow(row.after()));
    }

    private byte @Nullable [] findRemovedKey(
            KeyCodec codec, @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        byte[] entry = findChangedEntry(codec, before, after);
        return entry == null ? null : codec.convertPrefix(entry, partCount, parentKeys);
    }

    /** Returns the entry of {@code values}, or null if there is no row or {@code otherValues} have the same entry. */
    private static byte @Nullable [] findChangedEntry(
            KeyCodec codec, @Nullable Object @Nullable [] values, @Nullable Object @Nullable [] otherValues) {
        byte[] entry = values == null ? null : codec.encodeKey(values);
        return otherValues != null && Arrays.equals(entry, codec.encodeKey(otherValues)) ? null : entry;
    }

    /** Returns the first child row in {@code view} that references {@code parentKey} although no parent row has it, or null. */
    @Nullable
    Conflict findOrphan(ReadView view, byte[] parentKey) {
        boolean hasParent = link.parentIndex() == TableLayout.PRIMARY
                ? view.getStored(getParentKeyspaceId(), parentKey) != null
                : findEntry(view, getParentKeyspaceId(), parentKey) != null;
        byte[] entry = hasParent
                ? null
                : findEntry(
                        view,
                        getChildKeyspaceId(),
                        requireNonNull(parentKeys.convertPrefix(parentKey, partCount, childKeys)));
        if (entry == null) {
            return null;
        }
        SqlException error = link.key().createOrphanError(link.child());
        return new Conflict(
                error.getCode(),
                RowDescriptions.describeRow(link.child(), child.readIndexedRow(view, link.childIndex(), entry)),
                String.valueOf(error.getMessage()));
    }

    private static byte @Nullable [] findEntry(ReadView view, long keyspaceId, byte[] prefix) {
        try (Cursor cursor = view.openCursor(keyspaceId, prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            return cursor.next() ? cursor.getKey() : null;
        }
    }
}

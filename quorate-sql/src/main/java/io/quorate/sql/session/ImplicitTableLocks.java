package io.quorate.sql.session;

import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.TableDefinition;
import io.quorate.store.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the tables that LOCK TABLES locks because of foreign keys, as in MySQL: for reading if a write checks them, and for writing if it cascades to them. */
final class ImplicitTableLocks {
    private record Change(long tableId, boolean isDeletion) {}

    private final Catalog catalog;
    private final Map<Long, Boolean> isExclusiveByTableId = new TreeMap<>();
    private final Set<Change> seenChanges = new HashSet<>();
    private final Deque<Change> pendingChanges = new ArrayDeque<>();

    private ImplicitTableLocks(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns, for the id of each table that the writes under {@code locks} can reach, whether they can change it. */
    static Map<Long, Boolean> findTables(List<TableLock> locks, Catalog catalog) {
        ImplicitTableLocks search = new ImplicitTableLocks(catalog);
        for (TableLock lock : locks) {
            if (lock.isExclusive() && catalog.hasForeignKeys()) {
                search.addChange(new Change(lock.findTableId(catalog), true));
                search.addChange(new Change(lock.findTableId(catalog), false));
            }
        }
        while (!search.pendingChanges.isEmpty()) {
            search.visitChange(search.pendingChanges.removeFirst());
        }
        return search.isExclusiveByTableId;
    }

    private void addChange(Change change) {
        if (seenChanges.add(change)) {
            pendingChanges.add(change);
        }
    }

    private void visitChange(Change change) {
        TableDefinition table = catalog.findTable(change.tableId());
        if (table == null) {
            return;
        }
        for (ForeignKey key : table.foreignKeys()) {
            ForeignKeyLink link = change.isDeletion() ? null : catalog.findLink(table, key);
            if (link != null) {
                isExclusiveByTableId.putIfAbsent(link.parent().id(), false);
            }
        }
        for (ForeignKeyLink link : catalog.listLinksTo(table)) {
            ForeignKey.Action action =
                    change.isDeletion() ? link.key().onDelete() : link.key().onUpdate();
            isExclusiveByTableId.merge(link.child().id(), action.changesChildRows(), Boolean::logicalOr);
            if (action.changesChildRows()) {
                addChange(new Change(link.child().id(), change.isDeletion() && action == ForeignKey.Action.CASCADE));
            }
        }
    }
}

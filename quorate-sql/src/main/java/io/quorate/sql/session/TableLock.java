package io.quorate.sql.session;

import io.quorate.language.syntax.TableSource;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.store.catalog.Catalog;
import io.quorate.transaction.InternalDatabase;
import org.jspecify.annotations.Nullable;

/** One table of LOCK TABLES; {@code exclusive} stands for WRITE. */
final class TableLock {
    private final @Nullable String alias;
    private final boolean exclusive;

    /** The table as it was before the holder's last DDL statement. */
    private volatile TableDefinition table;

    private TableLock(TableDefinition table, String alias, boolean exclusive) {
        this.table = table;
        this.alias = alias.equals(table.name()) ? null : alias;
        this.exclusive = exclusive;
    }

    static TableLock of(TableSource.Named source, boolean exclusive, PlanningContext planning) {
        TableDefinition table = planning.resolveUserTable(source).getDefinition();
        InternalDatabase.checkUserDatabase(table.database());
        return new TableLock(table, source.alias(), exclusive);
    }

    /** As in MySQL, a statement must use the alias under which the table was locked, or its present name without one. */
    boolean coversTable(Catalog catalog, String database, TableSource.Named source) {
        TableDefinition used = catalog.findTable(database, source.name());
        return used != null
                && used.id() == findTableId(catalog)
                && source.alias().equals(alias == null ? used.name() : alias);
    }

    /** Returns whether the name that was resolved for this lock still belongs to its table. */
    boolean hasSameTable(Catalog catalog) {
        TableDefinition named = catalog.findTable(table.database(), table.name());
        return named != null && named.id() == table.id();
    }

    String getDatabase() {
        return table.database();
    }

    boolean isExclusive() {
        return exclusive;
    }

    /** Returns whether this is the lock of {@code current}, which its holder is about to change. */
    boolean followTable(Catalog catalog, TableDefinition current) {
        boolean isLocked = findTableId(catalog) == current.id();
        if (isLocked) {
            table = current;
        }
        return isLocked;
    }

    /** The lock follows a table that is renamed, and one that TRUNCATE replaces under its name. */
    long findTableId(Catalog catalog) {
        TableDefinition replacement =
                catalog.findTable(table.id()) == null ? catalog.findTable(table.database(), table.name()) : null;
        return replacement == null ? table.id() : replacement.id();
    }
}

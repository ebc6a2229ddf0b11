package io.quorate.sql.session;

import io.quorate.schema.TableDefinition;
import io.quorate.sql.InternalDatabase;
import io.quorate.sql.plan.PlanningContext;
import io.quorate.sql.syntax.TableSource;

/** One table of LOCK TABLES; {@code exclusive} stands for WRITE. */
record TableLock(TableDefinition table, String alias, boolean exclusive) {
    static TableLock of(TableSource.Named source, boolean exclusive, PlanningContext planning) {
        TableDefinition table = planning.resolveUserTable(source).getDefinition();
        if (exclusive) {
            InternalDatabase.checkUserDatabase(table.database());
        }
        return new TableLock(table, source.alias(), exclusive);
    }

    /** As in MySQL, a statement must refer to the table by the alias under which it was locked. */
    boolean coversTable(String database, TableSource.Named source) {
        return table.database().equals(database) && table.name().equals(source.name()) && alias.equals(source.alias());
    }
}

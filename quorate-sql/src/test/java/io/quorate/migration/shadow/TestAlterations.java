package io.quorate.migration.shadow;

import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.DdlParser;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicLong;

/** Plans ALTER TABLE clauses for a {@link BuildScenario}. */
final class TestAlterations {
    private static final long FIRST_TARGET_KEYSPACE_ID = 100;

    private TestAlterations() {}

    /** Leaves the keyspace ids of the indexes to build unassigned. */
    static TableDefinition alterTable(TableDefinition table, String clauses) {
        return DdlParser.parseAlterTable("ALTER TABLE t " + clauses, TestNode.DATABASE)
                .planChange(table, Instant.EPOCH, ZoneOffset.UTC)
                .target();
    }

    /** If {@code source} has a row number column, {@code clauses} must lead to the column that it is for. */
    static TableDefinition planTarget(TableDefinition source, String clauses) {
        TableDefinition target = alterTable(RowNumberColumn.removeFrom(source), clauses);
        if (RowNumberColumn.isForRowIds(source)) {
            target = RowNumberColumn.linkRowIdColumn(source, target);
        } else if (RowNumberColumn.findIn(source).isPresent()) {
            target = RowNumberColumn.linkAutoIncrementColumn(source, target);
        }
        return target.assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement);
    }

    /** Like {@link #planTarget}, and the values of the new AUTO_INCREMENT column replace the former keys. */
    static TableDefinition planNumberedRowIds(TableDefinition source, String clauses) {
        return RowNumberColumn.numberRowIds(source, planTarget(source, clauses))
                .assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement);
    }

    static TableDefinition planInverse(TableDefinition original, TableDefinition current) {
        return new TableChange(original, current)
                .planInverse()
                .assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement);
    }
}

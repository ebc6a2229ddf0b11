package io.quorate.migration.shadow;

import io.quorate.schema.RowNumberColumn;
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

    /** If {@code source} has a row number column, {@code clauses} must add an AUTO_INCREMENT column. */
    static TableDefinition planTarget(TableDefinition source, String clauses) {
        TableDefinition target = alterTable(RowNumberColumn.removeFrom(source), clauses);
        return (RowNumberColumn.findIn(source).isPresent()
                        ? RowNumberColumn.linkAutoIncrementColumn(source, target)
                        : target)
                .assignKeyspaceIds(new AtomicLong(FIRST_TARGET_KEYSPACE_ID)::getAndIncrement);
    }
}

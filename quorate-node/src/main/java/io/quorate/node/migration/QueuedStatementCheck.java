package io.quorate.node.migration;

import io.quorate.base.SqlException;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/** Refuses a statement that is invalid whichever of the migrations before it complete. */
record QueuedStatementCheck(GroupVersion groupVersion) {
    /** Each earlier migration can double the number of layouts. */
    private static final int MAX_LAYOUT_COUNT = 256;

    /**
     * Throws the {@code SqlException} that {@code spec} gets if all of {@code queue} complete, unless some outcome makes it
     * valid or is unknown. {@code current} must have been read after {@code queue}.
     */
    void checkStatement(MigrationSpec spec, TableDefinition current, List<Migration> queue) {
        SequencedSet<TableDefinition> layouts = new LinkedHashSet<>(List.of(RowNumberColumn.removeFrom(current)));
        for (Migration earlier : queue) {
            Optional<TableDefinition> target = earlier.findPlan().map(MigrationPlan::target);
            if (layouts.size() > MAX_LAYOUT_COUNT
                    || (target.isEmpty() && earlier.spec().revertedId() != null)) {
                return;
            }
            for (TableDefinition layout : List.copyOf(layouts)) {
                target.or(() -> findTarget(earlier.spec(), layout)).ifPresent(layouts::addLast);
            }
        }

        if (spec.revertedId() == null
                && layouts.stream().allMatch(layout -> findTarget(spec, layout).isEmpty())) {
            planTarget(spec, layouts.getLast());
        }
    }

    private Optional<TableDefinition> findTarget(MigrationSpec spec, TableDefinition source) {
        try {
            return Optional.of(planTarget(spec, source));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** ALGORITHM=INSTANT refuses a layout with an unassigned keyspace, so the new indexes get placeholders. */
    private TableDefinition planTarget(MigrationSpec spec, TableDefinition source) {
        return DdlParser.parseAlterTable(spec.statement(), spec.defaultDatabase())
                .planChange(source, Instant.now(), spec.zone(), groupVersion)
                .target()
                .assignKeyspaceIds(new AtomicLong(Long.MAX_VALUE)::decrementAndGet);
    }
}

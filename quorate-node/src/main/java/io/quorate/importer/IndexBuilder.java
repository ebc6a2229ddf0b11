package io.quorate.importer;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.metadata.DefinitionFormatter;
import io.quorate.store.catalog.Catalog;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the secondary indexes of the copied tables with one migration each, which also checks their uniqueness, and then their foreign keys. */
final class IndexBuilder {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ImportHost host;
    private final long epoch;
    private final RunContext context;
    private volatile @Nullable GroupMigration currentMigration;

    IndexBuilder(ImportHost host, long epoch, RunContext context) {
        this.host = host;
        this.epoch = epoch;
        this.context = context;
    }

    /** Returns the fraction of the rows that have their indexes. Thread-safe. */
    double computeFraction() {
        Catalog catalog = host.store().getCatalog();
        GroupMigration migration = currentMigration;
        double totalRows = 0;
        double finishedRows = 0;
        for (int index = 0; index < context.tables().size(); index++) {
            SourceTable table = context.tables().get(index);
            double rowCount = context.schema().tables().get(index).rowCount() + 1.0;
            totalRows += rowCount;
            if (!lacksIndexes(table, catalog)) {
                finishedRows += rowCount;
            } else if (migration != null && table.getName().equals(migration.table())) {
                finishedRows += rowCount * migration.getMinProgress();
            }
        }
        return finishedRows / Math.max(1, totalRows);
    }

    /** Thread-safe. */
    Optional<String> findWaitReason() {
        return Optional.ofNullable(currentMigration)
                .filter(migration -> migration.state() != GroupMigration.State.READY && migration.waitReason() != null)
                .map(migration -> "migration " + migration.id() + ": " + migration.waitReason());
    }

    private static boolean lacksIndexes(SourceTable table, Catalog catalog) {
        return table.getTarget(catalog).indexes().size()
                < table.getDefinition().indexes().size();
    }

    void addIndexes() {
        String database = context.schema().database();
        host.migrations().listUnfinishedIds(database).forEach(this::finishMigration);
        for (SourceTable table : context.tables()) {
            TableDefinition definition = table.getDefinition();
            if (lacksIndexes(table, host.store().getCatalog())) {
                addDefinitions(
                        table,
                        definition.secondaryIndexes().stream()
                                .map(index -> DefinitionFormatter.formatIndex(definition, index)));
            }
        }
        for (SourceTable table : context.tables()) {
            TableDefinition definition = table.getDefinition();
            if (table.getTarget(host.store().getCatalog()).foreignKeys().size()
                    < definition.foreignKeys().size()) {
                addDefinitions(table, definition.foreignKeys().stream().map(key -> key.toSql(definition)));
            }
        }
    }

    private void addDefinitions(SourceTable table, Stream<String> definitions) {
        String id = ImportHost.MIGRATION_ID_PREFIX
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        String statement =
                definitions.collect(joining(", ADD ", "ALTER TABLE " + quoteIdentifier(table.getName()) + " ADD ", ""));
        context.scope().checkRunning();
        host.migrations().submitMigration(epoch, id, context.schema().database(), statement);
        finishMigration(id);
    }

    private void finishMigration(String id) {
        if (waitForMigration(id, state -> state == GroupMigration.State.READY)) {
            // The primary decides a cut-over on its applied rows, so no row may be in flight.
            context.writer().runAtomically(() -> {
                context.writer().waitUntilApplied();
                host.migrations().controlMigration(epoch, id, MigrationApi.Action.COMPLETE);
                waitForMigration(id, _ -> false);
            });
        }
    }

    /** Returns true once the migration is in an {@code expected} state, and false once it has completed. */
    private boolean waitForMigration(String id, Predicate<GroupMigration.State> expected) {
        while (true) {
            GroupMigration migration = host.migrations().showMigration(id);
            currentMigration = migration;
            if (migration.state() == GroupMigration.State.ROLLED_BACK) {
                throw new ImportException(
                        "cannot add the indexes of table %s: %s".formatted(migration.table(), migration.error()));
            }
            if (migration.state().isFinished() || expected.test(migration.state())) {
                return !migration.state().isFinished();
            }
            context.scope().sleepFor(POLL_INTERVAL);
        }
    }
}

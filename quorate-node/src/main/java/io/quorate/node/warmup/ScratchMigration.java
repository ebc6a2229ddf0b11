package io.quorate.node.warmup;

import io.quorate.migration.BuildReport;
import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.Store;
import io.quorate.store.payload.StoreException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;

/** Rewrites a table of a scratch store again and again. Only the store's apply thread may use it. */
final class ScratchMigration implements AutoCloseable {
    private final Store store;
    private final ScratchLog log;
    private final LocalBuilds builds;
    private final StoredMigrations migrations;

    ScratchMigration(Store store, ScratchLog log, Path directory) {
        this.store = store;
        this.log = log;
        builds = new LocalBuilds(store, log, new Pacer(1), directory, () -> {});
        migrations = StoredMigrations.register(store, builds, _ -> {});
    }

    void startMigration(String database, String statement) {
        AlterTable alter = DdlParser.parseAlterTable(statement, database);
        TableDefinition source =
                store.getCatalog().getTable(database, alter.table().name());
        MigrationSpec spec = new MigrationSpec(
                "warm-up-" + store.getAppliedIndex(),
                source.id(),
                database,
                source.name(),
                statement,
                database,
                ZoneOffset.UTC,
                null,
                false);
        TableDefinition target =
                alter.planChange(source, Instant.now(), spec.zone()).target();
        MigrationPlan plan = new MigrationPlan(store.getCatalog().getLayoutVersion(source.id()), source, target, 0);
        log.applyPayload(new MigrationEntry.Submit(spec, Controls.DEFAULT, Instant.now(), plan).encode());
    }

    boolean isBuilding() {
        return builds.listReports().stream()
                .anyMatch(report -> report.progress().phase().compareTo(ShadowProgress.Phase.VERIFY) <= 0);
    }

    /** Requires that the build has ended and that no write is in flight. */
    void cutOver() {
        Migration migration = migrations.getMigrations().listUnfinished().getFirst();
        BuildReport report = builds.listReports().getFirst();
        if (!report.isReady()) {
            throw new StoreException("the scratch migration did not become ready: " + report.progress());
        }
        log.applyPayload(
                new MigrationEntry.CutOver(migration.getId(), report.buildId(), Instant.now(), List.of()).encode());
    }

    @Override
    public void close() {
        builds.close();
    }
}

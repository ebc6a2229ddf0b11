package io.quorate.node.migration;

import io.quorate.base.Futures;
import io.quorate.base.SqlException;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.importer.ImportHost;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Migrations;
import io.quorate.schema.ForeignKeyMode;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs the migrations that add the indexes of imported tables. */
record ImportMigrations(
        Supplier<Migrations> migrations,
        MigrationPlanner planner,
        MigrationSubmitter submitter,
        MigrationEndpoints endpoints)
        implements ImportHost.MigrationAccess {

    @Override
    public void submitMigration(long epoch, String id, String database, String statement) {
        // The source's rows are imported as they are, orphans included.
        MigrationSpec spec = planner.selectForeignKeyMode(
                planner.createSpec(id, database, statement, false), ForeignKeyMode.UNCHECKED);
        Futures.joinFuture(submitter.submitMigration(epoch, spec, new Controls(false, 0, true)));
    }

    @Override
    public void controlMigration(long epoch, String id, MigrationApi.Action action) {
        try {
            endpoints.controlMigration(epoch, new MigrationApi.ControlRequest(id, action, 0));
        } catch (CompletionException e) {
            throw e.getCause() instanceof SqlException cause ? cause : e;
        }
    }

    @Override
    public GroupMigration showMigration(String id) {
        return endpoints.showMigration(id);
    }

    @Override
    public List<String> listUnfinishedIds(String database) {
        return migrations.get().listUnfinished().stream()
                .filter(migration -> migration.spec().database().equals(database))
                .map(Migration::getId)
                .toList();
    }
}

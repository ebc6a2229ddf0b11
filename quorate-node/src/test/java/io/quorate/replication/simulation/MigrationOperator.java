package io.quorate.replication.simulation;

import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.schema.TableDefinition;
import io.quorate.store.StoreFixture;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;

/** Starts and controls migrations at random, and adds and fixes rows that do not fit. */
final class MigrationOperator {
    private static final int MAX_MIGRATION_COUNT = 3;

    /** The other migrations are rewrites. */
    private static final String VALIDATION_ID = "m2";

    private static final String OVERTAKING_ID = "overtaking";
    private static final TableDefinition SOURCE = StoreFixture.ITEMS.assignKeyspaceIds(() -> 0);

    private final SimulatedGroup group;
    private final Scheduler scheduler;

    MigrationOperator(SimulatedGroup group) {
        this.group = group;
        scheduler = group.scheduler;
    }

    static MigrationPlan createPlan(String id, TableLayout layout) {
        return id.equals(VALIDATION_ID)
                ? new MigrationPlan(layout.version(), SOURCE, SOURCE, 0).withRule(MigrationPlan.Rule.VALIDATE_ROWS)
                : new MigrationPlan(layout.version(), SOURCE, StoreFixture.ITEMS, 0);
    }

    static void submitMigration(NodeProcess primary, String id, boolean waitsOnConflict, Controls controls) {
        MigrationPlan plan = createPlan(id, primary.store.getTables().layout());
        primary.clients.submitWrite(
                new MigrationEntry.Submit(createSpec(id, waitsOnConflict), controls, Instant.EPOCH, plan).encode());
    }

    /** The entry is outdated, and so is only queued, if the build has ended or another migration is waiting. */
    private static void overtakeMigration(NodeProcess primary, TableLayout layout) {
        MigrationEntry.Submit submission = new MigrationEntry.Submit(
                createSpec(OVERTAKING_ID, false),
                Controls.DEFAULT,
                Instant.EPOCH,
                new MigrationPlan(layout.version(), SOURCE, SOURCE, 0));
        if (layout.findQueueHead() != null && layout.findQueueHead().stage() instanceof Stage.Running running) {
            primary.clients.submitWrite(new MigrationEntry.Overtake(
                            submission, running.buildId(), running.plan().target())
                    .encode());
        }
    }

    private static MigrationSpec createSpec(String id, boolean waitsOnConflict) {
        return new MigrationSpec(
                id,
                SOURCE.id(),
                SOURCE.database(),
                SOURCE.name(),
                "ALTER TABLE items FORCE",
                SOURCE.database(),
                ZoneOffset.UTC,
                null,
                waitsOnConflict);
    }

    void sendRandomRequest(NodeProcess primary) {
        TableLayout layout = primary.store.getTables().layout();
        if (layout.migrations().isEmpty() || scheduler.drawChance(layout.findQueueHead() == null ? 0.6 : 0.1)) {
            String id = "m" + scheduler.random.nextInt(MAX_MIGRATION_COUNT);
            submitMigration(primary, id, scheduler.drawChance(0.5), new Controls(false, 0, scheduler.drawChance(0.2)));
            return;
        }
        Migration migration = scheduler.drawElement(layout.migrations());
        switch (scheduler.random.nextInt(8)) {
            case 0 -> primary.migrationDriver.rollBack(migration, "cancelled");
            case 1 ->
                primary.clients.submitWrite(
                        new MigrationEntry.Retry(migration.getId(), migration.attempt(), Instant.EPOCH).encode());
            case 2, 3 -> sendControl(primary, migration, scheduler.drawElement(List.of(Controls.Action.values())));
            case 5 -> overtakeMigration(primary, layout);
            case 4 -> group.submitWrite(primary.machine, WriteKind.ADD_CONFLICT);
            default -> group.submitWrite(primary.machine, WriteKind.FIX_CONFLICT);
        }
    }

    /** Removes every reason for which a migration waits for the operator. */
    void releaseMigration(NodeProcess primary) {
        Migration migration = primary.store.getTables().layout().findQueueHead();
        if (migration != null) {
            group.submitWrite(primary.machine, WriteKind.FIX_CONFLICT);
            if (!migration.controls().allowsCutOver()) {
                sendControl(
                        primary,
                        migration,
                        migration.controls().paused() ? Controls.Action.RESUME : Controls.Action.COMPLETE);
            }
        }
    }

    private static void sendControl(NodeProcess primary, Migration migration, Controls.Action action) {
        primary.clients.submitWrite(new MigrationEntry.Control(migration.getId(), action, 0).encode());
    }
}

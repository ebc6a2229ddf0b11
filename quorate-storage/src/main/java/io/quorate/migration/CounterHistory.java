package io.quorate.migration;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.Applier;
import io.quorate.store.Batch;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import java.util.Optional;

/** Stores the {@link UsedIds} of each table whose AUTO_INCREMENT counter a cut-over has set. */
public final class CounterHistory {
    private static final String KEY_PREFIX = "used-ids/";

    /** Before group version 4, each migration has a record of the counter that it replaced. */
    private static final String VERSION_3_KEY_PREFIX = "former-counter/";

    private CounterHistory() {}

    /** Returns {@code plan} with the counter that it needs. See {@link UsedIds#planCounter}. */
    public static MigrationPlan planCounter(Store store, Migrations migrations, MigrationPlan plan, boolean isRevert) {
        long tableId = plan.source().id();
        return readUsedIds(store, migrations, tableId).planCounter(plan, isRevert, store.getNextAutoIncrement(tableId));
    }

    /** Records the cut-over of {@code plan}, which belongs to the migration {@code spec}. */
    static void recordCutOver(
            Store store, Migrations migrations, MigrationSpec spec, MigrationPlan plan, long formerCounter) {
        long tableId = plan.source().id();
        Applier applier = store.getApplier();
        Batch batch = applier.getBatch();
        if (!applier.getGroupVersion().isAtLeast(GroupVersion.V4)) {
            if (UsedIds.replacesCounter(plan)) {
                ByteWriter record = new ByteWriter();
                record.writeVarLong(formerCounter);
                batch.putMetadata(VERSION_3_KEY_PREFIX + spec.id(), record.toByteArray());
            }
        } else if (UsedIds.replacesCounter(plan) || plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT)) {
            UsedIds usedIds = readUsedIds(store, migrations, tableId)
                    .applyCutOver(plan, spec.revertedId() != null, formerCounter);
            batch.putMetadata(KEY_PREFIX + tableId, usedIds.encode());
            store.listMetadata(KEY_PREFIX).keySet().stream()
                    .filter(key -> applier.getCatalog().findTable(Long.parseLong(key)) == null)
                    .forEach(droppedTableKey -> batch.deleteMetadata(KEY_PREFIX + droppedTableKey));
        }
    }

    static void deleteFormerCounter(String migrationId, Batch batch) {
        batch.deleteMetadata(VERSION_3_KEY_PREFIX + migrationId);
    }

    private static UsedIds readUsedIds(Store store, Migrations migrations, long tableId) {
        byte[] record = store.readMetadata(KEY_PREFIX + tableId);
        return record == null ? replayVersion3Records(store, migrations, tableId) : UsedIds.decode(record);
    }

    /** The migrations of a table complete in the order of {@link Migrations#listAll}. */
    private static UsedIds replayVersion3Records(Store store, Migrations migrations, long tableId) {
        UsedIds usedIds = UsedIds.INITIAL;
        for (Migration migration : migrations.listAll()) {
            if (migration.spec().tableId() == tableId
                    && migration.stage() instanceof Stage.Completed completed
                    && completed.build().replacesCounter()) {
                Optional<MigrationPlan> plan =
                        migrations.findById(migration.getId()).flatMap(Migration::findPlan);
                byte[] record = store.readMetadata(VERSION_3_KEY_PREFIX + migration.getId());
                // Without a record, which began with version 3, any id below the counter may have been used.
                usedIds = record == null || plan.isEmpty()
                        ? UsedIds.INITIAL
                        : usedIds.applyCutOver(
                                plan.get(),
                                migration.spec().revertedId() != null,
                                new ByteReader(record).readVarLong());
            }
        }
        return usedIds;
    }
}

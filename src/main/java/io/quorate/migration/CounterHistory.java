package io.quorate.migration;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import java.math.BigDecimal;
import java.util.Optional;

/** Records the AUTO_INCREMENT counters that cut-overs replace, so that a revert can restore one. Counters are unsigned. */
public final class CounterHistory {
    private static final String KEY_PREFIX = "former-counter/";

    private CounterHistory() {}

    /** Returns whether the cut-over of {@code plan} sets the counter, or changes which column uses it. */
    static boolean replacesCounter(MigrationPlan plan) {
        return plan.autoIncrement() != 0
                || !findColumn(plan.source())
                        .map(Column::id)
                        .equals(findColumn(plan.target()).map(Column::id));
    }

    static void saveFormerCounter(String migrationId, long counter, Batch batch) {
        ByteWriter record = new ByteWriter();
        record.writeVarLong(counter);
        batch.putMetadata(KEY_PREFIX + migrationId, record.toByteArray());
    }

    static void deleteFormerCounter(String migrationId, Batch batch) {
        batch.deleteMetadata(KEY_PREFIX + migrationId);
    }

    /** Returns 0 if the migration kept the counter, or cut over before group version 3. */
    private static long readFormerCounter(Store store, String migrationId) {
        byte[] record = store.readMetadata(KEY_PREFIX + migrationId);
        return record == null ? 0 : new ByteReader(record).readVarLong();
    }

    /** Returns {@code inverse}, the plan that reverts the migration {@code revertedId}, with the counter that it needs. */
    public static MigrationPlan planCounter(
            Store store, Migrations migrations, String revertedId, MigrationPlan inverse) {
        long loweredCounter = findRestorableCounter(store, migrations, revertedId, inverse.target());
        if (loweredCounter != 0) {
            return withCounter(inverse, loweredCounter).withRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
        }
        // The revert of a revert raises the counter above the ids that were generated before the first one lowered it.
        boolean revertsCounterChange = migrations
                .findById(revertedId)
                .filter(CounterHistory::isLoweringRevert)
                .isPresent();
        return revertsCounterChange
                ? withCounter(inverse, readFormerCounter(store, revertedId))
                : raiseLoweredCounter(store, migrations, inverse);
    }

    /**
     * Returns {@code plan}, which sets no counter, with the one that a revert lowered, if that revert is the table's
     * latest counter change and the same column of the target can store the value.
     */
    public static MigrationPlan raiseLoweredCounter(Store store, Migrations migrations, MigrationPlan plan) {
        for (Migration migration : migrations.listAll().reversed()) {
            if (migration.spec().tableId() != plan.source().id()
                    || !(migration.stage() instanceof Stage.Completed completed)
                    || !replacesCounter(completed.build().plan())) {
                continue;
            }
            if (!isLoweringRevert(migration)) {
                return plan;
            }
            long counter = readFormerCounter(store, migration.getId());
            Optional<Integer> formerColumnId =
                    findColumn(completed.build().plan().source()).map(Column::id);
            boolean storesCounter = findColumn(plan.target())
                    .filter(column -> formerColumnId.equals(Optional.of(column.id())) && !exceedsRange(counter, column))
                    .isPresent();
            return storesCounter ? withCounter(plan, counter) : plan;
        }
        return plan;
    }

    private static boolean isLoweringRevert(Migration migration) {
        return migration.spec().revertedId() != null
                && migration.stage() instanceof Stage.Completed completed
                && completed.build().plan().hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
    }

    private static MigrationPlan withCounter(MigrationPlan plan, long counter) {
        return new MigrationPlan(plan.layoutVersion(), plan.source(), plan.target(), counter, plan.rules());
    }

    /**
     * Returns a counter for {@code restored}, the layout before the migration {@code revertedId}, if the current one
     * exceeds its column. The result is above every id in the column's range that was generated for it since the last
     * reset before that migration. It is 0 if the range has no such value, or if a cut-over has no record.
     */
    private static long findRestorableCounter(
            Store store, Migrations migrations, String revertedId, TableDefinition restored) {
        Column column = findColumn(restored).orElse(null);
        if (column == null || !exceedsRange(store.getNextAutoIncrement(restored.id()), column)) {
            return 0;
        }
        long highestCounter = 1;
        boolean generatesIdsInRange = true;
        // The migrations of a table complete in submission order.
        for (Migration migration : migrations.listAll().stream()
                .dropWhile(candidate -> !candidate.getId().equals(revertedId))
                .filter(candidate -> candidate.spec().tableId() == restored.id())
                .toList()) {
            if (!(migration.stage() instanceof Stage.Completed completed)
                    || !replacesCounter(completed.build().plan())) {
                continue;
            }
            if (generatesIdsInRange) {
                long counter = readFormerCounter(store, migration.getId());
                if (counter == 0) {
                    return 0;
                }
                highestCounter = Long.compareUnsigned(counter, highestCounter) > 0 ? counter : highestCounter;
            }
            MigrationPlan plan = completed.build().plan();
            generatesIdsInRange = !exceedsRange(plan.autoIncrement(), column)
                    && findColumn(plan.target())
                            .filter(candidate -> candidate.id() == column.id())
                            .isPresent();
        }
        return generatesIdsInRange || exceedsRange(highestCounter, column) ? 0 : highestCounter;
    }

    private static Optional<Column> findColumn(TableDefinition table) {
        return table.columns().stream().filter(Column::isAutoIncrement).findFirst();
    }

    private static boolean exceedsRange(long counter, Column column) {
        return new BigDecimal(Long.toUnsignedString(counter))
                        .compareTo(column.type().getMaxValue())
                > 0;
    }
}

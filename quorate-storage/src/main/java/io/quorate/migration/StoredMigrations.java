package io.quorate.migration;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.ForeignKeyMode;
import io.quorate.store.Applier;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.catalog.CatalogEditor;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.payload.PayloadKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link MigrationStateMachine} on a store's apply thread, with its state in metadata records. */
public final class StoredMigrations implements EntryHandler, MigrationEnvironment {
    private static final String KEY_PREFIX = "migration/";
    private static final String NUMBERING_KEY_PREFIX = "numbering/";
    private static final String ROLLOUT_KEY_PREFIX = "rollout-revision/";

    private final Store store;
    private final Applier applier;
    private final LocalBuilds builds;
    private final Consumer<Migration> listener;
    private MigrationStateMachine stateMachine = new MigrationStateMachine(this, List.of());
    private volatile Migrations visibleMigrations = stateMachine.getMigrations();

    /** Whether the current entry is a cut-over that proceeds without this node's build. */
    private boolean stagesWrites;

    private StoredMigrations(Store store, LocalBuilds builds, Consumer<Migration> listener) {
        this.store = store;
        this.applier = store.getApplier();
        this.builds = builds;
        this.listener = listener;
    }

    /**
     * Loads the migrations of {@code store} and resumes their builds; call it before apply starts. The apply thread
     * passes each changed migration to {@code listener} once the change is visible.
     */
    public static StoredMigrations register(Store store, LocalBuilds builds, Consumer<Migration> listener) {
        StoredMigrations stored = new StoredMigrations(store, builds, listener);
        store.getApplier().setTableGuard(tableId -> stored.stateMachine.checkTableIsNotMigrating(tableId));
        store.getApplier().registerHandler(PayloadKind.MIGRATION, stored);
        return stored;
    }

    /** Pauses the migrations of a backup that is being restored, which lacks the operator's later decisions. */
    public static void pauseUnfinished(StoreCheckpoint checkpoint) {
        checkpoint.updateMetadata(KEY_PREFIX, record -> {
            Migration migration = MigrationCodec.decodeMigration(record);
            return migration.isFinished()
                    ? record
                    : MigrationCodec.encodeMigration(
                            migration.withControls(migration.controls().applyAction(Controls.Action.PAUSE, 0)));
        });
    }

    /** Returns the migrations as of the last written batch. Thread-safe. */
    public Migrations getMigrations() {
        return visibleMigrations;
    }

    /** Returns the encoded primary key at which a queued migration continues to number rows, or null for the first. For a running one, returns the position of its validation of foreign keys. */
    public byte @Nullable [] findNumberingKey(String id) {
        byte[] key = store.readMetadata(NUMBERING_KEY_PREFIX + id);
        return key == null || key.length == 0 ? null : key;
    }

    /** Returns the revision of the highest written {@link MigrationEntry.Fence} of {@code id}, or 0. Thread-safe. */
    public long readRolloutRevision(String id) {
        byte[] record = store.readMetadata(ROLLOUT_KEY_PREFIX + id);
        return record == null ? 0 : new ByteReader(record).readVarLong();
    }

    @Override
    public void loadState() {
        List<Migration> summaries = new ArrayList<>();
        store.visitMetadata(KEY_PREFIX, (_, record) -> {
            Migration migration = MigrationCodec.decodeMigration(record);
            summaries.add(migration.isFinished() ? migration.summarize() : migration);
        });
        stateMachine = new MigrationStateMachine(this, Migrations.fromSummaries(summaries, this::readMigration));
        Optional<Migration> leftOut = LeftOutTable.loadMigration(store);
        Optional<Migration> unbuilt =
                leftOut.filter(_ -> !requireNonNull(applier.getStagedWrites()).isMerging());
        builds.resumeBuilds(Stream.concat(unbuilt.stream(), stateMachine.getMigrations().listUnfinished().stream())
                .toList());
        leftOut.ifPresent(migration -> builds.completeLeftOutTable((Stage.Running) migration.stage()));
        visibleMigrations = stateMachine.getMigrations();
    }

    private Optional<Migration> readMigration(String id) {
        return Optional.ofNullable(store.readMetadata(KEY_PREFIX + id)).map(MigrationCodec::decodeMigration);
    }

    @Override
    public void unloadState() {
        builds.abandonBuilds();
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        MigrationEntry entry = MigrationEntry.decode(body);
        entry.findPlan().ifPresent(plan -> applier.blockIfStaged(plan.source().id()));
        stagesWrites = false;
        if (entry.includesCutOver()) {
            // A cut-over reads the written state, which must include every earlier entry and no part of this one.
            applier.writeBatch();
        }
        return stateMachine.applyEntry(index, entry);
    }

    @Override
    public long getLayoutVersion(long tableId) {
        return applier.getCatalog().getLayoutVersion(tableId);
    }

    @Override
    public GroupVersion getGroupVersion() {
        return applier.getGroupVersion();
    }

    @Override
    public List<Long> listDependentIds(MigrationPlan plan) {
        return CatalogEditor.predictDependentIds(
                applier.getCatalog(), getGroupVersion().widensLabelKeys(), plan.target());
    }

    @Override
    public long allocateKeyspaceId() {
        return applier.allocateKeyspaceId();
    }

    @Override
    public void saveMigration(Migration migration) {
        applier.getBatch().putMetadata(KEY_PREFIX + migration.getId(), MigrationCodec.encodeMigration(migration));
        if (!(migration.stage() instanceof Stage.Queued) && !migration.validatesForeignKeys()) {
            applier.getBatch().deleteMetadata(NUMBERING_KEY_PREFIX + migration.getId());
        }
        applier.getBatch().runAfterWrite(() -> {
            stateMachine.recordWritten(migration);
            visibleMigrations = stateMachine.getMigrations();
            listener.accept(migration);
        });
    }

    @Override
    public void saveNumberingKey(String id, byte[] nextKey) {
        applier.getBatch().putMetadata(NUMBERING_KEY_PREFIX + id, nextKey);
    }

    @Override
    public void deleteMigration(String id) {
        applier.getBatch().deleteMetadata(KEY_PREFIX + id);
        applier.getBatch().deleteMetadata(ROLLOUT_KEY_PREFIX + id);
        CounterHistory.deleteFormerCounter(id, applier.getBatch());
    }

    /** Writing the batch also makes every entry before a fence visible before the fence is. */
    @Override
    public long loadRolloutRevision(String id) {
        applier.writeBatch();
        return readRolloutRevision(id);
    }

    @Override
    public void saveRolloutRevision(String id, long revision) {
        ByteWriter record = new ByteWriter();
        record.writeVarLong(revision);
        applier.getBatch().putMetadata(ROLLOUT_KEY_PREFIX + id, record.toByteArray());
    }

    @Override
    public void openBuild(Migration migration, Stage.Running stage) {
        builds.openBuild(migration, stage, true);
    }

    @Override
    public void setControls(Stage.Running stage, Controls controls) {
        builds.setControls(stage, controls);
    }

    @Override
    public boolean prepareCutOver(Stage.Running stage, long index) {
        if (builds.prepareCutOver(stage, index)) {
            return true;
        }
        // Release 0.1.0 would serve the incomplete table.
        stagesWrites = getGroupVersion().isAtLeast(GroupVersion.V2)
                && applier.getStagedWrites() == null
                && builds.shouldStageWrites(stage);
        return stagesWrites;
    }

    @Override
    public long cutOver(Migration migration, Stage.Running stage) {
        MigrationPlan plan = stage.plan();
        checkChildren(plan, migration.spec().foreignKeyMode() != ForeignKeyMode.UNCHECKED);
        long formerCounter = store.getNextAutoIncrement(plan.source().id());
        long autoIncrement = stagesWrites ? plan.autoIncrement() : AutoIncrementStart.computeValue(store, plan);
        if (stagesWrites) {
            applier.replaceTableAndStageWrites(plan.target(), autoIncrement);
            LeftOutTable.saveMigration(migration, applier.getBatch());
            builds.completeLeftOutTable(stage);
        } else {
            applier.replaceTable(plan.target(), autoIncrement);
            builds.finishBuild(stage, applier.getBatch());
        }
        applier.recordCutOver(new CatalogTransition.CutOver(migration.spec().zone(), plan.autoIncrement()));
        if (plan.hasRule(MigrationPlan.Rule.RESET_AUTO_INCREMENT)) {
            applier.resetAutoIncrement(plan.target().id(), autoIncrement);
        }
        if (getGroupVersion().isAtLeast(GroupVersion.V3)) {
            CounterHistory.recordCutOver(store, stateMachine.getMigrations(), migration.spec(), plan, formerCounter);
        }
        return applier.getCatalog().getSchemaVersion();
    }

    /** Throws {@code SqlException} if {@code plan} would leave orphans in a table that has referenced its source since the start. */
    private void checkChildren(MigrationPlan plan, boolean checksValues) {
        for (ForeignKeyLink link : applier.getCatalog().listLinksTo(plan.source())) {
            if (!link.isSelfReference()) {
                link.checkReferencedColumnsKept(plan.target());
                if (checksValues) {
                    link.checkReferencedValuesKept(plan.target());
                }
            }
        }
    }

    @Override
    public void discardBuild(Stage.Running stage) {
        builds.discardBuild(stage, applier.getBatch());
    }
}

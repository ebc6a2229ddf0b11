package io.quorate.replication.simulation;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.Controls;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationEnvironment;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationStateMachine;
import io.quorate.migration.Stage;
import io.quorate.node.replica.SimulatedPipeline;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.store.ApplyResult;
import io.quorate.store.GroupVersion;
import io.quorate.store.StoreFixture;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.List;
import java.util.Map;

/** Applies entries to {@link Tables}, with the production {@link MigrationStateMachine}. */
final class SimulatedStore implements MigrationEnvironment, SimulatedPipeline.AppliedState {
    private static final ApplyResult OUTDATED_LAYOUT =
            new ApplyResult.Rejected(new SqlException(ErrorCode.DEADLOCK, "outdated layout"));

    private final SimulatedGroup group;
    private final Machine machine;
    private Tables tables;
    private MigrationStateMachine stateMachine;
    private long layoutVersion;
    private boolean blocked;

    SimulatedStore(SimulatedGroup group, Machine machine) {
        this.group = group;
        this.machine = machine;
        loadTables(machine.durableTables);
    }

    private void loadTables(Tables loaded) {
        tables = loaded;
        blocked = false;
        layoutVersion = loaded.layout().version();
        stateMachine = new MigrationStateMachine(this, loaded.layout().migrations());
        resumeBuild(loaded.layout().getBuildId());
    }

    private void resumeBuild(long buildId) {
        if (buildId != machine.build.buildId()) {
            machine.build = new SimulatedBuild(
                    buildId,
                    machine.buildMillis == 0 ? group.scheduler.drawLogUniform(5000) : machine.buildMillis,
                    group.scheduler.drawChance(group.buildFailureProbability));
        }
    }

    /** The source's build replaces this node's, and is verified again. */
    void installSnapshot(SimulatedTransfer.Checkpoint snapshot) {
        SimulatedBuild build = snapshot.build();
        machine.build = build.failed()
                ? SimulatedBuild.NONE
                : new SimulatedBuild(
                        build.buildId(), build.remainingMillis() + group.scheduler.drawLogUniform(1000), false);
        loadTables(snapshot.tables());
        flush();
    }

    void restartBuild() {
        machine.build = SimulatedBuild.NONE;
        resumeBuild(tables.layout().getBuildId());
    }

    void flush() {
        machine.durableTables = tables;
    }

    Tables getTables() {
        return tables;
    }

    /** Returns whether the next entry is a cut-over for which the shadow table was incomplete, and still is. */
    boolean isBlocked() {
        return blocked && !machine.build.isComplete(tables.layout().getBuildId());
    }

    @Override
    public long getAppliedIndex() {
        return tables.appliedIndex();
    }

    @Override
    public Catalog getCatalog() {
        return new Catalog(
                layoutVersion,
                Map.of(),
                Map.of(StoreFixture.ITEMS.id(), new Catalog.VersionedTable(StoreFixture.ITEMS, layoutVersion)));
    }

    @Override
    public ApplyResult applyEntry(LogEntry entry) {
        TableLayout layout = tables.layout();
        ApplyResult result = ApplyResult.APPLIED;
        if (entry.kind() == EntryKind.DATA) {
            TableHeader write = WriteKind.findHeader(entry.payload());
            if (write == null) {
                result = applyMigrationEntry(entry);
                layout = new TableLayout(
                        layoutVersion,
                        layout.hasConflict(),
                        stateMachine.getMigrations().listAll());
            } else if (write.layoutVersion() != layoutVersion) {
                group.checker.checkEffect(write, false);
                group.checker.countEvent("rejected writes");
                result = OUTDATED_LAYOUT;
            } else {
                group.checker.checkEffect(write, true);
                WriteKind kind = WriteKind.fromHeader(write);
                layout = kind == WriteKind.PLAIN
                        ? layout
                        : new TableLayout(layoutVersion, kind == WriteKind.ADD_CONFLICT, layout.migrations());
            }
        }
        blocked = result instanceof ApplyResult.Blocked;
        if (!blocked) {
            tables = new Tables(entry.index(), entry.epoch(), Tables.extendDigest(tables.digest(), entry), layout);
        }
        return result;
    }

    private ApplyResult applyMigrationEntry(LogEntry entry) {
        ByteReader reader = new ByteReader(entry.payload());
        PayloadKind.readHeader(reader);
        try {
            return stateMachine.applyEntry(entry.index(), MigrationEntry.decode(reader));
        } catch (SqlException e) {
            group.checker.countEvent("rejected migration entries");
            return new ApplyResult.Rejected(e);
        }
    }

    @Override
    public long getLayoutVersion(long tableId) {
        return layoutVersion;
    }

    @Override
    public GroupVersion getGroupVersion() {
        return GroupVersion.LATEST;
    }

    @Override
    public List<Long> listDependentIds(MigrationPlan plan) {
        return List.of();
    }

    @Override
    public long allocateKeyspaceId() {
        return tables.appliedIndex() + 1;
    }

    /** {@link #applyEntry} saves all migrations together. */
    @Override
    public void saveMigration(Migration migration) {}

    @Override
    public void saveNumberingKey(String id, byte[] nextKey) {
        throw new AssertionError("simulated migrations number no rows");
    }

    @Override
    public void deleteMigration(String id) {}

    @Override
    public long loadRolloutRevision(String id) {
        throw new AssertionError("simulated migrations belong to no rollout");
    }

    @Override
    public void saveRolloutRevision(String id, long revision) {
        throw new AssertionError("simulated migrations belong to no rollout");
    }

    @Override
    public void openBuild(Migration migration, Stage.Running stage) {
        resumeBuild(stage.buildId());
    }

    /** {@link SimulatedMigrationDriver} reads the controls at each step. */
    @Override
    public void setControls(Stage.Running stage, Controls controls) {}

    @Override
    public boolean prepareCutOver(Stage.Running stage, long index) {
        return machine.build.isComplete(stage.buildId());
    }

    @Override
    public long cutOver(Migration migration, Stage.Running stage) {
        group.migrationChecker.checkCutOver(stage, machine.build, tables.layout());
        return ++layoutVersion;
    }

    @Override
    public void discardBuild(Stage.Running stage) {
        group.migrationChecker.checkOutcome(stage.buildId(), "migration rollbacks");
    }
}

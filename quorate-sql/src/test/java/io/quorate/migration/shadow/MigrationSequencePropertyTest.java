package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.migration.Controls;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.platform.Threads;
import io.quorate.schema.Column;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.sql.ddl.AlterPlan;
import io.quorate.sql.ddl.AlterTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.sql.ddl.Overtaking;
import io.quorate.store.ApplyResult;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.testing.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a random sequence of metadata changes, index builds, validations, rewrites and reverts through the planner, the state machine
 * and real builds, under random writes, controls and crashes, and compares the table with a reference model after each.
 */
class MigrationSequencePropertyTest {
    private static final int MIGRATION_COUNT = 10;
    private static final int MAX_STEPS_PER_ATTEMPT = 30;
    private static final Instant TIME = Instant.EPOCH;
    private static final List<Controls.Action> ACTIONS = List.of(Controls.Action.values());

    @TempDir
    Path directory;

    private Random random;
    private MigratingNode node;
    private RandomWriter writer;
    private String id;
    private boolean paused;
    private boolean postponed;
    private boolean stagesWrites;
    private boolean prefersValidation;
    private boolean overtakes;
    private int overtakingCount;

    /** The layouts of the last migration, with the changes that have overtaken it. */
    private TableChange expectedChange;

    @AfterEach
    void closeNode() {
        node.close();
    }

    @ParameterizedTest
    @MethodSource("io.quorate.migration.shadow.ShadowBuilderPropertyTest#generateFewSeeds")
    void matchesModelAfterEveryMigration(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        createTable();
        runMigrations();
    }

    @ParameterizedTest
    @MethodSource("io.quorate.migration.shadow.ShadowBuilderPropertyTest#generateFewSeeds")
    void matchesModelWhenItAppliesBeyondCutOversBeforeItsBuildsAreReady(long seed) {
        random = new Random(~seed * 0x9E3779B97F4A7C15L);
        createTable();
        node.commitPayload(GroupVersion.V2.encodeEntry());
        stagesWrites = true;
        runMigrations();
    }

    @ParameterizedTest
    @MethodSource("io.quorate.migration.shadow.ShadowBuilderPropertyTest#generateFewSeeds")
    void matchesModelAfterValidations(long seed) {
        random = new Random((seed << 32) * 0x9E3779B97F4A7C15L + seed);
        createTable();
        node.commitPayload(GroupVersion.V4.encodeEntry());
        stagesWrites = seed % 2 == 0;
        prefersValidation = true;
        runMigrations();
    }

    @ParameterizedTest
    @MethodSource("io.quorate.migration.shadow.ShadowBuilderPropertyTest#generateFewSeeds")
    void matchesModelWhenInstantChangesOvertakeBuilds(long seed) {
        random = new Random((seed << 24) * 0x9E3779B97F4A7C15L + seed);
        createTable();
        node.commitPayload(GroupVersion.V4.encodeEntry());
        stagesWrites = seed % 2 == 0;
        overtakes = true;
        runMigrations();

        assertThat(overtakingCount).isPositive();
    }

    private void runMigrations() {
        RandomAlterations alterations = new RandomAlterations(random);
        for (int number = 0; number < MIGRATION_COUNT; number++) {
            boolean completed = runMigration("m" + number, planRandomChange(alterations));
            TableDefinition original = expectedChange.source();
            TableChange change = new TableChange(original, getTable());
            if (completed
                    && change.findDataLoss().isEmpty()
                    && random.nextInt(3) == 0
                    && runMigration("revert" + number, createPlan(change.planInverse(), 0))
                    && !node.getMigration(id).findPlan().orElseThrow().hasRule(MigrationPlan.Rule.OVERTAKEN)) {
                assertThat(getTable().columns())
                        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("initialValue")
                        .isEqualTo(original.columns());
            }
        }
    }

    private void createTable() {
        node = new MigratingNode(directory);
        TableDefinition table = new RandomLayouts(random).generateSource();
        List<CatalogChange> changes = List.of(
                new CatalogChange.CreateDatabase(new DatabaseDefinition(TestNode.DATABASE, table.collation())),
                new CatalogChange.CreateTable(table, 0));
        node.commitPayload(new CatalogEntry(changes, List.of(), null).encode());
        writer = new RandomWriter(
                random,
                getTable(),
                this::getLayoutVersion,
                payload -> assertThat(node.commitPayload(payload)).isEqualTo(ApplyResult.APPLIED),
                _ -> true);
        writer.enableKeyMoves();
    }

    private MigrationPlan planRandomChange(RandomAlterations alterations) {
        try {
            AlterPlan plan = DdlParser.parseAlterTable(alterations.generateStatement(getTable()), TestNode.DATABASE)
                    .planChange(
                            getTable(), TIME, ZoneOffset.UTC, node.getStore().getGroupVersion());
            MigrationPlan planned = createPlan(plan.target(), plan.autoIncrement());
            boolean isSkipped = ((prefersValidation && planned.getMethod() != MigrationPlan.Method.VALIDATE)
                            || (overtakes && !planned.buildsKeyspaces()))
                    && random.nextInt(8) > 0;
            return isSkipped ? planRandomChange(alterations) : planned;
        } catch (SqlException invalidStatement) {
            assertThat(invalidStatement.getCode())
                    .as(invalidStatement.getMessage())
                    .isNotEqualTo(ErrorCode.PARSE_ERROR);
            return planRandomChange(alterations);
        }
    }

    /** Returns whether the migration completed. */
    private boolean runMigration(String migrationId, MigrationPlan plan) {
        writer.insertRows(60);
        TableDefinition source = plan.source();
        long minAutoIncrement = node.getStore().getNextAutoIncrement(source.id());
        id = migrationId;
        expectedChange = new TableChange(source, plan.target());
        paused = false;
        postponed = random.nextBoolean();
        MigrationSpec spec = new MigrationSpec(
                id, source.id(), source.database(), source.name(), id, source.database(), ZoneOffset.UTC, null, true);
        commitEntry(new MigrationEntry.Submit(spec, new Controls(false, 0, postponed), TIME, plan));

        boolean completed = node.getMigration(id).isFinished() || runAttempts(plan);

        assertThat(node.getMigration(id).stage())
                .isInstanceOf(completed ? Stage.Completed.class : Stage.RolledBack.class);
        assertThat(getTable().columns())
                .isEqualTo((completed ? expectedChange.target() : expectedChange.source()).columns());
        writer.convertRows(getTable());
        runRandomSteps(false);
        node.runTasksUntil(
                "the replayed writes are merged", () -> !node.getStore().hasStagedWrites());
        new ModelTable(getTable()).assertStoreHasRows(node.getStore(), writer.getRows());
        assertThat(node.getStore().getNextAutoIncrement(source.id())).isGreaterThanOrEqualTo(minAutoIncrement);
        return completed;
    }

    private boolean runAttempts(MigrationPlan plan) {
        for (int attempt = 1; ; attempt++) {
            runRandomSteps(true);
            if (random.nextInt(4) > 0) {
                cutOver();
                return true;
            }
            commitEntry(new MigrationEntry.Rollback(id, attempt, TIME, ErrorCode.QUERY_INTERRUPTED, "cancelled"));
            runRandomSteps(false);
            if (random.nextInt(3) == 0 || getLayoutVersion() != plan.layoutVersion()) {
                return false;
            }
            commitEntry(new MigrationEntry.Retry(id, attempt, TIME));
            commitEntry(new MigrationEntry.Start(id, plan));
            paused = false;
        }
    }

    private void runRandomSteps(boolean isMigrating) {
        for (int remaining = random.nextInt(MAX_STEPS_PER_ATTEMPT); remaining > 0; remaining--) {
            if (overtakes && isMigrating && random.nextInt(6) == 0) {
                overtakeMigration();
            }
            switch (random.nextInt(isMigrating ? 40 : 34)) {
                case 0 -> node.crashAndRestart();
                case 1 -> node.getStore().flush();
                case 34, 35, 36, 37 -> commitControl(ACTIONS.get(random.nextInt(ACTIONS.size())));
                case 38, 39 -> assertNotReadyWithConflicts();
                default -> writer.writeTransaction();
            }
        }
    }

    /** Half of the changes reach a build that has finished its scan. */
    private void overtakeMigration() {
        if (!paused && random.nextBoolean()) {
            writer.deleteRows(writer.findConflictingRows(getStage().plan().target()));
            node.runTasksUntil("the build is ready", () -> node.confirmReady(getStage()));
        }
        String name = "later" + overtakingCount;
        List<Column> columns = getTable().declaredColumns();
        String clause = random.nextInt(4) == 0
                ? "ALTER %s SET DEFAULT 1"
                        .formatted(columns.get(random.nextInt(columns.size())).name())
                : "ADD %s INT %s DEFAULT %d %s"
                        .formatted(
                                name,
                                random.nextBoolean() ? "NOT NULL" : "",
                                ModelTable.ADDED_COLUMN_VALUE,
                                random.nextBoolean() ? "FIRST" : "");
        AlterTable alter = DdlParser.parseAlterTable("ALTER TABLE t " + clause, TestNode.DATABASE);
        Stage.Running stage = getStage();

        Overtaking.planOvertaking(
                        new TableChange(stage.plan().source(), stage.plan().target()),
                        layout -> alter.planChange(layout, TIME, ZoneOffset.UTC))
                .ifPresent(overtaking -> {
                    MigrationSpec spec = new MigrationSpec(
                            name,
                            getTable().id(),
                            TestNode.DATABASE,
                            "t",
                            clause,
                            TestNode.DATABASE,
                            ZoneOffset.UTC,
                            null,
                            false);
                    commitEntry(new MigrationEntry.Overtake(
                            new MigrationEntry.Submit(spec, Controls.DEFAULT, TIME, createPlan(overtaking.source(), 0)),
                            stage.buildId(),
                            overtaking.target()));
                    assertThat(node.getMigration(name).stage()).isInstanceOf(Stage.Completed.class);
                    writer.addColumns(getTable());
                    expectedChange = new TableChange(overtaking.source(), overtaking.target());
                    overtakingCount++;
                });
    }

    /** Half of the cut-overs reach the node before it is ready. The others follow writes to a ready shadow table. */
    private void cutOver() {
        MigrationEntry.CutOver cutOver =
                new MigrationEntry.CutOver(id, getStage().buildId(), TIME, List.of());
        TableDefinition target = getStage().plan().target();
        if (new ShadowPlan(1, getTable(), target, ZoneOffset.UTC, ValueCheck.NONE, ConversionVersion.V3)
                .isConflictFree()) {
            assertThat(writer.findConflictingRows(target)).isEmpty();
        }
        writer.deleteRows(writer.findConflictingRows(target));
        if (paused || postponed) {
            assertThat(node.commitPayload(cutOver.encode())).isInstanceOf(ApplyResult.Rejected.class);
            commitControl(Controls.Action.RESUME);
            commitControl(Controls.Action.COMPLETE);
        }
        if (stagesWrites) {
            cutOverUnfinishedBuild(cutOver);
            return;
        }
        if (random.nextBoolean()) {
            node.runTasksUntil("the build is ready", () -> node.confirmReady(getStage()));
            assertNotReadyWithConflicts();
            for (int remaining = random.nextInt(MAX_STEPS_PER_ATTEMPT); remaining > 0; remaining--) {
                writer.writeTransaction();
                assertNotReadyWithConflicts();
            }
            writer.deleteRows(writer.findConflictingRows(getStage().plan().target()));
        }
        commitEntry(cutOver);
    }

    private void cutOverUnfinishedBuild(MigrationEntry.CutOver cutOver) {
        ModelTable source = new ModelTable(getTable());
        List<Map<Integer, String>> rowsAtCutOver = writer.getRows();
        node.getBuilds().setDiskSpaceLow(true);
        commitEntry(cutOver);
        writer.convertRows(getTable());
        for (int remaining = random.nextInt(100); remaining > 0; remaining--) {
            writer.writeTransaction();
        }
        if (node.getStore().hasStagedWrites()) {
            source.assertStoreHasRows(node.getStore(), rowsAtCutOver);
        }
        if (random.nextInt(4) == 0) {
            node.getBuilds().adaptToDiskSpace(-1);
        }
        Deadline deadline = Deadline.after(Polling.TIMEOUT);
        int remainingCrashCount = 3;
        while (node.getStore().hasStagedWrites()) {
            assertThat(deadline.isExpired()).isFalse();
            assertThat(node.getBuilds().listReports())
                    .allMatch(report -> report.progress().failure() == null);
            node.getBuilds().setDiskSpaceLow(false);
            node.getBuilds().adaptToDiskSpace(Long.MAX_VALUE);
            // A merge has few steps, and a build many.
            int choice = random.nextInt(
                    node.getStore().getApplier().getStagedWrites().isMerging() ? 8 : 200);
            if (choice < 2) {
                node.getStore().flush();
            }
            if ((choice == 1 || choice == 2) && remainingCrashCount-- > 0) {
                node.crashAndRestart();
            }
            writer.writeTransaction();
            Threads.sleepUninterruptibly(Duration.ofMillis(2));
        }
    }

    private void assertNotReadyWithConflicts() {
        assertThat(node.getBuilds().listReports())
                .allMatch(report -> report.progress().failure() == null);
        if (node.confirmReady(getStage())) {
            assertThat(writer.findConflictingRows(getStage().plan().target())).isEmpty();
        }
    }

    private void commitControl(Controls.Action action) {
        commitEntry(new MigrationEntry.Control(id, action, random.nextBoolean() ? 0 : 5000));
        paused = action == Controls.Action.PAUSE || (paused && action != Controls.Action.RESUME);
        postponed &= action != Controls.Action.COMPLETE;
    }

    private void commitEntry(MigrationEntry entry) {
        assertThat(node.commitPayload(entry.encode())).isEqualTo(ApplyResult.APPLIED);
    }

    private MigrationPlan createPlan(TableDefinition target, long autoIncrement) {
        MigrationPlan plan = new MigrationPlan(getLayoutVersion(), getTable(), target, autoIncrement);
        return prefersValidation || overtakes
                ? plan.findValidation().orElse(plan).withRule(MigrationPlan.Rule.VERSION_3_CONVERSION)
                : plan;
    }

    private Stage.Running getStage() {
        return (Stage.Running) node.getMigration(id).stage();
    }

    private TableDefinition getTable() {
        return node.getStore().getApplier().getCatalog().getTable(TestNode.DATABASE, "t");
    }

    private long getLayoutVersion() {
        return node.getStore()
                .getApplier()
                .getCatalog()
                .getLayoutVersion(getTable().id());
    }
}

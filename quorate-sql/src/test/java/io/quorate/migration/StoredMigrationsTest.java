package io.quorate.migration;

import static io.quorate.store.StoreFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.Deadline;
import io.quorate.base.ErrorCode;
import io.quorate.migration.MigrationEntry.CutOver;
import io.quorate.migration.MigrationEntry.Retry;
import io.quorate.migration.MigrationEntry.Rollback;
import io.quorate.migration.MigrationEntry.Start;
import io.quorate.migration.MigrationEntry.Submit;
import io.quorate.migration.pacing.Pacer;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.GroupVersion;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.StoreFixture;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CheckEntry;
import io.quorate.testing.ExpectedFailure;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the state machine and real builds on one store. The test thread is the apply thread. */
class StoredMigrationsTest implements ApplyExecutor {
    private static final Instant TIME = Instant.ofEpochMilli(1_000);
    private static final Controls THROTTLED = new Controls(false, 1, false);

    @TempDir
    Path directory;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private CrashGuard crashGuard = CrashGuard.INACTIVE;
    private StoreFixture fixture;
    private LocalBuilds builds;
    private StoredMigrations stored;

    @BeforeEach
    void openStore() {
        fixture = new StoreFixture(directory.resolve("store"));
        LongStream.range(0, 50).forEach(id -> fixture.changeRow(null, fixture.encodeRow(id, id % 5, "label" + id)));
        registerMigrations();
    }

    @AfterEach
    void closeStore() {
        builds.close();
        fixture.close();
    }

    @Test
    void completesMetadataChangeInOneEntry() {
        applyEntry(new Submit(createSpec("m1"), Controls.DEFAULT, TIME, createPlan(false)));

        assertThat(getStage("m1")).isInstanceOf(Stage.Completed.class);
        assertThat(fixture.getStore().getNextAutoIncrement(fixture.getTable().id()))
                .isEqualTo(500);
    }

    @Test
    void rejectsEntriesBelowRolloutFenceAfterReload() {
        Submit submit = new Submit(createSpec("m1"), Controls.DEFAULT, TIME, createPlan(false));
        applyEntry(new MigrationEntry.Fence("m1", 3));
        applyEntry(new MigrationEntry.Fence("m1", 2));
        stored.loadState();

        assertRejected(applyEntry(new MigrationEntry.Fenced("m1", 2, submit)), ErrorCode.INVALID_ARGUMENTS);
        assertThat(stored.getMigrations().listAll()).isEmpty();
        applyEntry(new MigrationEntry.Fenced("m1", 3, submit));
        assertThat(getStage("m1")).isInstanceOf(Stage.Completed.class);
        assertThat(stored.readRolloutRevision("m1")).isEqualTo(3);
    }

    @Test
    void blocksAtCutOverUntilTheThrottledBuildHasFinished() {
        List<String> expectedRows = fixture.readRows();
        TableDefinition source = fixture.getTable();
        CutOver cutOver = submitRewrite("m1", THROTTLED);

        assertThat(applyEntry(cutOver)).isEqualTo(ApplyResult.BLOCKED);
        assertThat(fixture.getTable()).isEqualTo(source);
        assertThat(builds.findBlockedCutOver().orElseThrow().logIndex())
                .isEqualTo(fixture.getStore().getAppliedIndex() + 1);

        applyWhenUnblocked(cutOver);
        assertThat(fixture.getTable().primaryKey()).isNotEqualTo(source.primaryKey());
        assertThat(fixture.readRows()).isEqualTo(expectedRows);
        assertRejected(applyEntry(createRollback("m1", 1)), ErrorCode.INVALID_ARGUMENTS);
        waitUntilSpaceIsReclaimed();
    }

    @Test
    void rejectsCutOverThatFollowsAPauseAndKeepsCapturingWrites() {
        CutOver cutOver = submitRewrite("m1", Controls.DEFAULT);
        runTasksUntil(
                "the build is ready", () -> builds.listReports().getFirst().isReady());
        applyEntry(new MigrationEntry.Control("m1", Controls.Action.PAUSE, 0));

        assertRejected(applyEntry(cutOver), ErrorCode.INVALID_ARGUMENTS);

        fixture.changeRow(null, fixture.encodeRow(99, 0, "later"));
        fixture.changeRow(fixture.encodeRow(1, 1, "label1"), null);
        List<String> expectedRows = fixture.readRows();
        applyEntry(new MigrationEntry.Control("m1", Controls.Action.RESUME, 0));
        applyWhenUnblocked(cutOver);
        assertThat(fixture.readRows()).isEqualTo(expectedRows).contains("[99, 0, later]");
    }

    @Test
    void rejectsEntriesOfAnEarlierAttempt() {
        CutOver firstCutOver = submitRewrite("m1", THROTTLED);
        applyEntry(createRollback("m1", 1));
        assertRejected(applyEntry(firstCutOver), ErrorCode.INVALID_ARGUMENTS);

        applyEntry(new Retry("m1", 1, TIME));
        applyEntry(new Start("m1", createPlan(true)));
        assertRejected(applyEntry(firstCutOver), ErrorCode.INVALID_ARGUMENTS);
        assertRejected(applyEntry(createRollback("m1", 1)), ErrorCode.INVALID_ARGUMENTS);

        applyEntry(createRollback("m1", 2));
        applyEntry(new Retry("m1", 1, TIME));
        assertThat(getStage("m1")).isInstanceOf(Stage.RolledBack.class);
        waitUntilSpaceIsReclaimed();
    }

    @Test
    void queuesMigrationsOfOneTableAndRejectsOutdatedPlans() {
        CutOver cutOver = submitRewrite("m1", Controls.DEFAULT);
        MigrationPlan outdatedPlan = createPlan(false);
        applyEntry(new Submit(createSpec("m2"), Controls.DEFAULT, TIME, outdatedPlan));
        assertThat(getStage("m2")).isInstanceOf(Stage.Queued.class);
        assertRejected(applyEntry(new Start("m2", outdatedPlan)), ErrorCode.INVALID_ARGUMENTS);

        applyWhenUnblocked(cutOver);
        assertRejected(applyEntry(new Start("m2", outdatedPlan)), ErrorCode.INVALID_ARGUMENTS);
        assertRejected(fixture.changeCatalog(new CatalogChange.DropDatabase("shop")), ErrorCode.LOCK_NOWAIT);
        assertThat(applyEntry(new Start("m2", createPlan(false)))).isEqualTo(ApplyResult.APPLIED);
    }

    @Test
    void rollsBackIfTheNewTableNameIsTakenAtTheCutOver() {
        fixture.changeCatalog(new CatalogChange.CreateTable(StoreFixture.ITEMS.withName("shop", "taken"), 0));
        MigrationPlan plan = createPlan(false);
        applyEntry(new Submit(
                createSpec("m1"),
                Controls.DEFAULT,
                TIME,
                new MigrationPlan(
                        plan.layoutVersion(), plan.source(), plan.target().withName("shop", "taken"), 0)));

        assertThat(getStage("m1"))
                .isInstanceOfSatisfying(
                        Stage.RolledBack.class,
                        stage -> assertThat(stage.code()).isEqualTo(ErrorCode.TABLE_EXISTS));
    }

    @ParameterizedTest
    @CsvSource({"V4, false", "V5, true"})
    void keepsTheBuildIfAChildMigrationPrecedesTheCutOver(GroupVersion groupVersion, boolean keepsBuild) {
        fixture.applyPayload(groupVersion.encodeEntry());
        TableDefinition parent = fixture.getTable();
        ForeignKey key = new ForeignKey(
                "owner",
                parent.primaryKey().columnIds(),
                new ForeignKey.Parent("shop", "items", List.of("id")),
                ForeignKey.Action.RESTRICT,
                ForeignKey.Action.RESTRICT,
                "NONE",
                false);
        fixture.changeCatalog(new CatalogChange.CreateTable(
                StoreFixture.ITEMS.withName("shop", "parts").withForeignKeys(List.of(key)), 0));
        long childId = fixture.getStore().getCatalog().getTable("shop", "parts").id();
        applyEntry(new Submit(createSpec("m1"), Controls.DEFAULT, TIME, null));
        applyEntry(new Start(
                "m1",
                new MigrationPlan(createPlan(false).layoutVersion(), parent, parent.withName("shop", "owners"), 0)));
        CutOver cutOver = new CutOver("m1", fixture.getStore().getAppliedIndex(), TIME, List.of());
        MigrationSpec childSpec = new MigrationSpec(
                "child", childId, "shop", "parts", "ALTER TABLE parts FORCE", "shop", ZoneOffset.UTC, null, false);
        applyEntry(new Submit(childSpec, Controls.DEFAULT, TIME, null));

        applyEntry(cutOver);

        assertThat(getStage("m1")).isInstanceOf(keepsBuild ? Stage.Running.class : Stage.RolledBack.class);
        applyEntry(createRollback("child", 1));
        applyEntry(cutOver);
        assertThat(getStage("m1")).isInstanceOf(keepsBuild ? Stage.Completed.class : Stage.RolledBack.class);
    }

    @Test
    void boundsUnfinishedAndRetainedMigrations() {
        for (int i = 0; i < MigrationStateMachine.MAX_RETAINED_COUNT; i++) {
            applyEntry(new Submit(createSpec("finished" + i), Controls.DEFAULT, TIME, createPlan(false)));
        }
        for (int i = 0; i < MigrationStateMachine.MAX_UNFINISHED_COUNT; i++) {
            applyEntry(new Submit(createSpec("queued" + i), Controls.DEFAULT, TIME, null));
        }
        assertRejected(
                applyEntry(new Submit(createSpec("excess"), Controls.DEFAULT, TIME, null)),
                ErrorCode.INVALID_ARGUMENTS);

        flushAndRestart();
        assertThat(stored.getMigrations().listAll()).hasSize(MigrationStateMachine.MAX_RETAINED_COUNT);
        assertThat(stored.getMigrations().findById("finished0")).isEmpty();
    }

    @Test
    void retainsOnlyTheSummaryOfAFinishedMigration() {
        MigrationSpec spec = createSpec("m1").withStatement("ALTER TABLE items /* " + "x".repeat(100_000) + " */");
        MigrationPlan plan = createPlan(false);
        applyEntry(new Submit(spec, Controls.DEFAULT, TIME, plan));
        applyEntry(new MigrationEntry.Attach("m1", "attached"));

        for (int round = 0; round < 2; round++) {
            Migration summary = stored.getMigrations().listAll().getFirst();
            assertThat(summary.spec().statement()).hasSize(2051);
            assertThat(((Stage.Completed) summary.stage()).build().retainedPlan())
                    .isNull();
            Migration loaded =
                    stored.getMigrations().findByStatementId("attached").orElseThrow();
            assertThat(loaded.spec()).isEqualTo(spec);
            assertThat(loaded.findPlan()).contains(plan);
            assertThat(applyEntry(new Submit(spec, Controls.DEFAULT, TIME, null)))
                    .isEqualTo(ApplyResult.APPLIED);
            flushAndRestart();
        }
    }

    @Test
    void delaysAResumedBuildAfterACrashAndAcceptsItsCancellation() {
        CutOver cutOver = submitRewrite("m1", THROTTLED);
        crashGuard = new CrashGuard(1, cutOver.buildId(), Duration.ofDays(1));
        flushAndRestart();
        builds.endExpiredDelays();
        assertThat(builds.listReports().getFirst().progress().waitReason()).isEqualTo(CrashGuard.WAIT_REASON);

        applyEntry(createRollback("m1", 1));
        waitUntilSpaceIsReclaimed();
        submitRewrite("m2", Controls.DEFAULT);

        runTasksUntil(
                "the later build is ready",
                () -> builds.listReports().getFirst().isReady());
    }

    @Test
    void resumesABuildAfterTheDelay() {
        CutOver cutOver = submitRewrite("m1", Controls.DEFAULT);
        crashGuard = new CrashGuard(2, cutOver.buildId(), Duration.ofSeconds(2));
        flushAndRestart();

        runTasksUntil("the build is ready", () -> {
            builds.endExpiredDelays();
            return builds.listReports().getFirst().isReady();
        });
    }

    @Test
    void failsABuildAfterRepeatedCrashesUntilItsCutOverIsCommitted() {
        List<String> expectedRows = fixture.readRows();
        CutOver cutOver = submitRewrite("m1", Controls.DEFAULT);
        runTasksUntil(
                "the build is ready", () -> builds.listReports().getFirst().isReady());
        crashGuard = new CrashGuard(3, cutOver.buildId(), Duration.ofDays(1));
        flushAndRestart();
        fixture.getStore().getApplier().runTask(_ -> true);
        waitUntilSpaceIsReclaimed();
        builds.adaptToDiskSpace(Long.MAX_VALUE);
        assertThat(tasks).isEmpty();
        assertThat(builds.listReports().getFirst().progress().failure()).isEqualTo(CrashGuard.FAILURE);

        assertThat(applyEntry(cutOver)).isEqualTo(ApplyResult.BLOCKED);
        runTasksUntil("the build is ready again", () -> {
            if (tasks.isEmpty()) {
                builds.adaptToDiskSpace(Long.MAX_VALUE);
            }
            return builds.listReports().getFirst().isReady();
        });
        applyWhenUnblocked(cutOver);
        assertThat(fixture.readRows()).isEqualTo(expectedRows);
    }

    @Test
    void recoversEveryStageAndResumesTheRunningBuild() {
        applyWhenUnblocked(submitRewrite("completed", Controls.DEFAULT));
        submitRewrite("cancelled", THROTTLED);
        applyEntry(createRollback("cancelled", 1));
        CutOver cutOver = submitRewrite("running", THROTTLED);
        applyEntry(
                new Submit(createSpec("completed").createInverse("queued"), new Controls(false, 0, true), TIME, null));
        List<Migration> expectedMigrations = stored.getMigrations().listAll();
        fixture.getStore().openKeyspaces(List.of(new KeyspaceName.Local(1, "orphan")));
        assertThat(directory.resolve("migration/1/orphan").toFile().mkdirs()).isTrue();

        flushAndRestart();

        assertThat(stored.getMigrations().listAll()).hasSize(4).isEqualTo(expectedMigrations);
        applyWhenUnblocked(cutOver);
        assertThat(fixture.readRows()).hasSize(50);
        waitUntilSpaceIsReclaimed();
    }

    @Test
    void suspendsBuildOnLowDiskSpaceAndRestartsItWithTheWritesItMissed() {
        CutOver cutOver = submitRewrite("m1", THROTTLED);
        runTasksUntil("the build has files", () -> listBuildDirectories().length > 0);

        builds.adaptToDiskSpace(-1);
        waitUntilSpaceIsReclaimed();
        fixture.changeRow(null, fixture.encodeRow(99, 0, "missed"));
        builds.adaptToDiskSpace(1);
        runTasksUntil("no task is pending", tasks::isEmpty);
        assertThat(builds.listReports().getFirst().progress().waitReason()).contains("low disk space");

        runTasksUntil("the cut-over is applied", () -> {
            builds.adaptToDiskSpace(1L << 30);
            return applyEntry(cutOver).equals(ApplyResult.APPLIED);
        });
        assertThat(fixture.readRows()).hasSize(51).contains("[99, 0, missed]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesADeferredBuildOnRequestOrForACommittedCutOver(boolean isRequested) {
        CutOver cutOver = submitRewrite("m1", Controls.DEFAULT);
        builds.setDeferredBuilds(Set.of(cutOver.buildId()));
        assertThat(builds.listReports().getFirst().progress().waitReason()).isEqualTo("the replicas build first");

        if (isRequested) {
            builds.setDeferredBuilds(Set.of());
            runTasksUntil(
                    "the build is ready", () -> builds.listReports().getFirst().isReady());
        }
        applyWhenUnblocked(cutOver);

        assertThat(getStage("m1")).isInstanceOf(Stage.Completed.class);
    }

    @Test
    void discardsReadyBuildOnceTheLogNoLongerContinuesTheTables() {
        submitRewrite("m1", new Controls(false, 0, false));
        DiskSpace space = new DiskSpace();
        space.setLogBaseIndex(fixture.getStore().getAppliedIndex());
        runTasksUntil("the build is ready", () -> {
            space.adaptBuilds(builds);
            return builds.listReports().getFirst().isReady();
        });

        space.setLogBaseIndex(fixture.getStore().getAppliedIndex() + 1);
        space.adaptBuilds(builds);

        waitUntilSpaceIsReclaimed();
        assertThat(builds.listReports().getFirst().isReady()).isFalse();
    }

    @Test
    void servesOnlyTheStateBeforeTheCutOverWhileItStagesWrites() {
        List<String> oldRows = fixture.readRows();
        long cutOverIndex = stageTwoWrites();
        Store store = fixture.getStore();
        store.getApplier().setCheckListener(viewId -> {
            throw new AssertionError("opened view " + viewId + " for a consistency check");
        });

        assertThat(fixture.applyPayload(new CheckEntry(1, new byte[0]).encode()))
                .isEqualTo(ApplyResult.APPLIED);
        assertThat(fixture.changeCatalog(
                        new CatalogChange.CreateTable(StoreFixture.ITEMS.withName("shop", "other"), 0)))
                .isEqualTo(ApplyResult.APPLIED);
        assertThat(fixture.changeCatalog(new CatalogChange.DropDatabase("shop")))
                .isEqualTo(ApplyResult.BLOCKED);
        assertThat(applyEntry(new Submit(createSpec("m2"), Controls.DEFAULT, TIME, createPlan(false))))
                .isEqualTo(ApplyResult.BLOCKED);
        assertThat(store.getServedIndex()).isEqualTo(cutOverIndex - 1);
        assertThat(store.getCatalog().listTables()).hasSize(1);
        assertThat(fixture.readRows()).isEqualTo(oldRows);
        Path checkpoint =
                store.createCheckpoint(directory.resolve("checkpoint")).directory();
        assertThatThrownBy(() -> store.prepareSnapshot(checkpoint)).hasMessageContaining("a table is incomplete");

        flushAndRestart();
        assertThat(fixture.getStore().getAppliedIndex()).isEqualTo(cutOverIndex + 4);
        assertThat(fixture.getStore().getServedIndex()).isEqualTo(cutOverIndex - 1);
        runTasksUntil("the writes are merged", () -> !fixture.getStore().hasStagedWrites());
        assertThat(fixture.readRows()).hasSize(50).contains("[99, 0, later]").doesNotContain("[1, 1, label1]");
        waitUntilSpaceIsReclaimed();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void failsInsteadOfServingATableWhoseStagedRecordIsLost(int recordNumber) {
        long cutOverIndex = stageTwoWrites();
        Store store = fixture.getStore();
        Keyspace staged = store.openKeyspaces(List.of(new KeyspaceName.Local(cutOverIndex, "staged-writes")))
                .getFirst();
        try (ReadView view = store.openLatestView();
                Cursor cursor = view.openCursor(staged, null, null, false)) {
            for (int number = 0; number <= recordNumber; number++) {
                assertThat(cursor.next()).isTrue();
            }
            store.getApplier().getBatch().delete(staged, cursor.getKey());
        }

        runTasksUntil("the merge has failed", () -> {
            builds.adaptToDiskSpace(Long.MAX_VALUE);
            return builds.findBlockedCutOver().orElseThrow().report().isFailed();
        });

        assertThat(store.getServedIndex()).isEqualTo(cutOverIndex - 1);
    }

    /** Applies a cut-over, an insert and a deletion while the build is suspended, and returns the index of the cut-over. */
    private long stageTwoWrites() {
        fixture.applyPayload(GroupVersion.V2.encodeEntry());
        CutOver cutOver = submitRewrite("m1", THROTTLED);
        builds.adaptToDiskSpace(-1);
        runTasksUntil(
                "the build is suspended",
                () -> String.valueOf(builds.listReports().getFirst().progress().waitReason())
                        .contains("low disk space"));
        assertThat(applyEntry(cutOver)).isEqualTo(ApplyResult.APPLIED);
        long cutOverIndex = fixture.getStore().getAppliedIndex();
        fixture.changeRow(null, fixture.encodeRow(99, 0, "later"));
        fixture.changeRow(fixture.encodeRow(1, 1, "label1"), null);
        return cutOverIndex;
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(
                () -> fixture.getStore().getApplier().runTask(task), tasks::add);
    }

    private void registerMigrations() {
        builds = new LocalBuilds(
                fixture.getStore(), this, new Pacer(), null, crashGuard, directory.resolve("migration"), () -> {});
        stored = StoredMigrations.register(fixture.getStore(), builds, _ -> {});
    }

    private void flushAndRestart() {
        fixture.getStore().flush();
        builds.close();
        tasks.clear();
        fixture.crashAndReopen();
        registerMigrations();
    }

    @Test
    void cutsOverAnOutdatedPlanOnlyAfterItsReplacement() {
        TableDefinition table = fixture.getTable();
        TableDefinition numbered = RowNumberColumn.addTo(table, "m1");
        TableDefinition target = DdlParser.parseAlterTable(
                        "ALTER TABLE items DROP PRIMARY KEY, MODIFY id BIGINT, ADD number INT AUTO_INCREMENT PRIMARY KEY",
                        "shop")
                .planChange(RowNumberColumn.removeFrom(numbered), TIME, ZoneOffset.UTC)
                .target();
        MigrationPlan outdated = new MigrationPlan(
                createPlan(true).layoutVersion(),
                numbered,
                RowNumberColumn.linkAutoIncrementColumn(numbered, target),
                0);
        applyEntry(new Submit(createSpec("m1"), THROTTLED, TIME, outdated));
        long buildId = fixture.getStore().getAppliedIndex();
        fixture.applyPayload(GroupVersion.V3.encodeEntry());

        assertThat(applyEntry(new CutOver("m1", buildId, TIME, List.of()))).isInstanceOf(ApplyResult.Rejected.class);
        applyEntry(new MigrationEntry.Requeue("m1", buildId));

        assertThat(getStage("m1")).isInstanceOf(Stage.Queued.class);
        waitUntilSpaceIsReclaimed();
        applyEntry(new MigrationEntry.Start("m1", createPlan(true)));
        CutOver cutOver = new CutOver("m1", fixture.getStore().getAppliedIndex(), TIME, List.of());
        applyEntry(new MigrationEntry.Requeue("m1", buildId));
        applyWhenUnblocked(cutOver);
        assertThat(getStage("m1")).isInstanceOf(Stage.Completed.class);
    }

    @Test
    void exportsABuildThatEndsAfterTheCheckpoint() throws IOException {
        submitReadyRewrite();
        Path target = directory.resolve("export");

        builds.exportBuilds(target, () -> {
            StoreCheckpoint checkpoint = fixture.getStore().createCheckpoint(target);
            applyEntry(createRollback("m1", 1));
            Deadline.after(Duration.ofSeconds(2))
                    .waitUntil(() -> listBuildDirectories().length == 0, Duration.ofMillis(10));
            return checkpoint;
        });

        assertThat(ExportedFiles.containsBuilds(target)).isTrue();
        waitUntilSpaceIsReclaimed();
    }

    @Test
    void exportsABuildThatStartsBeforeTheCheckpoint() throws IOException {
        Path target = directory.resolve("export");

        builds.exportBuilds(target, () -> {
            if (builds.listReports().isEmpty()) {
                submitReadyRewrite();
            }
            return fixture.getStore().createCheckpoint(target);
        });

        assertThat(ExportedFiles.containsBuilds(target)).isTrue();
    }

    @Test
    void exportsNoDataOfABuildWithoutItsFilesIfOneStartsDuringEachAttempt() {
        Path target = directory.resolve("export");
        AtomicInteger attemptCount = new AtomicInteger();

        long copiedRowCount = builds.exportBuilds(target, () -> {
            if (attemptCount.get() > 0) {
                applyEntry(createRollback("m" + attemptCount.get(), 1));
            }
            submitRewrite("m" + attemptCount.incrementAndGet(), Controls.DEFAULT);
            Deadline deadline = Deadline.after(Duration.ofSeconds(attemptCount.get() < 3 ? 0 : 2));
            runTasksUntil("the build has had time to run", deadline::isExpired);
            fixture.getStore().createCheckpoint(target);
            return builds.listReports().getFirst().progress().copiedRowCount();
        });

        assertThat(attemptCount).hasValue(3);
        assertThat(copiedRowCount).isZero();
        runTasksUntil(
                "the build is ready", () -> builds.listReports().getFirst().isReady());
    }

    @Test
    void dropsTheKeyspacesOfABuildThatEndsBeforeItsFirstAttempt() {
        submitRewrite("m1", Controls.DEFAULT);
        Polling.waitUntil(
                "the keyspaces exist",
                () -> !fixture.listUnreferencedKeyspaces().isEmpty());

        applyEntry(createRollback("m1", 1));

        waitUntilSpaceIsReclaimed();
    }

    @Test
    void removesTheRowNumberColumnAtARollback() {
        TableDefinition table = fixture.getTable();
        MigrationPlan preparation =
                new MigrationPlan(createPlan(false).layoutVersion(), table, RowNumberColumn.addTo(table, "m1"), 0);
        applyEntry(new Submit(createSpec("m1"), Controls.DEFAULT, TIME, null));
        assertThat(applyEntry(new MigrationEntry.Prepare("m1", preparation))).isEqualTo(ApplyResult.APPLIED);

        assertThat(applyEntry(createRollback("m1", 1))).isEqualTo(ApplyResult.APPLIED);

        ExpectedFailure.assertStillFails(
                "bug-rollback-keeps-row-number-column",
                () -> assertThat(RowNumberColumn.findIn(fixture.getTable())).isEmpty());
    }

    /** Below version 3, the record must equal that of a member that runs an earlier release. */
    @ParameterizedTest
    @CsvSource({"V1, true, false", "V2, true, false", "V3, true, true", "V3, false, false"})
    void recordsThePostponementOfAVersion1MigrationAtItsCompletion(
            GroupVersion groupVersion, boolean isPostponed, boolean expectedPostponement) {
        applyEntry(new Submit(createSpec("m1"), new Controls(false, 0, isPostponed), TIME, null));
        fixture.applyPayload(groupVersion.encodeEntry());

        applyEntry(new MigrationEntry.Control("m1", Controls.Action.COMPLETE, 0));
        applyEntry(new MigrationEntry.Control("m1", Controls.Action.COMPLETE, 0));
        flushAndRestart();

        Migration migration = stored.getMigrations().findById("m1").orElseThrow();
        assertThat(migration.controls().postponeCutOver()).isFalse();
        assertThat(migration.wasPostponed()).isEqualTo(expectedPostponement);
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, true", "COMPLETE, false"})
    void retriesWithTheLastRateLimitAndPostponement(Controls.Action action, boolean expectedPostponement) {
        fixture.applyPayload(GroupVersion.V3.encodeEntry());
        applyEntry(new Submit(createSpec("m1"), new Controls(false, 10, true), TIME, null));
        applyEntry(new MigrationEntry.Control("m1", Controls.Action.THROTTLE, 20));
        applyEntry(new MigrationEntry.Control("m1", action, 0));
        applyEntry(createRollback("m1", 1));

        applyEntry(new MigrationEntry.Retry("m1", 1, TIME));

        Migration retried = stored.getMigrations().findById("m1").orElseThrow();
        assertThat(retried.attempt()).isEqualTo(2);
        assertThat(retried.controls()).isEqualTo(new Controls(false, 20, expectedPostponement));
    }

    private void submitReadyRewrite() {
        submitRewrite("m1", Controls.DEFAULT);
        runTasksUntil(
                "the build is ready", () -> builds.listReports().getFirst().isReady());
    }

    private MigrationSpec createSpec(String id) {
        return new MigrationSpec(
                id,
                fixture.getTable().id(),
                "shop",
                "items",
                "ALTER TABLE items FORCE",
                "shop",
                ZoneOffset.UTC,
                null,
                false);
    }

    private MigrationPlan createPlan(boolean rewrite) {
        TableDefinition table = fixture.getTable();
        return new MigrationPlan(
                fixture.getStore().getCatalog().getLayoutVersion(table.id()),
                table,
                new TableChange(table, table).planTarget(rewrite),
                500);
    }

    private static Rollback createRollback(String id, int attempt) {
        return new Rollback(id, attempt, TIME, ErrorCode.QUERY_INTERRUPTED, "cancelled");
    }

    /** Returns the entry that cuts the submitted migration over. */
    private CutOver submitRewrite(String id, Controls controls) {
        applyEntry(new Submit(createSpec(id), controls, TIME, createPlan(true)));
        return new CutOver(id, fixture.getStore().getAppliedIndex(), TIME, List.of("n5"));
    }

    private ApplyResult applyEntry(MigrationEntry entry) {
        return fixture.applyPayload(entry.encode());
    }

    private void applyWhenUnblocked(CutOver cutOver) {
        runTasksUntil("the cut-over is applied", () -> applyEntry(cutOver).equals(ApplyResult.APPLIED));
    }

    private Stage getStage(String id) {
        return stored.getMigrations().findById(id).orElseThrow().stage();
    }

    private String[] listBuildDirectories() {
        return directory.resolve("migration").toFile().list();
    }

    private void waitUntilSpaceIsReclaimed() {
        runTasksUntil(
                "all temporary data is deleted",
                () -> fixture.listUnreferencedKeyspaces().isEmpty() && listBuildDirectories().length == 0);
    }

    private void runTasksUntil(String description, Callable<Boolean> condition) {
        Polling.waitUntil(description, () -> {
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                task.run();
            }
            return condition.call();
        });
    }
}

package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.platform.Directories;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.Applier;
import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import io.quorate.store.payload.StoreException;
import io.quorate.store.payload.WriteEntryBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Rewrites {@code t(id, value)} and adds a unique index on {@code value}. */
class ShadowBuilderTest {
    private static final int ROW_COUNT = 1000;
    private static final String WRITE_EVENT = "jdk.FileWrite";
    private static final long ROWS_KEYSPACE_ID = 100;
    private static final IndexDefinition PRIMARY_KEY =
            new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0));

    private final Throttle throttle = new Throttle(new Pacer(2));
    private BuildScenario scenario;
    private TestNode node;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        List<Column> columns =
                List.of(Column.of(0, "id", ColumnType.INT, false), Column.of(1, "value", ColumnType.INT, true));
        TableDefinition table = new TableDefinition(
                0, TestNode.DATABASE, "t", columns, List.of(PRIMARY_KEY), 2, Collation.UTF8MB4_BIN, "");
        scenario = new BuildScenario(
                directory,
                new Random(1),
                table,
                source -> source.withColumns(
                                List.of(columns.getFirst(), columns.getLast().withNullable(false)))
                        .withIndexes(List.of(
                                PRIMARY_KEY.withKeyspaceId(ROWS_KEYSPACE_ID),
                                new IndexDefinition(ROWS_KEYSPACE_ID + 1, "by_value", true, List.of(1)))),
                true);
        node = scenario.node;
        for (int id = 0; id < ROW_COUNT; id++) {
            scenario.writer.addChange(null, encodeRow(id, id));
        }
        scenario.writer.commitChanges();
    }

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void isNotReadyWhileDuplicateWrittenAfterVerificationExists() {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);

        writeChange(null, encodeRow(5000, 17));
        assertThat(node.confirmReady()).isFalse();
        assertThat(findConflicts())
                .containsExactly(
                        new Conflict(ErrorCode.DUPLICATE_ENTRY, "5000", "Duplicate entry '17' for key 't.by_value'"));

        writeChange(encodeRow(17, 17), null);
        assertThat(node.confirmReady()).isTrue();
    }

    @Test
    void findsDuplicateThatIsReplayedIntoARangeThatWasVerifiedBeforeTheCrash() {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        writeChange(null, encodeRow(5000, 17));
        node.crashAndReopenStore();

        node.openBuilderAndReplayAtOnce(scenario.plan, new Throttle(new Pacer(2)));

        scenario.waitUntil(() -> getPhase().compareTo(Phase.BLOCKED) >= 0);
        assertThat(findConflicts()).extracting(Conflict::row).containsExactly("5000");
    }

    @Test
    void copiesButVerifiesNothingBeforeReplayHasReachedItsRecordedTasks() {
        node.getStore().flush();
        BuildLimits limits = new BuildLimits(1 << 10, 1 << 10, 1 << 10, 100, 10, 10, 10, Long.MAX_VALUE);
        throttle.setControls(true, 0, false);
        node.openBuilder(scenario.plan, limits, throttle, () -> {});
        waitForPhase(Phase.BACKFILL);
        node.getStore().flush();
        for (int id = 0; id < ROW_COUNT; id += 9) {
            writeChange(encodeRow(id, id), id % 2 == 0 ? null : encodeRow(id + ROW_COUNT, -id));
        }
        throttle.setControls(false, 200, false);
        scenario.waitUntil(() -> node.getBuilder().getProgress().copiedRowCount() > 0);
        node.crashAndReopenStore();

        node.openBuilderWithoutReplay(scenario.plan, limits, new Throttle(new Pacer(2)), () -> {});
        waitForPhase(Phase.VERIFY);
        assertThat(node.confirmReady()).isFalse();
        node.applyLog();

        scenario.waitUntil(() -> {
            assertThat(node.getBuilder().getProgress().failure()).isNull();
            return node.confirmReady();
        });
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT - Math.ceilDiv(ROW_COUNT, 18));
    }

    @Test
    void continuesADryRunAfterEveryTaskAndReportsOnlyConflictsThatHaveExisted(@TempDir Path directory) {
        writeChange(encodeRow(500, 500), new ModelTable(node.getSource()).encodeRow(Map.of(0, "500")));
        writeChange(encodeRow(900, 900), encodeRow(900, 100));
        node.getStore().flush();
        BuildLimits limits = new BuildLimits(1 << 10, 1 << 10, 1 << 10, 2, 1, 1, 1, Long.MAX_VALUE);
        Optional<List<Conflict>> conflicts = Optional.empty();
        int callCount = 0;

        try (ConflictScan scan = new ConflictScan(
                node.getStore(), new Pacer(2), directory.resolve("scan"), scenario.plan, 10, _ -> {}, limits)) {
            while (conflicts.isEmpty()) {
                AtomicBoolean isFirstTask = new AtomicBoolean(true);
                conflicts = scan.continueScan(() -> isFirstTask.getAndSet(false));
                if (callCount++ == 0) {
                    // The scan sees this value in both rows.
                    writeChange(encodeRow(999, 999), null);
                    writeChange(encodeRow(0, 0), encodeRow(0, 999));
                }
            }
        }

        assertThat(callCount).isGreaterThan(10);
        assertThat(conflicts.orElseThrow())
                .extracting(Conflict::message)
                .satisfiesExactly(
                        message -> assertThat(message).contains("'value'"),
                        message -> assertThat(message).contains("Duplicate entry '100'"));
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void rebuildsIfAnOldStoreLacksFilesThatTheManifestHasVerified(@TempDir Path directory) throws IOException {
        throttle.setControls(true, 0, false);
        openBuilder(() -> {});
        scenario.waitUntil(() -> Files.exists(node.getBuildDirectory()));
        node.getStore().createCheckpoint(directory.resolve("old"));
        throttle.setControls(false, 0, false);
        scenario.waitUntil(node::confirmReady);

        node.replaceStore(directory.resolve("old"));
        node.openBuilderAndReplayAtOnce(scenario.plan, new Throttle(new Pacer(2)));
        scenario.waitUntil(node::confirmReady);

        assertThat(countShadowRows()).isEqualTo(ROW_COUNT);
    }

    @Test
    void namesRowAndColumnThatDoNotFit() {
        writeChange(encodeRow(42, 42), new ModelTable(node.getSource()).encodeRow(Map.of(0, "42")));
        openBuilder(() -> {});
        waitForPhase(Phase.BLOCKED);

        assertThat(findConflicts()).singleElement().satisfies(conflict -> {
            assertThat(conflict.row()).isEqualTo("42");
            assertThat(conflict.message()).contains("'value'");
        });
    }

    @Test
    void reportsFirstRowThatDoesNotFitAtEveryCheck() {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        for (int id = 42; id < 45; id++) {
            writeChange(encodeRow(id, id), new ModelTable(node.getSource()).encodeRow(Map.of(0, String.valueOf(id))));
        }

        for (int checkIndex = 0; checkIndex < 4; checkIndex++) {
            assertThat(node.submit(_ -> node.getBuilder().findConflicts(1)).join())
                    .extracting(Conflict::row)
                    .containsExactly("42");
        }
    }

    /** A change that the build does not record. */
    private enum Corruption {
        EXTRA_ROW,
        LOST_ROW,
        STALE_ROW,
        LOST_INDEX_CHANGE,
        LOST_INDEX_ENTRIES,
        MISSED_CAPTURE
    }

    @ParameterizedTest
    @CsvSource({
        "EXTRA_ROW, index/100 failed, entry_count=-1",
        "LOST_ROW, index/100 failed, entry_count=1",
        "STALE_ROW, index/100 failed, entry_count=0",
        "LOST_INDEX_CHANGE, index/101 failed, entry_count=0",
        "MISSED_CAPTURE, capture missed a write, change_count=0"
    })
    void rebuildsAfterVerificationMismatch(Corruption corruption, String expectedCause, String expectedValue) {
        openBuilder(createCorruptingListener(corruption, 1));

        scenario.waitUntil(node::confirmReady);

        assertThat(node.getBuilder().getProgress().failure()).contains(expectedCause, expectedValue);
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXTRA_ROW", "LOST_ROW", "STALE_ROW", "LOST_INDEX_ENTRIES"})
    void rebuildsAfterAWrongWriteToAVerifiedRange(Corruption corruption) {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);

        corruptBuild(corruption);

        scenario.waitUntil(node::confirmReady);
        assertThat(node.getBuilder().getProgress().failure())
                .contains("verification of the writes to keyspace index/10");
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT);
    }

    @ParameterizedTest(name = "reported by RocksDB: {0}")
    @ValueSource(booleans = {false, true})
    void repeatsOnlyTheFailedStepAfterAnIoError(boolean isReadError) {
        AtomicReference<String[]> attemptsAtError = new AtomicReference<>();
        openBuilder(() -> {
            if (getPhase() == Phase.MERGE
                    && attemptsAtError.compareAndSet(
                            null, node.getBuildDirectory().toFile().list())) {
                String message = "While pread offset 0 len 53: task-0-0.sst: Input/output error";
                throw isReadError
                        ? new StoreException(
                                "injected error",
                                new RocksDBException(
                                        message, new Status(Status.Code.IOError, Status.SubCode.None, message)))
                        : new UncheckedIOException(new IOException("injected error"));
            }
        });

        scenario.waitUntil(node::confirmReady);

        assertThat(node.getBuilder().getProgress().failure()).contains("injected error");
        assertThat(node.getBuildDirectory().toFile().list()).isEqualTo(attemptsAtError.get());
    }

    @Test
    void keepsItsWorkAndWaitsWhileDiskSpaceIsLow() throws InterruptedException {
        AtomicBoolean hasPaused = new AtomicBoolean();
        openBuilder(() -> {
            if (getPhase() == Phase.MERGE && !hasPaused.get()) {
                throttle.setDiskSpaceLow(true);
                hasPaused.set(true);
            }
        });
        scenario.waitUntil(hasPaused::get);
        long copiedRowCount = node.getBuilder().getProgress().copiedRowCount();
        Thread.sleep(300);

        assertThat(node.getBuilder().getProgress().copiedRowCount())
                .isPositive()
                .isEqualTo(copiedRowCount);
        assertThat(node.getBuilder().getProgress().waitReason()).contains("low disk space");
        throttle.setDiskSpaceLow(false);
        scenario.waitUntil(node::confirmReady);
        assertThat(node.getBuilder().getProgress().failure()).isNull();
    }

    @Test
    void staysWithinTheRowLimitUntilItIsReady() {
        int rowsPerSecond = 400;
        long startNanos = System.nanoTime();
        throttle.setControls(false, rowsPerSecond, false);
        openBuilder(() -> {});

        scenario.waitUntil(() -> {
            ShadowProgress progress = node.getBuilder().getProgress();
            double allowedRows = rowsPerSecond * (System.nanoTime() - startNanos) / 1e9;
            assertThat((double) progress.copiedRowCount())
                    .isLessThanOrEqualTo(allowedRows + 1)
                    .isCloseTo(progress.fraction() * ROW_COUNT, within(1.0));
            return progress.phase() == Phase.READY;
        });
    }

    @ParameterizedTest
    @CsvSource({"DIRECT, true", "DIRECT, false", "DRAINING, false"})
    void restartsABuildOfVersion1(String stage, boolean isVerified) throws IOException {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        Path attemptDirectory = replaceStateWithVersion1(stage, isVerified);
        Throttle pausedThrottle = new Throttle(new Pacer(2));
        pausedThrottle.setControls(true, 0, false);
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), pausedThrottle, () -> {});
        writeChange(null, encodeRow(5000, 5000));

        assertThat(node.confirmReady()).isFalse();
        pausedThrottle.setControls(true, 0, true);
        scenario.waitUntil(node::confirmReady);

        assertThat(node.getBuilder().getProgress().failure()).isNull();
        assertThat(Files.exists(attemptDirectory)).isFalse();
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT + 1);
    }

    /** Restarts the store with the records that release 0.1.0 keeps in {@code stage}, and returns their directory. */
    private Path replaceStateWithVersion1(String stage, boolean isVerified) throws IOException {
        ByteWriter state = new ByteWriter();
        state.writeByte(1);
        state.writeLong(7);
        state.writeString(stage);
        state.writeInt(0);
        state.writeLong(8);
        node.submit(batch -> {
                    Capture.deleteState(scenario.plan, batch);
                    batch.putLocalMetadata("shadow/1", state.toByteArray());
                    return true;
                })
                .join();
        node.getStore().flush();
        node.crashAndReopenStore();
        Directories.deleteRecursively(node.getBuildDirectory());
        try (TaskManifest manifest =
                new TaskManifest(node.getBuildDirectory().resolve("build-7"), new ReentrantLock())) {
            manifest.runStep(isVerified ? "verify-8" : "verify-6", _ -> {});
            return manifest.getDirectory();
        }
    }

    @ParameterizedTest
    @CsvSource({"5000, true", "7, false"})
    void servesASnapshotWithAnUncheckedWriteUnlessThatIsAConflict(int value, boolean expectedReadable) {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);

        // One task of the apply thread, so that no check of suspects precedes the view.
        try (ReadView view = node.submit(_ -> {
                    WriteEntryBuilder entry = new WriteEntryBuilder();
                    entry.startTable(node.getSource().id(), node.getLayoutVersion(), 0);
                    entry.addRowChange(null, encodeRow(5000, value));
                    Applier applier = node.getStore().getApplier();
                    applier.apply(applier.getCurrentIndex(), entry.build(null));
                    applier.writeBatch();
                    return node.getStore().openReadView();
                })
                .join()) {
            node.submit(batch -> {
                        node.getBuilder().finishCutOver(batch);
                        return true;
                    })
                    .join();
            scenario.waitUntil(node.getBuilder()::isCleanedUp);

            assertThat(view.canRead(scenario.plan.target())).isEqualTo(expectedReadable);
            assertThat(view.canRead(node.getSource())).isTrue();
        }
    }

    @Test
    void repeatsAFailedBuildOnRequest() {
        openBuilder(createCorruptingListener(Corruption.EXTRA_ROW, 2));
        waitForPhase(Phase.FAILED);

        node.getBuilder().requestRetry();

        scenario.waitUntil(node::confirmReady);
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT);
    }

    @Test
    void becomesReadyWhileBulkWritesOfUniqueKeysContinue() {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        byte[] largeWrite = encodeUpdates(4 * Capture.MAX_READY_BACKLOG / ROW_COUNT);
        byte[] bulkWrite = encodeUpdates(8);
        Applier applier = node.getStore().getApplier();
        AtomicReference<byte[]> nextWrite = new AtomicReference<>(largeWrite);
        CompletableFuture<Boolean> readiness = new CompletableFuture<>();

        // Each write queues the next, so the monitor gets only one task of the apply thread between two of them.
        repeatUntilTrue(readiness, () -> {
            applier.apply(applier.getCurrentIndex(), nextWrite.getAndSet(bulkWrite));
            applier.writeBatch();
            return node.getBuilder().confirmReady();
        });

        try {
            scenario.waitUntil(readiness::isDone);
        } finally {
            readiness.complete(false);
        }
        assertThat(readiness).isCompletedWithValue(true);
    }

    private void repeatUntilTrue(CompletableFuture<Boolean> result, BooleanSupplier step) {
        var _ = node.submit(_ -> {
            if (!result.isDone() && step.getAsBoolean()) {
                result.complete(true);
            } else if (!result.isDone()) {
                repeatUntilTrue(result, step);
            }
            return true;
        });
    }

    /** Returns an entry that changes the value of every row {@code roundCount} times, and ends with the initial ones. */
    private byte[] encodeUpdates(int roundCount) {
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(node.getSource().id(), node.getLayoutVersion(), 0);
        for (int round = 0; round < roundCount; round++) {
            for (int id = 0; id < ROW_COUNT; id++) {
                entry.addRowChange(
                        encodeRow(id, id + round * ROW_COUNT),
                        encodeRow(id, id + (round + 1) % roundCount * ROW_COUNT));
            }
        }
        return entry.build(null);
    }

    @Test
    void failsAndReclaimsSpaceAfterSecondMismatch() {
        openBuilder(createCorruptingListener(Corruption.EXTRA_ROW, 2));
        waitForPhase(Phase.FAILED);

        assertThat(node.confirmReady()).isFalse();
        assertBuildIsDeleted();
    }

    @Test
    void repeatsFailedBuildOnceCutOverIsCommitted() {
        openBuilder(createCorruptingListener(Corruption.EXTRA_ROW, 2));
        waitForPhase(Phase.FAILED);

        throttle.setControls(false, 0, true);

        waitForPhase(Phase.READY);
        assertThat(node.confirmReady()).isTrue();
    }

    @Test
    void doesNotResumeVerifiedBuildThatFailedAndCouldNotBeDeleted() throws IOException {
        Path parent = node.getBuildDirectory().getParent();
        Path movedParent = parent.resolveSibling("moved");
        AtomicBoolean hasFailed = new AtomicBoolean();
        openBuilder(() -> {
            scenario.waitUntil(() -> node.getBuilder() != null);
            if (node.getBuilder().getProgress().phase() == Phase.READY && !hasFailed.getAndSet(true)) {
                assertDoesNotThrow(() -> Files.move(parent, movedParent));
                assertDoesNotThrow(() -> Files.createSymbolicLink(parent, parent));
                throw new IllegalStateException("injected failure");
            }
        });
        waitForPhase(Phase.FAILED);
        Files.move(movedParent, parent, StandardCopyOption.REPLACE_EXISTING);
        writeChange(null, encodeRow(5000, 5000));

        throttle.setControls(false, 0, true);

        scenario.waitUntil(node::confirmReady);
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsInsteadOfEndingScanAtUnreadableBlock(boolean damagedDuringBuild) throws IOException, RocksDBException {
        Keyspace source = node.getStore()
                .openKeyspaces(List.of(
                        new KeyspaceName.Index(node.getSource().primaryKey().keyspaceId())))
                .getFirst();
        // Otherwise a background compaction replaces the file.
        source.getRocksDb()
                .setOptions(
                        source.getHandle(),
                        MutableColumnFamilyOptions.builder()
                                .setDisableAutoCompactions(true)
                                .build());
        node.getStore().flush();
        var file = source.getRocksDb()
                .getColumnFamilyMetaData(source.getHandle())
                .levels()
                .getFirst()
                .files()
                .getFirst();
        Path path = Path.of(file.path(), file.fileName());
        byte[] contents = Files.readAllBytes(path);
        contents[contents.length / 3] ^= 1;
        Runnable damage = () -> assertDoesNotThrow(() -> Files.write(path, contents, StandardOpenOption.WRITE));

        if (damagedDuringBuild) {
            // The listener first runs once the bounds of the source are recorded.
            AtomicBoolean isDamaged = new AtomicBoolean();
            openBuilder(() -> {
                if (!isDamaged.getAndSet(true)) {
                    damage.run();
                }
            });
        } else {
            damage.run();
            openBuilder(() -> {});
        }
        waitForPhase(Phase.FAILED);

        assertThat(node.confirmReady()).isFalse();
        assertThat(node.getBuilder().getProgress().failure()).contains("checksum mismatch");
        if (damagedDuringBuild) {
            assertThat(node.getStore().isDamaged()).isTrue();
        }
    }

    /** A simulated crash keeps the page cache, so this test reads the order of the system calls instead. */
    @Test
    void fsyncsEachFileAndItsDirectoryBeforeRecordingItsTask(@TempDir Path recordingDirectory) throws IOException {
        Path recordingFile = recordingDirectory.resolve("files.jfr");
        try (Recording recording = new Recording()) {
            recording.enable(WRITE_EVENT).withoutThreshold().with("throttle", "off");
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            openBuilder(() -> {});
            scenario.waitUntil(node::confirmReady);
            recording.dump(recordingFile);
        }
        List<RecordedEvent> events = RecordingFile.readAllEvents(recordingFile).stream()
                .filter(event -> String.valueOf(event.getString("path"))
                        .startsWith(node.getBuildDirectory().toString()))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .toList();

        assertThat(events)
                .extracting(event -> event.getString("path").replaceAll(".*[./]", ""))
                .contains("sst", "run", "manifest");
        events.stream()
                .collect(Collectors.groupingBy(event -> event.getThread().getJavaThreadId()))
                .values()
                .forEach(ShadowBuilderTest::assertSyncedAtEachManifestWrite);
    }

    @Test
    void copiesNothingWhilePausedUnlessUrgent() throws InterruptedException {
        throttle.setControls(true, 0, false);
        openBuilder(() -> {});
        Thread.sleep(500);
        assertThat(node.getBuilder().getProgress().copiedRowCount()).isZero();
        assertThat(node.getBuilder().getProgress().waitReason()).isEqualTo("paused");

        throttle.setControls(true, 1, true);
        scenario.waitUntil(node::confirmReady);
        assertThat(node.getBuilder().getProgress().copiedRowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void resumesAfterATransientErrorInOpeningItsManifest() throws IOException {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        node.getStore().flush();
        node.crashAndReopenStore();
        Path directory = node.getBuildDirectory();
        String[] attempts = directory.toFile().list();
        Path movedDirectory = Files.move(directory, directory.resolveSibling("moved"));
        Files.createSymbolicLink(directory, directory);

        CompletableFuture<Void> faultEnd = CompletableFuture.runAsync(
                () -> assertDoesNotThrow(() -> {
                    // The link is replaced atomically, because a missing directory would be created anew.
                    Path link = Files.createSymbolicLink(directory.resolveSibling("link"), movedDirectory);
                    Files.move(link, directory, StandardCopyOption.ATOMIC_MOVE);
                }),
                CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS));
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
        faultEnd.join();

        scenario.waitUntil(node::confirmReady);
        assertThat(directory.toFile().list()).isEqualTo(attempts);
    }

    @Test
    void keepsRowsCopiedUnderRateLimitAcrossRestart() {
        throttle.setControls(false, 10, false);
        openBuilder(() -> {});
        scenario.waitUntil(() -> node.getBuilder().getProgress().copiedRowCount() > 0);
        long copiedRowCount = node.getBuilder().getProgress().copiedRowCount();
        assertThat(copiedRowCount).isLessThan(ROW_COUNT / 2);

        node.crashAndReopenStore();
        Throttle pausedThrottle = new Throttle(new Pacer(2));
        pausedThrottle.setControls(true, 0, false);
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), pausedThrottle, () -> {});
        scenario.waitUntil(() -> node.getBuilder().getProgress().copiedRowCount() >= copiedRowCount);
    }

    @Test
    void verifiesAnExportAgainOutsideTheRowLimit() throws IOException {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        node.replaceStoreWithExport();

        Throttle limitedThrottle = new Throttle(new Pacer(2));
        limitedThrottle.setControls(true, 1, false);
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), limitedThrottle, () -> {});
        assertThat(node.confirmReady()).isFalse();
        assertThat(node.getBuilder().getProgress().fraction()).isStrictlyBetween(0.98, 1.0);

        limitedThrottle.setControls(false, 1, false);
        scenario.waitUntil(node::confirmReady);
    }

    @Test
    void resumesAtACutOverThatPrecedesTheLogIndexOfATask() throws IOException {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        node.replaceStoreWithExport();
        try (TaskManifest manifest = new TaskManifest(
                Directories.listChildren(node.getBuildDirectory()).getFirst(), new ReentrantLock())) {
            Task task = TaskResult.createMarker(manifest.takeTasks().size(), Task.Kind.RESET_VERIFICATION, 0)
                    .task();
            long logIndex = node.getStore().getAppliedIndex() + 100;
            manifest.recordTasks(List.of(
                    new TaskResult(task, logIndex, 0, Frontier.NO_KEYS, List.of(), List.of(), List.of(), List.of())));
        }
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});

        node.getBuilder().markSourceFinal();

        scenario.waitUntil(node::confirmReady);
        assertThat(node.getBuilder().getProgress().failure()).isNull();
        assertThat(countShadowRows()).isEqualTo(ROW_COUNT);
    }

    @Test
    void reclaimsSpaceWhenDiscarded() {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        assertThat(openShadowRows().hasData()).isTrue();

        node.submit(batch -> {
                    node.getBuilder().discard(batch);
                    return true;
                })
                .join();
        scenario.waitUntil(node.getBuilder()::isCleanedUp);
        assertBuildIsDeleted();
    }

    @Test
    void repeatsAFailedDeletionOfADiscardedBuild() throws Exception {
        openBuilder(() -> {});
        scenario.waitUntil(node::confirmReady);
        Path parent = node.getBuildDirectory().getParent();
        Path movedParent = Files.move(parent, parent.resolveSibling("moved"));
        Files.createSymbolicLink(parent, parent);

        node.submit(batch -> {
                    node.getBuilder().discard(batch);
                    return true;
                })
                .join();
        // Several times the delay of the first deletion.
        Thread.sleep(1000);
        Files.move(
                Files.createSymbolicLink(parent.resolveSibling("link"), movedParent),
                parent,
                StandardCopyOption.ATOMIC_MOVE);

        scenario.waitUntil(node.getBuilder()::isCleanedUp);
        assertBuildIsDeleted();
    }

    /** Returns a listener that corrupts each of the first attempts once their one range of rows is ingested. */
    private Runnable createCorruptingListener(Corruption corruption, int corruptionCount) {
        AtomicReference<Phase> previousPhase = new AtomicReference<>();
        AtomicInteger remaining = new AtomicInteger(corruptionCount);
        return () -> {
            Phase phase = getPhase();
            if (previousPhase.getAndSet(phase) != phase && phase == Phase.MERGE && remaining.getAndDecrement() > 0) {
                corruptBuild(corruption);
            }
        };
    }

    private void corruptBuild(Corruption corruption) {
        if (corruption == Corruption.LOST_INDEX_CHANGE) {
            writeChange(encodeRow(7, 7), encodeRow(7, -7));
        }
        byte[] key = new KeyCodec(node.getSource(), node.getSource().primaryKey()).encodeKey(new Object[] {7L, 7L});
        try (ShadowKeyspaces keyspaces = ShadowKeyspaces.open(node.getStore(), ShadowLayout.fromPlan(scenario.plan))) {
            node.submit(batch -> {
                        switch (corruption) {
                            case EXTRA_ROW -> batch.put(openShadowRows(), new byte[] {1}, encodeRow(-1, -1));
                            case LOST_ROW -> batch.delete(openShadowRows(), key);
                            case STALE_ROW -> batch.put(openShadowRows(), key, encodeRow(7, -7));
                            case LOST_INDEX_CHANGE -> deleteAllEntries(keyspaces.delta(), batch);
                            case LOST_INDEX_ENTRIES ->
                                deleteAllEntries(keyspaces.parts().getLast(), batch);
                            case MISSED_CAPTURE -> batch.put(keyspaces.source(), key, encodeRow(7, -7));
                        }
                        return true;
                    })
                    .join();
        }
    }

    private void deleteAllEntries(Keyspace keyspace, Batch batch) {
        try (ReadView view = node.getStore().openReadView();
                Cursor cursor = view.openCursor(keyspace, null, null, false)) {
            while (cursor.next()) {
                batch.delete(keyspace, cursor.getKey());
            }
        }
    }

    private Phase getPhase() {
        scenario.waitUntil(() -> node.getBuilder() != null);
        return node.getBuilder().getProgress().phase();
    }

    private static void assertSyncedAtEachManifestWrite(List<RecordedEvent> eventsOfThread) {
        Set<Path> unsyncedPaths = new HashSet<>();
        for (RecordedEvent event : eventsOfThread) {
            Path path = Path.of(event.getString("path"));
            if (!event.getEventType().getName().equals(WRITE_EVENT)) {
                unsyncedPaths.remove(path);
            } else if (path.endsWith("manifest")) {
                assertThat(unsyncedPaths).isEmpty();
                unsyncedPaths.add(path);
            } else {
                unsyncedPaths.addAll(List.of(path, path.getParent()));
            }
        }
        assertThat(unsyncedPaths).isEmpty();
    }

    private void assertBuildIsDeleted() {
        assertThat(node.getBuildDirectory()).doesNotExist();
        assertThat(openShadowRows().hasData()).isFalse();
        assertThat(node.getStore().listMetadata("").keySet()).noneMatch(key -> key.contains("shadow/"));
    }

    private int countShadowRows() {
        int rowCount = 0;
        try (ReadView view = node.getStore().openReadView();
                Cursor cursor = view.openCursor(openShadowRows(), null, null, false)) {
            while (cursor.next()) {
                rowCount++;
            }
        }
        return rowCount;
    }

    private Keyspace openShadowRows() {
        return node.getStore()
                .openKeyspaces(List.of(new KeyspaceName.Index(ROWS_KEYSPACE_ID)))
                .getFirst();
    }

    private void openBuilder(Runnable changeListener) {
        node.openBuilder(scenario.plan, BuildLimits.createDefault(2), throttle, changeListener);
    }

    private void waitForPhase(Phase phase) {
        scenario.waitUntil(() -> node.getBuilder().getProgress().phase() == phase);
    }

    private List<Conflict> findConflicts() {
        return node.submit(_ -> node.getBuilder().findConflicts(10)).join();
    }

    private void writeChange(byte[] before, byte[] after) {
        scenario.writer.addChange(before, after);
        scenario.writer.commitChanges();
    }

    private byte[] encodeRow(int id, int value) {
        return new ModelTable(node.getSource()).encodeRow(Map.of(0, String.valueOf(id), 1, String.valueOf(value)));
    }
}

package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowProgress.Phase;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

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
    void rebuildsAfterVerificationMismatch() {
        openBuilder(createCorruptingListener(1));
        scenario.waitUntil(node::confirmReady);

        assertThat(node.getBuilder().getProgress().failure()).contains("entry_count=1001", "expected entry_count=1000");
    }

    @Test
    void failsAndReclaimsSpaceAfterSecondMismatch() {
        openBuilder(createCorruptingListener(2));
        waitForPhase(Phase.FAILED);

        assertThat(node.confirmReady()).isFalse();
        assertBuildIsDeleted();
    }

    @Test
    void repeatsFailedBuildOnceCutOverIsCommitted() {
        openBuilder(createCorruptingListener(2));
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
            // The listener first runs once the ranges of the scan are planned.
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

    /** Returns a listener that adds a row to the shadow table before each of the first verifications. */
    private Runnable createCorruptingListener(int corruptionCount) {
        AtomicReference<Phase> previousPhase = new AtomicReference<>();
        AtomicInteger remaining = new AtomicInteger(corruptionCount);
        return () -> {
            scenario.waitUntil(() -> node.getBuilder() != null);
            Phase phase = node.getBuilder().getProgress().phase();
            if (previousPhase.getAndSet(phase) != phase && phase == Phase.VERIFY && remaining.getAndDecrement() > 0) {
                node.submit(batch -> {
                            batch.put(openShadowRows(), new byte[] {1}, encodeRow(-1, -1));
                            return true;
                        })
                        .join();
            }
        };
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

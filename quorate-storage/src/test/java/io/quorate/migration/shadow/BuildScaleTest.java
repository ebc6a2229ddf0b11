package io.quorate.migration.shadow;

import static io.quorate.migration.shadow.ScaleTable.CODE;
import static io.quorate.migration.shadow.ScaleTable.ID;
import static io.quorate.migration.shadow.ScaleTable.createCategoryIndex;
import static io.quorate.migration.shadow.ScaleTable.createPrimaryKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.SortedRun;
import io.quorate.platform.Directories;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.ValueCheck;
import io.quorate.store.Cursor;
import io.quorate.store.GroupVersion;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import io.quorate.store.StoreOptions;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * A scale model of a copy of hours. Task, file and level sizes are 1/1,000 of those of a large node, and memtables 1/256, so that
 * two million rows have thousands of files, the levels of two billion, and a merge in several passes. The build runs
 * under writes, restarts, two absences, and a pause in which a fifth of the rows change.
 */
class BuildScaleTest {
    private static final int ROW_COUNT = Integer.getInteger("scale.row.count", 2_000_000);
    private static final int DRAIN_ENTRIES = 16;
    private static final int WORKER_COUNT = 2;
    private static final int OPEN_TASK_COUNT = WORKER_COUNT + 2;
    private static final int FILE_BYTES = 64 << 10;
    private static final StoreOptions STORE_OPTIONS = createStoreOptions(1 << 20);

    private final ScaleTable table = new ScaleTable();
    private Change change;
    private TestNode node;
    private ShadowPlan plan;
    private RandomWriter writer;
    private Throttle throttle;

    /** The smaller tables have smaller tasks, and so the same passes. */
    private enum Change {
        REWRITE(ROW_COUNT, FILE_BYTES / 2),
        NEW_UNIQUE_INDEX(150_000, FILE_BYTES / 8),
        REPLACED_PRIMARY_KEY(150_000, FILE_BYTES / 8);

        final int rowCount;
        final int taskBytes;

        Change(int rowCount, int taskBytes) {
            this.rowCount = rowCount;
            this.taskBytes = taskBytes;
        }
    }

    @ParameterizedTest
    @EnumSource
    @Timeout(1800)
    void keepsEveryStepBounded(Change testedChange, @TempDir Path directory) throws Throwable {
        change = testedChange;
        try (TestNode startedNode = new TestNode(directory, ScaleTable.createTable(), createStoreOptions(128 << 20))) {
            node = startedNode;
            plan = new ShadowPlan(
                    1, node.getSource(), planTarget(), ZoneOffset.UTC, ValueCheck.NONE, ConversionVersion.LATEST);
            writer = createWriter(node::commitPayload);
            loadTable();
            openBuilder();
            List<Executable> faults = List.of(
                    this::restartNode,
                    this::returnWithSnapshot,
                    this::restartNode,
                    this::changeRowsDuringPause,
                    this::returnWithLogReplay,
                    this::restartNode,
                    this::restartNode,
                    this::restartNode);
            for (int index = 0; index < faults.size(); index++) {
                double fraction = (index + 1.0) / (faults.size() + 1);
                writeUntil(() -> getProgress().copiedRowCount() >= fraction * change.rowCount);
                faults.get(index).execute();
            }
            writeUntil(node::confirmReady);

            table.assertStoreHasRows(node.getStore(), plan.target());
            assertNoWriteStop();
            assertThat(node.getMaxTaskBatchBytes())
                    .as("bytes of the longest step on the apply thread")
                    .isLessThan(64 << 10);
            if (change == Change.REWRITE) {
                assertTreeIsLarge();
            }
            node.getStore().flush();
            node.crashAndReopenStore();
            assertTasksAreBounded();
        }
    }

    private static StoreOptions createStoreOptions(long writeBufferBytes) {
        return new StoreOptions(
                2 << 20, 16 << 20, writeBufferBytes, 4, writeBufferBytes / 4, FILE_BYTES, 4 * FILE_BYTES, 0, 1 << 20);
    }

    private RandomWriter createWriter(Consumer<byte[]> payloadSink) {
        return new RandomWriter(new Random(1), plan.source(), node::getLayoutVersion, payloadSink, _ -> true);
    }

    /** Large memtables make the load fast, and a compaction then divides their files. */
    private void loadTable() throws RocksDBException {
        node.commitPayload(GroupVersion.LATEST.encodeEntry());
        for (Keyspace keyspace : openSourceKeyspaces()) {
            keyspace.getRocksDb()
                    .setOptions(
                            keyspace.getHandle(),
                            MutableColumnFamilyOptions.builder()
                                    .setDisableAutoCompactions(true)
                                    .build());
        }
        table.insertRows(change.rowCount, writer);

        node.getStore().flush();
        try (CompactRangeOptions options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)) {
            for (Keyspace keyspace : openSourceKeyspaces()) {
                keyspace.getRocksDb().compactRange(keyspace.getHandle(), null, null, options);
            }
        }
        node.setStoreOptions(STORE_OPTIONS);
        node.crashAndReopenStore();
    }

    private List<Keyspace> openSourceKeyspaces() {
        return node.getStore()
                .openKeyspaces(plan.source().indexes().stream()
                        .map(index -> new KeyspaceName.Index(index.keyspaceId()))
                        .toList());
    }

    private TableDefinition planTarget() {
        TableDefinition source = node.getSource();
        IndexDefinition uniqueIndex = new IndexDefinition(102, "by_code", true, List.of(CODE));
        return source.withIndexes(
                switch (change) {
                    case REWRITE -> List.of(createPrimaryKey(100, ID), createCategoryIndex(101), uniqueIndex);
                    case NEW_UNIQUE_INDEX ->
                        List.of(source.primaryKey(), source.indexes().getLast(), uniqueIndex);
                    case REPLACED_PRIMARY_KEY -> List.of(createPrimaryKey(100, CODE), createCategoryIndex(101));
                });
    }

    private void writeUntil(BooleanSupplier condition) {
        long changeCount = getProgress().copiedRowCount() / 10;
        while (!condition.getAsBoolean()) {
            assertThat(getProgress().failure()).isNull();
            // One change for every ten copied rows, however fast the machine is.
            int dueCount = (int) (getProgress().copiedRowCount() / 10 - changeCount);
            table.changeRows(dueCount, writer);
            changeCount += dueCount;
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void changeRowsDuringPause() {
        throttle.setControls(true, 0, false);
        table.changeRows(change.rowCount / 5, writer);
        throttle.setControls(false, 0, true);
    }

    /** An absence within the retention of the log. */
    private void returnWithLogReplay() throws IOException, RocksDBException {
        table.changeRows(change.rowCount / 50, createWriter(node::appendPayload));
        restartNode();
    }

    /** An absence beyond the retention of the log. The node's own state stands for that of the snapshot's source. */
    private void returnWithSnapshot() throws IOException {
        long sourceRowCount = getProgress().copiedRowCount();
        node.replaceStoreWithExport();
        openBuilder();
        assertThat(getProgress().copiedRowCount()).isGreaterThanOrEqualTo(sourceRowCount);
    }

    private void restartNode() throws IOException, RocksDBException {
        long copiedRowCount = getProgress().copiedRowCount();
        assertNoWriteStop();
        BuildState state = readState();
        node.crashAndReopenStore();
        try (TaskManifest manifest = openManifest();
                ReadView view = node.getStore().openReadView()) {
            Frontier scanned = new CompletedWork(
                            ShadowLayout.fromPlan(plan), manifest.getDirectory(), manifest.takeTasks())
                    .getScannedFrontier();
            KeyRange repeated = state.captured().getRangeFrom(scanned);
            int repeatedRowCount = 0;
            try (Cursor cursor =
                    view.openCursor(plan.source().primaryKey().keyspaceId(), repeated.start(), repeated.end(), false)) {
                while (cursor.next()) {
                    repeatedRowCount++;
                }
            }
            assertThat(repeatedRowCount)
                    .as("rows that a restart scans again")
                    .isLessThanOrEqualTo(change.rowCount / 100);
            assertThat(Directories.listChildren(manifest.getDirectory()))
                    .filteredOn(file -> file.toString().endsWith(".sst"))
                    .as("files that await an ingest")
                    .hasSizeLessThan(100);
        }
        openBuilder();
        assertThat(getProgress().copiedRowCount()).isGreaterThanOrEqualTo(copiedRowCount);
    }

    private void assertNoWriteStop() throws RocksDBException {
        List<KeyspaceName> names = ShadowLayout.fromPlan(plan).parts().stream()
                .map(Part::keyspaceName)
                .toList();
        for (Keyspace keyspace : node.getStore().openKeyspaces(names)) {
            assertThat(keyspace.getRocksDb().getMapProperty(keyspace.getHandle(), "rocksdb.cf-write-stall-stats"))
                    .containsEntry("l0-file-count-limit-stops", "0")
                    .containsEntry("pending-compaction-bytes-stops", "0");
            List<LevelMetaData> levels = keyspace.getRocksDb()
                    .getColumnFamilyMetaData(keyspace.getHandle())
                    .levels();
            Map<String, TableProperties> properties =
                    keyspace.getRocksDb().getPropertiesOfAllTables(keyspace.getHandle());
            assertThat(levels.subList(0, levels.size() - 1))
                    .flatMap(LevelMetaData::files)
                    .map(file -> properties.get(file.path() + file.fileName()))
                    .as("ingested files of %s above the bottom level, which add compaction debt", keyspace)
                    .noneMatch(BuildScaleTest::isIngested);
        }
    }

    /** {@code properties} is null if a compaction has replaced the file. */
    private static boolean isIngested(TableProperties properties) {
        return properties != null && properties.getUserCollectedProperties().containsKey("quorate.file.id");
    }

    private void assertTreeIsLarge() throws RocksDBException {
        Keyspace index = node.getStore()
                .openKeyspaces(List.of(new KeyspaceName.Index(101)))
                .getFirst();
        assertThat(index.getRocksDb()
                        .getPropertiesOfAllTables(index.getHandle())
                        .values())
                .anyMatch(BuildScaleTest::isIngested);
        Keyspace rows = openSourceKeyspaces().getFirst();
        assertThat(rows.getRocksDb().getLiveFilesMetaData().size())
                .as("table files")
                .isGreaterThan(change.rowCount / 500);
        assertThat(rows.getRocksDb().getColumnFamilyMetaData(rows.getHandle()).levels())
                .filteredOn(level -> level.size() > 0)
                .hasSizeGreaterThanOrEqualTo(3);
    }

    private void assertTasksAreBounded() throws IOException {
        try (TaskManifest manifest = openManifest()) {
            List<TaskResult> results = manifest.takeTasks();
            // A merge task can have four times the usual size, an entry takes 8 bytes or more, and sizes are estimates.
            assertThat(results.stream().mapToLong(TaskResult::rowCount).max().orElseThrow())
                    .as("entries of the largest task")
                    .isLessThan(4L * (4L * change.taskBytes / 8));
            if (change == Change.REWRITE) {
                // A merge is less than a third of the work.
                assertThat(OPEN_TASK_COUNT
                                * results.stream()
                                        .filter(result -> result.task().kind() == Task.Kind.LOAD)
                                        .mapToLong(TaskResult::rowCount)
                                        .max()
                                        .orElseThrow())
                        .as("entries that a restart merges again")
                        .isLessThan(change.rowCount * 3L / 100);
                assertThat(results.stream()
                                .flatMap(result -> result.runs().stream())
                                .mapToLong(runs -> runs.stream()
                                        .mapToLong(SortedRun::dataBytes)
                                        .sum())
                                .max()
                                .orElseThrow())
                        .as("bytes of one task's sorted runs for one index")
                        .isLessThan(2L * change.taskBytes);
            }
            assertThat(results.stream()
                            .filter(result -> result.task().kind() == Task.Kind.SCAN)
                            .mapToLong(TaskResult::rowCount)
                            .sum())
                    .as("source rows read")
                    .isBetween(change.rowCount * 9L / 10, change.rowCount * 11L / 10);
            assertThat(manifest.listResults("merge-"))
                    .as("steps of intermediate merges")
                    .hasSizeGreaterThan(20);
            assertThat(Directories.listChildren(manifest.getDirectory()))
                    .as("files that outlast their use")
                    .hasSizeLessThan(60);
        }
    }

    private BuildState readState() {
        return BuildState.decode(node.getStore().readLocalMetadata(BuildState.getMetadataKey(plan)));
    }

    private TaskManifest openManifest() throws IOException {
        return new TaskManifest(node.getBuildDirectory().resolve(readState().getDirectoryName()), new ReentrantLock());
    }

    private ShadowProgress getProgress() {
        return node.getBuilder().getProgress();
    }

    private void openBuilder() {
        throttle = new Throttle(new Pacer(WORKER_COUNT));
        throttle.setControls(false, 0, true);
        node.openBuilder(
                plan,
                new BuildLimits(change.taskBytes, 2L * change.taskBytes, 256 << 10, 32, DRAIN_ENTRIES, 10, 10, 0),
                throttle,
                () -> {});
    }
}

package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.platform.Directories;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Cursor;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceName;
import io.quorate.store.ReadView;
import io.quorate.store.StoreOptions;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;

/**
 * A scale model of a copy of hours. Task, file, sort and memtable sizes are hundreds to thousands of times smaller than
 * the defaults, so that a small table has hundreds of files, several levels and a merge in several passes. The build
 * runs under writes, restarts, and a pause in which a fifth of the rows change.
 */
class BuildScaleTest {
    private static final int ROW_COUNT = Integer.getInteger("scale.row.count", 150_000);
    private static final int TASK_BYTES = 8 << 10;

    /** A merge task can have four times the usual size, an entry takes 8 bytes or more, and sizes are estimates. */
    private static final int MAX_TASK_ENTRIES = 4 * (4 * TASK_BYTES / 8);

    private static final int DRAIN_ENTRIES = 16;
    private static final BuildLimits LIMITS =
            new BuildLimits(TASK_BYTES, 2 * TASK_BYTES, 256 << 10, 32, DRAIN_ENTRIES, 10, 10, 0);
    private static final StoreOptions STORE_OPTIONS = new StoreOptions(2 << 20, 16 << 20, 1 << 20, 2);
    private static final int WORKER_COUNT = 2;
    private static final int RESTART_COUNT = 6;
    private static final int CHANGES_PER_ENTRY = 100;

    // The ids of the columns.
    private static final int ID = 0;
    private static final int CODE = 1;
    private static final int CATEGORY = 2;
    private static final int NOTE = 3;

    private final Random random = new Random(1);
    private final List<Map<Integer, String>> rows = new ArrayList<>();
    private TestNode node;
    private ShadowPlan plan;
    private RandomWriter writer;
    private Throttle throttle;
    private int nextNumber;

    private enum Change {
        REWRITE,
        NEW_UNIQUE_INDEX,
        REPLACED_PRIMARY_KEY
    }

    @ParameterizedTest
    @EnumSource
    @Timeout(600)
    void keepsEveryStepBounded(Change change, @TempDir Path directory) throws IOException, RocksDBException {
        try (TestNode startedNode = new TestNode(directory, createTable(), STORE_OPTIONS)) {
            node = startedNode;
            plan = new ShadowPlan(1, node.getSource(), planTarget(change), ZoneOffset.UTC);
            writer = new RandomWriter(random, plan.source(), node::getLayoutVersion, node::commitPayload, _ -> true);
            writeChanges(ROW_COUNT, this::insertRow);
            openBuilder();

            for (int restartNumber = 1; restartNumber <= RESTART_COUNT; restartNumber++) {
                double fraction = restartNumber / (RESTART_COUNT + 1.0);
                writeUntil(() -> getProgress().copiedRowCount() >= fraction * ROW_COUNT);
                if (restartNumber == RESTART_COUNT / 2) {
                    changeRowsDuringPause();
                } else {
                    restartNode();
                }
            }
            writeUntil(node::confirmReady);

            new ModelTable(plan.target()).assertStoreHasRows(node.getStore(), rows);
            assertNoWriteStop();
            assertThat(node.getMaxTaskBatchBytes())
                    .as("bytes of the longest step on the apply thread")
                    .isLessThan(64 << 10);
            node.getStore().flush();
            node.crashAndReopenStore();
            assertTasksAreBounded();
        }
    }

    private static TableDefinition createTable() {
        return new TableDefinition(
                0,
                TestNode.DATABASE,
                "t",
                List.of(
                        Column.of(ID, "id", ColumnType.INT, false),
                        Column.of(CODE, "code", ColumnType.INT, false),
                        Column.of(CATEGORY, "category", ColumnType.INT, false),
                        Column.of(NOTE, "note", ColumnType.ofVarchar(40, Collation.UTF8MB4_BIN), false)),
                List.of(
                        createPrimaryKey(IndexDefinition.UNASSIGNED, ID),
                        createCategoryIndex(IndexDefinition.UNASSIGNED)),
                4,
                Collation.UTF8MB4_BIN,
                "");
    }

    private TableDefinition planTarget(Change change) {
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

    private static IndexDefinition createPrimaryKey(long keyspaceId, int columnId) {
        return new IndexDefinition(keyspaceId, IndexDefinition.PRIMARY_NAME, true, List.of(columnId));
    }

    private static IndexDefinition createCategoryIndex(long keyspaceId) {
        return new IndexDefinition(keyspaceId, "by_category", false, List.of(CATEGORY));
    }

    private void writeUntil(BooleanSupplier condition) {
        long changeCount = getProgress().copiedRowCount() / 10;
        while (!condition.getAsBoolean()) {
            assertThat(getProgress().failure()).isNull();
            // One change for every ten copied rows, however fast the machine is.
            int dueCount = (int) (getProgress().copiedRowCount() / 10 - changeCount);
            writeChanges(dueCount, this::changeRow);
            changeCount += dueCount;
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void changeRowsDuringPause() {
        throttle.setControls(true, 0, false);
        writeChanges(ROW_COUNT / 5, this::changeRow);
        throttle.setControls(false, 0, true);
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
            assertThat(repeatedRowCount).as("rows that a restart scans again").isLessThanOrEqualTo(ROW_COUNT / 100);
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
            // All entries of an ingested file have one sequence number.
            assertThat(levels.subList(0, levels.size() - 1))
                    .flatMap(LevelMetaData::files)
                    .as("ingested files of %s above the bottom level, which add compaction debt", keyspace)
                    .noneMatch(file -> file.numEntries() > 1 && file.smallestSeqno() == file.largestSeqno());
        }
    }

    private void assertTasksAreBounded() throws IOException {
        try (TaskManifest manifest = openManifest()) {
            List<TaskResult> results = manifest.takeTasks();
            assertThat(results.stream().mapToLong(TaskResult::rowCount).max().orElseThrow())
                    .as("entries of the largest task")
                    .isLessThan(MAX_TASK_ENTRIES);
            assertThat(results.stream()
                            .filter(result -> result.task().partNumber() == Task.SOURCE)
                            .mapToLong(TaskResult::rowCount)
                            .sum())
                    .as("source rows read")
                    .isBetween(ROW_COUNT * 9L / 10, ROW_COUNT * 11L / 10);
            assertThat(manifest.listResults("merge-"))
                    .as("steps of intermediate merges")
                    .hasSizeGreaterThan(20);
            assertThat(Directories.listChildren(manifest.getDirectory()))
                    .as("files that outlast their use")
                    .hasSizeLessThan(10 * RESTART_COUNT);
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
        node.openBuilder(plan, LIMITS, throttle, () -> {});
    }

    private void writeChanges(int count, Runnable change) {
        for (int number = 1; number <= count; number++) {
            change.run();
            if (number % CHANGES_PER_ENTRY == 0 || number == count) {
                writer.commitChanges();
            }
        }
    }

    private void insertRow() {
        rows.add(generateRow(String.valueOf(nextNumber)));
        writer.addChange(null, encodeRow(rows.getLast()));
    }

    private void changeRow() {
        int choice = random.nextInt(20);
        if (choice < 3) {
            insertRow();
            return;
        }
        Collections.swap(rows, random.nextInt(rows.size()), rows.size() - 1);
        Map<Integer, String> before = rows.removeLast();
        Map<Integer, String> after = choice == 3 ? null : generateRow(before.get(ID));
        if (after != null) {
            rows.add(after);
        }
        writer.addChange(encodeRow(before), encodeRow(after));
    }

    /** Multiplying by an odd number gives distinct codes in no order. */
    private Map<Integer, String> generateRow(String id) {
        return Map.of(
                ID,
                id,
                CODE,
                String.valueOf(nextNumber++ * 0x9E3779B1),
                CATEGORY,
                String.valueOf(random.nextInt(1000)),
                NOTE,
                new UUID(random.nextLong(), random.nextLong()).toString());
    }

    private byte[] encodeRow(Map<Integer, String> row) {
        return new ModelTable(plan.source()).encodeRow(row);
    }
}

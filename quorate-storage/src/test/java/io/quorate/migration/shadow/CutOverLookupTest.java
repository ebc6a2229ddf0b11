package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.pacing.Throttle;
import io.quorate.schema.Collation;
import io.quorate.schema.Column;
import io.quorate.schema.ColumnType;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Cursor;
import io.quorate.store.Lookup;
import io.quorate.store.RangeLookup;
import io.quorate.store.ReadView;
import io.quorate.store.RowLookup;
import io.quorate.testing.FakeBlockReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Compares lookups with RocksDB's own reads on the files and the writes of a real build, and across its cut-over. */
class CutOverLookupTest {
    private static final long ROWS_KEYSPACE_ID = 100;
    private static final int SCAN_LIMIT = 100_000;
    /** Keeps the deleted entries below the number at which a scan has no result, however long the build takes. */
    private static final int MAX_TRANSACTION_COUNT = 1500;

    private static final IndexDefinition PRIMARY_KEY =
            new IndexDefinition(IndexDefinition.UNASSIGNED, IndexDefinition.PRIMARY_NAME, true, List.of(0));
    private static final TableDefinition TABLE = new TableDefinition(
            0,
            TestNode.DATABASE,
            "t",
            List.of(Column.of(0, "id", ColumnType.INT, false), Column.of(1, "value", ColumnType.INT, true)),
            List.of(PRIMARY_KEY),
            2,
            Collation.UTF8MB4_BIN,
            "");

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void readsNewLayoutFromItsFilesAtOnce(long seed, @TempDir Path directory) throws RocksDBException {
        FakeBlockReader reader = new FakeBlockReader(seed);
        try (BuildScenario scenario =
                new BuildScenario(directory, new Random(seed), TABLE, CutOverLookupTest::addIndex, false)) {
            TestNode node = scenario.node;
            scenario.writer.insertRows(5000);
            node.getStore().prepareLookups();
            node.openBuilder(scenario.plan, BuildLimits.createDefault(2), new Throttle(new Pacer(2)), () -> {});
            AtomicInteger transactionCount = new AtomicInteger();
            scenario.waitUntil(() -> {
                if (transactionCount.incrementAndGet() <= MAX_TRANSACTION_COUNT) {
                    scenario.writer.writeTransaction();
                } else {
                    node.getStore().prepareLookups();
                }
                return node.confirmReady();
            });
            node.getStore().prepareLookups();
            writeTransactions(scenario);
            scenario.waitUntil(node::confirmReady);

            try (ReadView oldView = node.getStore().openReadView()) {
                long sourceId = node.getSource().primaryKey().keyspaceId();
                RocksDB rocksDb = oldView.getKeyspace(sourceId).getRocksDb();
                // A lookup has no result if a compaction replaces its file.
                rocksDb.pauseBackgroundWork();
                try {
                    node.getStore().prepareLookups();
                    cutOverAndCompare(scenario, reader);
                } finally {
                    rocksDb.continueBackgroundWork();
                }
                compareKeyspace(oldView, sourceId, reader);
            }
        }
    }

    private static void cutOverAndCompare(BuildScenario scenario, FakeBlockReader reader) {
        TestNode node = scenario.node;
        TableDefinition target = scenario.plan.target();
        node.submit(batch -> {
                    node.getStore().getApplier().replaceTable(target, 0);
                    node.getBuilder().finishCutOver(batch);
                    return true;
                })
                .join();
        scenario.writer.convertRows(target);
        writeTransactions(scenario);
        try (ReadView view = node.getStore().openReadView()) {
            for (IndexDefinition index : target.indexes()) {
                long startedCount = reader.getStartedCount();
                assertThat(compareKeyspace(view, index.keyspaceId(), reader)).isTrue();
                assertThat(reader.getStartedCount()).isGreaterThan(startedCount);
            }
        }
    }

    private static TableDefinition addIndex(TableDefinition source) {
        return source.withIndexes(List.of(
                PRIMARY_KEY.withKeyspaceId(ROWS_KEYSPACE_ID),
                new IndexDefinition(ROWS_KEYSPACE_ID + 1, "by_value", false, List.of(1))));
    }

    private static void writeTransactions(BuildScenario scenario) {
        for (int i = 0; i < 100; i++) {
            scenario.writer.writeTransaction();
        }
    }

    /** Returns whether the scan had a result. */
    private static boolean compareKeyspace(ReadView view, long keyspaceId, FakeBlockReader reader) {
        RangeLookup scan = view.startScan(keyspaceId, null, null, false, SCAN_LIMIT, reader);
        reader.waitForReads();
        if (scan.getState() != Lookup.State.COMPLETE) {
            return false;
        }
        try (Cursor cursor = view.openCursor(keyspaceId, null, null, false)) {
            for (Map.Entry<byte[], byte[]> entry : scan.getEntries()) {
                assertThat(cursor.next()).isTrue();
                assertThat(entry.getKey()).isEqualTo(cursor.getKey());
                assertThat(entry.getValue()).isEqualTo(cursor.getValue());
                RowLookup lookup = view.startLookup(keyspaceId, entry.getKey(), reader);
                reader.waitForReads();
                if (lookup.getState() == Lookup.State.COMPLETE) {
                    assertThat(lookup.getRow()).isEqualTo(cursor.getValue());
                }
            }
            assertThat(cursor.next()).isFalse();
        }
        return true;
    }
}

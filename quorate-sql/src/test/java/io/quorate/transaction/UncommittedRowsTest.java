package io.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.ErrorCode;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.WorkerSlots;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Text;
import io.quorate.sql.TestEngine;
import io.quorate.store.catalog.Catalog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sorted keys of a transaction's rows take memory from the pool, which has room for two of the four indexes. */
class UncommittedRowsTest {
    private static final int ROW_COUNT = 6000;
    private static final int INDEX_COUNT = 4;
    private static final int POOL_CHUNK_COUNT = 192;
    private static final ScanRange ALL_KEYS = new ScanRange(new byte[0], KeyCodec.getPrefixEnd(new byte[0]), false);

    private final Semaphore pool = new Semaphore(POOL_CHUNK_COUNT);
    private TestEngine engine;
    private Transaction transaction;
    private TableWrites writes;

    @BeforeEach
    void writeRows(@TempDir Path directory) {
        engine = new TestEngine(directory);
        engine.openSession()
                .executeAll("CREATE TABLE t (id VARCHAR(300) COLLATE ascii_bin PRIMARY KEY, a INT, b INT, c INT, d INT,"
                        + " KEY (a), KEY (b), KEY (c), KEY (d))");
        LockOwner owner = new LockOwner(1);
        transaction =
                new Transaction(new TransactionManager(engine.getStore(), engine.getLog(), pool), owner, true, false);
        Catalog catalog = engine.getStore().getCatalog();
        ExecutionControl control = new ExecutionControl();
        control.attachWorker(new WorkerSlots(1, 1));
        writes = transaction.openWrites(
                new TableLayout(catalog, catalog.getTable("test", "t")),
                true,
                engine.getLog().getWritableEpoch(),
                new LockRequester(owner, control, Duration.ZERO, Duration.ZERO, null));
        for (long n = 0; n < ROW_COUNT; n++) {
            assertThat(writes.writeRow(null, new Object[] {Text.of("x".repeat(250) + n), n, n, n, n}, false))
                    .isNull();
        }
    }

    @AfterEach
    void checkRelease() {
        transaction.rollback();
        engine.close();
        assertThat(pool.availablePermits()).isEqualTo(POOL_CHUNK_COUNT);
    }

    @Test
    void discardsUnusedIndexesForAnother() {
        int initialChunkCount = pool.availablePermits();
        for (int scan = 0; scan < 2 * INDEX_COUNT; scan++) {
            assertThat(countOwnRows(1 + scan % INDEX_COUNT)).isEqualTo(ROW_COUNT);
            transaction.endStatement();
        }
        assertThat(pool.availablePermits()).isBetween(1, initialChunkCount - 1);
    }

    @Test
    void refusesStatementWhoseIndexesDoNotFitTogether() {
        assertThatThrownBy(() -> {
                    for (int indexNumber = 1; indexNumber <= INDEX_COUNT; indexNumber++) {
                        countOwnRows(indexNumber);
                    }
                })
                .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSACTION_TOO_LARGE);
        transaction.endStatement();

        assertThat(countOwnRows(INDEX_COUNT)).isEqualTo(ROW_COUNT);
    }

    @Test
    void chargesScansOfOtherTransactionsUntilTheEnd() {
        int initialChunkCount = pool.availablePermits();
        for (int indexNumber = 1; indexNumber <= INDEX_COUNT; indexNumber++) {
            assertThat(countWrittenKeys(indexNumber, ALL_KEYS)).isEqualTo(ROW_COUNT);
        }
        assertThat(pool.availablePermits()).isBetween(1, initialChunkCount - 1);

        transaction.rollback();

        assertThat(countWrittenKeys(1, ALL_KEYS)).isZero();
    }

    @Test
    void givesOtherTransactionsTheKeysInRangeWithoutMemory() {
        int heldChunkCount = pool.drainPermits();
        KeyCodec keys = writes.getTable().getKeyCodec(1);
        ScanRange range = new ScanRange(
                keys.encodePrefix(new Object[] {10L}), keys.encodePrefix(new Object[] {ROW_COUNT - 20L}), false);

        assertThat(countWrittenKeys(1, range)).isEqualTo(ROW_COUNT - 30);
        pool.release(heldChunkCount);
    }

    private int countOwnRows(int indexNumber) {
        AtomicInteger count = new AtomicInteger();
        writes.scanUncommittedRows(indexNumber, ALL_KEYS.start(), ALL_KEYS.end(), false)
                .forEachRemaining(_ -> count.incrementAndGet());
        return count.get();
    }

    private int countWrittenKeys(int indexNumber, ScanRange range) {
        AtomicInteger count = new AtomicInteger();
        ExecutionControl control = new ExecutionControl();
        control.attachWorker(new WorkerSlots(1, 1));
        writes.writer.rows.visitWrittenKeys(
                writes.getTable(),
                indexNumber,
                range,
                false,
                transaction.getMemoryPool(),
                control,
                _ -> count.incrementAndGet() > 0);
        return count.get();
    }
}

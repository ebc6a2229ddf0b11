package io.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.commit.CommitService;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the holder of a read lock sees of the table {@code t} while an import writes to its database. */
class ImportLockTest extends EngineTestBase {
    private static final String GLOBAL_LOCK = "FLUSH TABLES WITH READ LOCK";
    private static final String COUNT_ROWS = "SELECT COUNT(*) FROM t";

    @BeforeEach
    void startImport() {
        first.executeAll("CREATE DATABASE other", "CREATE TABLE other.u (id INT PRIMARY KEY)");
        setImporting(true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                GLOBAL_LOCK,
                "LOCK TABLES t READ",
                "LOCK TABLES t READ, other.u READ",
                "LOCK TABLES t READ, other.u WRITE"
            })
    void readsOneSnapshotUntilUnlock(String lock) {
        first.executeAll(lock);
        importRow(3);

        assertThat(second.execute(COUNT_ROWS)).isEqualTo("3");
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
        setImporting(false);
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ"})
    void releasesSnapshotAtImplicitUnlock(String statement) {
        first.executeAll("LOCK TABLES t READ");
        importRow(3);
        first.executeAll(statement);

        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMMIT", "ROLLBACK", "START TRANSACTION WITH CONSISTENT SNAPSHOT", GLOBAL_LOCK})
    void repeatsReadOfTransactionAfterGlobalUnlock(String transactionEnd) {
        first.executeAll(GLOBAL_LOCK);
        importRow(3);
        first.executeAll("BEGIN");

        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
        first.executeAll(transactionEnd);
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
    }

    @Test
    void readsCurrentRowsIfFirstReadFollowsGlobalUnlock() {
        first.executeAll(GLOBAL_LOCK, "BEGIN", "UNLOCK TABLES");
        importRow(3);

        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(strings = {GLOBAL_LOCK, "LOCK TABLES t READ"})
    void readsSnapshotWithSharedLocksAfterImportCompletes(String lock) {
        first.executeAll(lock);
        importRow(3);
        setImporting(false);

        assertThat(first.execute(COUNT_ROWS + " FOR SHARE")).isEqualTo("2");
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute(COUNT_ROWS + " FOR SHARE")).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void copiesSnapshotAfterImportCompletes(int autocommit) {
        first.executeAll("SET autocommit = " + autocommit, "LOCK TABLES t READ, other.u WRITE");
        importRow(3);
        setImporting(false);

        assertThat(first.execute("INSERT INTO other.u SELECT id FROM t")).isEqualTo("ok 2");
    }

    @Test
    void locksNoOutdatedRowInTransactionThatCanOutlastGlobalLock() {
        first.executeAll(GLOBAL_LOCK, "BEGIN", COUNT_ROWS);
        importRow(3);
        assertThat(first.execute(COUNT_ROWS + " FOR SHARE")).isEqualTo("error 1044");
        setImporting(false);

        assertThat(first.execute(COUNT_ROWS + " FOR SHARE")).isEqualTo("error 1044");
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute(COUNT_ROWS + " FOR SHARE")).isEqualTo("3");
    }

    @Test
    void readsOwnWritesAfterImportCompletes() {
        first.executeAll("LOCK TABLES t WRITE, t AS source READ");
        setImporting(false);
        first.executeAll("INSERT INTO t (id) VALUES (3)");

        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
        assertThat(first.execute(COUNT_ROWS + " AS source")).isEqualTo("3");
    }

    @Test
    void readsOneSnapshotOfImportThatStartsUnderLock() {
        setImporting(false);
        first.executeAll(GLOBAL_LOCK);
        setImporting(true);

        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
        importRow(3);
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("2");
    }

    @Test
    void waitsForPartialTransactionOnlyAtFirstRead() {
        importRow(3);
        long partialIndex = engine.getStore().getAppliedIndex();
        var imports = engine.getStore().getImportTargets();
        imports.setPartialTransactionTest((_, view) -> view.getAppliedIndex() != partialIndex + 1);
        imports.recordPartialTransactions(partialIndex, true);
        first.executeAll(GLOBAL_LOCK);

        var reply = first.startStatement(COUNT_ROWS);
        assertNoReply(reply);
        importRow(4);
        assertThat(getSummary(reply)).isEqualTo("4");
        importRow(5);
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("4");
    }

    @Test
    void reportsPositionOfImportSnapshotThatOpensAfterLock() {
        engine.enableBinaryLog();
        long partialIndex = engine.getStore().getAppliedIndex();
        var imports = engine.getStore().getImportTargets();
        imports.setPartialTransactionTest((_, view) -> view.getAppliedIndex() == partialIndex);
        imports.recordPartialTransactions(partialIndex, true);
        first.executeAll(GLOBAL_LOCK, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
        assertThat(first.execute("SHOW BINARY LOG STATUS")).isEqualTo("error 1236");

        importRow(3);
        assertThat(IndexedBinaryLog.readIndex(first)).isEqualTo(partialIndex + 1);
        importRow(4);
        first.executeAll("UNLOCK TABLES");
        assertThat(first.execute(COUNT_ROWS)).isEqualTo("3");
        assertThat(IndexedBinaryLog.readIndex(first)).isEqualTo(partialIndex + 1);
    }

    @Test
    void refusesPositionOfImportSnapshotsThatDiffer() {
        engine.enableBinaryLog();
        first.executeAll(GLOBAL_LOCK);
        importRow(3);
        engine.getStore().getImportTargets().replaceTargets(Map.of("test", "import1", "other", "import2"));

        assertThat(first.execute("SHOW BINARY LOG STATUS")).isEqualTo("error 1236");
    }

    private void setImporting(boolean importing) {
        engine.getStore().getImportTargets().replaceTargets(importing ? Map.of("test", "import1") : Map.of());
    }

    /** Commits a row without the SQL engine and its locks, as an import does. */
    private void importRow(long id) {
        TableDefinition table = engine.getTable("t");
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(table.id(), engine.getStore().getCatalog().getLayoutVersion(table.id()), 0);
        entry.addRowChange(null, new RowCodec(table).encodeRow(new Object[] {id, null, null}));
        CommitService.adaptCallback(callback -> log.submit(log.getWritableEpoch(), entry.build(null), callback))
                .join();
    }
}

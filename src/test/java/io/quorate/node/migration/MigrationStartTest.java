package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.cutover.CutOverGuard;
import io.quorate.migration.pacing.Pacer;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.SqlLimits;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.store.GroupVersion;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the primary's steps before the build of a queued migration. */
class MigrationStartTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"V2, false, group version=3", "V3, true, paused"})
    void delaysTheNumbering(GroupVersion groupVersion, boolean isPaused, String expectedReason) {
        try (StoreFixture fixture = new StoreFixture(directory.resolve("store"));
                LocalBuilds builds =
                        new LocalBuilds(fixture.getStore(), null, new Pacer(), directory.resolve("builds"), () -> {})) {
            Store store = fixture.getStore();
            fixture.applyPayload(groupVersion.encodeEntry());
            StoredMigrations stored = StoredMigrations.register(store, builds, _ -> {});
            MigrationPlanner planner = new MigrationPlanner(store, stored::getMigrations, null, builds);
            MigrationSpec spec = planner.createSpec(
                    "m1",
                    "shop",
                    "ALTER TABLE items DROP PRIMARY KEY, MODIFY id BIGINT, ADD number INT AUTO_INCREMENT PRIMARY KEY",
                    false);
            fixture.applyPayload(
                    new MigrationEntry.Submit(spec, new Controls(isPaused, 0, false), Instant.EPOCH, null).encode());
            Migration migration = stored.getMigrations().findById("m1").orElseThrow();
            Replica replica = (Replica) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> new NodeId("n1"));
            // Without a committer, any attempt to start or roll back throws.
            MigrationDriver driver = new MigrationDriver(
                    new MigrationDriver.Services(replica, stored, planner, null, null, builds, null, () -> {}),
                    1,
                    migration,
                    () -> 1,
                    new CutOverGuard(List::of));

            driver.advanceMigration(migration);

            assertThat(driver.getWaitReason()).contains(expectedReason);
        }
    }

    @Test
    void keepsTheRowSizeLimitOfClientsInATableWithRowNumbers() {
        try (TestEngine engine = new TestEngine(directory)) {
            int length = createNumberedTableWithLargestRow(engine);
            TestSession session = engine.openSession();

            assertThat(session.execute("UPDATE t SET content = REPEAT('b', %d)".formatted(length)))
                    .isEqualTo("ok 1");
            assertThat(session.execute("UPDATE t SET content = REPEAT('c', %d)".formatted(length + 1)))
                    .isEqualTo("error 1118");
            assertThat(session.execute("SELECT LENGTH(content), ASCII(content) FROM t"))
                    .isEqualTo(length + "|98");
        }
    }

    /** Returns the length of the row's content. The row has no number. */
    private static int createNumberedTableWithLargestRow(TestEngine engine) {
        TestSession session = engine.openSession();
        session.executeAll("CREATE TABLE t (id INT PRIMARY KEY, content LONGBLOB)");
        int length = SqlLimits.MAX_ROW_BYTES;
        while (!session.execute("INSERT INTO t VALUES (1, REPEAT('a', %d))".formatted(length))
                .equals("ok 1")) {
            assertThat(--length).isGreaterThan(SqlLimits.MAX_ROW_BYTES - 32);
        }
        engine.getLog()
                .replaceTable(
                        RowNumberColumn.addTo(engine.getStore().getCatalog().getTable("test", "t"), "m1"));
        return length;
    }

    @Test
    void reportsARowThatHasNoSpaceForItsNumber() {
        try (TestEngine engine = new TestEngine(directory)) {
            createNumberedTableWithLargestRow(engine);
            TableDefinition table = engine.getStore().getCatalog().getTable("test", "t");
            PacedNumbering numbering = new PacedNumbering(
                    engine.getEngine().openRowNumbering(table, engine.getLog().getWritableEpoch(), null),
                    _ -> CompletableFuture.completedFuture(null));

            assertThatThrownBy(() -> numbering.numberBatch(0).join()).hasCauseInstanceOf(SqlException.class);

            assertThat(numbering.findPermanentError())
                    .extracting(SqlException::getCode)
                    .isEqualTo(ErrorCode.ROW_TOO_LARGE);
            assertThat(numbering.findPermanentError()).hasMessageEndingWith("(row with primary key 1)");
        }
    }
}

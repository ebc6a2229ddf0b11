package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.Migration;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.cutover.BuildOrder;
import io.quorate.migration.cutover.CutOverGuard;
import io.quorate.migration.pacing.Pacer;
import io.quorate.node.replica.Replica;
import io.quorate.replication.NodeId;
import io.quorate.schema.RowNumberColumn;
import io.quorate.schema.TableDefinition;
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
    private static final String ADD_NUMBER = "ADD number BIGINT AUTO_INCREMENT UNIQUE";

    @TempDir
    Path directory;

    @Test
    void delaysTheNumberingOfAPausedMigration() {
        try (Primary primary = new Primary(directory)) {
            MigrationSpec spec =
                    primary.createSpec("DROP PRIMARY KEY, MODIFY id BIGINT, ADD number INT AUTO_INCREMENT PRIMARY KEY");

            primary.assertStartWaits(spec, new Controls(true, 0, false), "paused");
        }
    }

    @Test
    void restartsANumberingThatVersion1HasBegun() {
        try (Primary primary = new Primary(directory)) {
            primary.beginVersion1Numbering();

            MigrationPlan plan = primary.planner.planChange(primary.createSpec(ADD_NUMBER), Instant.EPOCH);

            assertThat(primary.planner.keepsRowNumbers(plan.source())).isFalse();
            assertThat(primary.planner.planNumbering(plan).rules()).contains(MigrationPlan.Rule.RESET_AUTO_INCREMENT);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD KEY (a, b)                      | true
            ADD a INT                           | true
            ADD KEY (b), ADD KEY (label)        | true
            ADD c INT, ALGORITHM=INSTANT        | true
            ADD KEY (c)                         | false
            ADD KEY (label, renamed)            | false
            MODIFY id TEXT                      | false
            """)
    void refusesAQueuedStatementOnlyIfNoOutcomeOfTheEarlierOnesMakesItValid(String clauses, boolean isAccepted) {
        try (Primary primary = new Primary(directory)) {
            List<String> earlier = List.of("ADD a INT, ADD KEY (a)", "RENAME COLUMN label TO renamed", "ADD b INT");
            for (String change : earlier) {
                MigrationSpec spec = primary.planner.createSpec(
                        "q" + earlier.indexOf(change), "shop", "ALTER TABLE items " + change, false);
                primary.fixture.applyPayload(
                        new MigrationEntry.Submit(spec, Controls.DEFAULT, Instant.EPOCH, null).encode());
            }

            SqlException refusal = catchThrowableOfType(
                    SqlException.class, () -> primary.planner.checkQueuedStatement(primary.createSpec(clauses)));

            assertThat(refusal == null).as("%s", refusal).isEqualTo(isAccepted);
        }
    }

    /** The migration services of a primary. */
    private static final class Primary implements AutoCloseable {
        private final StoreFixture fixture;
        private final LocalBuilds builds;
        private final StoredMigrations stored;
        private final MigrationPlanner planner;

        Primary(Path directory) {
            fixture = new StoreFixture(directory.resolve("store"));
            fixture.applyPayload(GroupVersion.OLDEST_SERVED.encodeEntry());
            Store store = fixture.getStore();
            builds = new LocalBuilds(store, null, new Pacer(), directory.resolve("builds"), () -> {});
            stored = StoredMigrations.register(store, builds, _ -> {});
            planner = new MigrationPlanner(store, stored::getMigrations, null, builds);
        }

        MigrationSpec createSpec(String clauses) {
            return planner.createSpec("m1", "shop", "ALTER TABLE items " + clauses, false);
        }

        /** Release 0.1.0 does not name the migration in the row number column. */
        void beginVersion1Numbering() {
            completeMetadataChange(RowNumberColumn.addTo(fixture.getTable(), ""));
        }

        /** Also raises the table's counter to 100. */
        void completeMetadataChange(TableDefinition target) {
            long layoutVersion = fixture.getStore().getCatalog().getLayoutVersion(target.id());
            MigrationPlan plan = new MigrationPlan(layoutVersion, fixture.getTable(), target, 100);
            MigrationSpec spec = planner.createSpec("m0", "shop", "ALTER TABLE items AUTO_INCREMENT = 100", false);
            fixture.applyPayload(new MigrationEntry.Submit(spec, Controls.DEFAULT, Instant.EPOCH, plan).encode());
            assertThat(fixture.getStore().getNextAutoIncrement(target.id())).isEqualTo(100);
        }

        void assertStartWaits(MigrationSpec spec, Controls controls, String expectedReason) {
            fixture.applyPayload(new MigrationEntry.Submit(spec, controls, Instant.EPOCH, null).encode());
            Migration migration = stored.getMigrations().findById(spec.id()).orElseThrow();
            Replica replica = (Replica) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> new NodeId("n1"));
            // Without a committer, any attempt to start or roll back throws.
            MigrationDriver driver = new MigrationDriver(
                    new MigrationDriver.Services(
                            replica,
                            stored,
                            planner,
                            null,
                            null,
                            builds,
                            null,
                            () -> {},
                            null,
                            _ -> false,
                            () -> BuildOrder.ALL_NODES),
                    1,
                    () -> 1,
                    new CutOverGuard(List::of));

            driver.advanceMigration(migration);

            assertThat(driver.getWaitReason()).contains(expectedReason);
        }

        @Override
        public void close() {
            builds.close();
            fixture.close();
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

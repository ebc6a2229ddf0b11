package io.quorate.migration.shadow;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ErrorCode;
import io.quorate.migration.BuildEstimate;
import io.quorate.migration.Controls;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.RowValidation;
import io.quorate.schema.TableChange;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.sql.ddl.CreateTable;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.ApplyResult;
import io.quorate.store.Cursor;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidationTest {
    private MigratingNode node;
    private String id = "m";

    @BeforeEach
    void createTable(@TempDir Path directory) {
        node = new MigratingNode(directory);
        node.commitPayload(GroupVersion.V4.encodeEntry());
        List<CatalogChange> changes = List.of(
                new CatalogChange.CreateDatabase(new DatabaseDefinition(TestNode.DATABASE, Collation.DEFAULT)),
                new CatalogChange.CreateTable(parseTable("c BIGINT, KEY (c)"), 0));
        node.commitPayload(new CatalogEntry(changes, List.of(), null).encode());
    }

    @AfterEach
    void closeNode() {
        node.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c INT, KEY (c)            | MODIFY c INT NOT NULL                   | 0
            c INT, UNIQUE (c)         | MODIFY c TINYINT UNSIGNED               | 0
            c INT                     | MODIFY id SMALLINT                      | 0
            c INT                     | MODIFY id INT AUTO_INCREMENT            | 0
            c INT                     | ADD CHECK (c > 0), ADD d INT, DROP PRIMARY KEY, ADD PRIMARY KEY (id) | 0
            c DECIMAL(9,2)            | MODIFY c DECIMAL(5,2)                   | 0
            c VARCHAR(9), KEY (c)     | MODIFY c VARCHAR(5), ADD UNIQUE u (c)   | 1
            c VARCHAR(9), KEY (c)     | CONVERT TO CHARACTER SET latin1         | 1
            c BLOB                    | MODIFY c VARBINARY(5)                   | 0
            """)
    void plansAValidationIfTheStoredBytesStay(String columns, String clauses, int expectedBuildCount) {
        MigrationPlan plan =
                planChange(parseTable(columns), clauses).findValidation().orElseThrow();

        assertThat(plan.getMethod()).isEqualTo(MigrationPlan.Method.VALIDATE);
        assertThat(plan.listBuiltIndexes()).hasSize(expectedBuildCount).noneMatch(index -> index.isPrimary());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c DECIMAL(9,2)             | MODIFY id SMALLINT, MODIFY c DECIMAL(9,3) | MODIFY `c` decimal(9,3): the values of decimal(9,2)
            c TEXT                     | MODIFY c VARCHAR(5)                       | MODIFY `c` varchar(5)
            c INT                      | DROP PRIMARY KEY, ADD PRIMARY KEY (c)     | PRIMARY KEY
            c INT                      | ADD g INT AS (c + 1)                      | ADD `g`: the generated values
            c INT, g INT AS (c) STORED | MODIFY c SMALLINT                         | MODIFY `g`: the generated values
            c INT                      | ADD d DATE NOT NULL                       | ADD `d`: it has no value
            """)
    void namesTheClauseThatForcesACopy(String columns, String clauses, String expectedReason) {
        MigrationPlan plan = planChange(parseTable(columns), clauses);

        assertThat(plan.findValidation()).isEmpty();
        assertThat(new RowValidation(new TableChange(plan.source(), plan.target()))
                        .findCopyReason()
                        .orElseThrow())
                .startsWith(expectedReason);
    }

    @ParameterizedTest
    @CsvSource({"MODIFY c INT", "ADD CHECK (c < 100)"})
    void findsAStoredConflictAndOneThatIsWrittenWhenReady(String clauses) {
        long keyspaceId = getTable().primaryKey().keyspaceId();
        writeRow(null, new Object[] {1L, 1L << 40});
        Stage.Running stage = startMigration(clauses, false);

        waitForConflict(stage);
        writeRow(new Object[] {1L, 1L << 40}, new Object[] {1L, 5L});
        waitUntilReady(stage);
        writeRow(null, new Object[] {2L, 1L << 40});
        assertThat(node.confirmReady(stage)).isFalse();
        node.crashAndRestart();
        waitForConflict(stage);
        writeRow(new Object[] {2L, 1L << 40}, null);
        waitUntilReady(stage);
        cutOver(stage);

        assertThat(getTable().primaryKey().keyspaceId()).isEqualTo(keyspaceId);
        assertThat(readFirstRow()).containsExactly(1L, 5L);
    }

    @Test
    void checksAndKeepsTheValueOfAColumnThatWasAddedAfterTheRow() {
        writeRow(null, new Object[] {1L, 5L});
        submitMigration("ADD d BIGINT DEFAULT 300", false);
        Stage.Running tooNarrow = startMigration("MODIFY d TINYINT", false);
        waitForConflict(tooNarrow);
        commitEntry(new MigrationEntry.Rollback(id, 1, Instant.EPOCH, ErrorCode.OUT_OF_RANGE, "conflict"));

        Stage.Running stage = startMigration("MODIFY d SMALLINT NOT NULL", false);
        waitUntilReady(stage);
        cutOver(stage);

        assertThat(readFirstRow()).containsExactly(1L, 5L, 300L);
    }

    @Test
    void needsNoSpaceAndPassesTheCutOverBeforeItsOwnScanHasEnded() {
        writeRow(null, new Object[] {1L, 5L});
        node.getStore().flush();
        MigrationPlan plan =
                planChange(getTable(), "MODIFY c INT").findValidation().orElseThrow();
        assertThat(BuildEstimate.estimateBuild(node.getStore(), plan, ZoneOffset.UTC)
                        .getRequiredBytes())
                .isZero();
        Stage.Running stage = startMigration("MODIFY c INT", true);
        node.getBuilds().setDiskSpaceLow(true);
        commitEntry(new MigrationEntry.Control(id, Controls.Action.RESUME, 0));
        assertThat(node.confirmReady(stage)).isFalse();

        cutOver(stage);

        assertThat(node.getStore().hasStagedWrites()).isFalse();
        assertThat(node.getBuilds().listReports()).isEmpty();
        assertThat(readFirstRow()).containsExactly(1L, 5L);
    }

    @Test
    void letsOnlyAViewWithoutConflictsReadTheNewLayout() {
        writeRow(null, new Object[] {1L, null});
        try (ReadView beforeStart = node.getStore().openReadView()) {
            Stage.Running stage = startMigration("MODIFY c BIGINT NOT NULL", false);
            writeRow(new Object[] {1L, null}, new Object[] {1L, 5L});
            waitUntilReady(stage);
            writeRow(null, new Object[] {2L, null});
            try (ReadView withConflict = node.getStore().openReadView()) {
                writeRow(new Object[] {2L, null}, null);
                try (ReadView valid = node.getStore().openReadView()) {
                    cutOver(stage);
                    submitMigration("ADD d INT", false);

                    assertThat(beforeStart.hasValidRows(getTable())).isFalse();
                    assertThat(withConflict.hasValidRows(getTable())).isFalse();
                    assertThat(valid.hasValidRows(getTable())).isTrue();
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            INT DEFAULT 300                  | TINYINT                         | false
            INT DEFAULT -3                   | INT UNSIGNED                    | false
            DOUBLE DEFAULT -3                | DOUBLE UNSIGNED                 | false
            DECIMAL(30,0) DEFAULT 1e25       | BIGINT                          | false
            DECIMAL(9,2) DEFAULT 1000        | DECIMAL(5,2)                    | false
            VARCHAR(9) DEFAULT 'ab '         | VARCHAR(2)                      | false
            VARCHAR(9) DEFAULT '€𝄞'          | VARCHAR(9) CHARACTER SET latin1 | false
            VARBINARY(9) DEFAULT 'abc'       | VARBINARY(2)                    | false
            BIT(9) DEFAULT 256               | BIT(8)                          | false
            INT                              | INT NOT NULL                    | false
            INT DEFAULT 300                  | SMALLINT NOT NULL               | true
            VARCHAR(9) DEFAULT 'é'           | VARCHAR(9) CHARACTER SET latin1 | true
            BIT(64) DEFAULT 0xFFFFFFFFFFFFFFFF | BIT(64) NOT NULL                | true
            YEAR DEFAULT 0                   | YEAR NOT NULL                   | true
            FLOAT DEFAULT 0.1                | FLOAT NOT NULL                  | true
            BINARY(3) DEFAULT 'a'            | BINARY(3) NOT NULL              | true
            SET('a', 'b') DEFAULT ''         | SET('a', 'b') NOT NULL          | true
            TIMESTAMP DEFAULT '2020-01-01'   | TIMESTAMP NOT NULL              | true
            """)
    void letsAViewWithoutAColumnReadItOnlyIfItsInitialValueFits(String addedType, String narrowedType, boolean fits) {
        try (ReadView withoutColumn = node.getStore().openReadView()) {
            submitMigration("ADD d " + addedType, false);
            assertThat(withoutColumn.hasValidRows(getTable())).isTrue();

            cutOver(startMigration("MODIFY d " + narrowedType, false));

            assertThat(withoutColumn.hasValidRows(getTable())).isEqualTo(fits);
        }
    }

    @Test
    void doesNotTrustACancelledValidationForAColumnThatReusesItsColumnId() {
        Stage.Running stage = startMigration("ADD d INT NOT NULL DEFAULT 1, MODIFY c INT", false);
        waitUntilReady(stage);
        writeRow(null, new Object[] {1L, 1L});
        try (ReadView view = node.getStore().openReadView()) {
            commitEntry(new MigrationEntry.Rollback(
                    id, node.getMigration(id).attempt(), Instant.EPOCH, ErrorCode.QUERY_INTERRUPTED, "cancelled"));
            submitMigration("ADD e INT", false);
            writeRow(new Object[] {1L, 1L, null}, null);

            cutOver(startMigration("MODIFY e INT NOT NULL", false));

            assertThat(view.hasValidRows(getTable())).isFalse();
        }
    }

    private static TableDefinition parseTable(String columns) {
        return ((CreateTable) DdlParser.parseStatement(
                        "CREATE TABLE t (id INT PRIMARY KEY, " + columns + ")", TestNode.DATABASE))
                .buildDefinition(Collation.DEFAULT, ZoneOffset.UTC)
                .assignKeyspaceIds(new AtomicLong()::incrementAndGet);
    }

    private MigrationPlan planChange(TableDefinition source, String clauses) {
        return new MigrationPlan(getLayoutVersion(), source, TestAlterations.alterTable(source, clauses), 0)
                .withRule(MigrationPlan.Rule.VERSION_3_CONVERSION);
    }

    private void submitMigration(String clauses, boolean paused) {
        id += "x";
        MigrationPlan plan = planChange(getTable(), clauses);
        MigrationSpec spec = new MigrationSpec(
                id, getTable().id(), TestNode.DATABASE, "t", clauses, TestNode.DATABASE, ZoneOffset.UTC, null, true);
        commitEntry(new MigrationEntry.Submit(
                spec,
                new Controls(paused, 0, false),
                Instant.EPOCH,
                plan.findValidation().orElse(plan)));
    }

    private Stage.Running startMigration(String clauses, boolean paused) {
        submitMigration(clauses, paused);
        Stage.Running stage = (Stage.Running) node.getMigration(id).stage();
        assertThat(stage.plan().getMethod()).isEqualTo(MigrationPlan.Method.VALIDATE);
        return stage;
    }

    private void waitUntilReady(Stage.Running stage) {
        node.runTasksUntil("the validation is ready", () -> node.confirmReady(stage));
    }

    private void waitForConflict(Stage.Running stage) {
        node.runTasksUntil("the conflict is found", () -> {
            assertThat(node.confirmReady(stage)).isFalse();
            CompletableFuture<List<Conflict>> conflicts = node.getBuilds().findConflicts(stage, 1);
            node.runTasksUntil("the conflicts are checked", conflicts::isDone);
            return !conflicts.join().isEmpty();
        });
    }

    private void cutOver(Stage.Running stage) {
        commitEntry(new MigrationEntry.CutOver(id, stage.buildId(), Instant.EPOCH, List.of()));
        assertThat(getTable().columns()).isEqualTo(stage.plan().target().columns());
    }

    private void commitEntry(MigrationEntry entry) {
        assertThat(node.commitPayload(entry.encode())).isEqualTo(ApplyResult.APPLIED);
    }

    private void writeRow(Object[] before, Object[] after) {
        RowCodec codec = new RowCodec(getTable());
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(getTable().id(), getLayoutVersion(), 0);
        entry.addRowChange(
                before == null ? null : codec.encodeRow(before), after == null ? null : codec.encodeRow(after));
        assertThat(node.commitPayload(entry.build(null))).isEqualTo(ApplyResult.APPLIED);
    }

    private Object[] readFirstRow() {
        try (ReadView view = node.getStore().openReadView();
                Cursor cursor = view.openCursor(getTable().primaryKey().keyspaceId(), null, null, false)) {
            assertThat(cursor.next()).isTrue();
            return new RowCodec(getTable()).decodeRow(cursor.getValue());
        }
    }

    private TableDefinition getTable() {
        return node.getStore().getCatalog().getTable(TestNode.DATABASE, "t");
    }

    private long getLayoutVersion() {
        return node.getStore().getCatalog().getLayoutVersion(getTable().id());
    }
}

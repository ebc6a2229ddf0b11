package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.log.DurableLog;
import io.quorate.log.FileOpener;
import io.quorate.log.LogFiles;
import io.quorate.log.LogListener;
import io.quorate.log.LogSettings;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.Stage;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.TestEngine;
import io.quorate.sql.TestSession;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignKeyValidationTest implements LogListener {
    /** The node's log is empty, as if its disk had yet to write the entries that the views show. */
    @Test
    void scansWhileTheLogIsBehindButDoesNotConfirmTheKeys(@TempDir Path directory) throws IOException {
        LogFiles.Location location = new LogFiles.Location(
                directory.resolve("log"), directory.resolve("witness"), LogSettings.SMALL, FileOpener.DEFAULT);
        try (TestEngine engine = new TestEngine(directory.resolve("tables"));
                LogFiles files = new LogFiles(location, OptionalLong.empty());
                DurableLog log = new DurableLog(files, _ -> {}, this, _ -> {})) {
            engine.raiseGroupVersion();
            TestSession session = engine.openSession();
            session.executeAll(
                    "CREATE TABLE t (id INT PRIMARY KEY, parent INT, KEY (parent))",
                    "INSERT INTO t VALUES (1, 1), (2, 1), (3, 2)");
            ForeignKeyValidation validation = createValidation(engine, log);
            assertThat(runBatch(engine, validation, 1)).isEqualTo(ForeignKeyValidation.State.INCOMPLETE);
            session.executeAll("INSERT INTO t VALUES (4, 3)");

            ForeignKeyValidation.State state = runBatch(engine, validation, Long.MAX_VALUE);

            assertThat(validation.getScannedEntryCount()).isEqualTo(4);
            assertThat(state).isEqualTo(ForeignKeyValidation.State.AWAITING_LOG);
        }
    }

    private static ForeignKeyValidation createValidation(TestEngine engine, DurableLog log) {
        TableDefinition table = engine.getStore().getCatalog().listTables().getFirst();
        String statement = "ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t (id)";
        TableDefinition target = DdlParser.parseAlterTable(statement, table.database())
                .planChange(table, Instant.EPOCH, ZoneOffset.UTC, GroupVersion.LATEST)
                .target();
        MigrationSpec spec = new MigrationSpec(
                "m1", table.id(), table.database(), "t", statement, table.database(), ZoneOffset.UTC, null, false);
        MigrationPlan plan =
                new MigrationPlan(engine.getStore().getCatalog().getLayoutVersion(table.id()), table, target, 0);
        return new ForeignKeyValidation(spec, new Stage.Running(1, plan), log::createCommittedReader, null);
    }

    private static ForeignKeyValidation.State runBatch(
            TestEngine engine, ForeignKeyValidation validation, long maxEntryCount) {
        try (ReadView view = engine.getStore().openReadView()) {
            return validation.runBatch(view, maxEntryCount, Deadline.after(Duration.ofHours(1)));
        }
    }

    @Override
    public void onSynced(long sequence) {}

    @Override
    public void onEntriesLoaded() {}

    @Override
    public void onEntriesUnreadable(long lastIndex, Exception cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void onWriteFailed(Exception cause) {
        throw new AssertionError(cause);
    }
}

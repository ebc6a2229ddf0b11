package io.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteReader;
import io.quorate.log.CommittedLogReader;
import io.quorate.log.DurableLog;
import io.quorate.log.FileOpener;
import io.quorate.log.LogFiles;
import io.quorate.log.LogListener;
import io.quorate.log.LogSettings;
import io.quorate.migration.Controls;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.MigrationEntry;
import io.quorate.migration.MigrationPlan;
import io.quorate.migration.MigrationSpec;
import io.quorate.migration.StoredMigrations;
import io.quorate.migration.pacing.Pacer;
import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.RowCodec;
import io.quorate.schema.value.Text;
import io.quorate.sql.ddl.DdlParser;
import io.quorate.store.ApplyExecutor;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.GroupVersion;
import io.quorate.store.LogHistory;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.StoreFixture;
import io.quorate.store.StoreOptions;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.catalog.CatalogTransition;
import io.quorate.store.catalog.CatalogTransition.TableLayout;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.RowChange;
import io.quorate.store.payload.SessionResult;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a real log beside a real store, whose tables no longer exist. The test thread replicates and applies. */
class CommittedEntryDecodingTest implements ApplyExecutor, LogListener {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private Store store;
    private LocalBuilds builds;
    private LogFiles files;
    private DurableLog log;
    private long syncedIndex;

    @BeforeEach
    void openNode(@TempDir Path directory) throws IOException {
        store = Store.open(directory.resolve("tables"), StoreOptions.SMALL);
        builds = new LocalBuilds(store, this, new Pacer(), directory.resolve("migrations"), () -> {});
        StoredMigrations.register(store, builds, _ -> {});
        files = new LogFiles(
                new LogFiles.Location(
                        directory.resolve("log"), directory.resolve("witness"), LogSettings.SMALL, FileOpener.DEFAULT),
                OptionalLong.empty());
        log = new DurableLog(files, tasks::add, this, _ -> {});
    }

    @AfterEach
    void closeNode() throws IOException {
        log.close();
        files.close();
        builds.close();
        store.close();
    }

    @Test
    void decodesEveryRowAcrossDdlACutOverAndRejectedEntries() throws IOException {
        commitPayload(GroupVersion.V3.encodeEntry());
        changeCatalog(
                new CatalogChange.CreateDatabase(new DatabaseDefinition("shop", Collation.UTF8MB4_BIN)),
                new CatalogChange.CreateTable(StoreFixture.ITEMS, 0));
        commitPayload(GroupVersion.V4.encodeEntry());
        commitPayload(encodeWrite(null, new Object[] {1L, 10L, Text.of("oak")}));
        long buildId = submitMigration("MODIFY category VARCHAR(8) NOT NULL");
        commitPayload(encodeWrite(new Object[] {1L, 10L, Text.of("oak")}, new Object[] {1L, 11L, Text.of("elm")}));
        byte[] outdatedWrite = encodeWrite(null, new Object[] {2L, 20L, Text.of("ash")});
        commitPayload(new MigrationEntry.CutOver("m1", buildId, Instant.EPOCH, List.of()).encode());
        commitPayload(outdatedWrite);
        commitPayload(encodeWrite(new Object[] {1L, Text.of("11"), Text.of("elm")}, null));
        changeCatalog(new CatalogChange.RenameTable(getTable().id(), "shop", "trees"));
        changeCatalog(new CatalogChange.RenameTable(getTable().id(), "missing", "trees"));
        changeCatalog(new CatalogChange.TruncateTable(getTable().id()));
        commitPayload(encodeWrite(null, new Object[] {3L, Text.of("new"), Text.of("fir")}));
        changeCatalog(new CatalogChange.DropDatabase("shop"));

        assertThat(describeLog())
                .containsExactly(
                        "4 ms: items#1 null -> [1, 10, oak]",
                        "6 ms: items#1 [1, 10, oak] -> [1, 11, elm]",
                        "7 ms: tables [items#1 INT] -> [items#1 VARCHAR], databases [] -> []",
                        "8 ms: rejected WRITE",
                        "9 ms: items#1 [1, 11, elm] -> null",
                        "10 ms: tables [items#1 VARCHAR] -> [trees#1 VARCHAR], databases [] -> []",
                        "11 ms: rejected CATALOG",
                        "12 ms: tables [trees#1 VARCHAR] -> [trees#5 VARCHAR], databases [] -> []",
                        "13 ms: trees#5 null -> [3, new, fir]",
                        "14 ms: tables [trees#5 VARCHAR] -> [], databases [shop] -> []");
    }

    private List<String> describeLog() throws IOException {
        List<String> descriptions = new ArrayList<>();
        try (ReadView view = store.openReadView()) {
            LogHistory history = view.getHistory();
            CommittedLogReader reader = log.createCommittedReader(history.getStartIndex() + 1);
            while (reader.getNextIndex() <= view.getAppliedIndex()) {
                List<LogEntry> entries = reader.readEntries(view.getAppliedIndex(), 1);
                assertThat(entries).isNotEmpty();
                entries.forEach(entry -> descriptions.addAll(describeEntry(entry, history)));
            }
        }
        return descriptions;
    }

    private static List<String> describeEntry(LogEntry entry, LogHistory history) {
        ByteReader body = new ByteReader(entry.payload());
        PayloadHeader header = PayloadHeader.read(body);
        CatalogTransition transition = history.findTransition(entry.index());
        List<String> effects = List.of();
        if (history.isRejected(entry.index())) {
            effects = List.of("rejected " + header.kind());
        } else if (transition != null) {
            effects = List.of("tables %s -> %s, databases %s -> %s"
                    .formatted(
                            describeTables(transition.removedTables(), history),
                            describeTables(transition.addedTables(), history),
                            listNames(transition.removedDatabases()),
                            listNames(transition.addedDatabases())));
        } else if (header.kind() == PayloadKind.WRITE) {
            effects = describeRows(body, history);
        }
        return effects.stream()
                .map(effect -> header.commitTimeMicros() / 1000 + " ms: " + effect)
                .toList();
    }

    private static List<String> listNames(List<DatabaseDefinition> databases) {
        return databases.stream().map(DatabaseDefinition::name).toList();
    }

    private static List<String> describeTables(List<TableLayout> layouts, LogHistory history) {
        return layouts.stream()
                .map(history::getDefinition)
                .map(table -> "%s#%d %s"
                        .formatted(
                                table.name(),
                                table.id(),
                                table.columns().get(1).type().kind()))
                .toList();
    }

    private static List<String> describeRows(ByteReader body, LogHistory history) {
        SessionResult.readOptional(body);
        List<TableHeader> headers = body.readList(() -> TableHeader.read(body));
        List<String> rows = new ArrayList<>();
        while (body.hasRemaining()) {
            TableHeader header = headers.get(body.readVarInt());
            TableDefinition table = history.getDefinition(new TableLayout(header.tableId(), header.layoutVersion()));
            RowChange change = RowChange.read(body);
            rows.add("%s#%d %s -> %s"
                    .formatted(
                            table.name(),
                            table.id(),
                            describeRow(table, change.before()),
                            describeRow(table, change.after())));
        }
        return rows;
    }

    private static String describeRow(TableDefinition table, byte[] image) {
        return image == null ? null : Arrays.toString(new RowCodec(table).decodeRow(image));
    }

    private TableDefinition getTable() {
        return store.getCatalog().listTables().getFirst();
    }

    private long getLayoutVersion() {
        return store.getCatalog().getLayoutVersion(getTable().id());
    }

    private byte[] encodeWrite(Object[] before, Object[] after) {
        RowCodec codec = new RowCodec(getTable());
        WriteEntryBuilder write = new WriteEntryBuilder();
        write.startTable(getTable().id(), getLayoutVersion(), 0);
        write.addRowChange(
                before == null ? null : codec.encodeRow(before), after == null ? null : codec.encodeRow(after));
        return write.build(null);
    }

    private void changeCatalog(CatalogChange... changes) {
        List<Long> tableIds =
                List.copyOf(store.getCatalog().getVersionedTables().keySet());
        commitPayload(new CatalogEntry(List.of(changes), tableIds, null).encode());
    }

    /** Returns the id of the build. */
    private long submitMigration(String clause) {
        TableDefinition table = getTable();
        String statement = "ALTER TABLE items " + clause;
        TableDefinition target = DdlParser.parseAlterTable(statement, "shop")
                .planChange(table, Instant.EPOCH, ZoneOffset.UTC)
                .target();
        MigrationSpec spec =
                new MigrationSpec("m1", table.id(), "shop", "items", statement, "shop", ZoneOffset.UTC, null, false);
        MigrationPlan plan = new MigrationPlan(getLayoutVersion(), table, target, 0);
        commitPayload(new MigrationEntry.Submit(spec, Controls.DEFAULT, Instant.EPOCH, plan).encode());
        return store.getAppliedIndex();
    }

    /** The commit time of an entry is its index in milliseconds. */
    private void commitPayload(byte[] payload) {
        long index = store.getAppliedIndex() + 1;
        byte[] timedPayload = PayloadHeader.copyWithTimeField(payload);
        PayloadHeader.setCommitTime(timedPayload, index * 1000);
        log.appendEntry(new LogEntry(1, index, EntryKind.DATA, timedPayload));
        log.requestSync(index);
        log.setCommitIndex(index);
        runTasksUntil("the entry is durable", () -> syncedIndex == index);
        runTasksUntil("the entry is applied", () -> {
            ApplyResult result = store.getApplier().apply(index, timedPayload);
            store.getApplier().writeBatch();
            return !(result instanceof ApplyResult.Blocked);
        });
        runTasksUntil("the entry is served", () -> store.getServedIndex() == index);
    }

    private void runTasksUntil(String description, Callable<Boolean> condition) {
        Polling.waitUntil(description, () -> {
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                task.run();
            }
            return condition.call();
        });
    }

    @Override
    public <T> CompletableFuture<T> submit(Function<Batch, T> task) {
        return CompletableFuture.supplyAsync(() -> store.getApplier().runTask(task), tasks::add);
    }

    @Override
    public void onSynced(long sequence) {
        syncedIndex = sequence;
    }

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

package io.quorate.node.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.base.OperationException;
import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.archive.ArchiveApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.commit.CommitService;
import io.quorate.node.migration.PrimaryRequests;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.check.EntryDigest;
import io.quorate.store.check.TableContent;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.transaction.InternalDatabase;
import io.quorate.transaction.TableHold;
import io.quorate.transaction.WriteGate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * On the primary: writes the row images of a restored table into a staging table, which gets its name only once it equals the
 * source. No row locks are taken, so that comparison also detects a client's write. Thread-safe.
 */
final class TableLoader {
    private static final int MAX_NAME_LENGTH = 64;

    /** Below the timeout of a request, so that the command gets the cause. */
    private static final Duration LOCK_WAIT_TIMEOUT = Duration.ofSeconds(50);

    private final ArchiveHost host;
    private final Store store;
    private final SqlEngine engine;

    /** The received parts of a large batch, by table id. */
    private final Map<Long, ByteWriter> partialBatches = new HashMap<>();

    TableLoader(ArchiveHost host, SqlEngine engine) {
        this.engine = engine;
        this.host = host;
        store = host.store();
    }

    void registerRoutes(HttpRoutes routes) {
        CommitService commits = host.commits();
        routes.addEndpoint(
                ArchiveApi.CHECK_TARGET, target -> PrimaryRequests.runOnPrimary(commits, _ -> checkTarget(target)));
        routes.addEndpoint(
                ArchiveApi.START_LOAD,
                request -> PrimaryRequests.runOnPrimary(commits, epoch -> startLoad(epoch, request)));
        routes.addEndpoint(
                ArchiveApi.LOAD_ROWS, part -> PrimaryRequests.runOnPrimary(commits, epoch -> loadRows(epoch, part)));
        routes.addEndpoint(
                ArchiveApi.FINISH_LOAD,
                request -> PrimaryRequests.runOnPrimary(commits, epoch -> finishLoad(epoch, request)));
        routes.addEndpoint(
                ArchiveApi.CANCEL_LOAD,
                table -> PrimaryRequests.runOnPrimary(
                        commits, epoch -> dropStagingTable(epoch, table.target(), table.tableId())));
    }

    /** It follows from the target, so that a repeated restore replaces what an interrupted one has left. */
    private static String getStagingName(ArchiveApi.TableName target) {
        return "_restore_"
                + UUID.nameUUIDFromBytes(target.name().getBytes(UTF_8))
                        .toString()
                        .substring(0, 8);
    }

    private Empty checkTarget(ArchiveApi.TableName target) {
        String name = target.name();
        if (name.isEmpty()
                || name.length() > MAX_NAME_LENGTH
                || name.endsWith(" ")
                || name.chars().anyMatch(unit -> unit == 0 || Character.isSurrogate((char) unit))) {
            throw OperationException.ofInvalidInput(
                    "invalid table name '%s': expected 1 to %d characters, without a trailing space"
                            .formatted(name, MAX_NAME_LENGTH));
        }
        InternalDatabase.checkUserDatabase(target.database());
        store.getImportTargets().checkWriteAccess(target.database());
        Catalog catalog = store.getCatalog();
        if (catalog.findDatabase(target.database()) == null) {
            throw OperationException.ofRefusal(
                    "database %s does not exist; create it first".formatted(target.database()));
        }
        if (catalog.findTable(target.database(), name) != null) {
            throw OperationException.ofRefusal("table %s exists; choose another name".formatted(target));
        }
        for (TableDefinition child : catalog.listTables()) {
            if (child.foreignKeys().stream()
                    .anyMatch(key -> key.parent().database().equals(target.database())
                            && key.parent().table().equals(name))) {
                throw OperationException.ofRefusal(
                        "a foreign key of %s refers to %s, and the restored rows may not satisfy it; choose another name, and rename the table later"
                                .formatted(child.getQualifiedName(), target));
            }
        }
        return Empty.INSTANCE;
    }

    private synchronized ArchiveApi.StagingTable startLoad(long epoch, ArchiveApi.StartLoadRequest request) {
        ArchiveApi.TableName target = request.target();
        checkTarget(target);
        String stagingName = getStagingName(target);
        Optional.ofNullable(store.getCatalog().findTable(target.database(), stagingName))
                .ifPresent(table -> dropStagingTable(epoch, target, table.id()));
        List<String> warnings = new ArrayList<>();
        TableDefinition definition = RestoredConstraints.adaptConstraints(
                DefinitionCodec.readTable(new ByteReader(request.encodedDefinition()))
                        .withName(target.database(), target.name()),
                store.getCatalog(),
                warnings::add);
        store.createSpareKeyspaces(definition.indexes().size());
        changeCatalog(
                epoch,
                WriteGate.NO_TABLE,
                new CatalogChange.CreateTable(
                        definition.withName(target.database(), stagingName), request.autoIncrement()));
        Catalog catalog = store.getCatalog();
        long tableId = catalog.getTable(target.database(), stagingName).id();
        return new ArchiveApi.StagingTable(target, tableId, catalog.getLayoutVersion(tableId), warnings);
    }

    private synchronized ArchiveApi.LoadResult loadRows(long epoch, ArchiveApi.RowsPart part) {
        long tableId = part.table().tableId();
        ByteWriter batch = partialBatches.remove(tableId);
        if (part.offset() == 0) {
            batch = new ByteWriter(part.batchBytes());
        } else if (batch == null || batch.length() != part.offset()) {
            return new ArchiveApi.LoadResult(0);
        }
        batch.writeBytes(part.bytes());
        if (batch.length() < part.batchBytes()) {
            partialBatches.put(tableId, batch);
        } else {
            commitRows(epoch, part.table(), new ByteReader(batch.array(), 0, batch.length()));
        }
        return new ArchiveApi.LoadResult(batch.length());
    }

    private void commitRows(long epoch, ArchiveApi.StagingTable table, ByteReader batch) {
        try (ReadView view = store.openReadView()) {
            // A batch is one entry, so its first row shows whether a repeated request has already committed it.
            if (view.getStored(
                            getDefinition(view.getCatalog(), table).primaryKey().keyspaceId(), batch.readSizedBytes())
                    != null) {
                return;
            }
        }
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(table.tableId(), table.layoutVersion(), 0);
        while (batch.hasRemaining()) {
            entry.addRowChange(null, batch.readSizedBytes());
        }
        byte[] payload = entry.build(null);
        host.commits().reserveDiskSpace(payload, true);
        commitUnlessLocked(epoch, table.tableId(), () -> payload);
    }

    private static TableDefinition getDefinition(Catalog catalog, ArchiveApi.StagingTable table) {
        TableDefinition definition = catalog.findTable(table.tableId());
        if (definition == null
                || !definition.name().equals(getStagingName(table.target()))
                || catalog.getLayoutVersion(table.tableId()) != table.layoutVersion()) {
            throw OperationException.ofFailure("the staging table %s.%s was dropped or changed; run the restore again"
                    .formatted(table.target().database(), getStagingName(table.target())));
        }
        return definition;
    }

    private Empty finishLoad(long epoch, ArchiveApi.FinishLoadRequest request) {
        ArchiveApi.StagingTable table = request.table();
        ArchiveApi.TableName target = table.target();
        TableContent content;
        try (ReadView view = store.openReadView()) {
            TableDefinition renamed = view.getCatalog().findTable(target.database(), target.name());
            if (renamed != null && renamed.id() == table.tableId()) {
                return Empty.INSTANCE;
            }
            content = TableContent.readTable(view, getDefinition(view.getCatalog(), table));
        }
        if (!content.rows().equals(new EntryDigest(request.rowCount(), request.checksum()))
                || !content.mismatchedIndexes().isEmpty()) {
            throw OperationException.ofFailure(
                    "the staging table differs from the archived one: row_count=%d, expected %d, mismatched indexes=%s"
                            .formatted(content.rows().entryCount(), request.rowCount(), content.mismatchedIndexes()));
        }
        changeCatalog(
                epoch,
                table.tableId(),
                new CatalogChange.RenameTable(table.tableId(), target.database(), target.name()));
        return Empty.INSTANCE;
    }

    private synchronized Empty dropStagingTable(long epoch, ArchiveApi.TableName target, long tableId) {
        partialBatches.remove(tableId);
        TableDefinition table = store.getCatalog().findTable(tableId);
        if (table != null && table.hasName(target.database(), getStagingName(target))) {
            changeCatalog(epoch, tableId, new CatalogChange.DropTable(tableId));
        }
        return Empty.INSTANCE;
    }

    private void changeCatalog(long epoch, long tableId, CatalogChange change) {
        commitUnlessLocked(
                epoch,
                tableId,
                () -> new CatalogEntry(List.of(change), change.listAffectedTableIds(store.getCatalog()), null)
                        .encode());
    }

    /** The hold waits for the sessions' table locks and global read locks, and delays new ones until the entry is applied. */
    private void commitUnlessLocked(long epoch, long tableId, Supplier<byte[]> payload) {
        try (TableHold hold = engine.holdCommits(tableId)) {
            boolean isHeld = hold.getDrained()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, LOCK_WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (!isHeld) {
                throw OperationException.ofFailure(
                        "a session has held a table lock or the global read lock for %d s; run the restore again once it has ended"
                                .formatted(LOCK_WAIT_TIMEOUT.toSeconds()));
            }
            host.commitPayload(epoch, payload.get());
        }
    }
}

package io.quorate.importer;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.base.SqlException;
import io.quorate.cluster.Names;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.security.AdminTokens;
import io.quorate.commit.CommitService;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.ReverseReplication;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceInspector;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceUnavailableException;
import io.quorate.language.stored.ExpressionVersions;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.sql.api.BinaryLog;
import io.quorate.store.GroupVersion;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.catalog.CatalogBudget;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.PayloadKind;
import io.quorate.transaction.InternalDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The imports of one node, with the operations of {@link ImportApi}. They block, and throw {@link OperationException} or
 * the {@code SqlException} of a commit. Thread-safe.
 */
public final class ImportService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ImportService.class);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(250);

    private final ImportHost host;
    private final ImportRegistry registry;
    private final ImportRunner runner;
    private final ImportDescriber describer;
    private final BinaryLog binaryLog;
    private final PeriodicTask supervision;

    /** Loads the imports of the store. Apply must not have started. */
    public ImportService(ImportHost host, AdminTokens tokens, BinaryLog binaryLog) {
        this.host = host;
        this.binaryLog = binaryLog;
        registry = new ImportRegistry(host.store());
        host.store().getApplier().registerHandler(PayloadKind.IMPORT, registry);
        runner = new ImportRunner(host, registry, new SourceCipher(tokens));
        describer = new ImportDescriber(host.group(), runner, registry, binaryLog);
        supervision = PeriodicTask.start("supervise imports", SUPERVISION_INTERVAL, this::superviseRuns);
    }

    private synchronized void superviseRuns() {
        try {
            runner.superviseRuns();
        } catch (SqlException e) {
            LOG.info("cannot record the failure of an import, which therefore runs again: {}", e.getMessage());
        }
    }

    public ImportStatus startImport(long epoch, ImportApi.StartRequest request) {
        checkRate(request.maxRowsPerSecond());
        request.source().checkVerification();
        StoredImport existing = registry.findImport(request.id());
        try {
            if (existing == null || existing.isFinished()) {
                createImport(epoch, request);
            } else {
                resumeImport(epoch, request);
            }
        } catch (ImportException | SourceUnavailableException e) {
            throw OperationException.ofRefusal(String.valueOf(e.getMessage()));
        }
        supervision.requestRun();
        return showImport(request.id());
    }

    private void createImport(long epoch, ImportApi.StartRequest request) {

        try {
            Names.validateName(request.id());
        } catch (IllegalArgumentException e) {
            throw OperationException.ofInvalidInput("invalid import id: " + e.getMessage());
        }
        InternalDatabase.checkUserDatabase(request.database());

        SourceSchema schema;
        try (SourceConnection connection = new SourceConnection(request.source(), ImportRun.RESPONSE_TIMEOUT)) {
            // The refusal of a target with tables advises a DROP DATABASE, so it must come second.
            checkReverseReplication(connection, request.database());
            checkTarget(request.database());
            schema = prepareSchema(new SourceInspector(connection, request.database()), request, null);
        }
        StoredImport.Revision revision = new StoredImport.Revision(
                ThreadLocalRandom.current().nextLong(), 0, ImportProgress.startAt(schema.gtids()));
        synchronized (this) {
            checkTarget(request.database());
            runner.commitEntry(
                    epoch,
                    new ImportEntry(
                            request.id(),
                            schema,
                            runner.createSettings(request.source(), request.maxRowsPerSecond()),
                            revision),
                    planDatabase(schema));
        }
    }

    private void checkReverseReplication(SourceConnection connection, String database) {
        binaryLog
                .findContents()
                .ifPresent(log -> ReverseReplication.checkAbsent(
                        connection,
                        database,
                        log.listExecutedGtids(host.store().getAppliedIndex()).listSources()));
    }

    private void checkTarget(String database) {
        host.store().getImportTargets().checkWriteAccess(database);
        if (!host.store().getCatalog().listTables(database).isEmpty()) {
            throw OperationException.ofRefusal(
                    "database %s already has tables in group %s; detach every MySQL replica that must keep it (STOP REPLICA; RESET REPLICA ALL), and then drop it in the group"
                            .formatted(database, host.group()));
        }
    }

    /** Reads what {@code imported} lacks, and creates the keyspaces for it. */
    private SourceSchema prepareSchema(
            SourceInspector inspector, ImportApi.StartRequest request, @Nullable SourceSchema imported) {
        int indexCount = host.store().getCatalog().listTables().stream()
                .mapToInt(table -> table.indexes().size())
                .sum();
        SourceSchema schema = inspector.readSchema(request, imported, Catalog.MAX_KEYSPACE_COUNT - indexCount);
        if (schema.parseTables().stream()
                .anyMatch(table -> !table.getDefinition().foreignKeys().isEmpty())) {
            host.store().getGroupVersion().requireAtLeast(GroupVersion.V4, "Importing foreign keys");
        }
        CatalogBudget.PROCESS.checkCreation(
                host.store().getCatalog(),
                List.of(),
                schema.parseTables().stream().map(SourceTable::getDefinition).toList());
        host.store()
                .createSpareKeyspaces(planTables(schema).stream()
                        .mapToInt(
                                change -> change.countNewKeyspaces(host.store().getCatalog()))
                        .sum());
        return schema;
    }

    private CatalogEntry planDatabase(SourceSchema schema) {
        DatabaseDefinition database = new DatabaseDefinition(schema.database(), schema.collation());
        List<CatalogChange> changes = new ArrayList<>();
        changes.add(
                host.store().getCatalog().findDatabase(database.name()) == null
                        ? new CatalogChange.CreateDatabase(database)
                        : new CatalogChange.AlterDatabase(database));
        changes.addAll(planTables(schema));
        return new CatalogEntry(changes, List.of(), null);
    }

    /** The tables start without foreign keys, and without secondary indexes unless a cascade looks up their rows. */
    private List<CatalogChange> planTables(SourceSchema schema) {
        List<CatalogChange> changes = new ArrayList<>();
        for (SourceTable table : schema.parseTables()) {
            TableDefinition definition = ExpressionVersions.assignVersion(
                    table.getDefinition(), null, host.store().getGroupVersion().getExpressionVersion());
            boolean needsIndex = definition.foreignKeys().stream()
                    .anyMatch(key -> key.changesChildRows() && key.findChildIndex(definition) > 0);
            changes.add(new CatalogChange.CreateTable(
                    definition
                            .withForeignKeys(List.of())
                            .withIndexes(needsIndex ? definition.indexes() : List.of(definition.primaryKey())),
                    0));
        }
        return changes;
    }

    private void resumeImport(long epoch, ImportApi.StartRequest request) {
        SourceSchema schema = registry.getImport(request.id()).schema();
        String database = schema.database();
        if (!database.equals(request.database())) {
            throw OperationException.ofRefusal(
                    "import %s belongs to database %s; choose another id".formatted(request.id(), database));
        }
        SourceSchema additions = null;
        // Options that do not work must not replace those of a running import.
        try (SourceConnection connection = new SourceConnection(request.source(), ImportRun.RESPONSE_TIMEOUT)) {
            SourceInspector inspector = new SourceInspector(connection, database);
            inspector.checkServer();
            checkReverseReplication(connection, database);
            if (!inspector.listAdditions(schema, schema.parseTables()).isEmpty()) {
                host.store().getGroupVersion().requireAtLeast(GroupVersion.V4, "Adding to an import");
                additions = prepareSchema(inspector, request, schema);
            }
        }
        synchronized (this) {
            if (additions != null) {
                extendImport(epoch, stopImport(request.id()), schema, additions);
            }
            StoredImport stored = stopImport(request.id());
            ImportProgress progress = stored.getProgress();
            // Before its settings were corrected, this server may have omitted writes from its binary log.
            boolean needsVerification = progress.checksChanges()
                    && (progress.error() != null
                            || !stored.settings()
                                    .sourceName()
                                    .equals(request.source().toString()));
            // The source is replaced only after the verification is recorded.
            runner.commitProgress(
                    epoch, stored, (needsVerification ? progress.startVerification() : progress).withError(null), null);
            runner.commitSettings(epoch, stored.id(), request.source(), request.maxRowsPerSecond());
        }
    }

    /** The copy has passed the tables of {@code schema}, or will, and so continues with the added ones. */
    private void extendImport(long epoch, StoredImport stored, SourceSchema schema, SourceSchema additions) {
        if (!stored.schema().equals(schema)) {
            throw OperationException.ofRefusal("import " + stored.id() + " was changed concurrently; retry");
        }
        ImportProgress progress = stored.getProgress();
        // The count of applied changes of an unfinished transaction omits the added tables, so these must skip it.
        String precedingGtids = new BinlogPosition(new ImportProgress.Position(
                        additions.gtids(), progress.position().partialChangeCounts()))
                .formatStartedGtids();
        boolean addsTables = !additions.tables().isEmpty();
        runner.commitEntry(
                epoch,
                new ImportEntry(
                        stored.id(),
                        schema.withAdditions(additions, precedingGtids),
                        null,
                        stored.revision().createNext(addsTables ? progress.withState(State.COPYING) : progress)),
                addsTables ? new CatalogEntry(planTables(additions), List.of(), null) : null);
    }

    public synchronized ImportStatus throttleImport(long epoch, ImportApi.ThrottleRequest request) {
        checkRate(request.maxRowsPerSecond());
        StoredImport.Settings old = getUnfinishedImport(request.id()).settings();
        StoredImport.Settings settings =
                new StoredImport.Settings(old.sourceName(), old.sealedSource(), request.maxRowsPerSecond());
        runner.commitEntry(epoch, new ImportEntry(request.id(), null, settings, null), null);
        return showImport(request.id());
    }

    /** Starts the comparison of all rows again, unless it is still to come. */
    public synchronized ImportStatus verifyImport(long epoch, String id) {
        if (getUnfinishedImport(id).getProgress().checksChanges()) {
            StoredImport stored = stopImport(id);
            runner.commitProgress(
                    epoch, stored, stored.getProgress().withError(null).startVerification(), null);
            supervision.requestRun();
        }
        return showImport(id);
    }

    public ImportStatus completeImport(ImportApi.CompleteRequest request) {
        String id = request.id();
        // The run is found first: one that a concurrent verification has replaced can no longer commit.
        Optional<ImportRun> run = runner.findActiveRun(id);
        if (registry.getImport(id).getProgress().state() == State.FOLLOWING) {
            run.ifPresent(active -> active.requestCompletion(request));
        }
        return showImport(id);
    }

    /** Drops the imported tables, and their database unless it has others. */
    public synchronized ImportStatus cancelImport(long epoch, String id) {
        if (registry.getImport(id).getProgress().state() != State.CANCELLED) {
            StoredImport stored = stopImport(id);
            String database = stored.schema().database();
            for (String migrationId : host.migrations().listUnfinishedIds(database)) {
                host.migrations().controlMigration(epoch, migrationId, MigrationApi.Action.CANCEL);
            }
            Catalog catalog = host.store().getCatalog();
            List<Long> tableIds = stored.schema().parseTables().stream()
                    .map(table -> table.getTarget(catalog).id())
                    .toList();
            List<CatalogChange> changes =
                    tableIds.size() == catalog.listTables(database).size()
                            ? List.of(new CatalogChange.DropDatabase(database))
                            : tableIds.stream()
                                    .<CatalogChange>map(CatalogChange.DropTable::new)
                                    .toList();
            runner.commitProgress(
                    epoch,
                    stored,
                    stored.getProgress().withState(State.CANCELLED),
                    new CatalogEntry(changes, tableIds, null));
        }
        return showImport(id);
    }

    private StoredImport stopImport(String id) {
        runner.stopRun(id);
        return getUnfinishedImport(id);
    }

    private StoredImport getUnfinishedImport(String id) {
        StoredImport stored = registry.getImport(id);
        if (stored.isFinished()) {
            throw OperationException.ofRefusal("import %s is already %s"
                    .formatted(id, Names.formatConstant(stored.getProgress().state())));
        }
        return stored;
    }

    private static void checkRate(long maxRowsPerSecond) {
        if (maxRowsPerSecond < 0) {
            throw OperationException.ofInvalidInput("invalid max_rows_per_second=" + maxRowsPerSecond
                    + ": expected a positive number, or 0 for no limit");
        }
    }

    private ImportStatus showImport(String id) {
        return describer.describeImport(registry.getImport(id));
    }

    public List<ImportStatus> listImports() {
        return registry.listImports().stream().map(describer::describeImport).toList();
    }

    public void registerMetrics(PrometheusRegistry metrics) {
        new ImportMetrics(
                        () -> streamUnfinishedOnPrimary()
                                .map(describer::describeImport)
                                .toList(),
                        runner)
                .registerGauges(metrics);
    }

    private Stream<StoredImport> streamUnfinishedOnPrimary() {
        boolean isPrimary = host.commits().getWritableEpoch() != CommitService.NO_EPOCH;
        return registry.listImports().stream().filter(stored -> isPrimary && !stored.isFinished());
    }

    /** Returns the failed imports and those that cannot run, on the primary. */
    public List<NodeStatus.Alert> listAlerts() {
        return streamUnfinishedOnPrimary()
                .filter(stored -> !stored.isRunnable()
                        || runner.findRetryReason(stored.id()).isPresent())
                .map(stored -> new NodeStatus.Alert(
                        "import " + stored.id() + (stored.isRunnable() ? " is interrupted" : " has failed"),
                        "quorate import show " + stored.id()))
                .toList();
    }

    @Override
    public synchronized void close() {
        supervision.close();
        runner.stopRuns();
    }
}

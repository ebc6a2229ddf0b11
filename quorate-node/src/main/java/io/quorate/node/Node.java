package io.quorate.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.quorate.base.CloseableStack;
import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.PeriodicTask;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.NettyTransport;
import io.quorate.cluster.NodeConfig;
import io.quorate.cluster.WitnessDirectory;
import io.quorate.cluster.admin.NodeApi;
import io.quorate.cluster.http.HttpRoutes;
import io.quorate.cluster.http.HttpServer;
import io.quorate.cluster.local.JvmOptions;
import io.quorate.cluster.security.TlsContexts;
import io.quorate.commit.CommitService;
import io.quorate.importer.ImportHost;
import io.quorate.importer.ImportService;
import io.quorate.migration.CrashGuard;
import io.quorate.migration.DiskSpace;
import io.quorate.migration.LocalBuilds;
import io.quorate.migration.pacing.Pacer;
import io.quorate.migration.worker.BuildWorker;
import io.quorate.node.account.AccountEndpoints;
import io.quorate.node.account.AccountRegistry;
import io.quorate.node.admin.AdminService;
import io.quorate.node.admin.ImportEndpoints;
import io.quorate.node.admin.RecoveryEndpoints;
import io.quorate.node.archive.ArchiveHost;
import io.quorate.node.archive.ArchiveService;
import io.quorate.node.binlog.BinlogService;
import io.quorate.node.binlog.BinlogSource;
import io.quorate.node.check.CheckContext;
import io.quorate.node.check.CheckService;
import io.quorate.node.check.RewriteDelays;
import io.quorate.node.disk.DiskManager;
import io.quorate.node.disk.DiskMeter;
import io.quorate.node.disk.DiskScheduling;
import io.quorate.node.disk.TableDiskProbe;
import io.quorate.node.disk.WriteSizeEstimator;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.event.EventReplicator;
import io.quorate.node.health.HealthMonitor;
import io.quorate.node.identity.IdentityMonitor;
import io.quorate.node.memory.MemoryGovernor;
import io.quorate.node.metrics.StatementMetrics;
import io.quorate.node.metrics.TrafficMonitor;
import io.quorate.node.migration.BuildWorkers;
import io.quorate.node.migration.MigrationService;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.replica.ApplyLoop;
import io.quorate.node.replica.DrainMarker;
import io.quorate.node.replica.EventHistory;
import io.quorate.node.replica.FaultInjection;
import io.quorate.node.replica.Replica;
import io.quorate.node.replica.ReplicationDriver;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.node.snapshot.SnapshotServer;
import io.quorate.node.snapshot.TransferContext;
import io.quorate.node.sql.SqlListener;
import io.quorate.node.storage.DataDirectory;
import io.quorate.node.storage.NodeStorage;
import io.quorate.node.storage.StorageOwner;
import io.quorate.node.version.GroupUpgrader;
import io.quorate.node.warmup.WarmUpTask;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.platform.BlockDevices;
import io.quorate.platform.DescriptorTable;
import io.quorate.platform.IdleProcess;
import io.quorate.platform.IoScheduler;
import io.quorate.platform.ReadDepthLimit;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.sql.api.DdlService;
import io.quorate.sql.overload.AdmissionControl;
import io.quorate.sql.session.SlowQueryLog;
import io.quorate.sql.session.SqlEngine;
import io.quorate.store.KeyspaceMover;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.Store;
import io.quorate.store.payload.StoreException;
import io.quorate.transaction.DirectStoreReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running member of a group. It owns its process: a failure of its storage or of an invariant halts the JVM, so
 * that peers see closed connections at once and nothing more is acknowledged.
 */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration TRANSACTION_DRAIN_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SWITCHOVER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration KEYSPACE_MOVE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration CACHE_WARM_UP_TIME = Duration.ofMinutes(2);
    private static final Duration PROMOTION_BACKLOG_TIME = Duration.ofSeconds(2);
    private static final int FAILURE_EXIT_CODE = 1;

    private final CompletableFuture<SqlEngine> createdEngine = new CompletableFuture<>();
    private final CompletableFuture<CheckService> createdChecks = new CompletableFuture<>();
    private final ConditionTracker conditions = new ConditionTracker();
    private final CloseableStack resources = new CloseableStack();
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final TrafficMonitor traffic = new TrafficMonitor(registry);
    private final IoScheduler ioScheduler = new IoScheduler(System::nanoTime);
    private final Pacer pacer = new Pacer(ioScheduler);
    private final CompletableFuture<LocalBuilds> builds = new CompletableFuture<>();
    private final NodeOptions options;
    private final RewriteDelays rewriteDelays = new RewriteDelays(System::nanoTime);
    private final DiskSpace diskSpace = new DiskSpace();
    private final DiskMeter diskMeter;
    private final TableDiskProbe diskProbe;
    private final DrainMarker drainMarker;
    private final NodeStorage storage;
    private final Store store;
    private final TlsContexts tls;
    private final EventHistory events;
    private final PeerNetwork network;
    private final ApplyLoop applyLoop;
    private final SnapshotServer snapshotServer;
    private final SnapshotInstaller snapshots;
    private final ReplicationDriver driver;
    private final @Nullable MemoryGovernor memoryGovernor;
    private final BinlogService binaryLog;
    private final HealthMonitor health;
    private final ArchiveService archive;
    private volatile @Nullable WarmUpTask warmUp;
    private volatile Deadline promotionBacklog = Deadline.after(Duration.ZERO);
    private volatile Deadline cacheWarmUp = Deadline.after(Duration.ZERO);

    private Node(NodeOptions options) throws IOException {
        this.options = options;
        if (options.memoryProfile() == MemoryProfile.STANDARD) {
            DescriptorTable.reserveEntries();
            BackgroundScheduler scheduler = new BackgroundScheduler(options.isThreadPlacementEnabled());
            boolean isHostShared = options.isHostShared();
            if (isHostShared && !Boolean.getBoolean("probe.nice")) {
                scheduler.allowIdleWork();
            }
            resources.register(PeriodicTask.start(
                    "schedule threads",
                    BackgroundScheduler.ADJUSTMENT_INTERVAL,
                    () -> scheduler.adjustThreads(!isHostShared || !promotionBacklog.isExpired())));
        }

        drainMarker = new DrainMarker(options.config().dataDirectory());
        NodeConfig config = options.config();
        DataDirectory directory = options.getDataDirectory();
        StorageOwner owner = new StorageOwner(options.credentials().clusterId(), config.id());
        Path witnessDirectory = WitnessDirectory.getNodeDirectory(owner.clusterId(), owner.nodeId());
        storage = resources.register(new NodeStorage(
                directory, owner, witnessDirectory, options.memoryProfile(), options.getStoreOptions()));
        store = storage.getStore();
        memoryGovernor = options.memoryProfile() == MemoryProfile.SMALL
                ? null
                : resources.register(new MemoryGovernor(options.memory(), store, registry));
        diskMeter = new DiskMeter(
                directory.getTablesDirectory(),
                directory.getLogDirectory(),
                storage.getLogFiles().getSettings(),
                options.logRetention());
        BlockDevices.findQueueCapacity(directory.getTablesDirectory())
                .ifPresent(ReadDepthLimit.PROCESS::setQueueCapacity);
        diskProbe = new TableDiskProbe(store, options.memoryProfile());
        events = resources.register(new EventHistory(directory.getEventFile()));
        // Opened last, because its libraries are still being loaded in the background.
        tls = resources.register(TlsContexts.open(options.credentials(), config));
        network = new PeerNetwork(
                NettyTransport.createEventLoopGroup("replication", 1).next(),
                tls,
                config.group(),
                config.peerAddress());
        applyLoop = new ApplyLoop(store, pacer, this::haltOnFailure);
        TransferContext transfers = new TransferContext(store, storage.getLogFiles()::getGroupId, network, ioScheduler);
        snapshotServer = resources.register(new SnapshotServer(
                transfers,
                directory.getOutgoingSnapshotDirectory(),
                this::exportSnapshot,
                conditions,
                () -> createdChecks.join().isListedAsUncompared()));
        snapshots = resources.register(new SnapshotInstaller(
                transfers,
                directory.getIncomingSnapshotDirectory(),
                createdChecks::join,
                this::installSnapshot,
                this::discardObsoleteTables));
        driver = new ReplicationDriver(
                config,
                options.getReplicationSettings(),
                new ReplicationDriver.Dependencies(
                        storage.getLogFiles(),
                        store,
                        network,
                        applyLoop,
                        snapshots,
                        events,
                        conditions,
                        diskProbe::isStalled,
                        this::isWarmingUp,
                        () -> createdChecks.join().findAdmissionObstacle(),
                        this::findSlowCause,
                        ioScheduler::recordSyncLatency,
                        traffic::recordWrite,
                        this::haltOnFailure));
        health = new HealthMonitor(new HealthMonitor.Dependencies(driver, store, conditions, drainMarker, diskProbe));
        binaryLog = new BinlogService(
                new BinlogSource(
                        store,
                        driver.getCommitService(),
                        driver::createCommittedReader,
                        storage.getLogFiles()::getGroupId),
                Duration.ofHours(options.cluster().binlogRetentionHours()));
        archive = new ArchiveService(new ArchiveHost(
                config,
                options.credentials(),
                store,
                driver.getCommitService(),
                driver.getReplica(),
                conditions,
                network,
                driver::createCommittedReader,
                storage.getLogFiles()::getGroupId,
                ioScheduler,
                () -> diskSpace.getAvailableBytes() < 0));
    }

    /** Returns once the node listens on all of its addresses. */
    public static Node start(NodeOptions options) {
        try {
            Node node = new Node(options);
            try {
                node.startServices();
            } catch (StoreException e) {
                node.recordDamage(e);
                throw e;
            }
            return node;
        } catch (IOException | StoreException | MalformedDataException e) {
            throw OperationException.ofFailure(
                    "cannot open the data directory " + options.config().dataDirectory(), e);
        }
    }

    private void startServices() {
        HttpRoutes routes = new HttpRoutes(options.credentials(), registry);
        AccountRegistry accounts = AccountRegistry.open(store, options.credentials());
        new AccountEndpoints(accounts, driver.getCommitService(), store::getGroupVersion).registerRoutes(routes);

        // The engine submits DDL to the migration service, which holds the engine's writes once both have started.
        MigrationService migrations = createMigrationService(createdEngine::join);
        builds.complete(migrations.getBuilds());
        migrations.registerEndpoints(routes);
        SqlEngine engine = createSqlEngine(migrations.getDdlService());
        createdEngine.complete(engine);

        EventReplicator eventReplicator = new EventReplicator(
                options.config().group(),
                new EventReplicator.Dependencies(
                        store, events, driver.getReplica(), driver.getCommitService(), network));
        CheckService checks = new CheckService(
                new CheckContext(
                        options.config().group(),
                        store,
                        driver.getReplica(),
                        conditions,
                        driver.getCommitService(),
                        network,
                        events::record,
                        () -> traffic.isIdle() && !migrations.isBuildRunning(),
                        rewriteDelays,
                        pacer),
                driver.getTableRepair(),
                options.getDataDirectory().root());
        checks.registerRoutes(routes, registry);
        createdChecks.complete(checks);
        DiskManager disk = new DiskManager(
                diskMeter,
                diskProbe,
                store,
                driver,
                new DiskManager.Consumers(diskSpace, snapshotServer, snapshots, binaryLog));
        ImportService imports = new ImportService(
                new ImportHost(
                        options.config().group(), store, driver.getCommitService(), migrations.getImportMigrations()),
                options.credentials().adminTokens(),
                binaryLog);
        ImportEndpoints.registerRoutes(routes, driver.getCommitService(), imports);
        driver.getWriteAdmission()
                .setTableBytesEstimator(
                        new WriteSizeEstimator(store::getCatalog, migrations::findQueueHead)::estimateTableBytes);
        IdentityMonitor identity = resources.register(new IdentityMonitor(
                options.cluster(),
                options.config(),
                new IdentityMonitor.Dependencies(
                        options.credentials(),
                        store,
                        driver.getReplica(),
                        driver.getCommitService(),
                        storage.getLogFiles()::getGroupId)));
        identity.start();
        startReplication(engine);
        resources.register(eventReplicator.start());
        resources.register(disk).start();
        resources.register(health).start(network.getEventLoop(), options.memoryProfile(), engine);
        resources
                .register(new DiskScheduling(
                        ioScheduler,
                        store,
                        migrations::hasUnfinishedMigration,
                        () -> !conditions.getCondition().hasFlag(ConditionFlag.NOT_CAUGHT_UP),
                        driver::setReplayDelayFactor))
                .start(options.memoryProfile(), registry);
        resources.register(checks).startTasks(migrations::isBuildRunning, migrations::hasUnfinishedMigration);
        resources.register(PeriodicTask.start(
                "move keyspaces", KEYSPACE_MOVE_INTERVAL, new KeyspaceMover(store, applyLoop)::runRound));
        migrations.start();
        resources.register(imports);
        resources.register(binaryLog).start();
        resources.register(archive).start(routes, registry, engine);
        startSqlListener(engine, accounts, identity, routes);
        startAdminServer(
                routes, checks, createAdminDependencies(checks, migrations, disk, imports, identity, eventReplicator));
        if (options.memoryProfile() == MemoryProfile.STANDARD) {
            warmUp = resources.register(WarmUpTask.startForStandardProfile(
                    options.getDataDirectory().getWarmUpDirectory(),
                    migrations::hasUnfinishedMigration,
                    traffic::isBusy));
            boolean isRestart = storage.getLogFiles().getRecoveredState().lastIndex() > 0;
            cacheWarmUp = Deadline.after(isRestart ? CACHE_WARM_UP_TIME : Duration.ZERO);
            Replica replica = driver.getReplica();
            replica.addStateListener(() -> {
                RoleState state = replica.getRoleState();
                pacer.recordEpoch(state.epoch(), System.nanoTime());
                if (state.role() == Role.STARTING) {
                    promotionBacklog = Deadline.after(PROMOTION_BACKLOG_TIME);
                }
            });
        } else {
            resources.register(WarmUpTask.startForSmallProfile(
                    options.getDataDirectory().getWarmUpDirectory(), store::getAppliedIndex));
        }
    }

    private @Nullable String findSlowCause(NodeId nodeId) {
        return health.findSlowCause(nodeId);
    }

    private boolean isWarmingUp() {
        WarmUpTask task = warmUp;
        return task != null && (task.isRunning() || !cacheWarmUp.isExpired());
    }

    private MigrationService createMigrationService(Supplier<SqlEngine> engine) {
        DataDirectory directory = options.getDataDirectory();
        return resources.register(new MigrationService(
                new MigrationService.GroupAccess(
                        options.config().group(),
                        driver.getReplica(),
                        driver.getCommitService(),
                        driver.getMessenger(),
                        events::record,
                        rewriteDelays::isDelayed),
                new MigrationService.LocalResources(
                        store,
                        applyLoop,
                        pacer,
                        createBuildWorker(),
                        CrashGuard.open(
                                JvmOptions.getOutOfMemoryMarker(options.config()),
                                storage.getLogFiles().getRecoveredState().lastIndex()),
                        directory.getMigrationDirectory(),
                        diskSpace,
                        options.getProcessorCount()),
                engine));
    }

    private @Nullable BuildWorker createBuildWorker() {
        if (memoryGovernor == null || !IdleProcess.isSupported()) {
            return null;
        }
        BuildWorker worker = resources.register(new BuildWorker(
                BuildWorkers.createSettings(
                        options.memory().getWorkerBytes(), options.getProcessorCount(), pacer.getWorkerCount()),
                options.getDataDirectory().getMigrationDirectory().resolve(LocalBuilds.WORKER_DIRECTORY),
                ioScheduler));
        BuildWorkers.registerMetrics(registry, worker);
        memoryGovernor.includeWorker(worker);
        return worker;
    }

    private SqlEngine createSqlEngine(DdlService ddlService) {
        CommitService commits = driver.getCommitService();
        SlowQueryLog slowQueries =
                SlowQueryLog.create(Duration.ofMillis(options.cluster().slowQueryMillis()));
        SqlEngine engine = resources.register(new SqlEngine(
                store,
                new DirectStoreReader(store),
                commits,
                ddlService,
                binaryLog,
                new AdmissionControl(commits),
                slowQueries));
        StatementMetrics.registerMetrics(registry, engine, slowQueries);
        driver.getReplica().addStateListener(() -> {
            if (commits.getWritableEpoch() == CommitService.NO_EPOCH) {
                engine.handleStepDown();
            }
        });
        return engine;
    }

    private void startSqlListener(
            SqlEngine engine, AccountRegistry accounts, IdentityMonitor identity, HttpRoutes routes) {
        SqlListener.Backend backend = new SqlListener.Backend(
                engine,
                driver.getCommitService(),
                driver.getReplica(),
                store,
                accounts,
                pacer,
                traffic,
                () -> drainMarker.isDrained() || health.divertsReads(),
                identity::getRelayIdentity,
                binaryLog);
        SqlListener listener = resources.register(
                new SqlListener(backend, options.credentials(), options.getSqlThreadCount(), registry));
        listener.bindAddress(options.config().sqlAddress(), options.config().group(), tls);
        if (options.faultInjectionEnabled()) {
            routes.addEndpoint(
                    NodeApi.RESET_ROUTER_CONNECTIONS, _ -> new NodeApi.ResetResult(listener.resetRouterConnections()));
        }
    }

    private void startReplication(SqlEngine engine) {
        resources.register(store::flush);
        resources.register(applyLoop);
        resources.register(driver);
        driver.start(engine::isMemoryUsageHigh, engine::areWorkersSaturated, engine::hasTableHolds);
        resources.register(GroupUpgrader.start(store, driver.getReplica(), driver.getCommitService(), network));
        network.startListening();
        if (options.memoryProfile() == MemoryProfile.SMALL) {
            BackgroundScheduler.shortenHeartbeatTimeSlices();
        }
    }

    private AdminService.Dependencies createAdminDependencies(
            CheckService checks,
            MigrationService migrations,
            DiskManager disk,
            ImportService imports,
            IdentityMonitor identity,
            EventReplicator eventReplicator) {
        FaultInjection faults = options.faultInjectionEnabled() ? driver.getFaultInjection() : null;
        return new AdminService.Dependencies(
                options.config(),
                driver.getReplica(),
                createdEngine.join(),
                store,
                tls,
                traffic,
                drainMarker,
                health,
                identity,
                eventReplicator::listEvents,
                () -> Stream.of(
                                identity.listAlerts(),
                                storage.listAlerts(),
                                checks.listAlerts(),
                                disk.listAlerts(),
                                health.listAlerts(),
                                migrations.listAlerts(),
                                imports.listAlerts(),
                                archive.listAlerts())
                        .flatMap(List::stream)
                        .toList(),
                diskSpace,
                diskMeter,
                faults);
    }

    private void startAdminServer(HttpRoutes routes, CheckService checks, AdminService.Dependencies dependencies) {
        AdminService.registerRoutes(routes, registry, dependencies);
        routes.addEndpoint(NodeApi.WRITE_PHASES, _ -> traffic.getWriteTracer().readPhases());
        RecoveryEndpoints.registerRoutes(routes, options.getGroup(), driver.getReplica(), snapshotServer, checks);
        resources.register(HttpServer.start(options.config().httpAddress(), tls, routes));
    }

    private CompletableFuture<Boolean> installSnapshot(PreparedSnapshot snapshot) {
        // The server withholds the checkpoints of damaged tables only for as long as the node has those tables.
        snapshotServer.releaseSnapshots();
        return applyLoop.installSnapshot(snapshot, builds.join());
    }

    private CompletableFuture<Boolean> discardObsoleteTables() {
        snapshotServer.releaseSnapshots();
        return applyLoop.discardObsoleteTables();
    }

    private void exportSnapshot(Path target) {
        builds.join().exportBuilds(target, () -> store.createCheckpoint(target));
    }

    private void haltOnFailure(Throwable failure) {
        try {
            LOG.error("stopping node {} after a failure", options.config().id(), failure);
            recordDamage(failure);
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }

    /** Keeps the next start from failing on the same damaged table file. */
    private void recordDamage(Throwable failure) {
        if (failure instanceof StoreException storeFailure && storeFailure.isDamage() && !storeFailure.isReadError()) {
            storage.markTablesDamaged();
        }
    }

    /** Hands the primary role to a replica if this node has it, then stops every component. */
    @Override
    public void close() {
        long epoch = driver.getCommitService().getWritableEpoch();
        if (epoch != CommitService.NO_EPOCH) {
            archive.flushBeforeShutdown();
            String outcome = createdEngine
                    .join()
                    .runAfterOpenTransactions(
                            TRANSACTION_DRAIN_TIMEOUT,
                            () -> driver.getReplica()
                                    .requestSwitchover(epoch, null)
                                    .thenApply(OperationResult::detail)
                                    .completeOnTimeout("timeout", SWITCHOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                    .join();
            LOG.info("switchover before shutdown: {}", outcome);
        }
        resources.close();
    }
}

package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.cluster.admin.importer.ImportApi;
import io.quorate.cluster.admin.importer.ImportStatus.State;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.CascadeGraph;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceConnector;
import io.quorate.importer.source.SourceInspector;
import io.quorate.importer.source.SourceTable;
import io.quorate.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Continues an import from its replicated progress, on the primary of one epoch. Any failure ends the run, and the next
 * one starts from what has committed, so a lost connection and a failover take the same path.
 */
final class ImportRun {
    static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration COMMIT_INTERVAL = Duration.ofMillis(20);
    // A rate is estimated once either is reached.
    private static final double MIN_SAMPLE_FRACTION = 0.02;
    private static final Duration MIN_SAMPLE_TIME = Duration.ofSeconds(3);

    /** The finished fraction of a state when this run started on it. */
    private record StateStart(State state, long timeNanos, double fraction) {}

    private final RunScope scope = new RunScope();
    private final LagMonitor lag = new LagMonitor();
    private final Store store;
    private final long epoch;
    private final TargetWriter writer;
    private final RunContext context;
    private final IndexBuilder indexBuilder;
    private final TableVerifier verifier;
    private final ImportCompleter completer;
    private volatile boolean isConnected;
    private volatile @Nullable StateStart stateStart;

    ImportRun(ImportHost host, long epoch, StoredImport stored, SourceOptions source, LongSupplier maxRowsPerSecond) {
        this.store = host.store();
        this.epoch = epoch;
        List<SourceTable> tables = stored.schema().parseTables();
        CascadeGraph cascades = new CascadeGraph(tables);
        writer = new TargetWriter(host, epoch, stored, cascades, scope);
        SourceConnector connector = new SourceConnector(source);
        context = new RunContext(
                source,
                connector,
                stored.schema(),
                tables,
                cascades,
                scope,
                writer,
                new SourceWorkers(scope, connector),
                new ScanPacer(scope, lag, maxRowsPerSecond));
        indexBuilder = new IndexBuilder(host, epoch, context);
        verifier = new TableVerifier(context);
        completer = new ImportCompleter(context, verifier);
    }

    void start() {
        scope.startThread("control", this::advanceStates);
    }

    private void advanceStates() {
        SourceConnection connection = openConnection();
        checkSource(connection);
        recordHistory();
        isConnected = true;
        scope.startLoop("commit", COMMIT_INTERVAL, () -> writer.runAtomically(writer::submitEntry));
        new SnapshotCopier(context).copyTables();
        SourceConnection lagConnection = openConnection();
        UnloggedGtidMonitor unloggedGtids = new UnloggedGtidMonitor(lagConnection, writer.getPosition());
        ChangeApplier applier = new ChangeApplier(context, store, lag);
        scope.startLoop("apply", ChangeApplier.INTERVAL, applier::applyTransactions);

        scope.startLoop("lag", LagMonitor.INTERVAL, () -> {
            lag.measureLag(lagConnection, writer.getPosition());
            unloggedGtids.checkSource(applier.isIdle());
        });

        if (enterState(State.COPYING)) {
            // A cascade passes through a table that was copied from a snapshot only after the transactions of that
            // snapshot.
            writer.getProgress().snapshots().values().forEach(gtids -> context.waitForPosition(new GtidSet(gtids)));
            new TableScanner(context, connection, () -> {}, this::copyChunk).scanTables();
            context.waitForPosition(context.readVisibleGtids(connection));
            writer.updateProgress(progress -> progress.withState(State.INDEXING));
        }
        if (enterState(State.INDEXING)) {
            indexBuilder.addIndexes();
            writer.updateProgress(ImportProgress::startVerification);
        }
        scope.startLoop("check", ChangeChecker.INTERVAL, new ChangeChecker(context)::checkTransactions);
        if (enterState(State.VERIFYING)) {
            verifier.compareRemainingRows(connection, () -> {});
            verifier.waitForChecks(connection.readExecutedGtids());
            writer.updateProgress(progress -> progress.withState(State.FOLLOWING));
        }
        connection.close();
    }

    private SourceConnection openConnection() {
        SourceConnection connection = context.connector().openConnection(RESPONSE_TIMEOUT);
        scope.addCleanup(connection::close);
        return connection;
    }

    /** The address can lead to another server than in the previous run. */
    private void checkSource(SourceConnection connection) {
        SourceInspector inspector =
                new SourceInspector(connection, context.schema().database());
        inspector.checkServer();
        ImportProgress progress = writer.getProgress();
        connection.requireTransactions(writer.getPosition().formatStartedGtids());
        progress.snapshots().values().forEach(connection::requireTransactions);
        connection.requireBinlogAfter(
                progress.checksChanges()
                        ? progress.verification().gtids()
                        : progress.position().gtids());
        inspector.readUnchangedTables(context.tables());
    }

    /** A completion reads the applied state, so a restarted verification must be applied before this run is active. */
    private void recordHistory() {
        writer.updateProgress(
                progress -> progress.withHistory(context.connector().getHistoryId()));
        writer.waitUntilApplied();
    }

    /** Starts timing the current state, and returns whether that is {@code state}. */
    private boolean enterState(State state) {
        ImportProgress progress = writer.getProgress();
        stateStart = new StateStart(progress.state(), System.nanoTime(), computeFraction(progress));
        return progress.state() == state;
    }

    private long copyChunk(SourceConnection connection, Chunk chunk) {
        return writer.getProgress().snapshots().containsKey(chunk.getTable().getName())
                ? 0
                : ChunkCopier.copyChunk(context, connection, chunk);
    }

    /** See {@link ImportCompleter#requestCompletion}. */
    void requestCompletion(ImportApi.CompleteRequest request) {
        completer.requestCompletion(request);
    }

    /** Ends the run, and returns once each of its entries has an outcome. */
    void stop() {
        scope.endRun(new CancellationException("the run was stopped"));
        writer.getLastOutcome().handle((_, _) -> true).join();
    }

    long getEpoch() {
        return epoch;
    }

    @Nullable
    Throwable getFailure() {
        return scope.getFailure();
    }

    /** Returns whether the source has passed its checks, and the run has not ended. */
    boolean isActive() {
        return isConnected && getFailure() == null;
    }

    Optional<Double> findLagSeconds() {
        return lag.findLagSeconds();
    }

    Optional<String> findWaitReason() {
        return indexBuilder.findWaitReason().or(scope::findWaitReason);
    }

    /** Returns the finished fraction of the state of {@code progress}. */
    double computeFraction(ImportProgress progress) {
        return progress.state() == State.INDEXING
                ? indexBuilder.computeFraction()
                : progress.computeScanFraction(context.schema());
    }

    /** Returns the time left in the state of {@code progress}, at the rate that this run has had in it. */
    Optional<Double> estimateRemainingSeconds(ImportProgress progress) {
        double fraction = computeFraction(progress);
        return Optional.ofNullable(stateStart)
                .filter(start -> start.state == progress.state() && fraction > start.fraction)
                .filter(start -> fraction - start.fraction >= MIN_SAMPLE_FRACTION
                        || System.nanoTime() - start.timeNanos >= MIN_SAMPLE_TIME.toNanos())
                .map(start ->
                        (System.nanoTime() - start.timeNanos) / 1e9 * (1 - fraction) / (fraction - start.fraction));
    }
}

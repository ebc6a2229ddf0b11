package io.quorate.workload.load;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.table.TableLoader;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableVerifier;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The loaded benchmark table in one group, with its monitor. Starts traffic, and verifies the table afterwards. */
public final class TableWorkload implements AutoCloseable {
    private static final int MAX_LOADER_CONNECTION_COUNT = 16;
    private static final Duration ROUND_TRIP_MEASUREMENT_TIME = Duration.ofMillis(300);

    private final TableModel model;
    private final GroupMonitor monitor;
    private final GroupEndpoints endpoints;
    private final ProbeSettings probes;
    private final RowChooser chooser;
    private final SplittableRandom random;
    private final LoadFindings findings = new LoadFindings();
    private List<RemoteReader> remoteReaders = List.of();
    private @Nullable ChangeFeed changeFeed;

    TableWorkload(
            GroupEndpoints group, TableModel model, LoadSettings settings, ProbeSettings probes, int clientIndex) {
        this.model = model;
        this.probes = probes;
        this.endpoints = settings.textProtocol() ? group.withTextProtocol() : group;
        this.monitor = new GroupMonitor(endpoints, model, probes, settings.getProbeInterval());
        this.chooser = new RowChooser(model.getLedger().getLoadedRowCount(), model.getSeed());
        this.random = new SplittableRandom(model.getSeed() + clientIndex);
    }

    /** Creates and fills the table. */
    public static TableWorkload loadTable(GroupEndpoints endpoints, TableModel model, LoadSettings settings) {
        int connectionCount = Math.min(2 * Runtime.getRuntime().availableProcessors(), MAX_LOADER_CONNECTION_COUNT);
        TableLoader.loadTable(endpoints.nodes(), model, connectionCount);
        return openTable(endpoints, model, settings);
    }

    /** Uses a table that already has the rows and the source layout of {@code model}. */
    public static TableWorkload openTable(GroupEndpoints endpoints, TableModel model, LoadSettings settings) {
        TableWorkload workload =
                new TableWorkload(endpoints, model, settings, ProbeSettings.prepareProbes(endpoints, model), 0);
        workload.monitor.startHeartbeats(settings.getProbeInterval());
        return workload;
    }

    public TableModel getModel() {
        return model;
    }

    public GroupMonitor getMonitor() {
        return monitor;
    }

    public LoadFindings.Summary summarizeFindings() {
        return findings.summarize();
    }

    /** Call before any traffic. The feed follows the router's write address or the primary, and is verified with the table. */
    public ChangeFeed attachChangeFeed() {
        GroupEndpoints.Router router = endpoints.router();
        changeFeed = new ChangeFeed(
                model,
                monitor.waitForPrimaryEndpoint(),
                router == null ? monitor::waitForPrimaryEndpoint : router::writeEndpoint);
        return changeFeed;
    }

    /** Starts the load once every node has the loaded rows. */
    public Traffic startTraffic(LoadSettings settings) {
        return startClients(settings, endpoints.router(), remoteReaders);
    }

    /** Like {@link #startTraffic}, but the load goes to the nodes even if the group has a router. */
    public Traffic startDirectTraffic(LoadSettings settings) {
        return startClients(settings, null, List.of());
    }

    private Traffic startClients(
            LoadSettings offered, GroupEndpoints.@Nullable Router router, List<RemoteReader> remotes) {
        monitor.waitForCatchUp();
        // The first probes include the login and compilation.
        Timing.sleep(ROUND_TRIP_MEASUREMENT_TIME);
        LoadSettings settings = offered.sizeConnections(monitor.getRoundTripTime());
        // The writes alone are more than a third of the requests.
        int localClientCount = remotes.size() > 1 ? 0 : 1;
        int clientCount = remotes.size() + localClientCount;
        Tasks tasks = new Tasks();
        RequestSchedule writes =
                new RequestSchedule((double) settings.writesPerSecond() / settings.writesPerTransaction());
        RequestSchedule reads = new RequestSchedule(settings.readsPerSecond(), Timing.getNanos(), clientCount);
        if (settings.standbyConnectionCount() > 0) {
            monitor.keepStandbyConnections(settings.standbyConnectionCount(), tasks);
        }
        TableWriter writer = new TableWriter(model, monitor, router, chooser, findings);
        for (int index = 0; index < settings.countWriters(); index++) {
            RandomGenerator writerRandom = random.split();
            tasks.start("writer-" + index, () -> writer.sendWrites(writes, settings, writerRandom, tasks));
        }
        startReaders(
                localClientCount * Math.ceilDiv(settings.countReaders(), clientCount),
                router,
                reads,
                tasks,
                new ReadListeners(request -> reads.recordCompletion(request, Timing.getNanos()), this::checkAnomaly));
        List<RemoteReader.Run> runs = IntStream.range(0, remotes.size())
                .mapToObj(index -> remotes.get(index)
                        .startRun(this, settings, reads, index + localClientCount, clientCount, tasks))
                .toList();
        chooser.setReplacementListener((slot, row) -> runs.forEach(run -> run.queueReplacement(
                new ReaderApi.Replacement(slot, row, model.getLedger().getId(row)))));
        return new Traffic(writes, reads, tasks);
    }

    /** The receivers of the number of each completed read, and of each outcome that needs the ledger. */
    record ReadListeners(IntConsumer completions, Consumer<ReadAnomaly> anomalies) {}

    void startReaders(
            int count,
            GroupEndpoints.@Nullable Router router,
            RequestSchedule reads,
            Tasks tasks,
            ReadListeners listeners) {
        for (int index = 0; index < count; index++) {
            RandomGenerator readerRandom = random.split();
            TableReader reader = new TableReader(model, monitor, router, findings, listeners.anomalies(), index);
            tasks.start(
                    "reader-" + index,
                    () -> reader.sendReads(reads, chooser, readerRandom, tasks, listeners.completions()));
        }
    }

    void checkAnomaly(ReadAnomaly anomaly) {
        anomaly.check(model.getLedger(), monitor.getNodes(), findings);
    }

    void applyReplacement(ReaderApi.Replacement replacement) {
        model.getLedger().recordGeneratedId(replacement.row(), replacement.id());
        chooser.replaceRow(replacement.slot(), replacement.row());
    }

    LoadFindings getFindings() {
        return findings;
    }

    ProbeSettings getProbes() {
        return probes;
    }

    boolean hasRouter() {
        return endpoints.router() != null;
    }

    /** Makes {@code readers} send the reads of later traffic, or half of them if there is only one. */
    public void setRemoteReaders(List<RemoteReader> readers) {
        remoteReaders = readers;
    }

    /** Returns whether any node shows the new layout, once each has applied all that is committed. */
    public boolean isMigrated() {
        return monitor.waitForCatchUp().stream().anyMatch(node -> node.getMigratedNanos() != Timing.NEVER);
    }

    /** Verifies every node that has no fault in force. All traffic must be closed. */
    public TableVerifier.Result verifyTable(boolean migrated) {
        List<NodeObservation> nodes = monitor.waitForCatchUp();
        for (NodeObservation node : nodes) {
            if (migrated && monitor.isChangeObservable() && node.getMigratedNanos() == Timing.NEVER) {
                findings.wrongLayouts.add(
                        "%s has applied every write and does not serve the new layout".formatted(node.getEndpoint()));
            }
        }
        Function<Consumer<@Nullable Object[]>, TableVerifier.Result> verifier =
                rowListener -> TableVerifier.verifyTable(
                        nodes.stream().map(NodeObservation::getEndpoint).toList(),
                        model,
                        migrated ? model.getTargetLayout() : model.getSourceLayout(),
                        rowListener);
        return changeFeed == null ? verifier.apply(_ -> {}) : changeFeed.compareTable(verifier);
    }

    @Override
    public void close() {
        try (monitor) {
            if (changeFeed != null) {
                changeFeed.close();
            }
        }
    }
}

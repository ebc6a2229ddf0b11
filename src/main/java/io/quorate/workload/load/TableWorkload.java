package io.quorate.workload.load;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.table.TableLoader;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableVerifier;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The loaded benchmark table in one group, with its monitor. Starts traffic, and verifies the table afterwards. */
public final class TableWorkload implements AutoCloseable {
    private static final int MAX_LOADER_CONNECTION_COUNT = 16;

    private final TableModel model;
    private final GroupMonitor monitor;
    private final GroupEndpoints endpoints;
    private final RowChooser chooser;
    private final SplittableRandom random;
    private final LoadFindings findings = new LoadFindings();

    private TableWorkload(TableModel model, GroupMonitor monitor, GroupEndpoints endpoints) {
        this.model = model;
        this.monitor = monitor;
        this.endpoints = endpoints;
        this.chooser = new RowChooser(model.getLedger().getLoadedRowCount(), model.getSeed());
        this.random = new SplittableRandom(model.getSeed());
    }

    /** Creates and fills the table. */
    public static TableWorkload loadTable(GroupEndpoints endpoints, TableModel model, LoadSettings settings) {
        int connectionCount = Math.min(2 * Runtime.getRuntime().availableProcessors(), MAX_LOADER_CONNECTION_COUNT);
        TableLoader.loadTable(endpoints.nodes(), model, connectionCount);
        return openTable(endpoints, model, settings);
    }

    /** Uses a table that already has the rows and the source layout of {@code model}. */
    public static TableWorkload openTable(GroupEndpoints endpoints, TableModel model, LoadSettings settings) {
        GroupEndpoints loadEndpoints = settings.textProtocol() ? endpoints.withTextProtocol() : endpoints;
        return new TableWorkload(
                model, new GroupMonitor(loadEndpoints, model, settings.getProbeInterval()), loadEndpoints);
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

    /** Starts the load once every node has the loaded rows. */
    public Traffic startTraffic(LoadSettings settings) {
        return startClients(settings, endpoints.router());
    }

    /** Like {@link #startTraffic}, but the load goes to the nodes even if the group has a router. */
    public Traffic startDirectTraffic(LoadSettings settings) {
        return startClients(settings, null);
    }

    private Traffic startClients(LoadSettings settings, GroupEndpoints.@Nullable Router router) {
        monitor.waitForCatchUp();
        Tasks tasks = new Tasks();
        RequestSchedule writes =
                new RequestSchedule((double) settings.writesPerSecond() / settings.writesPerTransaction());
        RequestSchedule reads = new RequestSchedule(settings.readsPerSecond());
        TableWriter writer = new TableWriter(model, monitor, router, chooser, findings);
        for (int index = 0; index < settings.countWriters(); index++) {
            RandomGenerator writerRandom = random.split();
            tasks.start("writer-" + index, () -> writer.sendWrites(writes, settings, writerRandom, tasks));
        }
        for (int index = 0; index < settings.countReaders(); index++) {
            RandomGenerator readerRandom = random.split();
            TableReader reader = new TableReader(model, monitor, router, findings, index);
            tasks.start("reader-" + index, () -> reader.sendReads(reads, chooser, readerRandom, tasks));
        }
        return new Traffic(writes, reads, tasks);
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
        return TableVerifier.verifyTable(
                nodes.stream().map(NodeObservation::getEndpoint).toList(),
                model,
                migrated ? model.getTargetLayout() : model.getSourceLayout());
    }

    @Override
    public void close() {
        monitor.close();
    }
}

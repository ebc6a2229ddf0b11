package io.quorate.node.disk;

import static java.util.Objects.requireNonNull;

import io.quorate.base.PeriodicTask;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.migration.DiskSpace;
import io.quorate.node.binlog.BinlogService;
import io.quorate.node.replica.ReplicationDriver;
import io.quorate.node.snapshot.SnapshotInstaller;
import io.quorate.node.snapshot.SnapshotServer;
import io.quorate.platform.FileDeleter;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.Role;
import io.quorate.replication.budget.DiskDecision;
import io.quorate.replication.budget.DiskPolicy;
import io.quorate.replication.budget.DiskUsage;
import io.quorate.replication.budget.FileSystemSpace;
import io.quorate.replication.budget.FileSystemSpace.Threshold;
import io.quorate.replication.budget.LogHold;
import io.quorate.replication.budget.StorageReport;
import io.quorate.store.CompactionLimiter;
import io.quorate.store.IndexLevelSizer;
import io.quorate.store.Store;
import io.quorate.store.TombstoneCompactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link DiskPolicy}, which owns log retention, the space of snapshots and builds, and write admission. */
public final class DiskManager implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskManager.class);
    private static final Duration DECISION_INTERVAL = Duration.ofMillis(500);
    private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(2);

    /** The preallocated space for flushes may take this part of a reserve. */
    private static final int FLUSH_SPACE_DIVISOR = 8;

    /** Deletions may take this part of a reserve between two measurements: half of what compactions leave free. */
    private static final int DELETION_BURST_DIVISOR = 8;

    /** The users of disk space besides the log and client writes.  */
    public record Consumers(
            DiskSpace diskSpace, SnapshotServer snapshots, SnapshotInstaller installer, BinlogService binaryLog) {}

    private record Measurement(DiskUsage usage, DiskDecision decision, long incomingBytes) {}

    private final DiskMeter meter;
    private final Store store;
    private final ReplicationDriver driver;
    private final Consumers consumers;
    private final DiskPolicy policy;
    private final TombstoneCompactor compactor;
    private final CompactionLimiter limiter;
    private final IndexLevelSizer levelSizer;
    private final TableDiskProbe probe;
    private final Map<NodeId, StorageReport> receivedReports = new ConcurrentHashMap<>();
    private final List<PeriodicTask> tasks = new ArrayList<>();
    private volatile @Nullable Measurement latest;

    public DiskManager(
            DiskMeter meter, TableDiskProbe probe, Store store, ReplicationDriver driver, Consumers consumers) {
        this.meter = meter;
        this.probe = probe;
        this.store = store;
        this.driver = driver;
        this.consumers = consumers;
        policy = new DiskPolicy(driver.getReplica().getNodeId());
        compactor = new TombstoneCompactor(store);
        limiter = new CompactionLimiter(store, meter::measureCompactionSpace);
        levelSizer = new IndexLevelSizer(store);
        consumers
                .diskSpace()
                .setAvailableBytes(
                        meter.measureUsage(driver.getRetainedLog()).getTableBytesAbove(Threshold.BUILD_PROGRESS));
        driver.getStorageMessenger()
                .setMessageHandler((sender, message) -> receivedReports.put(sender, StorageReport.decode(message)));
    }

    /** Each task has a thread, because a flush can block for as long as the disk is full. */
    public void start() {
        tasks.add(PeriodicTask.start("divide the disk", DECISION_INTERVAL, this::runPolicy));
        tasks.add(PeriodicTask.start("maintain the storage", DECISION_INTERVAL, driver::maintainStorage));
        tasks.add(PeriodicTask.start("compact deleted rows", COMPACTION_INTERVAL, this::compactDeletedRows));
        tasks.add(PeriodicTask.start("resize the levels", COMPACTION_INTERVAL, this::resizeLevels));
        tasks.add(PeriodicTask.start("limit the compactions", DECISION_INTERVAL, this::limitCompactions));
        tasks.add(PeriodicTask.start("reserve space for flushes", DECISION_INTERVAL, this::reserveFlushSpace));
        tasks.add(PeriodicTask.start("probe the disk of the tables", probe.getInterval(), probe::readBlock));
    }

    private void runPolicy() {
        ReplicationStatus status = driver.getReplica().fetchStatus().join();
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        // The reports are older than the new total of applied bytes, so they are recorded first.
        for (NodeId sender : List.copyOf(receivedReports.keySet())) {
            policy.onReport(sender, requireNonNull(receivedReports.remove(sender)), nowMillis);
        }
        long appliedBytes = driver.getWriteAdmission().getAppliedBytes();
        policy.setAdmittedBytes(appliedBytes);

        DiskUsage usage = meter.measureUsage(driver.getRetainedLog());
        // Blocks that wait for their release would count as used, and the log would be trimmed for them again.
        FileDeleter.PROCESS.setSpaceLow(usage.tableSpace().isBelow(Threshold.RETENTION)
                || usage.getLogSpace().isBelow(Threshold.RETENTION));
        if (usage.tableSpace().isBelow(Threshold.RETENTION)) {
            usage = usage.withCompactionBytes(store.measureCompactionBytes());
        }
        long readerLogBytes = usage.getReaderLogBytes();
        policy.setHolds(Stream.concat(
                        store.getRetentionHolds().values().stream()
                                .map(hold -> new LogHold(hold.index(), Math.min(hold.maxLogBytes(), readerLogBytes))),
                        consumers.binaryLog().createHold(usage).stream())
                .toList());
        DiskDecision decision = policy.makeDecision(status, usage, nowMillis);

        driver.getWriteAdmission()
                .setDeletionBurstBytes(
                        limiter.isStarving() ? 0 : usage.getLogSpace().reserveBytes() / DELETION_BURST_DIVISOR);
        driver.getWriteAdmission().setLimits(decision, appliedBytes);
        if (usage.getLogSpace().isBelow(Threshold.BUILD_PROGRESS)) {
            driver.deleteSpareSegments();
        }
        driver.followDiskDecision(decision);
        driver.setFullPeers(policy.listFullPeers(status.membership(), nowMillis));
        consumers.installer().setAvailableBytes(decision.snapshotBytes());
        consumers.diskSpace().setAvailableBytes(decision.buildBytes());
        store.setSpareBytes(usage.getTableBytesAbove(Threshold.RETENTION));
        consumers.diskSpace().setLogBaseIndex(status.baseIndex());
        for (Member peer : status.membership()
                .withoutMember(driver.getReplica().getNodeId())
                .members()) {
            driver.getStorageMessenger()
                    .sendMessage(peer.id(), decision.report().encode());
        }
        publishMeasurement(
                new Measurement(usage, decision, consumers.installer().getRemainingBytes()));
        if (decision.participation() != DiskDecision.Participation.NORMAL
                && status.roleState().role() == Role.PRIMARY) {
            var _ = driver.getReplica().requestSwitchover(status.roleState().epoch(), null);
        }
        if (decision.reclaimsSpace()) {
            consumers.snapshots().releasePinnedFiles(usage.tableSpace().reserveBytes() / 8);
        }
        if (decision.deletesBuild()) {
            consumers.diskSpace().requestDeletion();
        }
    }

    private void limitCompactions() {
        meter.setLevel0CompactionBytes(store.measureCompactionBacklog().level0CompactionBytes());
        limiter.updateLimit();
    }

    private void publishMeasurement(Measurement measurement) {
        Measurement previous = latest;
        latest = measurement;
        Optional<String> effect = describeEffect(measurement);
        if (!effect.equals(previous == null ? Optional.empty() : describeEffect(previous))) {
            LOG.warn("{}", describeShortage(measurement).orElse("the disk has enough free space again"));
        }
    }

    /** A log that waits gets the space, because no DROP can be applied before it is in the log. */
    private void reserveFlushSpace() {
        Measurement measurement = latest;
        if (measurement != null) {
            long maxBytes = measurement.usage().tableSpace().reserveBytes() / FLUSH_SPACE_DIVISOR;
            store.reserveFlushSpace(driver.isLogWaitingForSpace() ? 0 : maxBytes);
        }
    }

    private void resizeLevels() {
        Measurement measurement = latest;
        if (measurement != null
                && !measurement.usage().tableSpace().isBelow(Threshold.BUILD_PROGRESS)
                && !store.isDamaged()) {
            levelSizer.resizeLevels();
        }
    }

    private void compactDeletedRows() {
        Measurement measurement = latest;
        if (measurement == null || !measurement.decision().reclaimsSpace()) {
            compactor.stopCompactions();
            return;
        }
        if (measurement.usage().tableSpace().isBelow(Threshold.BUILD_PROGRESS)) {
            store.deleteObsoleteFiles();
        }
        boolean isFull = measurement.decision().isFull();
        // After a failed flush, only another one releases the space that RocksDB needs to accept writes again.
        boolean needsFlush = isFull || measurement.usage().tableSpace().isBelow(Threshold.DELETIONS);
        if (needsFlush && store.getFlushedIndex() < store.getAppliedIndex()) {
            store.flush();
        }
        long reserveBytes = measurement.usage().tableSpace().reserveBytes();
        compactor.compactKeyspaces(isFull ? 0 : reserveBytes / 16, reserveBytes / 4);
    }

    public List<NodeStatus.Alert> listAlerts() {
        return Stream.concat(
                        Optional.ofNullable(latest).flatMap(DiskManager::describeShortage).stream(),
                        Stream.of("the disk of the tables does not answer reads")
                                .filter(_ -> probe.isStalled()))
                .map(description -> new NodeStatus.Alert(description, null))
                .toList();
    }

    private static Optional<String> describeShortage(Measurement measurement) {
        FileSystemSpace space = measurement.usage().findFullest(Threshold.GROWTH);
        return describeEffect(measurement)
                .map(effect -> "disk almost full: free=%d MiB, reserve=%d MiB; %s"
                        .formatted(space.freeBytes() >> 20, space.reserveBytes() >> 20, effect));
    }

    private static Optional<String> describeEffect(Measurement measurement) {
        DiskDecision decision = measurement.decision();
        if (decision.participation() == DiskDecision.Participation.SUSPENDED) {
            return Optional.of("the node receives no writes and serves no reads; enlarge its disk");
        }
        if (measurement.incomingBytes() > Math.max(0, decision.snapshotBytes())) {
            return Optional.of(
                    "a snapshot of %d MiB does not fit beside the tables; enlarge the disk, or restart the node with an empty one"
                            .formatted(measurement.incomingBytes() >> 20));
        }
        if (!measurement.usage().findFullest(Threshold.BUILD_PROGRESS).isBelow(Threshold.BUILD_PROGRESS)) {
            return Optional.empty();
        }
        if (decision.participation() == DiskDecision.Participation.REPLICA_ONLY) {
            return Optional.of("the node avoids the primary role; enlarge its disk");
        }
        return Optional.of(
                decision.isFull()
                        ? "INSERT and UPDATE are refused at the reserve, with error 1021; free space with DELETE, TRUNCATE or DROP, or enlarge the disk"
                        : "builds are paused, and no log is kept for absent members");
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
    }
}

package io.quorate.node.snapshot;

import io.quorate.cluster.OperationException;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.peer.RequestChannel;
import io.quorate.platform.Directories;
import io.quorate.replication.NodeId;
import io.quorate.store.PreparedSnapshot;
import io.quorate.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads and installs a snapshot in the background, trying one peer after another until it succeeds. Thread-safe. */
public final class SnapshotInstaller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private record Requirement(long minimumIndex, List<NodeId> sources) {}

    private final Store store;
    private final LongSupplier groupId;
    private final Path directory;
    private final PeerNetwork network;
    private final Function<PreparedSnapshot, CompletableFuture<Boolean>> installer;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("snapshot-installer").daemon().factory());
    private final Map<NodeId, String> lastErrors = new HashMap<>();
    private volatile Requirement requirement = new Requirement(0, List.of());

    /** Downloads into {@code directory}, which must be on the store's file system. */
    public SnapshotInstaller(
            Store store,
            LongSupplier groupId,
            Path directory,
            PeerNetwork network,
            Function<PreparedSnapshot, CompletableFuture<Boolean>> installer) {
        this.store = store;
        this.groupId = groupId;
        this.directory = directory;
        this.network = network;
        this.installer = installer;
    }

    /** Works until the store's applied index is at least {@code minimumIndex}, by whatever means it gets there. */
    public synchronized void requestSnapshot(long minimumIndex, List<NodeId> sources) {
        boolean raised = minimumIndex > requirement.minimumIndex();
        requirement = new Requirement(Math.max(minimumIndex, requirement.minimumIndex()), sources);
        if (raised && !executor.isShutdown()) {
            executor.execute(this::installRequiredSnapshot);
        }
    }

    private boolean isFinished() {
        return executor.isShutdown() || store.getAppliedIndex() >= requirement.minimumIndex();
    }

    private void installRequiredSnapshot() {
        while (!isFinished()) {
            // The source of an interrupted transfer comes first.
            List<NodeId> sources = requirement.sources().stream()
                    .sorted(Comparator.comparing(source -> !Files.exists(directory.resolve(source.name()))))
                    .toList();
            if (sources.stream().noneMatch(source -> isFinished() || tryInstallFrom(source))) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
        if (!executor.isShutdown()) {
            Directories.deleteRecursively(directory);
        }
    }

    private boolean tryInstallFrom(NodeId source) {
        try (RequestChannel channel = network.openRequestChannel(source, SnapshotMessage.SERVICE)) {
            Path copy = new SnapshotDownload(channel::sendRequest, directory, source, this::isFinished)
                    .downloadSnapshot(groupId.getAsLong(), requirement.minimumIndex());
            // Preparation changes the files, so the copy must no longer look resumable.
            Path preparedCopy = directory.resolve(".prepared");
            PreparedSnapshot snapshot = store.prepareSnapshot(Files.move(copy, preparedCopy));
            if (installer.apply(snapshot).join()) {
                LOG.info("installed a snapshot: source={}, applied index={}", source, snapshot.getAppliedIndex());
            }
            lastErrors.clear();
            return true;
        } catch (IOException | RuntimeException e) {
            String error = OperationException.describeCause(e);
            if (!isFinished() && !error.equals(lastErrors.put(source, error))) {
                LOG.warn("cannot install a snapshot from source={}: {}", source, error);
            }
            return false;
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}

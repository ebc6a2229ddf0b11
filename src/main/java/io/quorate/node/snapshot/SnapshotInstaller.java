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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads and installs a snapshot in the background, trying one peer after another until it succeeds. Thread-safe.
 */
public final class SnapshotInstaller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final int REPAIR_ROUND_COUNT = 3;

    private record Requirement(long minimumIndex, Supplier<List<NodeId>> sources) {}

    private final Store store;
    private final LongSupplier groupId;
    private final Path directory;
    private final PeerNetwork network;
    private final Function<PreparedSnapshot, CompletableFuture<Boolean>> installer;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("snapshot-installer").daemon().factory());
    private final Map<NodeId, String> lastErrors = new HashMap<>();
    private volatile Requirement requirement = new Requirement(0, List::of);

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

    /**
     * Works until the store's applied index is at least {@code minimumIndex}, by whatever means it gets there.
     *
     * @param sources called for each round of attempts, because an empty node learns its peers only after this call
     */
    public synchronized void requestSnapshot(long minimumIndex, Supplier<List<NodeId>> sources) {
        boolean raised = minimumIndex > requirement.minimumIndex();
        requirement = new Requirement(Math.max(minimumIndex, requirement.minimumIndex()), sources);
        if (raised && !executor.isShutdown()) {
            executor.execute(this::installRequiredSnapshot);
        }
    }

    /** Tries a few times to replace damaged tables, while apply is paused. Completes with whether they are intact. */
    public CompletableFuture<Boolean> repairTables(List<NodeId> sources, BooleanSupplier isCancelled) {
        BooleanSupplier isEnded = () -> executor.isShutdown() || !store.isDamaged() || isCancelled.getAsBoolean();
        return CompletableFuture.supplyAsync(
                () -> {
                    for (int round = 0; round < REPAIR_ROUND_COUNT && !isEnded.getAsBoolean(); round++) {
                        // Lets apply finish its queued entries, and the peers reach that index.
                        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                        tryInstallFromAny(sources, store::getAppliedIndex, isEnded);
                    }
                    Directories.deleteRecursively(directory);
                    return !store.isDamaged();
                },
                executor);
    }

    private boolean isFinished() {
        return executor.isShutdown() || store.getAppliedIndex() >= requirement.minimumIndex();
    }

    private void installRequiredSnapshot() {
        while (!isFinished()) {
            if (!tryInstallFromAny(requirement.sources().get(), () -> requirement.minimumIndex(), this::isFinished)) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
        if (!executor.isShutdown()) {
            Directories.deleteRecursively(directory);
        }
    }

    private boolean tryInstallFromAny(List<NodeId> sources, LongSupplier minimumIndex, BooleanSupplier isEnded) {
        // The source of an interrupted transfer comes first.
        return sources.stream()
                .sorted(Comparator.comparing(source -> !Files.exists(directory.resolve(source.name()))))
                .anyMatch(
                        source -> isEnded.getAsBoolean() || tryInstallFrom(source, minimumIndex.getAsLong(), isEnded));
    }

    private boolean tryInstallFrom(NodeId source, long minimumIndex, BooleanSupplier isEnded) {
        try (RequestChannel channel = network.openRequestChannel(source, SnapshotMessage.SERVICE)) {
            Path copy = new SnapshotDownload(channel::sendRequest, directory, source, isEnded)
                    .downloadSnapshot(groupId.getAsLong(), minimumIndex);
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
            if (!isEnded.getAsBoolean() && !error.equals(lastErrors.put(source, error))) {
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

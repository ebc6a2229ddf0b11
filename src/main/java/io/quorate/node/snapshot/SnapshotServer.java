package io.quorate.node.snapshot;

import io.quorate.cluster.OperationException;
import io.quorate.node.peer.PeerNetwork;
import io.quorate.node.snapshot.SnapshotMessage.Chunk;
import io.quorate.node.snapshot.SnapshotMessage.Manifest;
import io.quorate.node.snapshot.SnapshotMessage.Open;
import io.quorate.node.snapshot.SnapshotMessage.Read;
import io.quorate.node.snapshot.SnapshotMessage.Release;
import io.quorate.node.snapshot.SnapshotMessage.SnapshotFile;
import io.quorate.node.snapshot.SnapshotMessage.Unavailable;
import io.quorate.platform.Directories;
import io.quorate.replication.NodeId;
import io.quorate.store.Store;
import io.quorate.store.StoreException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves checkpoints of the store to peers, one for each peer. Its state is confined to its own thread. */
public final class SnapshotServer implements AutoCloseable {
    /** How long a checkpoint waits for a restarted peer to resume. Its hard links keep compacted files on disk. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private record OpenSnapshot(Manifest manifest, Path directory, Future<?> expiry) {}

    private final Store store;
    private final LongSupplier groupId;
    private final Path directory;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("snapshot-server").daemon().factory());
    private final Map<NodeId, OpenSnapshot> snapshots = new HashMap<>();

    /** Keeps checkpoints under {@code directory}, which must be on the store's file system. */
    public SnapshotServer(Store store, LongSupplier groupId, Path directory, PeerNetwork network) {
        this.store = store;
        this.groupId = groupId;
        this.directory = directory;
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        Directories.deleteRecursively(directory);
        network.serveRequests(SnapshotMessage.SERVICE, executor, this::answerEncodedRequest);
    }

    /** Answers a request that arrived outside the peer network. Thread-safe. */
    public CompletableFuture<byte[]> submitRequest(NodeId client, byte[] request) {
        return CompletableFuture.supplyAsync(() -> answerEncodedRequest(client, request), executor);
    }

    private byte[] answerEncodedRequest(NodeId peer, byte[] request) {
        return answerRequest(peer, SnapshotMessage.decode(request)).encode();
    }

    private SnapshotMessage answerRequest(NodeId peer, SnapshotMessage request) {
        try {
            return switch (request) {
                case Open open -> openSnapshot(peer, open);
                case Read read -> readChunk(peer, read);
                case Release() -> {
                    releaseSnapshot(peer);
                    yield new Unavailable("released");
                }
                default -> new Unavailable("the message is not a request");
            };
        } catch (IOException | StoreException e) {
            releaseSnapshot(peer);
            return new Unavailable(OperationException.describeCause(e));
        }
    }

    private SnapshotMessage openSnapshot(NodeId peer, Open request) throws IOException {
        if (request.groupId() != groupId.getAsLong()) {
            return new Unavailable("the node holds the data of another group identity");
        }
        OpenSnapshot existing = findSnapshot(peer, request.resumedId());
        if (existing != null && existing.manifest().appliedIndex() >= request.minimumIndex()) {
            return existing.manifest();
        }
        releaseSnapshot(peer);
        if (store.getAppliedIndex() < request.minimumIndex()) {
            return new Unavailable(
                    "applied index=%d, required index=%d".formatted(store.getAppliedIndex(), request.minimumIndex()));
        }
        long snapshotId = ThreadLocalRandom.current().nextLong();
        Path checkpointDirectory =
                Files.createDirectories(directory).resolve(HexFormat.of().toHexDigits(snapshotId));
        try {
            Manifest manifest = createCheckpoint(snapshotId, checkpointDirectory);
            retainSnapshot(peer, manifest, checkpointDirectory);
            return manifest;
        } catch (IOException | StoreException e) {
            // The peer retries, and each checkpoint that stayed would keep compacted files on disk.
            Directories.deleteRecursively(checkpointDirectory);
            throw e;
        }
    }

    private Manifest createCheckpoint(long snapshotId, Path checkpointDirectory) throws IOException {
        long appliedIndex = store.createCheckpoint(checkpointDirectory).readAppliedIndex();

        List<SnapshotFile> files = Directories.listChildren(checkpointDirectory).stream()
                .map(Path::toFile)
                .map(file -> new SnapshotFile(file.getName(), file.length()))
                .toList();
        return new Manifest(snapshotId, appliedIndex, files);
    }

    private SnapshotMessage readChunk(NodeId peer, Read request) throws IOException {
        OpenSnapshot snapshot = findSnapshot(peer, request.snapshotId());
        if (snapshot == null) {
            return new Unavailable("the snapshot has expired");
        }
        try (InputStream input = Files.newInputStream(snapshot.directory().resolve(request.fileName()))) {
            input.skipNBytes(request.offset());
            byte[] bytes = new byte[Math.min(SnapshotMessage.CHUNK_BYTES, input.available())];
            new DataInputStream(input).readFully(bytes);
            return new Chunk(bytes);
        }
    }

    /** Returns the peer's snapshot if it has this id, and restarts its idle timeout. */
    private @Nullable OpenSnapshot findSnapshot(NodeId peer, long snapshotId) {
        OpenSnapshot snapshot = snapshots.get(peer);
        if (snapshot == null || snapshot.manifest().snapshotId() != snapshotId) {
            return null;
        }
        snapshot.expiry().cancel(false);
        retainSnapshot(peer, snapshot.manifest(), snapshot.directory());
        return snapshot;
    }

    private void retainSnapshot(NodeId peer, Manifest manifest, Path checkpointDirectory) {
        Future<?> expiry =
                executor.schedule(() -> releaseSnapshot(peer), IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        snapshots.put(peer, new OpenSnapshot(manifest, checkpointDirectory, expiry));
    }

    private void releaseSnapshot(NodeId peer) {
        OpenSnapshot snapshot = snapshots.remove(peer);
        if (snapshot != null) {
            snapshot.expiry().cancel(false);
            Directories.deleteRecursively(snapshot.directory());
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}

package io.quorate.node.snapshot;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.node.eligibility.ConditionFlag;
import io.quorate.node.eligibility.ConditionTracker;
import io.quorate.node.eligibility.NodeCondition;
import io.quorate.node.eligibility.NodeEligibility;
import io.quorate.node.snapshot.SnapshotMessage.Acknowledge;
import io.quorate.node.snapshot.SnapshotMessage.Chunk;
import io.quorate.node.snapshot.SnapshotMessage.Manifest;
import io.quorate.node.snapshot.SnapshotMessage.Open;
import io.quorate.node.snapshot.SnapshotMessage.PinnedFiles;
import io.quorate.node.snapshot.SnapshotMessage.Read;
import io.quorate.node.snapshot.SnapshotMessage.Release;
import io.quorate.node.snapshot.SnapshotMessage.SnapshotFile;
import io.quorate.node.snapshot.SnapshotMessage.Unavailable;
import io.quorate.platform.Directories;
import io.quorate.platform.IoBudget;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import io.quorate.replication.budget.PartialTransfer;
import io.quorate.store.Store;
import io.quorate.store.StoreCheckpoint;
import io.quorate.store.payload.StoreException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves checkpoints of the store to peers, one for each peer. A checkpoint outlives a restart of either side, and its
 * hard links keep compacted files on disk. The server's state is confined to its own thread.
 */
public final class SnapshotServer implements AutoCloseable {
    private static final Pattern DIRECTORY_NAME = Pattern.compile("\\p{XDigit}{16}\\.(\\p{XDigit}{16})\\.(.+)");

    /** Holds the encoded {@link Manifest}, because a checkpoint loses the files that its receiver acknowledges. */
    private static final String MANIFEST_NAME = ".manifest";

    private static final Unavailable EXPIRED = new Unavailable("the snapshot has expired");
    private static final int MAX_LISTED_PINNED_FILES = 16;

    /** Covers a restart of the receiver. After it, an unused checkpoint may pin only a tenth of the tables' size. */
    private static final long IDLE_MILLIS = 5000;

    private static final long MIN_IDLE_PINNED_BYTES = 128 << 20;

    private record OpenSnapshot(long id, Path directory, Future<?> expiry) {}

    private final TransferContext context;
    private final Store store;
    private final Path directory;
    private final Consumer<Path> buildExporter;
    private final ConditionTracker conditions;
    private final BooleanSupplier isListedAsUncompared;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("snapshot-server").daemon().factory());
    private final Map<NodeId, OpenSnapshot> snapshots = new HashMap<>();

    /**
     * Keeps checkpoints under {@code directory}, which must be on the store's file system.
     *
     * @param buildExporter creates a checkpoint that also holds the files of this node's builds
     * @param isListedAsUncompared samples {@link ConditionFlag#LISTED_AS_UNCOMPARED}, and may block
     */
    public SnapshotServer(
            TransferContext context,
            Path directory,
            Consumer<Path> buildExporter,
            ConditionTracker conditions,
            BooleanSupplier isListedAsUncompared)
            throws IOException {
        this.context = context;
        this.directory = directory;
        this.buildExporter = buildExporter;
        this.conditions = conditions;
        this.isListedAsUncompared = isListedAsUncompared;
        store = context.store();
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        for (Path child : Directories.listChildren(Files.createDirectories(directory))) {
            Matcher name = DIRECTORY_NAME.matcher(child.toFile().getName());
            if (name.matches() && !snapshots.containsKey(new NodeId(name.group(2)))) {
                retainSnapshot(new NodeId(name.group(2)), HexFormat.fromHexDigitsToLong(name.group(1)), child);
            } else {
                Directories.deleteRecursively(child);
            }
        }
        context.network()
                .serveRequests(
                        SnapshotMessage.SERVICE,
                        executor,
                        (peer, request) -> answerEncodedRequest(peer, request, true));
    }

    /** Answers a request that arrived outside the peer network. Thread-safe. */
    public CompletableFuture<byte[]> submitRequest(NodeId client, byte[] request) {
        return CompletableFuture.supplyAsync(() -> answerEncodedRequest(client, request, false), executor);
    }

    /** Deletes every checkpoint. Thread-safe, and blocks. */
    public void releaseSnapshots() {
        CompletableFuture.runAsync(() -> Set.copyOf(snapshots.keySet()).forEach(this::releaseSnapshot), executor)
                .join();
        Directories.syncDirectory(directory);
    }

    /** Deletes each checkpoint that alone holds more than {@code maxPinnedBytes} of files. Thread-safe. */
    public void releasePinnedFiles(long maxPinnedBytes) {
        executor.execute(() -> Map.copyOf(snapshots).forEach((peer, snapshot) -> {
            if (measurePinnedBytes(snapshot) > maxPinnedBytes) {
                releaseSnapshot(peer);
            }
        }));
    }

    private static long measurePinnedBytes(OpenSnapshot snapshot) {
        try {

            return listPinnedFiles(snapshot).stream()
                    .mapToLong(SnapshotFile::byteCount)
                    .sum();
        } catch (IOException _) {
            return Long.MAX_VALUE;
        }
    }

    private static List<SnapshotFile> listPinnedFiles(OpenSnapshot snapshot) throws IOException {
        List<SnapshotFile> files = new ArrayList<>();
        for (Path file : Directories.listChildren(snapshot.directory())) {
            if (isPinned(file)) {
                files.add(SnapshotFile.describeFile(file));
            }
        }
        return files;
    }

    private static boolean isPinned(Path file) throws IOException {
        return Files.getAttribute(file, "unix:nlink").equals(1);
    }

    private byte[] answerEncodedRequest(NodeId peer, byte[] request, boolean isMember) {
        return answerRequest(peer, SnapshotMessage.decode(request), isMember).encode();
    }

    private SnapshotMessage answerRequest(NodeId peer, SnapshotMessage request, boolean isMember) {
        try {
            String refusal = findRefusal(request, isMember);
            if (refusal != null) {
                throw new IOException(refusal);
            }
            return switch (request) {
                case Open open -> openSnapshot(peer, open, isMember);
                case Read read -> readChunk(peer, read);
                case Acknowledge acknowledge -> releaseFile(peer, acknowledge);
                case Release() -> {
                    releaseSnapshot(peer);
                    yield new Unavailable("released");
                }
                default -> new Unavailable("the message is not a request");
            };
        } catch (IOException | UncheckedIOException | MalformedDataException | StoreException e) {
            releaseSnapshot(peer);
            return new Unavailable(OperationException.describeCause(e));
        }
    }

    private @Nullable String findRefusal(SnapshotMessage request, boolean isMember) {
        return switch (request) {
            case Open _
            when isMember -> {
                // The listing may take a request to the primary, so it is sampled only if nothing else refuses.
                String refusal = evaluateCopying(false).memberRefusal();
                yield refusal != null
                        ? refusal
                        : evaluateCopying(isListedAsUncompared.getAsBoolean()).memberRefusal();
            }
            case Open _, Read _ -> evaluateCopying(false).transferRefusal();
            default -> null;
        };
    }

    /** Samples the store, which reports no changes to the tracker. */
    private NodeEligibility.Copying evaluateCopying(boolean isListed) {
        NodeCondition condition = conditions
                .getCondition()
                .withFlag(ConditionFlag.TABLES_DAMAGED, store.isDamaged())
                .withFlag(ConditionFlag.WRITES_STAGED, store.hasStagedWrites())
                .withFlag(ConditionFlag.LISTED_AS_UNCOMPARED, isListed);
        return NodeEligibility.evaluate(condition).copying();
    }

    private SnapshotMessage openSnapshot(NodeId peer, Open request, boolean isMember) throws IOException {
        if (request.groupId() != context.groupId().getAsLong()) {
            return new Unavailable("the node holds the data of another group identity");
        }
        OpenSnapshot existing = findSnapshot(peer, request.resumedId());
        if (existing != null
                && existing.directory().equals(resolveDirectory(peer, existing.id()))
                && SnapshotMessage.decode(
                                Files.readAllBytes(existing.directory().resolve(MANIFEST_NAME)))
                        instanceof Manifest manifest
                && manifest.appliedIndex() >= request.minimumIndex()) {
            return manifest;
        }
        releaseSnapshot(peer);
        String refusal = evaluateCopying(false).checkpointRefusal();
        if (refusal != null) {
            return new Unavailable(refusal);
        }
        if (store.getAppliedIndex() < request.minimumIndex()) {
            return new Unavailable(
                    "applied index=%d, required index=%d".formatted(store.getAppliedIndex(), request.minimumIndex()));
        }
        return createSnapshot(peer, isMember);
    }

    private Manifest createSnapshot(NodeId peer, boolean isMember) throws IOException {
        long snapshotId = ThreadLocalRandom.current().nextLong();
        Path incomplete = getIncompleteDirectory();
        try {
            if (isMember) {
                buildExporter.accept(incomplete);
            } else {
                store.createCheckpoint(incomplete);
            }
            Manifest manifest = new Manifest(
                    snapshotId,
                    store.verifyCheckpoint(new StoreCheckpoint(incomplete)),
                    Directories.listChildren(incomplete).stream()
                            .map(SnapshotFile::describeFile)
                            .toList(),
                    isMember);
            Files.write(
                    incomplete.resolve(MANIFEST_NAME),
                    manifest.encode(),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.SYNC);
            Directories.syncDirectory(incomplete);
            retainSnapshot(peer, snapshotId, Files.move(incomplete, resolveDirectory(peer, snapshotId)));
            return manifest;
        } finally {
            Directories.deleteRecursively(incomplete);
        }
    }

    /** A checkpoint has this name while it is created or deleted, so that a restart never serves a part of one. */
    private Path getIncompleteDirectory() {
        return directory.resolve("incomplete");
    }

    private Path resolveDirectory(NodeId peer, long snapshotId) {
        return directory.resolve("%016x.%016x.%s".formatted(context.groupId().getAsLong(), snapshotId, peer.name()));
    }

    private SnapshotMessage releaseFile(NodeId peer, Acknowledge request) throws IOException {
        OpenSnapshot snapshot = findSnapshot(peer, request.snapshotId());
        if (snapshot == null) {
            return EXPIRED;
        }
        Files.deleteIfExists(snapshot.directory().resolve(request.fileName()));
        return new PinnedFiles(listPinnedFiles(snapshot).stream()
                .filter(SnapshotFile::isImmutable)
                .limit(MAX_LISTED_PINNED_FILES)
                .map(SnapshotFile::name)
                .toList());
    }

    private SnapshotMessage readChunk(NodeId peer, Read request) throws IOException {
        OpenSnapshot snapshot = findSnapshot(peer, request.snapshotId());
        if (snapshot == null) {
            return EXPIRED;
        }
        Path file = snapshot.directory().resolve(request.fileName());
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(request.offset());
            byte[] bytes = new byte[Math.min(SnapshotMessage.CHUNK_BYTES, input.available())];
            context.waitForBandwidth(IoBudget.Kind.READ, bytes.length, isPinned(file));
            new DataInputStream(input).readFully(bytes);
            return new Chunk(bytes);
        }
    }

    /** Returns the peer's snapshot if it has this id, and restarts its idle timeout. */
    private @Nullable OpenSnapshot findSnapshot(NodeId peer, long snapshotId) {
        OpenSnapshot snapshot = snapshots.get(peer);
        if (snapshot == null || snapshot.id() != snapshotId) {
            return null;
        }
        snapshot.expiry().cancel(false);
        retainSnapshot(peer, snapshotId, snapshot.directory());
        return snapshot;
    }

    private void retainSnapshot(NodeId peer, long snapshotId, Path checkpointDirectory) {
        Deadline deadline = Deadline.after(Duration.ofMillis(PartialTransfer.TIMEOUT_MILLIS));
        Future<?> expiry = executor.scheduleWithFixedDelay(
                () -> expireIdleSnapshot(peer, deadline), IDLE_MILLIS, IDLE_MILLIS, TimeUnit.MILLISECONDS);
        snapshots.put(peer, new OpenSnapshot(snapshotId, checkpointDirectory, expiry));
    }

    private void expireIdleSnapshot(NodeId peer, Deadline deadline) {
        OpenSnapshot snapshot = snapshots.get(peer);
        if (snapshot != null
                && (deadline.isExpired()
                        || measurePinnedBytes(snapshot)
                                > Math.max(MIN_IDLE_PINNED_BYTES, store.estimateTableBytes() / 10))) {
            releaseSnapshot(peer);
        }
    }

    private void releaseSnapshot(NodeId peer) {
        OpenSnapshot snapshot = snapshots.remove(peer);
        if (snapshot != null) {
            snapshot.expiry().cancel(false);
            try {
                Directories.deleteRecursively(Files.move(snapshot.directory(), getIncompleteDirectory()));
            } catch (IOException _) {
                Directories.deleteRecursively(snapshot.directory());
            }
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}

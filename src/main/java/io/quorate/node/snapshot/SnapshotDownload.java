package io.quorate.node.snapshot;

import io.quorate.node.peer.RequestChannel;
import io.quorate.node.snapshot.SnapshotMessage.Chunk;
import io.quorate.node.snapshot.SnapshotMessage.Manifest;
import io.quorate.node.snapshot.SnapshotMessage.Open;
import io.quorate.node.snapshot.SnapshotMessage.Read;
import io.quorate.node.snapshot.SnapshotMessage.Release;
import io.quorate.node.snapshot.SnapshotMessage.SnapshotFile;
import io.quorate.node.snapshot.SnapshotMessage.Unavailable;
import io.quorate.platform.Directories;
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One attempt to copy a peer's snapshot into {@code ROOT/PEER/SNAPSHOT_ID}. A file gets its final name once it is
 * complete and durable, so a later attempt, in this process or another, continues with the remaining files.
 */
public final class SnapshotDownload {
    private static final long MAX_BYTES_PER_SECOND = 128 << 20;
    /** Bounds the dirty data that an fsync of the log can queue behind. */
    private static final int SYNC_INTERVAL_BYTES = 8 * SnapshotMessage.CHUNK_BYTES;

    private static final int PIPELINE_DEPTH = RequestChannel.MAX_PENDING_COUNT / 2;
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);

    private final Function<byte[], CompletableFuture<byte[]>> channel;
    private final Path root;
    private final Path peerDirectory;
    private final BooleanSupplier isCancelled;
    private long nextChunkNanos = System.nanoTime();

    /** {@code channel} sends a request to the {@link SnapshotServer} of {@code peer}. */
    public SnapshotDownload(
            Function<byte[], CompletableFuture<byte[]>> channel, Path root, NodeId peer, BooleanSupplier isCancelled) {
        this.channel = channel;
        this.root = root;
        this.isCancelled = isCancelled;
        peerDirectory = root.resolve(peer.name());
    }

    /** Returns the directory of a durable copy whose applied index is at least {@code minimumIndex}. */
    public Path downloadSnapshot(long groupId, long minimumIndex) throws IOException {
        long resumedId = findResumedId();
        Manifest manifest =
                awaitResponse(channel.apply(new Open(groupId, minimumIndex, resumedId).encode()), Manifest.class);
        if (manifest.snapshotId() != resumedId) {
            Directories.deleteRecursively(root);
        }
        Path directory =
                Files.createDirectories(peerDirectory.resolve(HexFormat.of().toHexDigits(manifest.snapshotId())));
        Path partialFile = root.resolve(".partial");
        for (SnapshotFile file : manifest.files()) {
            if (!Files.exists(directory.resolve(file.name()))) {
                downloadFile(manifest.snapshotId(), file, partialFile);
                Files.move(partialFile, directory.resolve(file.name()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        Directories.syncDirectory(directory);
        var _ = channel.apply(new Release().encode());
        return directory;
    }

    private long findResumedId() {
        String[] names = peerDirectory.toFile().list((_, name) -> name.matches("\\p{XDigit}{16}"));
        return names == null || names.length == 0 ? 0 : HexFormat.fromHexDigitsToLong(names[0]);
    }

    private void downloadFile(long snapshotId, SnapshotFile file, Path target) throws IOException {
        Queue<CompletableFuture<byte[]>> responses = new ArrayDeque<>();
        long requestedBytes = 0;
        try (FileOutputStream output = new FileOutputStream(target.toFile())) {
            for (long offset = 0; offset < file.byteCount(); ) {
                while (responses.size() < PIPELINE_DEPTH && requestedBytes < file.byteCount()) {
                    responses.add(channel.apply(new Read(snapshotId, file.name(), requestedBytes).encode()));
                    requestedBytes += SnapshotMessage.CHUNK_BYTES;
                }
                byte[] bytes = awaitResponse(responses.remove(), Chunk.class).bytes();
                if (bytes.length != Math.min(SnapshotMessage.CHUNK_BYTES, file.byteCount() - offset)) {
                    throw new IOException(
                            "chunk length=%d at offset=%d does not match %s".formatted(bytes.length, offset, file));
                }
                output.write(bytes);
                offset += bytes.length;
                if (offset % SYNC_INTERVAL_BYTES == 0 || offset == file.byteCount()) {
                    output.getFD().sync();
                }
                limitRate(bytes.length);
            }
        }
    }

    private void limitRate(int byteCount) {
        long waitNanos = nextChunkNanos - System.nanoTime();
        LockSupport.parkNanos(waitNanos);
        nextChunkNanos += TimeUnit.SECONDS.toNanos(byteCount) / MAX_BYTES_PER_SECOND - Math.min(0, waitNanos);
    }

    private <T extends SnapshotMessage> T awaitResponse(CompletableFuture<byte[]> response, Class<T> type)
            throws IOException {
        if (isCancelled.getAsBoolean()) {
            throw new IOException("the transfer was cancelled");
        }
        SnapshotMessage message;
        try {
            message = SnapshotMessage.decode(response.orTimeout(RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join());
        } catch (CompletionException | MalformedDataException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (!type.isInstance(message)) {
            throw new IOException(
                    message instanceof Unavailable(String reason) ? reason : "expected a " + type.getSimpleName());
        }
        return type.cast(message);
    }
}

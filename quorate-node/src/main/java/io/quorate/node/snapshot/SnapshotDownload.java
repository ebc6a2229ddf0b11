package io.quorate.node.snapshot;

import io.quorate.migration.ExportedFiles;
import io.quorate.node.peer.RequestChannel;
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
import io.quorate.replication.MalformedDataException;
import io.quorate.replication.NodeId;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a peer's snapshot into {@code ROOT/PEER/SNAPSHOT_ID}. A file gets its final name once it is
 * complete and durable, so a later attempt, in this process or another, continues with the remaining files. If the peer has
 * only a newer snapshot, the table files that both contain are kept.
 */
public final class SnapshotDownload {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    /** Covers the properties of a table file, which identify the database session that wrote it. */
    private static final int TAIL_BYTES = 32 << 10;
    /** Bounds the dirty data that an fsync of the log can queue behind. */
    private static final int SYNC_INTERVAL_BYTES = 8 * SnapshotMessage.CHUNK_BYTES;

    private static final int PIPELINE_DEPTH = RequestChannel.MAX_PENDING_COUNT - 1;
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);

    /** The receiver's limits on a download. */
    interface Limits {
        /** Called before each file. Throws unless {@code remainingBytes} more fit on the disk. */
        void requireSpace(long remainingBytes) throws IOException;

        /** Called first for a snapshot that holds builds, which can be twice as large as the tables. */
        default void releaseSpaceForBuilds() {}

        /** Called after each chunk, and may block. {@code isPinned} is as in {@link PinnedFiles}. */
        default void paceChunk(int byteCount, boolean isPinned) {}
    }

    private final Function<byte[], CompletableFuture<byte[]>> channel;
    private final Path root;
    private final Path peerDirectory;
    private final BooleanSupplier isCancelled;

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
        return downloadSnapshot(
                groupId,
                minimumIndex,
                remainingBytes -> requireSpace(remainingBytes, root.toFile().getUsableSpace()));
    }

    static void requireSpace(long requiredBytes, long availableBytes) throws IOException {
        if (requiredBytes > Math.max(0, availableBytes)) {
            throw new IOException("the disk is too small for the snapshot: required=%d MiB, available=%d MiB"
                    .formatted(Math.ceilDiv(requiredBytes, 1 << 20), Math.max(0, availableBytes) >> 20));
        }
    }

    Path downloadSnapshot(long groupId, long minimumIndex, Limits limits) throws IOException {
        long resumedId = findResumedId();
        Manifest manifest =
                awaitResponse(channel.apply(new Open(groupId, minimumIndex, resumedId).encode()), Manifest.class);
        Path directory = resolveDirectory(manifest.snapshotId());
        if (resumedId == 0) {
            Directories.deleteRecursively(root);
            Files.createDirectories(directory);
        } else if (manifest.snapshotId() != resumedId) {
            deleteChangedFiles(resolveDirectory(resumedId), manifest);
            Files.move(resolveDirectory(resumedId), directory, StandardCopyOption.ATOMIC_MOVE);
            Directories.syncDirectory(peerDirectory);
        }
        if (manifest.files().stream().map(SnapshotFile::name).anyMatch(ExportedFiles::isBuildFile)) {
            limits.releaseSpaceForBuilds();
        }
        downloadMissingFiles(manifest, directory, limits);
        Directories.syncDirectory(directory);
        var _ = channel.apply(new Release().encode());
        return directory;
    }

    private void downloadMissingFiles(Manifest manifest, Path directory, Limits limits) throws IOException {
        SequencedMap<String, SnapshotFile> missingFiles = new LinkedHashMap<>();
        manifest.files().stream()
                .filter(file -> !Files.exists(directory.resolve(file.name())))
                .forEach(file -> missingFiles.put(file.name(), file));
        long remainingBytes = missingFiles.values().stream()
                .mapToLong(SnapshotFile::byteCount)
                .sum();
        limits.requireSpace(remainingBytes);
        LOG.info(
                "downloading a snapshot: source={}, applied index={}, files={}, missing files={}, missing bytes={}",
                peerDirectory.getFileName(),
                manifest.appliedIndex(),
                manifest.files().size(),
                missingFiles.size(),
                remainingBytes);
        Path partialFile = root.resolve(".partial");
        List<String> pinnedNames = List.of();
        while (!missingFiles.isEmpty()) {
            Optional<SnapshotFile> pinnedFile = pinnedNames.stream()
                    .flatMap(name -> Stream.ofNullable(missingFiles.get(name)))
                    .findFirst();
            SnapshotFile file = pinnedFile.orElse(missingFiles.sequencedValues().getFirst());
            limits.requireSpace(remainingBytes);
            downloadFile(
                    manifest.snapshotId(),
                    file,
                    partialFile,
                    byteCount -> limits.paceChunk(byteCount, pinnedFile.isPresent()));
            Files.move(partialFile, directory.resolve(file.name()), StandardCopyOption.ATOMIC_MOVE);
            missingFiles.remove(file.name());
            remainingBytes -= file.byteCount();
            if (manifest.acceptsAcknowledgements()) {
                Directories.syncDirectory(directory);
                pinnedNames = awaitResponse(
                                channel.apply(new Acknowledge(manifest.snapshotId(), file.name()).encode()),
                                PinnedFiles.class)
                        .names();
            }
        }
    }

    private Path resolveDirectory(long snapshotId) {
        return peerDirectory.resolve(HexFormat.of().toHexDigits(snapshotId));
    }

    /** A store never changes a table file, but a peer whose store was replaced uses the same names again. */
    private void deleteChangedFiles(Path directory, Manifest manifest) throws IOException {
        Set<SnapshotFile> currentFiles = Set.copyOf(manifest.files());
        for (Path path : Directories.listChildren(directory)) {
            SnapshotFile file = SnapshotFile.describeFile(path);
            if (!file.isTableFile()
                    || !currentFiles.contains(file)
                    || !hasSameTail(path, file, manifest.snapshotId())) {
                Files.delete(path);
            }
        }
        Directories.syncDirectory(directory);
    }

    private boolean hasSameTail(Path path, SnapshotFile file, long snapshotId) throws IOException {
        long offset = Math.max(0, file.byteCount() - TAIL_BYTES);
        Chunk tail = awaitResponse(channel.apply(new Read(snapshotId, file.name(), offset).encode()), Chunk.class);
        try (InputStream input = Files.newInputStream(path)) {
            input.skipNBytes(offset);
            return Arrays.equals(input.readAllBytes(), tail.bytes());
        }
    }

    private long findResumedId() {
        String[] names = peerDirectory.toFile().list((_, name) -> name.matches("\\p{XDigit}{16}"));
        return names == null || names.length == 0 ? 0 : HexFormat.fromHexDigitsToLong(names[0]);
    }

    private void downloadFile(long snapshotId, SnapshotFile file, Path target, IntConsumer chunkPacer)
            throws IOException {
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
                chunkPacer.accept(bytes.length);
            }
        }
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

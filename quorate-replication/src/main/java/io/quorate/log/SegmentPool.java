package io.quorate.log;

import io.quorate.platform.Directories;
import io.quorate.platform.FileAllocation;
import io.quorate.platform.FileDeleter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps fully written segment files ready, so that appending changes no file metadata and fdatasync needs no commit of
 * the file system's journal. Files of trimmed segments are reused. Thread-safe.
 */
final class SegmentPool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);
    private static final String FILE_SUFFIX = ".segment";
    private static final int MAX_FREE_FILE_COUNT = 4;
    private static final int PREWRITE_BYTES = 64 << 10;
    private static final Duration MAX_PREWRITE_DURATION = Duration.ofSeconds(1);

    /** From this size on, the zeros cost more than a change of metadata in each sync (journal/disk-stalls.md). */
    private static final long BULK_SYNC_BYTES = 128 << 10;

    private final FileOpener opener;
    private final Path directory;
    private final int segmentBytes;
    private final SegmentAllocation allocation;
    private final InodeWriter inodeWriter;
    private final BlockingQueue<Path> freeFiles = new ArrayBlockingQueue<>(MAX_FREE_FILE_COUNT);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-prewriter").daemon().factory());
    private final ExecutorService deletionExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-deleter").daemon().factory());
    private volatile boolean isClosed;
    private volatile boolean areSyncsLarge;

    /** Confined to the thread that takes files. */
    private long lastTakeNanos = System.nanoTime();

    SegmentPool(
            FileOpener opener,
            Path directory,
            int segmentBytes,
            SegmentAllocation allocation,
            InodeWriter inodeWriter) {
        this.inodeWriter = inodeWriter;
        this.allocation = allocation;
        this.opener = opener;
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    static List<Path> listFiles(Path directory) throws IOException {
        return Directories.listChildren(directory).stream()
                .filter(path -> path.toString().endsWith(FILE_SUFFIX))
                .toList();
    }

    /** Returns a prewritten file, or an empty one if none is ready. */
    Path takeFile(SpaceWaiter spaceWaiter) throws IOException {
        Path freeFile = freeFiles.poll();
        long nowNanos = System.nanoTime();
        prepareFile(Math.min(MAX_PREWRITE_DURATION.toNanos(), (nowNanos - lastTakeNanos) * 2 / 3));
        lastTakeNanos = nowNanos;
        if (freeFile != null) {
            return freeFile;
        }
        Path emptyFile = generatePath();
        spaceWaiter.runWhenSpaceAllows(() -> openNewFile(emptyFile).close());
        opener.syncDirectory(directory);
        return emptyFile;
    }

    /** While the log writes much in each sync, as in a bulk load, new files may be only allocated. */
    void setBytesPerSync(long byteCount) {
        areSyncsLarge = byteCount >= BULK_SYNC_BYTES;
    }

    /** Accepts a file that holds no retained entry. */
    void releaseFile(Path path) {
        if (path.toFile().length() != segmentBytes || !freeFiles.offer(path)) {
            deletionExecutor.execute(() -> deleteFile(path, !isClosed));
        }
    }

    void deleteSpareFiles() {
        List<Path> spareFiles = new ArrayList<>();
        freeFiles.drainTo(spareFiles, freeFiles.size() - 1);
        spareFiles.forEach(SegmentPool::deleteFile);
    }

    /** Runs {@link #prewriteFile} in the background. */
    void prepareFile(long durationNanos) {
        executor.execute(() -> prewriteFile(durationNanos));
    }

    /**
     * Prewrites a file unless one is ready, spread over {@code durationNanos} because a burst delays the log's fsyncs.
     */
    void prewriteFile(long durationNanos) {
        if (!freeFiles.isEmpty()) {
            return;
        }
        Path path = generatePath();
        try (FileChannel channel = openNewFile(path)) {
            if (!allocation.appliesTo(areSyncsLarge) || !FileAllocation.tryAllocate(path, segmentBytes)) {
                writeZeros(channel, durationNanos);
            }
            inodeWriter.writeInodes();
            channel.force(true);
            opener.syncDirectory(directory);
            if (freeFiles.offer(path)) {
                return;
            }
        } catch (IOException e) {
            LOG.warn("cannot prewrite a log segment: path={}, error={}", path, e.getMessage());
        }
        deleteFile(path);
    }

    private void writeZeros(FileChannel channel, long durationNanos) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer zeros =
                    arena.allocate(PREWRITE_BYTES, DirectIo.BLOCK_BYTES).asByteBuffer();
            long startNanos = System.nanoTime();
            for (int offset = 0; offset < segmentBytes; offset += PREWRITE_BYTES) {
                LockSupport.parkNanos(startNanos + durationNanos * offset / segmentBytes - System.nanoTime());
                DirectIo.writeFully(channel, zeros.slice(0, Math.min(PREWRITE_BYTES, segmentBytes - offset)), offset);
            }
        }
    }

    private Path generatePath() {
        return directory.resolve(
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()) + FILE_SUFFIX);
    }

    private FileChannel openNewFile(Path path) throws IOException {
        return opener.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    static void deleteFile(Path path) {
        deleteFile(path, false);
    }

    private static void deleteFile(Path path, boolean isPaced) {
        try {
            var _ = isPaced ? FileDeleter.PROCESS.deleteFile(path) : Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("cannot delete an unused log segment: path={}, error={}", path, e.getMessage());
        }
    }

    @Override
    public void close() {
        isClosed = true;
        executor.close();
        deletionExecutor.close();
    }
}

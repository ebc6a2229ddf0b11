package io.quorate.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Opens real files, and fails from a chosen operation on. A power loss drops any subset of the sectors and the new
 * files that were not fsynced. As on Linux, the sectors of a failed fsync stay in the page cache and no later fsync
 * writes them.
 */
final class FaultyDisk implements FileOpener {
    private static final int SECTOR_BYTES = 512;

    private record Sector(Path path, long offset) {}

    private final Map<Sector, byte[]> durableSectors = new LinkedHashMap<>();
    private final Map<Sector, byte[]> sectorsOfFailedSyncs = new LinkedHashMap<>();
    private final Set<Path> unsyncedFiles = new LinkedHashSet<>();
    private final Set<Sector> unreadableSectors = ConcurrentHashMap.newKeySet();
    private long remainingOperationCount = Long.MAX_VALUE;
    private int syncCount;
    private volatile boolean full;
    private volatile boolean supportsDirectIo = true;

    /** Lets {@code operationCount} more writes and fsyncs succeed. */
    synchronized void failAfter(long operationCount) {
        remainingOperationCount = operationCount;
    }

    /** Makes every read that covers {@code offset} of {@code path} fail. */
    void addUnreadableSector(Path path, long offset) {
        unreadableSectors.add(new Sector(path, offset));
    }

    void disableDirectIo() {
        supportsDirectIo = false;
    }

    void setFull(boolean isFull) {
        full = isFull;
    }

    synchronized int getSyncCount() {
        return syncCount;
    }

    synchronized void losePower(Random random) throws IOException {
        durableSectors.putAll(sectorsOfFailedSyncs);
        sectorsOfFailedSyncs.clear();
        revertSectors(durableSectors, _ -> random.nextInt(3) == 0);
        for (Path path : unsyncedFiles) {
            if (random.nextBoolean()) {
                Files.deleteIfExists(path);
            }
        }
        durableSectors.clear();
        unsyncedFiles.clear();
        remainingOperationCount = Long.MAX_VALUE;
    }

    /** Restores the durable content of the selected sectors, and removes them from {@code sectors}. */
    private static void revertSectors(Map<Sector, byte[]> sectors, Predicate<Sector> selector) throws IOException {
        for (Sector sector : sectors.keySet().stream().filter(selector).toList()) {
            byte[] content = sectors.remove(sector);
            if (Files.exists(sector.path())) {
                try (FileChannel channel = FileChannel.open(sector.path(), StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.wrap(content), sector.offset());
                }
            }
        }
    }

    /** Direct I/O, the only option that is not a standard one, bypasses the page cache. */
    private synchronized void recordOpen(Path path, OpenOption... options) throws IOException {
        if (Files.notExists(path)) {
            unsyncedFiles.add(path);
        }
        if (!Stream.of(options).allMatch(StandardOpenOption.class::isInstance)) {
            if (!supportsDirectIo) {
                throw new IOException("Invalid argument");
            }
            revertSectors(sectorsOfFailedSyncs, sector -> sector.path().equals(path));
        }
    }

    @Override
    public FileChannel openFile(Path path, OpenOption... options) throws IOException {
        recordOpen(path, options);
        FileChannel channel = FileChannel.open(
                path,
                Stream.of(options).filter(StandardOpenOption.class::isInstance).toArray(OpenOption[]::new));
        return new PositionalFileChannel(channel) {
            @Override
            public int read(ByteBuffer target, long position) throws IOException {
                if (unreadableSectors.stream()
                        .anyMatch(sector -> sector.path().equals(path)
                                && sector.offset() >= position
                                && sector.offset() < position + target.remaining())) {
                    throw new IOException("Input/output error");
                }
                return super.read(target, position);
            }

            @Override
            public int write(ByteBuffer source, long position) throws IOException {
                recordWrite(path, position, source.remaining());
                return channel.write(source, position);
            }

            @Override
            public void force(boolean metadata) throws IOException {
                recordSync(path);
            }
        };
    }

    private synchronized void recordWrite(Path path, long position, int length) throws IOException {
        countOperation();
        if (full) {
            throw new IOException("No space left on device");
        }
        try (FileChannel channel = FileChannel.open(path)) {
            for (long offset = position / SECTOR_BYTES * SECTOR_BYTES;
                    offset < position + length;
                    offset += SECTOR_BYTES) {
                ByteBuffer content = ByteBuffer.allocate(SECTOR_BYTES);
                channel.read(content, offset);
                Sector sector = new Sector(path, offset);
                durableSectors.putIfAbsent(
                        sector, Objects.requireNonNullElse(sectorsOfFailedSyncs.remove(sector), content.array()));
            }
        }
    }

    private synchronized void recordSync(Path path) throws IOException {
        syncCount++;
        for (Sector sector : durableSectors.keySet().stream()
                .filter(dirty -> dirty.path().equals(path))
                .toList()) {
            byte[] content = durableSectors.remove(sector);
            if (remainingOperationCount <= 0) {
                sectorsOfFailedSyncs.put(sector, content);
            }
        }
        countOperation();
        unsyncedFiles.removeIf(file -> file.getParent().equals(path));
    }

    private void countOperation() throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("Input/output error");
        }
    }
}

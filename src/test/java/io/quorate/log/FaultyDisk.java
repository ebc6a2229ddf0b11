package io.quorate.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Opens real files, fails from a chosen operation on, and can drop any subset of the sectors that were not fsynced. */
final class FaultyDisk implements FileOpener {
    private static final int SECTOR_BYTES = 512;

    private record Sector(Path path, long offset) {}

    private final Map<Sector, byte[]> durableSectors = new LinkedHashMap<>();
    private long remainingOperationCount = Long.MAX_VALUE;
    private int syncCount;
    private volatile boolean full;

    /** Lets {@code operationCount} more writes and fsyncs succeed. */
    synchronized void failAfter(long operationCount) {
        remainingOperationCount = operationCount;
    }

    void setFull(boolean isFull) {
        full = isFull;
    }

    synchronized int getSyncCount() {
        return syncCount;
    }

    synchronized void losePower(Random random) throws IOException {
        for (Map.Entry<Sector, byte[]> entry : durableSectors.entrySet()) {
            if (random.nextInt(3) == 0 && Files.exists(entry.getKey().path())) {
                try (FileChannel channel = FileChannel.open(entry.getKey().path(), StandardOpenOption.WRITE)) {
                    channel.write(
                            ByteBuffer.wrap(entry.getValue()), entry.getKey().offset());
                }
            }
        }
        durableSectors.clear();
        remainingOperationCount = Long.MAX_VALUE;
    }

    @Override
    public FileChannel openFile(Path path, OpenOption... options) throws IOException {
        FileChannel channel = FileChannel.open(
                path,
                Stream.of(options).filter(StandardOpenOption.class::isInstance).toArray(OpenOption[]::new));
        return new PositionalFileChannel(channel) {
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
                durableSectors.putIfAbsent(new Sector(path, offset), content.array());
            }
        }
    }

    private synchronized void recordSync(Path path) throws IOException {
        syncCount++;
        countOperation();
        durableSectors.keySet().removeIf(sector -> sector.path().equals(path));
    }

    private void countOperation() throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("Input/output error");
        }
    }
}

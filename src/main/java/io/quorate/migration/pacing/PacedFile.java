package io.quorate.migration.pacing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new file that reaches the disk in small steps, so that its writeback never delays a log fsync for long. */
public final class PacedFile implements Closeable {
    public static final int WRITEBACK_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private long size;
    private long syncedSize;

    /** Creates the file, replacing the output of an interrupted attempt. */
    public PacedFile(Path path) throws IOException {
        this.path = path;
        Files.deleteIfExists(path);
        channel = FileChannel.open(path, CREATE_NEW, WRITE);
    }

    public Path getPath() {
        return path;
    }

    public long getSize() {
        return size;
    }

    public void write(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            size += channel.write(source);
        }
        if (size - syncedSize >= WRITEBACK_BYTES) {
            sync();
        }
    }

    public void sync() throws IOException {
        channel.force(false);
        syncedSize = size;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

package io.quorate.migration.pacing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.platform.AlignedBuffers;
import io.quorate.platform.FileAccess;
import io.quorate.platform.IoBudget;
import io.quorate.platform.Writeback;
import io.quorate.store.sst.OutputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A new file that reaches the disk one small request at a time, each with credit from an {@link IoBudget}, so that it
 * never delays a log fsync for long. It has a temporary name until it is complete, so a file with its final name never
 * changes.
 */
public final class PacedFile implements OutputFile {
    private static final String TEMPORARY_PREFIX = "partial-";

    private final Path path;
    private final Path temporaryPath;
    private final FileChannel channel;
    private final Writeback writeback;
    private final FileAccess access;
    private final IoBudget budget;
    private final ByteBuffer buffer;
    private long writtenBytes;
    private boolean closed;

    PacedFile(Path path, FileAccess access, IoBudget budget) throws IOException {
        this.access = access;
        this.budget = budget;
        this.path = path;
        temporaryPath = path.resolveSibling(TEMPORARY_PREFIX + path.getFileName());
        Files.deleteIfExists(temporaryPath);
        channel = access.openChannel(temporaryPath, CREATE_NEW, WRITE);
        writeback = new Writeback(temporaryPath);
        buffer = AlignedBuffers.acquireBuffer().limit(budget.getRequestBytes());
    }

    public static boolean isIncomplete(Path file) {
        return String.valueOf(file.getFileName()).startsWith(TEMPORARY_PREFIX);
    }

    @Override
    public Path getPath() {
        return path;
    }

    @Override
    public long getSize() {
        return writtenBytes + buffer.position();
    }

    @Override
    public void write(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            int count = Math.min(source.remaining(), buffer.remaining());
            buffer.put(source.slice(source.position(), count));
            source.position(source.position() + count);
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
        }
    }

    @Override
    public void sync() throws IOException {
        writeBuffer();
        channel.truncate(writtenBytes);
        // In this order one journal commit covers both, and the directory's fsync needs no other.
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            AlignedBuffers.releaseBuffer(buffer);
            writeback.close();
            channel.close();
        }
    }

    private void writeBuffer() throws IOException {
        int byteCount = buffer.position();
        budget.acquireBytes(IoBudget.Kind.WRITE, byteCount);
        buffer.flip().limit(access.alignLength(byteCount));
        while (buffer.hasRemaining()) {
            channel.write(buffer, writtenBytes + buffer.position());
        }
        writtenBytes += byteCount;
        buffer.clear().limit(budget.getRequestBytes());
        if (access == FileAccess.CACHED) {
            writeback.startWriteback();
        }
    }
}

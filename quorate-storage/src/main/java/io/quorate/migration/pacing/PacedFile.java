package io.quorate.migration.pacing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.platform.AlignedBuffers;
import io.quorate.platform.FileAccess;
import io.quorate.platform.Writeback;
import io.quorate.store.sst.OutputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;

/** A new file that reaches the disk in small steps, so that its writeback never delays a log fsync for long.
 * It has a temporary name until it is complete, so a file with its final name never changes. */
public final class PacedFile implements OutputFile {

    private static final String TEMPORARY_PREFIX = "partial-";

    private final Path path;
    private final Path temporaryPath;
    private final FileChannel channel;
    private final Writeback writeback;
    private final FileAccess access;
    private final IntSupplier rangeBytes;
    private CompletableFuture<?> lastWriteback = CompletableFuture.completedFuture(true);
    private ByteBuffer buffer;
    private long writtenBytes;
    private long submittedBytes;
    private boolean closed;

    PacedFile(Path path, FileAccess access, IntSupplier rangeBytes) throws IOException {
        this.access = access;
        this.rangeBytes = rangeBytes;
        this.path = path;
        temporaryPath = path.resolveSibling(TEMPORARY_PREFIX + path.getFileName());
        Files.deleteIfExists(temporaryPath);
        channel = access.openChannel(temporaryPath, CREATE_NEW, WRITE);
        writeback = new Writeback(temporaryPath);
        buffer = acquireBuffer();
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
        long size = getSize();
        writeBuffer();
        try {
            lastWriteback.join();
        } catch (CompletionException e) {
            throw new IOException("cannot write " + path + ": " + e.getCause(), e);
        }
        channel.truncate(size);
        // In this order one journal commit covers both, and the directory's fsync needs no other.
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            AlignedBuffers.releaseBuffer(buffer);
            var _ = lastWriteback.whenComplete((_, _) -> writeback.close());
            channel.close();
        }
    }

    private void submitFullRange() {
        int length = (int) (writtenBytes - submittedBytes);
        if (length >= rangeBytes.getAsInt()) {
            long offset = submittedBytes;
            lastWriteback = WritebackQueue.submitRange(length, () -> writeback.writeRange(offset, length));
            submittedBytes = writtenBytes;
        }
    }

    private void writeBuffer() throws IOException {
        ByteBuffer filled = buffer.flip();
        long offset = writtenBytes;
        writtenBytes += filled.limit();
        buffer = acquireBuffer();
        if (access == FileAccess.CACHED) {
            writeAndRelease(filled, offset);
            submitFullRange();
        } else {
            filled.limit(access.alignLength(filled.limit()));
            lastWriteback = CompletableFuture.allOf(
                    lastWriteback, WritebackQueue.submitRange(filled.limit(), () -> writeAndRelease(filled, offset)));
        }
    }

    private void writeAndRelease(ByteBuffer filled, long offset) {
        try {
            while (filled.hasRemaining()) {
                channel.write(filled, offset + filled.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            AlignedBuffers.releaseBuffer(filled);
        }
    }

    private ByteBuffer acquireBuffer() {
        ByteBuffer empty = AlignedBuffers.acquireBuffer();
        return access == FileAccess.CACHED ? empty.limit(WritebackQueue.MIN_RANGE_BYTES) : empty;
    }
}

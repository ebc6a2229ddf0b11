package io.quorate.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file that is open for a {@link BlockReader}. Its descriptor stays open until the reads in flight have ended, so that
 * none of them reads another file that reuses the number. Thread-safe.
 */
public final class BlockFile implements AutoCloseable {
    private static final int EPERM = 1;
    private static final int ENOENT = 2;
    private static final long AT_FDCWD = -100;
    private static final long AT_EMPTY_PATH = 0x1000;
    private static final long O_NOATIME = 0x40000;
    private static final long O_CLOEXEC = 0x80000;
    private static final long O_DIRECT = SystemCall.IS_AARCH64 ? 0x10000 : 0x4000;

    // The mask bits and the layout of struct statx.
    private static final int STATX_NLINK = 0x4;
    private static final int STATX_SIZE = 0x200;
    private static final int STATX_DIOALIGN = 0x2000;
    private static final int STATX_BYTES = 256;
    private static final int LINK_COUNT_OFFSET = 16;
    private static final int SIZE_OFFSET = 40;
    private static final int DIRECT_ALIGNMENT_OFFSET = 156;

    private final Path path;
    private final int descriptor;
    private final long sizeBytes;
    private final int sectorBytes;
    private final boolean isDirect;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private BlockFile(Path path, int descriptor, boolean hasDirectFlag, MemorySegment status) {
        this.path = path;
        this.descriptor = descriptor;
        sizeBytes = status.get(JAVA_LONG, SIZE_OFFSET);
        // Linux reports the alignment from 6.1 on. It is 0 where the file system would silently use the page cache.
        boolean isReported = (status.get(JAVA_INT, 0) & STATX_DIOALIGN) != 0;
        int alignment = isReported ? status.get(JAVA_INT, DIRECT_ALIGNMENT_OFFSET) : FileAccess.ALIGNMENT_BYTES;
        isDirect = hasDirectFlag && alignment > 0 && alignment <= FileAccess.ALIGNMENT_BYTES;
        sectorBytes = isDirect ? alignment : FileAccess.ALIGNMENT_BYTES;
    }

    /** Blocks. Fails on other platforms than Linux on x86-64 or AArch64. */
    public static BlockFile open(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            long name = arena.allocateFrom(path.toString()).address();
            long descriptor = openDescriptor(name, O_CLOEXEC | O_DIRECT);
            boolean hasDirectFlag = descriptor != -SystemCall.EINVAL;
            if (!hasDirectFlag) {
                descriptor = openDescriptor(name, O_CLOEXEC);
            }
            if (descriptor == -ENOENT) {
                throw new NoSuchFileException(path.toString());
            }
            SystemCall.OPENAT.checkResult(descriptor, path);
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            long result = readStatus(descriptor, status, arena);
            if (result < 0) {
                SystemCall.CLOSE.invoke(descriptor, 0);
            }
            SystemCall.STATX.checkResult(result, path);
            return new BlockFile(path, (int) descriptor, hasDirectFlag, status);
        }
    }

    /** Spares each read the check of the access time, if this user owns the file. Returns the descriptor or the negated errno. */
    private static long openDescriptor(long name, long flags) {
        long descriptor = SystemCall.OPENAT.invoke(AT_FDCWD, name, flags | O_NOATIME, 0, 0);
        return descriptor == -EPERM ? SystemCall.OPENAT.invoke(AT_FDCWD, name, flags, 0, 0) : descriptor;
    }

    /** Returns 0, or the negated errno. */
    private static long readStatus(long descriptor, MemorySegment status, Arena arena) {
        long emptyName = arena.allocateFrom("").address();
        return SystemCall.STATX.invoke(
                descriptor, emptyName, AT_EMPTY_PATH, STATX_NLINK | STATX_SIZE | STATX_DIOALIGN, status.address());
    }

    /** Returns whether the file system confirms that the file has no name any more. */
    boolean isUnlinked() throws IOException {
        retainDescriptor();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            return readStatus(descriptor, status, arena) == 0
                    && (status.get(JAVA_INT, 0) & STATX_NLINK) != 0
                    && status.get(JAVA_INT, LINK_COUNT_OFFSET) == 0;
        } finally {
            releaseDescriptor();
        }
    }

    /** Returns the size when the file was opened. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether reads bypass the page cache. If not, they would block an event loop, whose reader fails them. */
    public boolean isDirect() {
        return isDirect;
    }

    /** Blocks until {@code target}, of any size and alignment, holds the bytes from {@code offset} on. */
    public void readFully(long offset, MemorySegment target) throws IOException {
        retainDescriptor();
        var buffer = AlignedBuffers.acquireBuffer();
        try {
            MemorySegment sectors = MemorySegment.ofBuffer(buffer);
            for (long doneBytes = 0; doneBytes < target.byteSize(); ) {
                long position = offset + doneBytes;
                int skippedBytes = getSkippedBytes(position);
                long length = Math.min(target.byteSize() - doneBytes, AlignedBuffers.BUFFER_BYTES - skippedBytes);
                long result = SystemCall.PREAD64.invoke(
                        descriptor, sectors.address(), alignLength(position, (int) length), position - skippedBytes, 0);
                if (result != -SystemCall.EINTR) {
                    checkRead(position, length, result);
                    MemorySegment.copy(sectors, skippedBytes, target, doneBytes, length);
                    doneBytes += length;
                }
            }
        } finally {
            AlignedBuffers.releaseBuffer(buffer);
            releaseDescriptor();
        }
    }

    /** Returns the bytes between the start of the sector and {@code offset}. */
    int getSkippedBytes(long offset) {
        return (int) (offset & (sectorBytes - 1));
    }

    /** Returns the size of the sectors that cover the range. */
    int alignLength(long offset, int length) {
        return (getSkippedBytes(offset) + length + sectorBytes - 1) & -sectorBytes;
    }

    /** {@code result} is the negated errno or the byte count of a read of the sectors that cover the range. */
    void checkRead(long offset, long length, long result) throws IOException {
        if (result < 0) {
            throw new IOException(
                    "cannot read %s: offset=%d, length=%d, errno=%d".formatted(path, offset, length, -result));
        }
        if (result < getSkippedBytes(offset) + length) {
            throw new EOFException("short read of %s: offset=%d, length=%d, bytes read=%d"
                    .formatted(path, offset, length, Math.max(0, result - getSkippedBytes(offset))));
        }
    }

    /** Returns the descriptor, which stays open until {@link #releaseDescriptor}. */
    int retainDescriptor() throws IOException {
        if (isClosed.get() || referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw new IOException("cannot read " + path + ": the file is closed");
        }
        return descriptor;
    }

    void releaseDescriptor() {
        if (referenceCount.decrementAndGet() == 0) {
            SystemCall.CLOSE.invoke(descriptor, 0);
        }
    }

    /** Reads that have not reached the kernel fail. */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            releaseDescriptor();
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}

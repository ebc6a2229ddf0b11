package io.quorate.platform;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A preallocated file, whose space other programs cannot take. It is released only for the duration of a write that may
 * need it (journal/bugs/bug-drop-on-exhausted-disk.md). Failures to resize it are only logged. Thread-safe.
 */
public final class SpaceReserve {
    public static final String FILE_NAME = "space-reserve";

    private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);

    /** The file does not grow into the last free bytes, which small files need. */
    private static final long MIN_FREE_BYTES = 1 << 20;

    private final File directory;
    private final File file;
    private long targetBytes;
    private int runningWriteCount;

    /** After a failed write the space stays free, because the writer may need it to recover. */
    private boolean lastWriteFailed;

    public SpaceReserve(Path directory) {
        this.directory = directory.toFile();
        file = new File(this.directory, FILE_NAME);
    }

    /** Resizes the file to {@code byteCount}, as far as the free space and running writes allow. */
    public synchronized void setTargetBytes(long byteCount) {
        targetBytes = byteCount;
        restoreFile();
    }

    /** Runs {@code write}, and releases the space for it if the disk has little more. */
    public void runWrite(Runnable write) {
        beginWrite();
        boolean failed = true;
        try {
            write.run();
            failed = false;
        } finally {
            endWrite(failed);
        }
    }

    private synchronized void beginWrite() {
        runningWriteCount++;
        if (isSpaceLow()) {
            shrinkFile(0);
        }
    }

    private synchronized void endWrite(boolean failed) {
        runningWriteCount--;
        lastWriteFailed = failed;
        if (targetBytes > 0) {
            restoreFile();
        }
    }

    private boolean isSpaceLow() {
        return targetBytes > 0 && directory.getUsableSpace() < 2 * targetBytes;
    }

    private void restoreFile() {
        long sizeBytes = file.length();
        if (sizeBytes >= targetBytes) {
            shrinkFile(targetBytes);
        } else if (runningWriteCount == 0 && !(lastWriteFailed && isSpaceLow())) {
            long addedBytes = Math.min(targetBytes - sizeBytes, directory.getUsableSpace() - MIN_FREE_BYTES);
            if (addedBytes > 0) {
                growFile(sizeBytes + addedBytes);
            }
        }
    }

    private void shrinkFile(long byteCount) {
        if (file.length() > byteCount) {
            try (RandomAccessFile output = new RandomAccessFile(file, "rw")) {
                output.setLength(byteCount);
                // A journaling file system reuses the blocks only after it has committed their release.
                output.getFD().sync();
            } catch (IOException e) {
                LOG.warn("cannot shrink {} to size={}: {}", file, byteCount, e.getMessage());
            }
        }
    }

    /** Leaves the file empty on a file system that cannot preallocate. */
    private void growFile(long byteCount) {
        try {
            var _ = file.createNewFile();
            var _ = FileAllocation.tryAllocate(file.toPath(), byteCount);
        } catch (IOException e) {
            LOG.warn("cannot create {}: {}", file, e.getMessage());
        }
    }
}

package io.quorate.platform;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees the blocks of large files in steps, with pauses. A file system may discard blocks as it frees them, and the device
 * serves no read meanwhile (journal/disk-stalls.md). Thread-safe.
 */
public final class FileDeleter {
    static final long STEP_BYTES = 2 << 20;

    /** Leaves the device to others for two thirds of the time, and costs nothing where a step takes no time. */
    private static final int PAUSE_TO_STEP_RATIO = 2;

    private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(4);

    public static final FileDeleter PROCESS =
            new FileDeleter(nanos -> Threads.sleepUninterruptibly(Duration.ofNanos(nanos)));

    private final LongConsumer sleeper;
    private volatile boolean isSpaceLow;

    FileDeleter(LongConsumer sleeper) {
        this.sleeper = sleeper;
    }

    /** While space is low, files are freed at once, including those whose deletion has begun. */
    public void setSpaceLow(boolean isLow) {
        isSpaceLow = isLow;
    }

    public boolean isSpaceLow() {
        return isSpaceLow;
    }

    /**
     * Like {@link Files#deleteIfExists}, but returns later. Other hard links keep the content. Without one, a reader that
     * has the file open may find it truncated.
     */
    public boolean deleteFile(Path path) throws IOException {
        if (isSpaceLow
                || path.toFile().length() <= STEP_BYTES
                || !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
            return Files.deleteIfExists(path);
        }
        try (BlockFile file = tryOpen(() -> BlockFile.open(path));
                FileChannel channel = tryOpen(() -> FileChannel.open(path, StandardOpenOption.WRITE))) {
            boolean isDeleted = Files.deleteIfExists(path);
            // A file without a name cannot get another link, so this check has no race.
            if (isDeleted && file != null && channel != null && file.isUnlinked()) {
                truncateInSteps(
                        channel, Objects.requireNonNull(path.toAbsolutePath().getParent()));
            }
            return isDeleted;
        }
    }

    private interface Opener<T> {
        T openFile() throws IOException;
    }

    private static <T> @Nullable T tryOpen(Opener<T> opener) {
        try {
            return opener.openFile();
        } catch (IOException _) {
            return null;
        }
    }

    private void truncateInSteps(FileChannel channel, Path directory) {
        try (FileChannel entries = FileChannel.open(directory)) {
            // Otherwise a power loss could leave the name with a truncated file.
            entries.force(true);
            for (long size = channel.size(); size > 0 && !isSpaceLow; ) {
                size = Math.max(0, size - STEP_BYTES);
                long startNanos = System.nanoTime();
                channel.truncate(size);
                sleeper.accept(Math.min(MAX_PAUSE_NANOS, PAUSE_TO_STEP_RATIO * (System.nanoTime() - startNanos)));
            }
        } catch (IOException _) {
            // Closing the file frees the remaining blocks.
        }
    }
}

package io.quorate.workload.group;

import io.quorate.platform.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Damages the log files in {@code directory}, without knowledge of their format. */
record LogSegments(Path directory) {
    private static final int DAMAGED_PREFIX_BYTES = 256 * 1024;
    private static final int SECTOR_BYTES = 512;
    private static final int TORN_SECTOR_COUNT = 4;

    /** The current segment, its predecessor and a prewritten one. */
    private static final int ACTIVE_SEGMENT_COUNT = 3;

    /** Inverts one byte near the start of each segment, where entries are most likely to be. */
    void invertBytes(RandomGenerator random) throws IOException {
        for (Path path : listNewestFirst()) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                long offset = random.nextLong(Math.min(file.length(), DAMAGED_PREFIX_BYTES));
                file.seek(offset);
                int value = file.read();
                file.seek(offset);
                file.write(~value);
            }
        }
    }

    /** Gives some of the last sectors that changed during {@code writeAndStop} their earlier content. */
    void tearLastWrite(RandomGenerator random, Runnable writeAndStop) throws IOException {
        Map<Path, byte[]> earlierContents = readActiveSegments();
        writeAndStop.run();
        for (Path path : listNewestFirst()) {
            byte[] content = Files.readAllBytes(path);
            byte[] earlier = Arrays.copyOf(earlierContents.getOrDefault(path, new byte[0]), content.length);
            if (!Arrays.equals(content, earlier)) {
                revertLastSectors(content, earlier, random.nextInt(1, 1 << TORN_SECTOR_COUNT));
                Files.write(path, content);
                return;
            }
        }
    }

    /** Bit 0 of {@code sectorMask} selects the last sector that differs, and each further bit the preceding one. */
    private static void revertLastSectors(byte[] content, byte[] earlier, int sectorMask) {
        int lastOffset = content.length - 1;
        while (content[lastOffset] == earlier[lastOffset]) {
            lastOffset--;
        }
        for (int bit = 0; bit < TORN_SECTOR_COUNT; bit++) {
            int offset = (lastOffset / SECTOR_BYTES - bit) * SECTOR_BYTES;
            if (offset >= 0 && (sectorMask & (1 << bit)) != 0) {
                System.arraycopy(earlier, offset, content, offset, Math.min(SECTOR_BYTES, content.length - offset));
            }
        }
    }

    private Map<Path, byte[]> readActiveSegments() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path path : listNewestFirst().stream().limit(ACTIVE_SEGMENT_COUNT).toList()) {
            try {
                contents.put(path, Files.readAllBytes(path));
            } catch (NoSuchFileException expected) {
                // The running node has deleted a trimmed segment.
            }
        }
        return contents;
    }

    private List<Path> listNewestFirst() throws IOException {
        return Directories.listChildren(directory).stream()
                .filter(path ->
                        path.toString().endsWith(".segment") && path.toFile().length() > 0)
                .map(path -> Map.entry(path, path.toFile().lastModified()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }
}

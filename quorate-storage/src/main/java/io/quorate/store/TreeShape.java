package io.quorate.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * The table files of one column family at one time.
 *
 * @param levels level 0 from the newest file, and every other level in key order
 */
record TreeShape(List<List<TreeShape.File>> levels) {
    /** @param deletedBytes an estimate of the space that the file's tombstones free in the last level */
    @SuppressWarnings("ArrayRecordComponent") // The keys are never modified, and files are not compared.
    record File(
            String name, byte[] smallestKey, byte[] largestKey, long bytes, long deletedBytes, boolean isCompacting) {}

    static TreeShape readShape(Keyspace keyspace) {
        List<LevelMetaData> levels = keyspace.getRocksDb()
                .getColumnFamilyMetaData(keyspace.getHandle())
                .levels();
        List<SstFileMetaData> files =
                levels.stream().flatMap(level -> level.files().stream()).toList();
        long valueCount = files.stream()
                .mapToLong(file -> file.numEntries() - file.numDeletions())
                .sum();
        long valueBytes =
                Math.ceilDiv(files.stream().mapToLong(SstFileMetaData::size).sum(), Math.max(1, valueCount));
        return new TreeShape(levels.stream()
                .map(level -> level.files().stream()
                        .map(file -> new File(
                                file.fileName(),
                                file.smallestKey(),
                                file.largestKey(),
                                file.size(),
                                file.numDeletions() * valueBytes,
                                file.beingCompacted()))
                        .toList())
                .toList());
    }

    int getLastLevel() {
        return levels.size() - 1;
    }

    List<File> listFiles(int firstLevel, int lastLevel) {
        return levels.subList(firstLevel, lastLevel + 1).stream()
                .flatMap(List::stream)
                .toList();
    }

    long sumBytes(int firstLevel, int lastLevel) {
        return sumBytes(listFiles(firstLevel, lastLevel));
    }

    static long sumBytes(List<File> files) {
        return files.stream().mapToLong(File::bytes).sum();
    }

    /** Ignores the last level, whose tombstones RocksDB removes once no snapshot needs them. */
    long estimateDeletedBytes() {
        return listFiles(0, getLastLevel() - 1).stream()
                .mapToLong(File::deletedBytes)
                .sum();
    }

    boolean hasRunningCompaction() {
        return listFiles(0, getLastLevel()).stream().anyMatch(File::isCompacting);
    }

    /**
     * Returns the input of a compaction of {@code files}, which are adjacent in {@code level}, into {@code outputLevel}.
     * The files of each level widen the key range for the next one.
     */
    List<File> listInputFiles(List<File> files, int level, int outputLevel) {
        List<File> input = new ArrayList<>(files);
        byte[] smallestKey = files.getFirst().smallestKey();
        byte[] largestKey = files.getLast().largestKey();
        for (List<File> lower : levels.subList(level + 1, outputLevel + 1)) {
            List<File> overlapping = listOverlappingFiles(lower, smallestKey, largestKey);
            if (!overlapping.isEmpty()) {
                input.addAll(overlapping);
                byte[] firstKey = overlapping.getFirst().smallestKey();
                byte[] lastKey = overlapping.getLast().largestKey();
                smallestKey = Arrays.compareUnsigned(firstKey, smallestKey) < 0 ? firstKey : smallestKey;
                largestKey = Arrays.compareUnsigned(lastKey, largestKey) > 0 ? lastKey : largestKey;
            }
        }
        return input;
    }

    private static List<File> listOverlappingFiles(List<File> files, byte[] smallestKey, byte[] largestKey) {
        return files.subList(
                findFirstIndex(files, file -> Arrays.compareUnsigned(file.largestKey(), smallestKey) >= 0),
                findFirstIndex(files, file -> Arrays.compareUnsigned(file.smallestKey(), largestKey) > 0));
    }

    /** {@code condition} holds for a suffix of {@code files}. */
    private static int findFirstIndex(List<File> files, Predicate<File> condition) {
        int low = 0;
        int high = files.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(files.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}

package io.quorate.store;

import io.quorate.store.TreeShape.File;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The files of a keyspace without their entries, so that a test can follow a table of any size. Updates are uniform,
 * and so is each file within its key range. Only a compaction into the last level drops superseded entries.
 */
final class TreeModel {
    static final int LAST_LEVEL = 6;
    private static final long KEY_COUNT = 1L << 50;

    private final long fileBytes;
    private final long tableBytes;
    private final List<List<File>> levels = IntStream.rangeClosed(0, LAST_LEVEL)
            .<List<File>>mapToObj(_ -> new ArrayList<>())
            .toList();
    private long fileCount;
    private long writtenBytes;
    private long maxInputBytes;

    /** Starts with the shape that leveled compaction leaves. */
    TreeModel(long tableBytes, long fileBytes) {
        this.fileBytes = fileBytes;
        this.tableBytes = tableBytes;
        long levelBytes = tableBytes;
        for (int level = LAST_LEVEL; level > 0 && levelBytes > fileBytes; level--, levelBytes /= 10) {
            levels.get(level).addAll(mergeFiles(List.of(createFile(0, KEY_COUNT, levelBytes))));
        }
    }

    TreeShape getShape() {
        return new TreeShape(levels);
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    long getMaxInputBytes() {
        return maxInputBytes;
    }

    void flushFile(long bytes) {
        levels.getFirst().addFirst(createFile(0, KEY_COUNT, bytes));
    }

    void runStep(MergePlanner.Step step) {
        int outputLevel = step.outputLevel();
        int firstLevel = IntStream.rangeClosed(0, outputLevel)
                .filter(level -> levels.get(level).contains(step.files().getFirst()))
                .findFirst()
                .orElseThrow();
        List<File> input = firstLevel == 0
                ? getShape().listFiles(0, outputLevel)
                : getShape().listInputFiles(step.files(), firstLevel, outputLevel);
        maxInputBytes = Math.max(maxInputBytes, TreeShape.sumBytes(input));
        List<File> output = mergeFiles(outputLevel == LAST_LEVEL ? List.of(coverRange(input)) : input);
        writtenBytes += TreeShape.sumBytes(output);
        levels.subList(0, outputLevel + 1).forEach(level -> level.removeAll(input));
        levels.get(outputLevel).addAll(output);
        levels.get(outputLevel).sort(Comparator.comparingLong(TreeModel::getStart));
    }

    private File coverRange(List<File> input) {
        long start = input.stream().mapToLong(TreeModel::getStart).min().orElseThrow();
        long end = input.stream().mapToLong(TreeModel::getEnd).max().orElseThrow();
        return createFile(start, end, (long) ((double) tableBytes * (end - start) / KEY_COUNT));
    }

    /** Adds up the densities of {@code input}, and starts a new file after each {@link #fileBytes}. */
    private List<File> mergeFiles(List<File> input) {
        TreeMap<Long, Double> densityChanges = new TreeMap<>();
        for (File file : input) {
            double density = (double) file.bytes() / (getEnd(file) - getStart(file));
            densityChanges.merge(getStart(file), density, Double::sum);
            densityChanges.merge(getEnd(file), -density, Double::sum);
        }
        List<File> output = new ArrayList<>();
        long fileStart = densityChanges.firstKey();
        long position = fileStart;
        double density = 0;
        double bytes = 0;
        for (var change : densityChanges.entrySet()) {
            while (bytes + density * (change.getKey() - position) > fileBytes + 1) {
                position += (long) ((fileBytes - bytes) / density);
                output.add(createFile(fileStart, position, fileBytes));
                fileStart = position;
                bytes = 0;
            }
            bytes += density * (change.getKey() - position);
            position = change.getKey();
            density += change.getValue();
        }
        output.add(createFile(fileStart, position, (long) bytes));
        return output;
    }

    private File createFile(long start, long end, long bytes) {
        return new File(String.valueOf(fileCount++), encodeKey(start), encodeKey(end - 1), bytes, 0, false);
    }

    private static byte[] encodeKey(long key) {
        return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    }

    private static long getStart(File file) {
        return ByteBuffer.wrap(file.smallestKey()).getLong();
    }

    private static long getEnd(File file) {
        return ByteBuffer.wrap(file.largestKey()).getLong() + 1;
    }
}

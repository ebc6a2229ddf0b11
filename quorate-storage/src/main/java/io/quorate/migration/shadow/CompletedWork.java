package io.quorate.migration.shadow;

import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.migration.sort.SortedRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The sum of the tasks that the manifest records. Files are durable at once, so it can be ahead of the store. Not thread-safe. */
final class CompletedWork {
    // The relative times for one row or entry, as measured on the benchmark table.
    private static final double CONVERSION_COST = 5;
    private static final double ROW_WRITE_COST = 3;
    private static final double SORT_COST = 2;
    private static final double ROW_LOAD_COST = 6;
    private static final double INDEX_LOAD_COST = 2;
    private static final double ROW_READ_COST = 2;
    private static final double INDEX_READ_COST = 0.8;

    /** How far one pass has come, in keys and in source rows. */
    private static final class Pass {
        final double cost;
        Frontier frontier = Frontier.NO_KEYS;
        long rowCount;

        /** How far the pass had come before the verification started again. */
        Frontier repeatLimit = Frontier.NO_KEYS;

        /** The part of {@code rowCount} that has yet to be verified again. */
        long pendingRowCount;

        Pass(double cost) {
            this.cost = cost;
        }

        void advance(Frontier to, long addedRowCount) {
            boolean isRepeated = repeatLimit.isAheadOf(frontier);
            frontier = frontier.advanceTo(to);
            rowCount += isRepeated ? 0 : addedRowCount;
            pendingRowCount = repeatLimit.isAheadOf(frontier) ? Math.max(0, pendingRowCount - addedRowCount) : 0;
        }

        /** Starts again, for the keys that {@code earlier} has covered. */
        void repeatKeysOf(Pass earlier) {
            repeatLimit = repeatLimit.advanceTo(earlier.frontier);
            pendingRowCount = earlier.rowCount;
            frontier = Frontier.NO_KEYS;
        }
    }

    private final Path directory;
    private final Pass scan;
    private final Pass rescan = new Pass(CONVERSION_COST);
    private final List<Pass> loads = new ArrayList<>();
    private final List<Pass> readBacks = new ArrayList<>();
    private final List<List<SortedRun>> runs = new ArrayList<>();
    private final List<List<Path>> pendingFiles = new ArrayList<>();
    private int taskCount;
    private long maxLogIndex;

    CompletedWork(ShadowLayout layout, Path directory, List<TaskResult> results) {
        this.directory = directory;
        double scanCost = CONVERSION_COST;
        for (Part part : layout.parts()) {
            boolean hasRows = part.kind() == ShadowLayout.Kind.ROWS;
            scanCost += (hasRows ? ROW_WRITE_COST : 0) + (part.needsSort() ? SORT_COST : 0);
            double loadCost = hasRows ? ROW_LOAD_COST : INDEX_LOAD_COST;
            loads.add(new Pass(part.inSourceOrder() || part.isKept() ? 0 : loadCost));
            if (part.isKept()) {
                loads.getLast().advance(Frontier.ALL_KEYS, 0);
            }
            readBacks.add(new Pass(hasRows ? ROW_READ_COST : INDEX_READ_COST));
            runs.add(new ArrayList<>());
            pendingFiles.add(new ArrayList<>());
        }
        scan = new Pass(scanCost);
        results.forEach(this::addResult);
        pendingFiles.forEach(files -> files.removeIf(Files::notExists));
    }

    void addResult(TaskResult result) {
        Task task = result.task();
        taskCount++;
        maxLogIndex = Math.max(maxLogIndex, result.logIndex());
        switch (task.kind()) {
            case SCAN -> {
                scan.advance(task.to(), result.rowCount());
                if (!loads.isEmpty()) {
                    addFiles(0, result);
                }
                for (int number = 0; number < runs.size(); number++) {
                    runs.get(number).addAll(result.runs().get(number));
                }
            }
            case RESCAN -> rescan.advance(task.to(), result.rowCount());
            case LOAD -> addFiles(task.partNumber(), result);
            case READ_BACK -> readBacks.get(task.partNumber()).advance(task.to(), result.rowCount());
            case RESET_VERIFICATION -> {
                rescan.repeatKeysOf(scan);
                readBacks.forEach(pass -> pass.repeatKeysOf(pass));
            }
            case IMPORT_PARTS -> {
                streamCopyPasses().forEach(pass -> pass.advance(Frontier.ALL_KEYS, result.rowCount()));
                rescan.repeatKeysOf(scan);
            }
            case IMPORT_VERIFICATION ->
                streamVerificationPasses().forEach(pass -> pass.advance(Frontier.ALL_KEYS, result.rowCount()));
        }
    }

    Path getDirectory() {
        return directory;
    }

    int getTaskCount() {
        return taskCount;
    }

    /** Returns the highest applied index that a task has read. */
    long getMaxLogIndex() {
        return maxLogIndex;
    }

    Frontier getScannedFrontier() {
        return scan.frontier;
    }

    long getScannedRowCount() {
        return scan.rowCount;
    }

    Frontier getWrittenFrontier(int partNumber) {
        return loads.get(partNumber).frontier;
    }

    /** Returns how far the digests include a part, or for {@link Task#SOURCE} the source without the keys that await a rescan. */
    Frontier getDigestFrontier(int partNumber) {
        return (partNumber == Task.SOURCE ? scan : readBacks.get(partNumber)).frontier;
    }

    Frontier getRescannedFrontier() {
        return rescan.frontier;
    }

    /** Returns the keys of a part, or of the source, that another node or release has verified or scanned. */
    Frontier getRepeatLimit(int partNumber) {
        return (partNumber == Task.SOURCE ? rescan : readBacks.get(partNumber)).repeatLimit;
    }

    List<SortedRun> listRuns(int partNumber) {
        return runs.get(partNumber);
    }

    int countPendingFiles(int partNumber) {
        return pendingFiles.get(partNumber).size();
    }

    /** Returns the files that are not ingested yet, which the caller must ingest. */
    List<Path> takePendingFiles(int partNumber) {
        return pendingFiles.set(partNumber, new ArrayList<>());
    }

    /** Returns the number of rows that the completed work would take through all passes. Repeated work does not count. */
    double getRowEquivalent() {
        double remainingCost = streamFirstPasses()
                .filter(pass -> !pass.frontier.advanceTo(pass.repeatLimit).coversAllKeys())
                .mapToDouble(pass -> pass.cost * Math.max(0, scan.rowCount - pass.rowCount))
                .sum();
        return scan.rowCount - remainingCost / getRowCost();
    }

    /** Returns the verification that has yet to be repeated, in the unit of {@link #getRowEquivalent}. */
    double getPendingRepeatRows() {
        return streamVerificationPasses()
                        .mapToDouble(pass -> pass.cost * pass.pendingRowCount)
                        .sum()
                / getRowCost();
    }

    private double getRowCost() {
        return streamFirstPasses().mapToDouble(pass -> pass.cost).sum();
    }

    private Stream<Pass> streamFirstPasses() {
        return Stream.concat(streamCopyPasses(), readBacks.stream());
    }

    private void addFiles(int partNumber, TaskResult result) {
        loads.get(partNumber).advance(result.written(), result.rowCount());
        result.fileNames().forEach(name -> pendingFiles.get(partNumber).add(directory.resolve(name)));
    }

    private Stream<Pass> streamCopyPasses() {
        return Stream.concat(Stream.of(scan), loads.stream());
    }

    private Stream<Pass> streamVerificationPasses() {
        return Stream.concat(Stream.of(rescan), readBacks.stream());
    }
}

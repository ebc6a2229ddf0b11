package io.quorate.migration.shadow;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Batch;
import io.quorate.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the converted source with each part of the shadow table, although every range is read at another log index.
 * From that index on, the row images of each write keep the digest of the range current. The images are independent
 * of what capture recorded, so a lost, repeated or stale entry leaves a difference. Apply thread only.
 *
 * <p>Invariant: the difference of a part, with the open tasks and their results, is the digest of the entries of the
 * source rows within the source's frontier, less the digest of the part within its frontier, at the applied index.
 */
final class DigestComparison {
    private static final int FORMAT_VERSION = 1;

    /** A task whose result is not merged. A failure discards it, so the later changes of its range are kept apart. */
    private record OpenTask(Task task, long logIndex, List<Digest> changes) {}

    /** A task that is repeated has the same number, but a higher log index if it has missed changes. */
    private record TaskId(int number, long logIndex) {}

    private final String metadataKey;
    private final int partCount;

    /** The frontier of the source, then those of the parts. */
    private final Frontier[] frontiers;

    private final List<OpenTask> openTasks = new ArrayList<>();

    /** The open tasks that read the source, each part, and the source again. Each list is in descending key order. */
    private final List<List<OpenTask>> passes;

    private final Map<TaskId, List<Digest>> recoveredChanges = new HashMap<>();

    // The source's digest lacks the keys that rescanLimit covers and rescanned does not.
    private Frontier rescanLimit = Frontier.NO_KEYS;
    private Frontier rescanned = Frontier.NO_KEYS;

    private List<Digest> differences;
    private int mergedTaskCount;
    private final AtomicLong addedRowCount = new AtomicLong();
    private long unwrittenRowCount;
    private boolean isModified;

    DigestComparison(Store store, ShadowLayout layout) {
        metadataKey = getMetadataKey(BuildState.getMetadataKey(layout.plan()));
        partCount = layout.parts().size();
        passes = Stream.<List<OpenTask>>generate(ArrayList::new)
                .limit(partCount + 2L)
                .toList();
        frontiers = new Frontier[partCount + 1];
        Arrays.fill(frontiers, Frontier.NO_KEYS);
        differences = Digest.createDigests(partCount);
        byte[] stored = store.readLocalMetadata(metadataKey);
        if (stored != null) {
            ByteReader reader = new ByteReader(stored);
            reader.checkFormatVersion("shadow table digests", FORMAT_VERSION);
            mergedTaskCount = reader.readVarInt();
            addedRowCount.set(reader.readLong());
            differences = Digest.readDigests(reader);
            while (reader.hasRemaining()) {
                recoveredChanges.put(new TaskId(reader.readVarInt(), reader.readVarLong()), Digest.readDigests(reader));
            }
        }
    }

    static String getMetadataKey(String stateKey) {
        return stateKey + "/digests";
    }

    /** Makes the unmerged ones of {@code results}, which are all that the manifest has, the open tasks, and returns them. */
    List<TaskResult> restoreTasks(List<TaskResult> results, CompletedWork work) {
        if (results.size() < mergedTaskCount) {
            throw new IllegalStateException(
                    "the manifest of the build is incomplete: task_count=%d, expected at least %d"
                            .formatted(results.size(), mergedTaskCount));
        }
        openTasks.forEach(
                open -> recoveredChanges.put(new TaskId(open.task().number(), open.logIndex()), open.changes()));
        clearOpenTasks();
        for (TaskResult result : results.subList(mergedTaskCount, results.size())) {
            Task task = result.task();
            if (task.kind() == Task.Kind.RESET_VERIFICATION) {
                clearOpenTasks();
                differences = Digest.createDigests(partCount);
                mergedTaskCount = task.number() + 1;
            } else {
                addOpenTask(new OpenTask(
                        task,
                        result.logIndex(),
                        recoveredChanges.getOrDefault(
                                new TaskId(task.number(), result.logIndex()), Digest.createDigests(partCount))));
            }
        }
        recoveredChanges.clear();
        Arrays.setAll(frontiers, index -> work.getDigestFrontier(index + Task.SOURCE));
        rescanLimit = work.getRepeatLimit(Task.SOURCE);
        rescanned = work.getRescannedFrontier();
        isModified = true;
        return results.subList(mergedTaskCount, results.size());
    }

    /** Follows the changes to the range of {@code task}, which reads it at {@code logIndex}. */
    void startTask(Task task, long logIndex) {
        addOpenTask(new OpenTask(task, logIndex, Digest.createDigests(partCount)));
        if (task.kind() == Task.Kind.RESCAN) {
            rescanned = task.to();
        } else if (task.kind() != Task.Kind.LOAD) {
            frontiers[task.partNumber() - Task.SOURCE] = task.to();
        }
    }

    /** Ends the oldest open task. Apply must have passed its log index. */
    void mergeResult(TaskResult result) {
        OpenTask open = openTasks.removeFirst();
        if (open.task().kind() != Task.Kind.LOAD) {
            getPass(open.task()).removeFirst();
        }
        for (List<Digest> digests : List.of(open.changes(), result.digests())) {
            for (int number = 0; number < digests.size(); number++) {
                differences.get(number).addDigest(digests.get(number));
            }
        }
        mergedTaskCount++;
        isModified = true;
    }

    /** Records that the entry at {@code logIndex} adds a row image if {@code sign} is 1, or removes it if it is -1. */
    void recordImage(int sign, byte[] sourceKey, RowEntries entries, long logIndex) {
        List<Digest> expected = findDigests(Task.SOURCE, sourceKey, entries, logIndex);
        for (int number = 0; number < partCount; number++) {
            List<Digest> actual = findDigests(number, sourceKey, entries, logIndex);
            long hash = entries.hashEntry(number);
            if (expected != null) {
                expected.get(number).addHash(sign, hash);
            }
            if (actual != null) {
                actual.get(number).addHash(-sign, hash);
            }
        }
        unwrittenRowCount += sign;
        isModified = true;
    }

    /** Returns the rows inserted into captured ranges, less those deleted from them. Thread-safe. */
    long getAddedRowCount() {
        return addedRowCount.get();
    }

    /** Throws {@code IllegalStateException} if the source and {@code part} are read entirely, and differ. */
    void checkPart(Part part) {
        Digest difference = differences.get(part.number());
        if (isComplete(Task.SOURCE) && isComplete(part.number()) && !difference.isZero()) {
            throw new IllegalStateException(
                    "verification of keyspace %s failed: the source less the keyspace has %s, expected 0"
                            .formatted(part.keyspaceName(), difference));
        }
    }

    /** Returns whether the source and every part have been read entirely. */
    boolean isComplete() {
        return IntStream.range(Task.SOURCE, partCount).allMatch(this::isComplete);
    }

    private boolean isComplete(int partNumber) {
        return frontiers[partNumber - Task.SOURCE].coversAllKeys()
                && !(partNumber == Task.SOURCE && rescanLimit.isAheadOf(rescanned))
                && openTasks.stream().noneMatch(open -> open.task().partNumber() == partNumber);
    }

    /** The state must be in the batch that holds the applied index, because replaying a change would count it twice. */
    void writeChanges(Batch batch) {
        if (!isModified) {
            return;
        }
        isModified = false;
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarInt(mergedTaskCount);
        writer.writeLong(addedRowCount.addAndGet(unwrittenRowCount));
        unwrittenRowCount = 0;
        Digest.writeDigests(differences, writer);
        for (OpenTask open : openTasks) {
            if (!open.changes().stream().allMatch(Digest::isZero)) {
                writer.writeVarInt(open.task().number());
                writer.writeVarLong(open.logIndex());
                Digest.writeDigests(open.changes(), writer);
            }
        }
        batch.putLocalMetadata(metadataKey, writer.toByteArray());
    }

    /** Returns the digests that a change updates, or null if a task has read its outcome or will read it. */
    private @Nullable List<Digest> findDigests(int partNumber, byte[] sourceKey, RowEntries entries, long logIndex) {
        if (!isCovered(frontiers[partNumber - Task.SOURCE], partNumber, sourceKey, entries)
                || (partNumber == Task.SOURCE && rescanLimit.coversKey(sourceKey) && !rescanned.coversKey(sourceKey))) {
            return null;
        }
        boolean isRescanned = partNumber == Task.SOURCE && rescanLimit.coversKey(sourceKey);
        OpenTask open = findOpenTask(getPass(partNumber, isRescanned), partNumber, sourceKey, entries);
        if (open == null) {
            return differences;
        }
        return logIndex > open.logIndex() ? open.changes() : null;
    }

    /** A binary search, because a restart leaves every task since the last flush open until replay has passed it. */
    private static @Nullable OpenTask findOpenTask(
            List<OpenTask> pass, int partNumber, byte[] sourceKey, RowEntries entries) {
        int low = 0;
        for (int high = pass.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (isCovered(pass.get(middle).task().to(), partNumber, sourceKey, entries)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low < pass.size() && !isCovered(pass.get(low).task().from(), partNumber, sourceKey, entries)
                ? pass.get(low)
                : null;
    }

    private List<OpenTask> getPass(int partNumber, boolean isRescan) {
        return passes.get(isRescan ? partCount + 1 : partNumber - Task.SOURCE);
    }

    private List<OpenTask> getPass(Task task) {
        return getPass(task.partNumber(), task.kind() == Task.Kind.RESCAN);
    }

    private void addOpenTask(OpenTask open) {
        openTasks.addLast(open);
        if (open.task().kind() != Task.Kind.LOAD) {
            getPass(open.task()).add(open);
        }
    }

    private void clearOpenTasks() {
        openTasks.clear();
        passes.forEach(List::clear);
    }

    private static boolean isCovered(Frontier frontier, int partNumber, byte[] sourceKey, RowEntries entries) {
        return partNumber == Task.SOURCE ? frontier.coversKey(sourceKey) : entries.isCovered(partNumber, frontier);
    }
}

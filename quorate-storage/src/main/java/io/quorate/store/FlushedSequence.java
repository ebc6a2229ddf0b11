package io.quorate.store;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds a sequence number between two batches up to which every write is in table files. Thread-safe.
 *
 * <p>A flush can fall between the partitions of a batch, so a flushed applied index proves only that the batches before
 * its own are flushed.
 */
final class FlushedSequence {
    private static final int MAX_SAMPLE_COUNT = 4096;

    private record Sample(long appliedIndex, long sequence) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sequence;

    /** Records the state after a batch. Only such states become results of {@link #advanceTo}. */
    synchronized void addSample(long appliedIndex, long batchSequence) {
        if (samples.size() == MAX_SAMPLE_COUNT
                || (!samples.isEmpty() && samples.getLast().appliedIndex == appliedIndex)) {
            samples.removeLast();
        }
        samples.addLast(new Sample(appliedIndex, batchSequence));
    }

    /** Records that a flush has covered {@code batchSequence}, which is between two batches. */
    synchronized void recordFlush(long batchSequence) {
        sequence = Math.max(sequence, batchSequence);
    }

    /** Returns the flushed sequence number, given the applied index in the table files. It never decreases. */
    synchronized long advanceTo(long flushedIndex) {
        while (!samples.isEmpty() && samples.getFirst().appliedIndex < flushedIndex) {
            recordFlush(samples.removeFirst().sequence);
        }
        return sequence;
    }
}

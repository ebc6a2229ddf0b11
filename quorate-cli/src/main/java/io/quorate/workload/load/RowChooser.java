package io.quorate.workload.load;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Chooses the rows of updates and reads, half by Zipf 0.99 and half uniformly, from one slot for each loaded row. A
 * delete takes a uniformly chosen row and gives its slot to an inserted one, so that updates keep finding their rows
 * and the hot rows stay spread over the table. Thread-safe.
 */
final class RowChooser {
    private static final double ZIPF_EXPONENT = 0.99;
    private static final int EXACT_TERM_COUNT = 10_000;
    private static final int MAX_SPARE_ROW_COUNT = 65_536;
    /** A prime above any slot count, so that multiplying by it permutes the slots. */
    private static final long SCATTER_MULTIPLIER = 2_654_435_761L;

    private final int slotCount;
    private final int slotOffset;
    private final double zeta;
    private final double eta;
    /** The inserted row in each slot, or 0 while the slot holds the loaded row with its own number. */
    private final AtomicIntegerArray replacementRows;

    private final Queue<Integer> spareRows = new ArrayBlockingQueue<>(MAX_SPARE_ROW_COUNT);

    private volatile BiConsumer<Integer, Integer> replacementListener = (_, _) -> {};

    RowChooser(int slotCount, long seed) {
        this.slotCount = slotCount;
        this.slotOffset = Math.floorMod(seed, slotCount);
        this.replacementRows = new AtomicIntegerArray(slotCount);
        this.zeta = computeZeta(slotCount);
        this.eta = (1 - Math.pow(2.0 / slotCount, 1 - ZIPF_EXPONENT)) / (1 - computeZeta(2) / zeta);
    }

    int chooseRow(RandomGenerator random) {
        int slot = random.nextBoolean()
                ? (int) ((chooseZipfRank(random) * SCATTER_MULTIPLIER + slotOffset) % slotCount)
                : random.nextInt(slotCount);
        return Math.max(slot, replacementRows.get(slot));
    }

    int chooseRowToDelete(RandomGenerator random) {
        int slot = random.nextInt(slotCount);
        Integer spareRow = spareRows.poll();
        return Math.max(slot, spareRow == null ? replacementRows.get(slot) : replaceRow(slot, spareRow));
    }

    /** Gives {@code slot} to the inserted {@code row}, and returns the inserted row that it had, or 0. */
    int replaceRow(int slot, int row) {
        replacementListener.accept(slot, row);
        return replacementRows.getAndSet(slot, row);
    }

    /** {@code listener} receives the slot and the row of each replacement. */
    void setReplacementListener(BiConsumer<Integer, Integer> listener) {
        replacementListener = listener;
    }

    /** Offers a row whose insert was acknowledged as the replacement of a deleted one. */
    void offerInsertedRow(int row) {
        spareRows.offer(row);
    }

    /** The method of Gray et al., "Quickly generating billion-record synthetic databases". */
    private long chooseZipfRank(RandomGenerator random) {
        double uniform = random.nextDouble();
        double weight = uniform * zeta;
        if (weight < 1 + Math.pow(0.5, ZIPF_EXPONENT)) {
            return weight < 1 ? 0 : 1;
        }
        return (long) (slotCount * Math.pow(eta * uniform - eta + 1, 1 / (1 - ZIPF_EXPONENT)));
    }

    /** Sums the first terms of the series, and integrates the rest. */
    private static double computeZeta(int termCount) {
        int exactCount = Math.min(termCount, EXACT_TERM_COUNT);
        double power = 1 - ZIPF_EXPONENT;
        return IntStream.rangeClosed(1, exactCount)
                        .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
                        .sum()
                + (Math.pow(termCount + 0.5, power) - Math.pow(exactCount + 0.5, power)) / power;
    }
}

package io.quorate.workload.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Chooses rows. Most requests go, with a skew, to a few hot pairs of rows, each of which is replaced before its lists
 * grow long. The others insert, append to or delete a cold row, which one client owns at a time. Thread-safe.
 */
final class ListKeys {
    private static final int HOT_PAIR_COUNT = 8;
    private static final int PAIR_COUNT = 1024;
    private static final int APPENDS_PER_PAIR = 24;
    private static final long FIRST_HOT_KEY = 1L << 32;

    private final AtomicLongArray appendCounts = new AtomicLongArray(PAIR_COUNT);
    private final Queue<Long> coldKeys;
    private final AtomicLong lastColdKey;

    ListKeys(int initialRowCount, RandomGenerator random) {
        List<Long> keys = new ArrayList<>(
                LongStream.rangeClosed(1, initialRowCount).boxed().toList());
        Collections.shuffle(keys, random);
        this.coldKeys = new ConcurrentLinkedQueue<>(keys);
        this.lastColdKey = new AtomicLong(initialRowCount);
    }

    /** Transactions lock a pair for several round trips, so only a choice without skew allows a high write rate. */
    List<Long> choosePairToAppend(RandomGenerator random, boolean skewed) {
        int slot = skewed ? chooseSlot(random) : random.nextInt(PAIR_COUNT);
        return getPair(slot, appendCounts.getAndIncrement(slot));
    }

    /** Sometimes returns the slot's previous pair, which a lagging or deposed node is more likely to have. */
    List<Long> choosePairToRead(RandomGenerator random) {
        int slot = chooseSlot(random);
        return getPair(slot, Math.max(0, appendCounts.get(slot) - random.nextInt(APPENDS_PER_PAIR / 2)));
    }

    long allocateColdKey() {
        return lastColdKey.incrementAndGet();
    }

    long acquireColdKey() {
        Long key = coldKeys.poll();
        return key == null ? allocateColdKey() : key;
    }

    /** Call only for a row with no write of unknown outcome, which could otherwise take effect after a delete. */
    void releaseColdKey(long key) {
        coldKeys.add(key);
    }

    /** Each slot is half as busy as the one before it. */
    private static int chooseSlot(RandomGenerator random) {
        return Math.min(Integer.numberOfTrailingZeros(random.nextInt()), HOT_PAIR_COUNT - 1);
    }

    private static List<Long> getPair(int slot, long appendCount) {
        long firstKey = FIRST_HOT_KEY + 2 * (appendCount / APPENDS_PER_PAIR * PAIR_COUNT + slot);
        return List.of(firstKey, firstKey + 1);
    }
}

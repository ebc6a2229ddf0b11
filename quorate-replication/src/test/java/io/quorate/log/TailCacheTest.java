package io.quorate.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.replication.EntryKind;
import io.quorate.replication.LogEntry;
import org.junit.jupiter.api.Test;

class TailCacheTest {
    private static final int CAPACITY_BYTES = 4000;

    private final TailCache cache = new TailCache(CAPACITY_BYTES, 0);

    @Test
    void keepsALargeEntryAndItsPredecessorsUntilTheyAreApplied() {
        appendEntries(10, 10, 2 * CAPACITY_BYTES, 10);

        cache.evictThrough(4, 1);
        assertThat(cache.getFirstIndex()).isEqualTo(2);

        cache.evictThrough(4, 3);
        assertThat(cache.getFirstIndex()).isEqualTo(4);
    }

    @Test
    void evictsUnappliedSmallEntriesOnceTheyAreDurable() {
        appendEntries(3000, 3000, 3000);

        cache.evictThrough(1, 0);

        assertThat(cache.getFirstIndex()).isEqualTo(2);
    }

    private void appendEntries(int... byteCounts) {
        for (int byteCount : byteCounts) {
            cache.appendEntry(new LogEntry(1, cache.getLastIndex() + 1, EntryKind.DATA, new byte[byteCount]));
        }
    }
}

package io.quorate.store;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The lowest AUTO_INCREMENT value that each table may assign. Any thread reads; only the apply thread writes. */
final class AutoIncrementCounters {
    private static final String KEY_PREFIX = "auto-increment/";

    private final Map<Long, Long> nextValues = new ConcurrentHashMap<>();
    private final Set<Long> changedTableIds = new HashSet<>();

    AutoIncrementCounters(Database database) {
        database.listMetadata(KEY_PREFIX)
                .forEach((tableId, value) -> nextValues.put(Long.parseLong(tableId), Database.decodeNumber(value)));
    }

    long getNextValue(long tableId) {
        return nextValues.getOrDefault(tableId, 1L);
    }

    /** Raises the counter to {@code nextValue}, an unsigned number. A counter never decreases. */
    void raiseCounter(long tableId, long nextValue) {
        if (nextValue != 0 && Long.compareUnsigned(nextValue, getNextValue(tableId)) > 0) {
            nextValues.put(tableId, nextValue);
            changedTableIds.add(tableId);
        }
    }

    void removeCounter(long tableId, Batch batch) {
        nextValues.remove(tableId);
        changedTableIds.remove(tableId);
        batch.deleteMetadata(KEY_PREFIX + tableId);
    }

    /** Writes each changed counter once, however many entries of the batch raised it. */
    void writeChanges(Batch batch) {
        changedTableIds.forEach(tableId -> batch.putMetadata(KEY_PREFIX + tableId, getNextValue(tableId)));
        changedTableIds.clear();
    }
}

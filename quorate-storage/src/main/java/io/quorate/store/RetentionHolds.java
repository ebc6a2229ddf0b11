package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.store.payload.RetentionHold;
import java.util.HashMap;
import java.util.Map;

/** The group's retention holds, as replicated records. Only the apply thread changes them. */
final class RetentionHolds {
    static final int MAX_HOLD_COUNT = 64;

    private static final String KEY_PREFIX = HistoryKeys.PREFIX + "hold/";

    private volatile Map<String, RetentionHold> holdsByName;

    RetentionHolds(Database database) {
        Map<String, RetentionHold> stored = new HashMap<>();
        database.listMetadata(KEY_PREFIX)
                .forEach((name, record) -> stored.put(name, RetentionHold.decode(new ByteReader(record))));
        holdsByName = Map.copyOf(stored);
    }

    /** Thread-safe. */
    Map<String, RetentionHold> getHolds() {
        return holdsByName;
    }

    boolean isEntryHeld(long index) {
        return holdsByName.values().stream().anyMatch(hold -> hold.index() < index);
    }

    /** Throws {@code SqlException}, having changed nothing, if the group would have too many holds. */
    void applyChange(RetentionHold.Change change, Batch batch) {
        Map<String, RetentionHold> changed = new HashMap<>(holdsByName);
        RetentionHold hold = change.hold();
        if (hold == null) {
            changed.remove(change.name());
            batch.deleteMetadata(KEY_PREFIX + change.name());
        } else {
            changed.put(change.name(), hold);
            if (changed.size() > MAX_HOLD_COUNT) {
                throw new SqlException(
                        ErrorCode.INVALID_ARGUMENTS,
                        "cannot add retention hold %s: the limit is %d holds; release one first"
                                .formatted(change.name(), MAX_HOLD_COUNT));
            }
            batch.putMetadata(KEY_PREFIX + change.name(), hold.encode());
        }
        holdsByName = Map.copyOf(changed);
    }
}

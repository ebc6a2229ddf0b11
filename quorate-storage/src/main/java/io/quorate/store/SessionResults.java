package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.payload.SessionResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Keeps the last result of the most recently committing sessions. Only the apply thread changes an instance. */
final class SessionResults {
    static final int MAX_SESSION_COUNT = 50_000;

    /** The number of new sessions after which {@code agingIndex} is computed again. */
    private static final int AGING_INTERVAL = 1_000;

    private static final String KEY_PREFIX = "session/";
    private static final String EXPIRED_INDEX_KEY = "expired-session-index";

    // Ordered by log index, so that every node evicts the same session.
    private final SequencedMap<Long, Long> logIndexBySession = new LinkedHashMap<>();

    /** A result up to this log index has at least half of {@link #MAX_SESSION_COUNT} newer ones. */
    private volatile long agingIndex;

    private long newSessionCount;

    SessionResults(Database database) {
        database.listMetadata(KEY_PREFIX).entrySet().stream()
                .map(entry -> Map.entry(Long.parseLong(entry.getKey()), new ByteReader(entry.getValue()).readVarLong()))
                .sorted(Map.Entry.comparingByValue())
                .forEachOrdered(entry -> logIndexBySession.put(entry.getKey(), entry.getValue()));
        updateAgingIndex();
    }

    /** Returns whether the result of {@code sessionId} is absent, or is among the next to be evicted. */
    boolean isAbsentOrAging(StoreVersion version, long sessionId) {
        byte[] value = version.readMetadata(KEY_PREFIX + sessionId);
        return value == null || new ByteReader(value).readVarLong() <= agingIndex;
    }

    static @Nullable SessionResult findResult(StoreVersion version, long sessionId) {
        byte[] value = version.readMetadata(KEY_PREFIX + sessionId);
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        reader.readVarLong();
        return SessionResult.readOptional(reader);
    }

    static long readExpiredIndex(Database database) {
        return database.readNumber(EXPIRED_INDEX_KEY);
    }

    void recordResult(long index, SessionResult result, Batch batch) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(index);
        SessionResult.writeOptional(result, writer);
        batch.putMetadata(KEY_PREFIX + result.sessionId(), writer.toByteArray());
        if (logIndexBySession.putLast(result.sessionId(), index) == null && ++newSessionCount % AGING_INTERVAL == 0) {
            updateAgingIndex();
        }
        if (logIndexBySession.size() > MAX_SESSION_COUNT) {
            Map.Entry<Long, Long> oldest = logIndexBySession.pollFirstEntry();
            batch.deleteMetadata(KEY_PREFIX + oldest.getKey());
            batch.putMetadata(EXPIRED_INDEX_KEY, oldest.getValue());
        }
    }

    private void updateAgingIndex() {
        agingIndex = logIndexBySession.reversed().values().stream()
                .skip(MAX_SESSION_COUNT / 2)
                .findFirst()
                .orElse(0L);
    }
}

package io.quorate.sql;

import io.quorate.schema.value.GtidSet;
import io.quorate.sql.api.BinaryLog;
import java.time.Duration;
import java.util.List;

/** A binary log whose positions show the log index that the engine has asked for. */
final class IndexedBinaryLog implements BinaryLog.Contents {
    /** Returns the position that {@code session} sees, as a log index. */
    static long readIndex(TestSession session) {
        return Long.parseLong(session.execute("SHOW BINARY LOG STATUS").replaceAll("\\D", ""));
    }

    @Override
    public String getServerUuid() {
        return "";
    }

    @Override
    public long getServerId() {
        return 1;
    }

    @Override
    public Duration getRetention() {
        return Duration.ZERO;
    }

    @Override
    public GtidSet listExecutedGtids(long index) {
        return GtidSet.parse("");
    }

    @Override
    public GtidSet listPurgedGtids() {
        return GtidSet.parse("");
    }

    @Override
    public BinaryLog.Position findPosition(long index) {
        return new BinaryLog.Position("log", index);
    }

    @Override
    public List<BinaryLog.Position> listFiles() {
        return List.of();
    }
}

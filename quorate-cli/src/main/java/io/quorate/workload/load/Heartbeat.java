package io.quorate.workload.load;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.table.TableLayout;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.Histogram;

/**
 * Measures apply lag over SQL. One client keeps raising a value on the primary; a replica's lag is the age of the
 * oldest acknowledged value that it does not show. Thread-safe.
 */
final class Heartbeat {
    static final String TABLE = TableLayout.DATABASE + ".heartbeat";
    private static final String UPDATE = "UPDATE " + TABLE + " SET counter = ? WHERE id = ? AND counter < ?";

    /** New in each run, so that the row of an earlier run cannot make a lagging replica appear current. */
    private final int rowId;

    private final String query;
    private final NavigableMap<Long, Long> acknowledgementNanos = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Long> lagByQueryNanos = new ConcurrentSkipListMap<>();

    Heartbeat(int rowId) {
        this.rowId = rowId;
        query = "SELECT counter FROM " + TABLE + " WHERE id = " + rowId;
    }

    /** Creates the table with one row, and returns the id of that row. */
    static int createTable(SqlEndpoint primary) {
        int rowId = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
        primary.executeStatements(
                "DROP TABLE IF EXISTS " + TABLE,
                "CREATE TABLE " + TABLE + " (id INT NOT NULL PRIMARY KEY, counter BIGINT NOT NULL)",
                "INSERT INTO " + TABLE + " (id, counter) VALUES (" + rowId + ", 0)");
        return rowId;
    }

    /** Writes the current timestamp as the value. */
    void writeValue(SqlSession session, SqlEndpoint primary) throws SQLException {
        long value = Timing.getNanos();
        session.execute(primary, () -> {
            PreparedStatement statement = session.prepareStatement(UPDATE);
            statement.setLong(1, value);
            statement.setInt(2, rowId);
            statement.setLong(3, value);
            return statement.executeUpdate();
        });
        acknowledgementNanos.put(value, Timing.getNanos());
    }

    long readValue(SqlSession session, SqlEndpoint node) throws SQLException {
        return session.execute(node, () -> session.queryLong(query));
    }

    /** Records that a replica showed {@code value} to a query sent at {@code queryNanos}. */
    void recordLag(long value, long queryNanos) {
        Map.Entry<Long, Long> oldestMissing = acknowledgementNanos.higherEntry(value);
        lagByQueryNanos.merge(
                queryNanos, oldestMissing == null ? 0 : Math.max(0, queryNanos - oldestMissing.getValue()), Math::max);
    }

    double computeLagP99Millis(TimeRange range) {
        Histogram lags = new Histogram(3);
        lagByQueryNanos.subMap(range.startNanos(), range.endNanos()).values().forEach(lags::recordValue);
        return Timing.toMillis(lags.getValueAtPercentile(99));
    }
}

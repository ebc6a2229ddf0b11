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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.Histogram;

/**
 * Measures apply lag over SQL. One client keeps raising a value on the primary; a replica's lag is the age of the
 * oldest acknowledged value that it does not show. Thread-safe.
 */
final class Heartbeat {
    private static final String TABLE = TableLayout.DATABASE + ".heartbeat";
    private static final String UPDATE = "UPDATE " + TABLE + " SET counter = ? WHERE id = ? AND counter < ?";

    private record LagSample(long nanos, long lagNanos) {}

    /** New in each run, so that the row of an earlier run cannot make a lagging replica appear current. */
    private final int rowId = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    private final String query = "SELECT counter FROM " + TABLE + " WHERE id = " + rowId;
    private final NavigableMap<Long, Long> acknowledgementNanos = new ConcurrentSkipListMap<>();
    private final Queue<LagSample> samples = new ConcurrentLinkedQueue<>();

    Heartbeat(SqlEndpoint primary) {
        primary.executeStatements(
                "DROP TABLE IF EXISTS " + TABLE,
                "CREATE TABLE " + TABLE + " (id INT NOT NULL PRIMARY KEY, counter BIGINT NOT NULL)",
                "INSERT INTO " + TABLE + " (id, counter) VALUES (" + rowId + ", 0)");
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
        samples.add(new LagSample(
                queryNanos, oldestMissing == null ? 0 : Math.max(0, queryNanos - oldestMissing.getValue())));
    }

    double computeLagP99Millis(TimeRange range) {
        Histogram lags = new Histogram(3);
        samples.stream()
                .filter(sample -> range.contains(sample.nanos()))
                .forEach(sample -> lags.recordValue(sample.lagNanos()));
        return Timing.toMillis(lags.getValueAtPercentile(99));
    }
}

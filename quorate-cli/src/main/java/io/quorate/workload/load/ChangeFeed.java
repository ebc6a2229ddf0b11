package io.quorate.workload.load;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.event.DeleteRowsEventData;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import io.quorate.base.OperationException;
import io.quorate.workload.Check;
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.BinlogConnection;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.table.ChangeReplay;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.TableVerifier;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A consumer of the binary log that resumes by GTID set after each lost connection, and keeps a copy of the table. */
public final class ChangeFeed implements AutoCloseable {
    /** {@code disconnections} has the errors that ended a connection or prevented one. */
    public record Summary(long rowChanges, double maxLagMs, Findings.Summary disconnections) {}

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
    private static final long LAG_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final Findings violations = new Findings();
    private final Findings disconnections = new Findings();
    private final ChangeReplay replay;
    private final LongAdder rowChangeCount = new LongAdder();
    private final NavigableMap<Long, Long> maxLagByIntervalStart = new ConcurrentSkipListMap<>();
    private final Tasks tasks = new Tasks();
    private volatile long heartbeatNanos = Timing.getNanos();
    private volatile boolean isCompared;

    // Confined to the feed's thread. The changes of a transaction take effect at its commit.
    private final List<Runnable> pendingChanges = new ArrayList<>();
    private String tableName = "";

    /** The table must have the loaded rows, and no write may be in progress. */
    ChangeFeed(TableModel model, SqlEndpoint primary, Supplier<SqlEndpoint> endpoints) {
        replay = new ChangeReplay(model, violations);
        String gtids = readExecutedGtids(primary);
        tasks.startOnPlatformThread("change-feed", () -> followLog(gtids, endpoints));
    }

    /** Returns the age of the oldest heartbeat on arrival, of those that arrived in {@code range}. */
    public double findMaxLagMillis(TimeRange range) {
        return Timing.toMillis(maxLagByIntervalStart.subMap(range.startNanos(), range.endNanos()).values().stream()
                .reduce(0L, Math::max));
    }

    /** Returns the age of the latest heartbeat that has arrived. */
    public double getLagMillis() {
        return Timing.toMillis(Timing.getNanos() - heartbeatNanos);
    }

    public Summary summarize(TimeRange range) {
        return new Summary(rowChangeCount.sum(), findMaxLagMillis(range), disconnections.summarize());
    }

    public List<Check> listChecks() {
        return List.of(
                Check.requireNone("change_feed_differences", violations.summarize()),
                Check.requireAtLeast("change_feeds_compared_with_table", isCompared ? 1 : 0, 1));
    }

    /** After the last write: runs {@code verifier}, which passes each row of the table to its argument. */
    TableVerifier.Result compareTable(Function<Consumer<@Nullable Object[]>, TableVerifier.Result> verifier) {
        long barrierNanos = Timing.getNanos();
        if (!Timing.pollUntil(CATCH_UP_TIMEOUT, () -> heartbeatNanos > barrierNanos)) {
            return verifier.apply(_ -> {});
        }
        TableVerifier.Result result = verifier.apply(replay::compareRow);
        replay.compareRowCount(result.rowCount());
        isCompared = true;
        return result;
    }

    private static String readExecutedGtids(SqlEndpoint primary) {
        try (Connection sql = primary.openConnection();
                Statement statement = sql.createStatement();
                ResultSet rows = statement.executeQuery("SELECT @@global.gtid_executed")) {
            rows.next();
            return rows.getString(1);
        } catch (SQLException e) {
            throw OperationException.ofFailure("cannot read gtid_executed on " + primary, e);
        }
    }

    private void followLog(String initialGtids, Supplier<SqlEndpoint> endpoints) {
        String gtids = initialGtids;
        while (tasks.isRunning()) {
            try (BinlogConnection current = endpoints.get().createBinlogConnection(gtids)) {
                disconnections.add(current.readEvents(this::handleEvent));
                gtids = current.getCommittedGtids();
            } catch (OperationException e) {
                disconnections.add(e.toString());
            }
            Timing.sleep(RETRY_DELAY);
        }
    }

    private void handleEvent(Event event) {
        EventData data = event.getData();
        switch (data) {
            case GtidEventData _ -> pendingChanges.clear();
            case TableMapEventData map -> tableName = map.getDatabase() + "." + map.getTable();
            case WriteRowsEventData rows -> rows.getRows().forEach(row -> addChange(null, row));
            case UpdateRowsEventData rows -> rows.getRows().forEach(row -> addChange(row.getKey(), row.getValue()));
            case DeleteRowsEventData rows -> rows.getRows().forEach(row -> addChange(row, null));
            case XidEventData _ -> pendingChanges.forEach(Runnable::run);
            case QueryEventData query when query.getSql().contains("ALTER TABLE") -> replay.applyMigration();
            case null, default -> {}
        }
    }

    private void addChange(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
        if (tableName.equals(TableLayout.TABLE)) {
            pendingChanges.add(() -> {
                replay.applyChange(before, after);
                rowChangeCount.increment();
            });
        } else if (tableName.equals(Heartbeat.TABLE) && after != null) {
            pendingChanges.add(() -> recordHeartbeat((Long) requireNonNull(after[1])));
        }
    }

    private void recordHeartbeat(long writeNanos) {
        long nowNanos = Timing.getNanos();
        maxLagByIntervalStart.merge(nowNanos - nowNanos % LAG_INTERVAL_NANOS, nowNanos - writeNanos, Math::max);
        heartbeatNanos = writeNanos;
    }

    /** A platform thread that reads a socket ignores interrupts, so the next event or heartbeat ends it. */
    @Override
    public void close() {
        tasks.close();
    }
}

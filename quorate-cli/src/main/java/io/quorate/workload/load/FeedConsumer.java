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
import io.quorate.workload.Findings;
import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.BinlogConnection;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.table.ChangeReplay;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A consumer of the binary log that resumes by GTID set after each lost connection, and keeps a copy of the table. */
public final class FeedConsumer implements AutoCloseable {
    /**
     * The totals since the start.
     *
     * @param heartbeatNanos the latest value of the {@link Heartbeat}, on its writer's clock; the other fields are no older
     * @param disconnections the errors that ended a connection or prevented one
     */
    public record Status(
            long heartbeatNanos,
            long rowChangeCount,
            long checksumChange,
            Findings.Summary violations,
            Findings.Summary disconnections) {}

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Findings violations = new Findings();
    private final Findings disconnections = new Findings();
    private final ChangeReplay replay;
    private final LongAdder rowChangeCount = new LongAdder();
    private final PrimaryLocator locator;
    private final Tasks tasks = new Tasks();
    private volatile long heartbeatNanos;

    // Confined to the consumer's thread. The changes of a transaction take effect at its commit.
    private final List<Runnable> pendingChanges = new ArrayList<>();
    private String tableName = "";

    /** Follows the router's write address, or else the primary. The table must have the loaded rows, and get no write yet. */
    FeedConsumer(TableModel model, GroupEndpoints endpoints) {
        replay = new ChangeReplay(model, violations);
        locator = new PrimaryLocator(endpoints.nodes(), RETRY_DELAY, _ -> {});
        String gtids = readExecutedGtids(locator.waitForPrimary());
        GroupEndpoints.Router router = endpoints.router();
        Supplier<SqlEndpoint> sources = router == null ? locator::waitForPrimary : router::writeEndpoint;
        tasks.startOnPlatformThread("change-feed", () -> followLog(gtids, sources));
    }

    Status getStatus() {
        return new Status(
                heartbeatNanos,
                rowChangeCount.sum(),
                replay.getChecksumChange(),
                violations.summarize(),
                disconnections.summarize());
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
            pendingChanges.add(() -> heartbeatNanos = (Long) requireNonNull(after[1]));
        }
    }

    /** A platform thread that reads a socket ignores interrupts, so the next event or heartbeat ends it. */
    @Override
    public void close() {
        try (locator) {
            tasks.close();
        }
    }
}

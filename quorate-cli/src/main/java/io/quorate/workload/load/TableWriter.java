package io.quorate.workload.load;

import static java.util.Objects.requireNonNull;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.client.GroupEndpoints;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.table.ColumnModel;
import io.quorate.workload.table.ColumnModel.Role;
import io.quorate.workload.table.TableLayout;
import io.quorate.workload.table.TableModel;
import io.quorate.workload.table.WriteKind;
import io.quorate.workload.table.WriteLedger;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the scheduled writes and records their outcomes in the ledger. Each connection runs {@link #sendWrites}. */
final class TableWriter {
    private static final Duration RETRY_DELAY = Duration.ofMillis(2);

    /** A statement and the columns whose values are its parameters. */
    private record Template(String sql, List<ColumnModel> parameters) {}

    private record Write(WriteKind kind, int row, int version) {}

    private final TableModel model;
    private final WriteLedger ledger;
    private final GroupMonitor monitor;
    private final GroupEndpoints.@Nullable Router router;
    private final RowChooser chooser;
    private final LoadFindings findings;
    private final Map<WriteKind, Template> templates = new EnumMap<>(WriteKind.class);

    TableWriter(
            TableModel model,
            GroupMonitor monitor,
            GroupEndpoints.@Nullable Router router,
            RowChooser chooser,
            LoadFindings findings) {
        this.model = model;
        this.ledger = model.getLedger();
        this.monitor = monitor;
        this.router = router;
        this.chooser = chooser;
        this.findings = findings;
        for (WriteKind kind : WriteKind.values()) {
            templates.put(kind, createTemplate(model.getSourceLayout(), kind));
        }
    }

    void sendWrites(RequestSchedule schedule, LoadSettings settings, RandomGenerator random, Tasks tasks) {
        try (SqlSession session = router == null ? monitor.createPrimarySession() : new SqlSession(Duration.ZERO)) {
            while (tasks.isRunning()) {
                int request = schedule.waitForNextRequest();
                long sentNanos = System.nanoTime();
                if (commitWrites(session, chooseWrites(settings, random))) {
                    io.quorate.base.Probe.record(1, session.threadId, schedule.getScheduledNanos(request), sentNanos);
                    schedule.recordCompletion(request, Timing.getNanos());
                }
            }
        }
    }

    private static Template createTemplate(TableLayout layout, WriteKind kind) {
        return switch (kind) {
            case UPDATE_UNINDEXED -> createUpdate(layout, Role.UNINDEXED);
            case UPDATE_INDEXED -> createUpdate(layout, Role.INDEXED);
            case INSERT -> {
                List<ColumnModel> columns =
                        layout.getColumns(Role.REFERENCE, Role.IMMUTABLE, Role.INDEXED, Role.UNINDEXED, Role.REVISION);
                yield new Template(TableLayout.formatInsert(columns, 1), columns);
            }
            case DELETE ->
                new Template("DELETE FROM " + TableLayout.TABLE + layout.formatKeyPredicate(), layout.getKeyColumns());
        };
    }

    private static Template createUpdate(TableLayout layout, Role role) {
        List<ColumnModel> columns = layout.getColumns(role);
        return new Template(
                "UPDATE %s SET %s, revision = revision + 1%s"
                        .formatted(
                                TableLayout.TABLE,
                                TableLayout.joinNames(columns, " = ?", ", "),
                                layout.formatKeyPredicate()),
                Stream.concat(columns.stream(), layout.getKeyColumns().stream()).toList());
    }

    /** Returns the writes of one transaction in row order, which rules out deadlocks. */
    private List<Write> chooseWrites(LoadSettings settings, RandomGenerator random) {
        List<Write> writes = new ArrayList<>(settings.writesPerTransaction());
        while (writes.size() < settings.writesPerTransaction()) {
            WriteKind kind = settings.writeMix().chooseKind(random);
            int row = switch (kind) {
                case UPDATE_UNINDEXED, UPDATE_INDEXED -> chooser.chooseRow(random);
                case INSERT -> ledger.allocateRow();
                case DELETE -> chooser.chooseRowToDelete(random);
            };
            writes.add(new Write(kind, row, ledger.beginWrite(kind, row)));
        }
        writes.sort(Comparator.comparingInt(Write::row));
        return writes;
    }

    /** Sends {@code writes} again for as long as they are refused, and returns whether they were acknowledged. */
    private boolean commitWrites(SqlSession session, List<Write> writes) {
        SqlSession.Request<List<Write>> body = () -> executeWrites(session, writes);
        while (true) {
            try {
                session.execute(
                                router == null ? monitor.waitForPrimaryEndpoint() : router.writeEndpoint(),
                                writes.size() == 1 ? body : () -> session.runTransaction(body))
                        .forEach(this::recordAcknowledged);
                return true;
            } catch (SQLException e) {
                monitor.reportFailedWrite();
                if (!WriteOutcome.isRetryable(e)) {
                    recordFailure(writes, e);
                    return false;
                }
                findings.retriedWrites.add(SqlSession.describeFailure(e));
                Timing.sleep(RETRY_DELAY);
            }
        }
    }

    /** Returns the writes that affected a row. */
    private List<Write> executeWrites(SqlSession session, List<Write> writes) throws SQLException {
        List<Write> effective = new ArrayList<>(writes.size());
        for (Write write : writes) {
            if (executeWrite(session, write)) {
                effective.add(write);
            } else if (!ledger.wasDeleteSent(write.row())) {
                findings.lostRows.add("%s found no row, and no delete was sent for it".formatted(write));
            }
        }
        return effective;
    }

    private boolean executeWrite(SqlSession session, Write write) throws SQLException {
        Template template = requireNonNull(templates.get(write.kind()));
        PreparedStatement statement = session.prepareStatement(template.sql());
        model.bindValues(statement, 1, template.parameters(), write.row(), write.version());
        int affectedRowCount = statement.executeUpdate();
        if (write.kind() == WriteKind.INSERT) {
            try (ResultSet keys = statement.getGeneratedKeys()) {
                if (keys.next()) {
                    ledger.recordGeneratedId(write.row(), keys.getLong(1));
                }
            }
        }
        return affectedRowCount > 0;
    }

    private void recordAcknowledged(Write write) {
        ledger.recordAcknowledged(write.kind(), write.row());
        if (write.kind() == WriteKind.INSERT) {
            chooser.offerInsertedRow(write.row());
        }
    }

    private void recordFailure(List<Write> writes, SQLException failure) {
        if (WriteOutcome.classifyFailure(failure) == WriteOutcome.UNKNOWN) {
            writes.forEach(write -> ledger.recordUnknown(write.kind(), write.row()));
            findings.unknownWrites.add(SqlSession.describeFailure(failure));
        } else {
            findings.failedWrites.add(SqlSession.describeFailure(failure));
        }
    }
}

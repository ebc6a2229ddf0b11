package io.quorate.workload.faults;

import io.quorate.workload.Tasks;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.SqlSession;
import io.quorate.workload.client.WriteOutcome;
import io.quorate.workload.history.History;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Phaser;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, whatever that node's role. Clients never follow the primary, so a deposed primary keeps
 * receiving writes and reads for as long as it would accept them.
 */
final class ListClient {
    static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration DELAY_AFTER_FAILURE = Duration.ofMillis(50);
    private static final Duration ROLE_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int PRIMARY_WRITE_PERCENT = 75;
    private static final int REPLICA_WRITE_PERCENT = 2;
    private static final int REPLICA_SLOWDOWN = 4;

    private record Role(boolean primary, long epoch) {}

    private final SqlEndpoint node;
    private final ListKeys keys;
    private final HistoryRecorder recorder;
    private final RandomGenerator random;
    private final SqlSession session = new SqlSession(RESPONSE_TIMEOUT);
    private boolean writesOnly;
    private @Nullable Role role;
    private List<Long> lastReadPair = List.of();
    private int lastReadConnection;

    ListClient(SqlEndpoint node, ListKeys keys, HistoryRecorder recorder, RandomGenerator random) {
        this.node = node;
        this.keys = keys;
        this.recorder = recorder;
        this.random = random;
    }

    /** Sends requests {@code interval} apart on average while the node is primary, and fewer while it is a replica. */
    void sendRequests(Duration interval, Tasks tasks, BooleanSupplier mayWrite) {
        try (session) {
            while (tasks.isRunning()) {
                if (role == null) {
                    Timing.sleep(DELAY_AFTER_FAILURE);
                    refreshRole();
                    continue;
                }
                boolean isPrimary = role.primary();
                long nextNanos = Timing.getNanos()
                        + random.nextLong(2 * interval.toNanos() * (isPrimary ? 1 : REPLICA_SLOWDOWN));
                if (random.nextInt(100) < (isPrimary ? PRIMARY_WRITE_PERCENT : REPLICA_WRITE_PERCENT)
                        && mayWrite.getAsBoolean()) {
                    sendRandomWrite();
                } else {
                    readPair();
                }
                Timing.sleepUntil(nextNanos);
            }
        }
    }

    /**
     * Sends writes {@code interval} apart while the node is primary. It saves the role query after each write, so these
     * writes have no epoch in the history.
     */
    void sendWrites(Duration interval, Tasks tasks, BooleanSupplier mayWrite) {
        writesOnly = true;
        try (session) {
            long nextNanos = 0;
            while (tasks.isRunning()) {
                if (role == null || !role.primary() || !mayWrite.getAsBoolean()) {
                    Timing.sleep(ROLE_POLL_INTERVAL);
                    refreshRole();
                    nextNanos = Timing.getNanos();
                } else {
                    sendRandomWrite();
                    nextNanos += random.nextLong(2 * interval.toNanos());
                    Timing.sleepUntil(nextNanos);
                }
            }
        }
    }

    /** Connects, waits for {@code start}, and sends writes of one row without a pause. They hold no lock across a round trip, so only the node limits their rate. */
    void sendPointWrites(Tasks tasks, Phaser start) {
        writesOnly = true;
        try (session) {
            try {
                refreshRole();
            } finally {
                // Logins would otherwise compete with the writes, and take most of the time.
                start.arriveAndAwaitAdvance();
            }
            while (tasks.isRunning()) {
                appendToOneHotRow();
            }
        }
    }

    private void appendToOneHotRow() {
        appendToHotRows(List.of(keys.choosePairToAppend(random, !writesOnly).get(random.nextInt(2))));
    }

    private void sendRandomWrite() {
        switch (random.nextInt(10)) {
            case 0 -> appendToColdRow(keys.allocateColdKey());
            case 1 -> appendToColdRow(keys.acquireColdKey());
            case 2 -> deleteRow(keys.acquireColdKey());
            case 3, 4 -> appendToHotRows(keys.choosePairToAppend(random, !writesOnly));
            default -> appendToOneHotRow();
        }
    }

    private void appendToColdRow(long key) {
        List<Long> rowKeys = List.of(key);
        long firstToken = recorder.allocateToken();
        WriteOutcome outcome =
                sendWrite(rowKeys, firstToken, false, () -> ListTable.appendToken(session, rowKeys, firstToken));
        if (outcome == WriteOutcome.ACKNOWLEDGED && random.nextBoolean()) {
            // If this scan misses the write that was just acknowledged, the final list lacks the second token.
            long token = recorder.allocateToken();
            outcome = sendWrite(rowKeys, token, false, () -> ListTable.appendThroughIndex(session, firstToken, token));
        }
        if (outcome == WriteOutcome.ACKNOWLEDGED) {
            keys.releaseColdKey(key);
        }
    }

    private void deleteRow(long key) {
        sendWrite(List.of(key), recorder.allocateToken(), true, () -> ListTable.deleteRow(session, key));
    }

    private void appendToHotRows(List<Long> rowKeys) {
        long token = recorder.allocateToken();
        sendWrite(rowKeys, token, false, () -> ListTable.appendToken(session, rowKeys, token));
    }

    private WriteOutcome sendWrite(
            List<Long> rowKeys, long token, boolean isDelete, SqlSession.Request<Integer> statements) {
        WriteOutcome outcome = WriteOutcome.ACKNOWLEDGED;
        long startNanos = Timing.getNanos();
        try {
            session.execute(node, rowKeys.size() == 1 ? statements : () -> session.runTransaction(statements));
        } catch (SQLException e) {
            outcome = WriteOutcome.classifyFailure(e);
        }
        TimeRange time = TimeRange.endNow(startNanos);
        Long epoch = writesOnly && outcome == WriteOutcome.ACKNOWLEDGED
                ? null
                : refreshRole().map(Role::epoch).orElse(null);
        recorder.recordWrite(new History.Write(node.getName(), time, epoch, token, isDelete, rowKeys, outcome));
        return outcome;
    }

    private void readPair() {
        // The hot pairs move on while a node is down, so only a pair that it has shown reveals whether it went back.
        boolean repeatsRead = !lastReadPair.isEmpty() && lastReadConnection != session.getConnectionCount();
        List<Long> pair = repeatsRead ? lastReadPair : keys.choosePairToRead(random);
        long startNanos = Timing.getNanos();
        try {
            ListTable.Rows rows =
                    session.execute(node, () -> ListTable.readRows(session, pair.getFirst(), pair.getLast()));
            TimeRange time = TimeRange.endNow(startNanos);
            lastReadPair = pair;
            lastReadConnection = session.getConnectionCount();
            pair.forEach(key -> rows.lists().putIfAbsent(key, List.of()));
            boolean onPrimary = refreshRole().filter(Role::primary).isPresent();
            recorder.recordRead(
                    new History.Read(node.getName(), time, onPrimary, rows.generation(), Map.copyOf(rows.lists())));
        } catch (SQLException e) {
            recorder.recordFailedRead(node.getName(), startNanos, e);
            role = null;
        }
    }

    /** Reads the node's role again, and returns it if it has not changed. No node returns to an epoch that it left. */
    private Optional<Role> refreshRole() {
        Role previous = role;
        try {
            role = session.execute(node, this::queryRole);
        } catch (SQLException e) {
            role = null;
        }
        return Optional.ofNullable(role).filter(current -> current.equals(previous));
    }

    private Role queryRole() throws SQLException {
        try (ResultSet rows =
                session.prepareStatement("SELECT @@read_only, @@quorate_epoch").executeQuery()) {
            rows.next();
            return new Role(!rows.getBoolean(1), rows.getLong(2));
        }
    }
}

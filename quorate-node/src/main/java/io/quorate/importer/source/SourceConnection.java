package io.quorate.importer.source;

import static io.quorate.schema.SqlQuoting.quoteIdentifier;
import static io.quorate.schema.SqlQuoting.quoteString;
import static java.util.stream.Collectors.joining;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.schema.Column;
import io.quorate.schema.TableDefinition;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A SQL connection to the source. Failed requests throw what {@link SourceErrors} decides. One thread at a time may
 * use it, and any thread may close it.
 */
public final class SourceConnection implements AutoCloseable {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    /** How long the source waits for a reader that is throttled or waits for its group. */
    static final Duration WRITE_TIMEOUT = Duration.ofHours(1);

    private static final Logger LOG = LoggerFactory.getLogger(SourceConnection.class);
    private static final int TRANSACTION_TIMEOUT_SECONDS = 5;

    private static final Pattern OWNED_GTID = Pattern.compile("(\\d+)#(\\d+)");
    /** MySQL merges up to 15 sorted runs in its sort buffer, which must hold a row of each. It allocates only what it uses. */
    private static final int SORT_BUFFER_ROW_COUNT = 16;

    private static final int LARGE_ROW_BYTES = 256 << 10;
    /** Bounds the memory of the process: only one connection at a time reads large rows. */
    private static final Semaphore LARGE_ROW_PERMITS = new Semaphore(1, true);

    private static final String SESSION_SETTINGS =
            """
            SET time_zone = '+00:00', sql_mode = '', sql_quote_show_create = 1, \
            transaction_isolation = 'REPEATABLE-READ', autocommit = 1, completion_type = 'NO_CHAIN', \
            max_execution_time = 0, sql_big_selects = 1, sql_select_limit = 18446744073709551615, max_sort_length = 65536, \
            /*!80030 show_gipk_in_create_table_and_information_schema = 1, */ \
            information_schema_stats_expiry = 0, lock_wait_timeout = 2, wait_timeout = 2147483, net_write_timeout =\s""" + WRITE_TIMEOUT.toSeconds() + ", " + formatSortBufferSetting(LARGE_ROW_BYTES);

    private final SourceOptions source;
    private final Connection connection;

    public enum LockMode {
        /** Delays nobody while it waits, and so overlapping writers can starve it. */
        READ,
        /** Waits ahead of all later readers and writers. */
        WRITE
    }

    /** A transaction that has a GTID, and has not finished. {@code number} is the GTID without its UUID. */
    public record OwnedGtid(long number, long connectionId) {}

    private interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    /** A request fails if the source is silent for {@code responseTimeout}. */
    public SourceConnection(SourceOptions source, Duration responseTimeout) {
        source.checkVerification();
        this.source = source;
        Properties properties = new Properties();
        properties.setProperty("user", source.user());
        properties.setProperty("password", source.password());
        properties.setProperty("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
        properties.setProperty("socketTimeout", Long.toString(responseTimeout.toMillis()));
        properties.setProperty("allowLocalInfile", "false");
        properties.setProperty("permitRedirect", "false");
        properties.setProperty("initSql", SESSION_SETTINGS);
        if (source.authorities() == null) {
            properties.setProperty("sslMode", "disable");
        } else {
            properties.setProperty("sslMode", source.verifyIdentity() ? "verify-full" : "verify-ca");
            properties.setProperty("serverSslCert", source.authorities());
            properties.setProperty("deferCertificateValidation", "false");
        }
        try {
            connection = DriverManager.getConnection("jdbc:mariadb://" + source.address() + "/", properties);
        } catch (SQLException e) {
            throw new SourceUnavailableException(source, e);
        }
    }

    /**
     * Returns a value that changes whenever the same GTIDs can stand for other rows: at a failover, at a restart, which can
     * follow a crash or a restore, and at a RESET, which can reset the GTIDs. MySQL derives Uptime from the time of the
     * statement, so the difference is exact.
     */
    String readHistoryId() {
        String startedServer = queryValue("""
                SELECT CONCAT('server_uuid=', @@GLOBAL.server_uuid, ' start_time=', UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED))
                FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Uptime'""");
        return startedServer + " reset_count="
                + queryRows("SHOW GLOBAL STATUS LIKE 'Com_reset'").getFirst().get(1);
    }

    public GtidSet readExecutedGtids() {
        return new GtidSet(queryValue("SELECT @@GLOBAL.gtid_executed"));
    }

    /** Returns the source's clock in microseconds since the epoch. */
    public long readTimeMicros() {
        return Long.parseLong(queryValue("SELECT CAST(UNIX_TIMESTAMP(NOW(6)) * 1000000 AS SIGNED)"));
    }

    public Set<OwnedGtid> readOwnedGtids() {
        return OWNED_GTID
                .matcher(queryValue("SELECT @@GLOBAL.gtid_owned"))
                .results()
                .map(match -> new OwnedGtid(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))))
                .collect(Collectors.toSet());
    }

    /** Returns the client connections that run no statement, or none if the account may not see them. */
    public Set<Long> listIdleConnectionIds() {
        Set<Long> ids = new HashSet<>();
        tryStatement("""
                SELECT PROCESSLIST_ID FROM performance_schema.threads
                WHERE NAME = 'thread/sql/one_connection' AND PROCESSLIST_COMMAND = 'Sleep'""", row -> ids.add(row.getLong(1)), Set.of(SourceErrors.TABLE_ACCESS_DENIED));
        return ids;
    }

    /** Waits until a new snapshot shows the transactions {@code gtids}, and stops the import if the source lacks one. */
    public void requireTransactions(String gtids) {
        if (queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(%s, %d)"
                        .formatted(quoteString(gtids), TRANSACTION_TIMEOUT_SECONDS))
                .equals("0")) {
            return;
        }
        // The binary log has a transaction before it commits, which can wait for a semi-synchronous replica.
        String owned =
                OWNED_GTID.matcher(queryValue("SELECT @@GLOBAL.gtid_owned")).replaceAll("$1");
        String uncommitted = subtractGtids(gtids, readExecutedGtids().toString());
        String missing = subtractGtids(uncommitted, owned);
        if (!missing.isEmpty()) {
            throw new ImportException(
                    "the source %s lacks transactions that are already imported: gtids=%s".formatted(source, missing));
        }
        if (!uncommitted.isEmpty()) {
            throw new SourceUnavailableException(
                    "the source %s has not committed transactions of its binary log: gtids=%s"
                            .formatted(source, uncommitted));
        }
    }

    /** Stops the import unless the binary log still has every transaction that is not in {@code gtids}. */
    public void requireBinlogAfter(String gtids) {
        String purged = readPurgedGtidsExcept(gtids);
        if (!purged.isEmpty()) {
            throw new ImportException(
                    "the source %s has purged binary logs that the import needs: gtids=%s".formatted(source, purged));
        }
    }

    public String readPurgedGtidsExcept(String gtids) {
        return subtractGtids(queryValue("SELECT @@GLOBAL.gtid_purged"), gtids);
    }

    public String subtractGtids(String minuend, String subtrahend) {
        return queryValue("SELECT GTID_SUBTRACT(%s, %s)".formatted(quoteString(minuend), quoteString(subtrahend)));
    }

    public void beginSnapshot() {
        runStatement("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY", _ -> {});
    }

    public void endSnapshot() {
        runStatement("ROLLBACK", _ -> {});
    }

    /** Makes the source close this connection, and so release its locks, a few seconds after this process stalls. */
    public void limitIdleTime() {
        runStatement("SET wait_timeout = " + TRANSACTION_TIMEOUT_SECONDS, _ -> {});
    }

    /** Waits until no other transaction that has written to {@code tables} is open. Returns false after 2 s, or if the source refuses {@code mode}. */
    public boolean tryLockTables(List<SourceTable> tables, LockMode mode) {
        return tryStatement(
                tables.stream()
                        .map(table -> table.getQuotedName() + " " + mode)
                        .collect(joining(", ", "LOCK TABLES ", "")),
                _ -> {},
                Set.of(
                        SourceErrors.LOCK_WAIT_TIMEOUT,
                        SourceErrors.DEADLOCK,
                        SourceErrors.SERVER_READ_ONLY,
                        SourceErrors.DATABASE_READ_ONLY));
    }

    /** Fails if the locks have ended early. */
    public void unlockTables() {
        runStatement("UNLOCK TABLES", _ -> {});
    }

    /** Streams the rows that {@code clauses} select, and returns their count. */
    public long readRows(SourceTable table, String clauses, Consumer<@Nullable Object[]> consumer) {
        long rowBytes = measureLargestRow(table, clauses);
        if (rowBytes <= LARGE_ROW_BYTES) {
            return readColumns(table, table.getColumns(), clauses, consumer);
        }
        LARGE_ROW_PERMITS.acquireUninterruptibly();
        try {
            runStatement("SET " + formatSortBufferSetting(rowBytes), _ -> {});
            long rowCount = readColumns(table, table.getColumns(), clauses, consumer);
            runStatement("SET " + formatSortBufferSetting(LARGE_ROW_BYTES), _ -> {});
            return rowCount;
        } finally {
            LARGE_ROW_PERMITS.release();
        }
    }

    /** The source sorts whole rows if the key has a prefix or a SET column. */
    private static String formatSortBufferSetting(long rowBytes) {
        return "sort_buffer_size = CAST(GREATEST(@@GLOBAL.sort_buffer_size, %d) AS UNSIGNED)"
                .formatted(SORT_BUFFER_ROW_COUNT * rowBytes);
    }

    /** Returns the key values of the row at {@code offset} among those that {@code clauses} select, if there is one. */
    public @Nullable Object @Nullable [] findKey(SourceTable table, String clauses, long offset) {
        TableDefinition definition = table.getDefinition();
        List<@Nullable Object[]> keys = new ArrayList<>();
        readColumns(
                table,
                definition.getIndexColumns(definition.primaryKey()),
                clauses + " LIMIT 1 OFFSET " + offset,
                keys::add);
        return keys.isEmpty() ? null : keys.getFirst();
    }

    /** Stops the import before it receives a row that could exhaust the heap. */
    private long measureLargestRow(SourceTable table, String clauses) {
        String size = table.getColumns().stream()
                .filter(column -> column.type().getMaxByteLength() > LARGE_ROW_BYTES)
                .map(column -> "IFNULL(LENGTH(" + quoteIdentifier(column.name()) + "), 0)")
                .collect(joining(" + "));
        long rowBytes = size.isEmpty()
                ? 0
                : Long.parseLong(queryValue(formatQuery("IFNULL(MAX(" + size + "), 0)", table, clauses)));
        table.checkRowSize(rowBytes);
        return rowBytes;
    }

    private long readColumns(
            SourceTable table, List<Column> columns, String clauses, Consumer<@Nullable Object[]> consumer) {
        String items = columns.stream()
                .map(column -> ResultValues.formatSelectItem(column, table.readsJsonAsText()))
                .collect(joining(", "));
        int[] positions = columns.stream()
                .mapToInt(column -> table.getDefinition().findColumnPositionById(column.id()))
                .toArray();
        return runStatement(formatQuery(items, table, clauses), row -> {
            @Nullable Object[] values = table.createValues();
            for (int index = 0; index < positions.length; index++) {
                try {
                    values[positions[index]] = ResultValues.readValue(
                            row, index + 1, columns.get(index).type(), table.readsJsonAsText());
                } catch (IllegalArgumentException e) {
                    throw table.createValueError(values, positions[index], e);
                }
            }
            consumer.accept(values);
        });
    }

    private static String formatQuery(String items, SourceTable table, String clauses) {
        String hint = table.isKeyless()
                ? ""
                : "FORCE INDEX ("
                        + quoteIdentifier(table.getDefinition().primaryKey().name()) + ")";
        return "SELECT %s FROM %s %s %s".formatted(items, table.getQuotedName(), hint, clauses);
    }

    private String queryValue(String sql) {
        return queryRows(sql).getFirst().getFirst();
    }

    /** Returns each value as text, which is empty for NULL. */
    List<List<String>> queryRows(String sql) {
        List<List<String>> rows = new ArrayList<>();
        runStatement(sql, row -> {
            List<String> values = new ArrayList<>();
            for (int index = 1; index <= row.getMetaData().getColumnCount(); index++) {
                values.add(Objects.requireNonNullElse(row.getString(index), ""));
            }
            rows.add(values);
        });
        return rows;
    }

    private long runStatement(String sql, RowHandler handler) {
        try {
            return executeStatement(sql, handler);
        } catch (SQLException e) {
            throw SourceErrors.convertError(source, e);
        }
    }

    /** Returns false if the statement fails with one of {@code toleratedCodes}. */
    private boolean tryStatement(String sql, RowHandler handler, Set<Integer> toleratedCodes) {
        try {
            executeStatement(sql, handler);
            return true;
        } catch (SQLException e) {
            if (toleratedCodes.contains(e.getErrorCode())) {
                return false;
            }
            throw SourceErrors.convertError(source, e);
        }
    }

    private long executeStatement(String sql, RowHandler handler) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.setFetchSize(1);
            return statement.execute(sql) ? handleRows(statement.getResultSet(), handler) : 0;
        }
    }

    private long handleRows(ResultSet rows, RowHandler handler) throws SQLException {
        try {
            long rowCount = 0;
            for (; rows.next(); rowCount++) {
                handler.handleRow(rows);
            }
            return rowCount;
        } catch (RuntimeException e) {
            // Closing the statement would otherwise read the rest of the result.
            connection.abort(Runnable::run);
            throw e;
        }
    }

    /** Ends a running request too, and does not wait for an unreachable source. */
    @Override
    public void close() {
        Thread.startVirtualThread(() -> {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                LOG.debug("cannot close a connection to {}", source, e);
            }
        });
    }
}

package io.quorate.coordinator.rollout;

import io.quorate.base.Deadline;
import io.quorate.base.OperationException;
import io.quorate.base.OperationException.Kind;
import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.security.Credentials;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each rollout as one row in the cluster's coordinator group, as it does each restore id. A table is created with its first row. */
public final class SqlRolloutStore implements RolloutStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqlRolloutStore.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final int DUPLICATE_KEY = 1062;
    private static final Set<Integer> UNKNOWN_DATABASE_OR_TABLE = Set.of(1049, 1146);

    private static final String CREATE_TABLE = """
            CREATE TABLE IF NOT EXISTS quorate_coordinator.rollouts (
              id VARBINARY(255) NOT NULL PRIMARY KEY,
              revision BIGINT NOT NULL,
              active TINYINT NOT NULL,
              created_at_millis BIGINT NOT NULL,
              format_version INT NOT NULL,
              document MEDIUMBLOB NOT NULL,
              KEY by_active (active),
              KEY by_creation (created_at_millis))""";
    private static final String CREATE_DATABASE = "CREATE DATABASE IF NOT EXISTS quorate_coordinator";
    private static final String CREATE_RESTORE_TABLE = """
            CREATE TABLE IF NOT EXISTS quorate_coordinator.restores (
              group_name VARBINARY(255) NOT NULL PRIMARY KEY,
              restore_id VARBINARY(255) NOT NULL)""";
    private static final String SELECT = "SELECT format_version, document FROM quorate_coordinator.rollouts ";

    // The values of the column "active".
    private static final int SETTLED = 0;
    private static final int ACTIVE = 1;
    private static final int AWAITING_OPERATOR = 2;

    private interface SqlOperation<T> {
        T execute(Connection connection, @Nullable String restoreId) throws SQLException;
    }

    private interface RowDecoder<T> {
        T decodeRow(ResultSet row) throws SQLException;
    }

    /** {@code restoreId} is constant, because a primary closes its connections at the end of its epoch. */
    private record PrimaryConnection(
            Connection connection, @Nullable String restoreId) {}

    private final ClusterFileWatcher clusterFile;
    private final ClusterClient client;
    private final Credentials credentials;
    private final Queue<PrimaryConnection> idleConnections = new ConcurrentLinkedQueue<>();

    public SqlRolloutStore(ClusterFileWatcher clusterFile, ClusterClient client, Credentials credentials) {
        this.clusterFile = clusterFile;
        this.client = client;
        this.credentials = credentials;
    }

    @Override
    public Optional<Rollout> findRollout(String id) {
        return selectRollouts("WHERE id = ?", id).stream().findFirst();
    }

    @Override
    public List<Rollout> listUnsettledRollouts() {
        return selectRollouts("WHERE active > ?", SETTLED);
    }

    @Override
    public List<Rollout> listNewestRollouts(int limit) {
        return selectRollouts("ORDER BY created_at_millis DESC LIMIT ?", limit);
    }

    @Override
    public List<Rollout> listRolloutsSince(Instant time) {
        return selectRollouts("WHERE created_at_millis >= ?", time.toEpochMilli());
    }

    /**
     * After a lost reply, the repeated statement finds its own revision and returns false; callers then read the row
     * again.
     */
    @Override
    public boolean compareAndSet(Rollout rollout) {
        return runOnPrimary(Kind.OUTCOME_UNKNOWN, (connection, restoreId) -> {
            if (rollout.revision() > 1 && !Objects.equals(rollout.storeRestoreId(), restoreId)) {
                // It was computed from a read before the restore.
                return false;
            }
            byte[] document = Json.MAPPER.writeValueAsBytes(rollout.withStoreRestoreId(restoreId));
            return rollout.revision() == 1
                    ? insertRollout(connection, rollout, document)
                    : executeUpdate(
                            connection,
                            "UPDATE quorate_coordinator.rollouts SET revision = ?, active = ?, created_at_millis = ?, document = ? WHERE id = ? AND revision = ?",
                            rollout.revision(),
                            encodeActivity(rollout),
                            rollout.createdAt().toEpochMilli(),
                            document,
                            rollout.getId(),
                            rollout.revision() - 1);
        });
    }

    @Override
    public Map<String, String> readRestoreIds() {
        return runOnPrimary(
                        Kind.UNREACHABLE,
                        (connection, _) -> selectRows(
                                connection,
                                row -> Map.entry(row.getString(1), row.getString(2)),
                                "SELECT group_name, restore_id FROM quorate_coordinator.restores"))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @Override
    public void saveRestoreId(String group, String restoreId) {
        runOnPrimary(Kind.OUTCOME_UNKNOWN, (connection, _) -> {
            executeUpdate(connection, CREATE_DATABASE);
            executeUpdate(connection, CREATE_RESTORE_TABLE);
            return executeUpdate(
                    connection, "REPLACE INTO quorate_coordinator.restores VALUES (?, ?)", group, restoreId);
        });
    }

    @Override
    public void close() {
        for (PrimaryConnection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
            closeConnection(idle);
        }
    }

    private static int encodeActivity(Rollout rollout) {
        if (rollout.isSettled()) {
            return SETTLED;
        }
        return rollout.isActive() ? ACTIVE : AWAITING_OPERATOR;
    }

    private List<Rollout> selectRollouts(String clause, Object parameter) {
        if (clusterFile.readConfig().groups().size() == 1) {
            // A rollout needs several groups, so a single group is spared the polling.
            return List.of();
        }
        return runOnPrimary(
                Kind.UNREACHABLE,
                (connection, restoreId) -> selectRows(
                        connection,
                        row -> decodeRollout(row.getInt(1), row.getBytes(2)).handleStoreRestore(restoreId),
                        SELECT + clause,
                        parameter));
    }

    /** Returns no rows if the table has yet to be created. */
    private static <T> List<T> selectRows(
            Connection connection, RowDecoder<T> decoder, String sql, Object... parameters) throws SQLException {
        List<T> results = new ArrayList<>();
        try (PreparedStatement statement = prepareStatement(connection, sql, parameters);
                ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                results.add(decoder.decodeRow(rows));
            }
        } catch (SQLException e) {
            if (!UNKNOWN_DATABASE_OR_TABLE.contains(e.getErrorCode())) {
                throw e;
            }
        }
        return results;
    }

    static Rollout decodeRollout(int formatVersion, byte[] document) {
        if (formatVersion != FORMAT_VERSION) {
            throw OperationException.ofFailure(
                    "cannot read a rollout: format_version=%d, expected %d; upgrade this coordinator"
                            .formatted(formatVersion, FORMAT_VERSION));
        }
        return Json.MAPPER.readValue(document, Rollout.class);
    }

    private static boolean insertRollout(Connection connection, Rollout rollout, byte[] document) throws SQLException {
        executeUpdate(connection, CREATE_DATABASE);
        executeUpdate(connection, CREATE_TABLE);
        try {
            return executeUpdate(
                    connection,
                    "INSERT INTO quorate_coordinator.rollouts VALUES (?, ?, ?, ?, ?, ?)",
                    rollout.getId(),
                    rollout.revision(),
                    rollout.isActive(),
                    rollout.createdAt().toEpochMilli(),
                    FORMAT_VERSION,
                    document);
        } catch (SQLException e) {
            if (e.getErrorCode() == DUPLICATE_KEY) {
                return false;
            }
            throw e;
        }
    }

    private static boolean executeUpdate(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
            return statement.executeUpdate() == 1;
        }
    }

    private static PreparedStatement prepareStatement(Connection connection, String sql, Object... parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private <T> T runOnPrimary(Kind failureKind, SqlOperation<T> operation) {
        Deadline deadline = Deadline.after(OPERATION_TIMEOUT);
        ClusterConfig cluster = clusterFile.readConfig();
        while (true) {
            PrimaryConnection primary = idleConnections.poll();
            try {
                if (primary == null) {
                    primary = connectToPrimary(cluster.getGroup(cluster.coordinatorGroup()), deadline);
                }
                T result = operation.execute(primary.connection(), primary.restoreId());
                requirePrimary(primary.connection());
                idleConnections.add(primary);
                return result;
            } catch (SQLException | OperationException e) {
                closeConnection(primary);
                close();
                if (deadline.isExpired() || e instanceof OperationException) {
                    throw new OperationException(
                            failureKind,
                            "cannot access the rollout state in group %s: %s"
                                    .formatted(cluster.coordinatorGroup(), e.getMessage()),
                            e);
                }
                deadline.sleepAtMost(RETRY_INTERVAL);
            }
        }
    }

    /** A node that has become a replica still answers reads, but they may be outdated. */
    private static void requirePrimary(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT @@read_only")) {
            if (!row.next() || row.getBoolean(1)) {
                throw new SQLException("the node is no longer the primary");
            }
        }
    }

    private PrimaryConnection connectToPrimary(GroupConfig group, Deadline deadline) throws SQLException {
        GroupMember primary = client.waitForPrimary(group, deadline);
        Connection connection = openConnection(primary.sqlAddress());
        // Read after connecting, so that the restore id is not older than the connection's data.
        Optional<NodeStatus> status = client.getAdminClient()
                .findStatus(primary.httpAddress(), SOCKET_TIMEOUT)
                .filter(NodeStatus::isWritable);
        if (status.isEmpty()) {
            connection.close();
            throw new SQLException("node " + primary.id() + " is no longer the primary");
        }
        return new PrimaryConnection(connection, status.get().getRestoreId());
    }

    private Connection openConnection(Address address) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", Credentials.INTERNAL_USER);
        properties.setProperty("password", credentials.adminToken());
        properties.setProperty("sslMode", "verify-full");
        properties.setProperty("serverSslCert", credentials.getAuthorityFile().toString());
        properties.setProperty("connectTimeout", Long.toString(SOCKET_TIMEOUT.toMillis()));
        properties.setProperty("socketTimeout", Long.toString(SOCKET_TIMEOUT.toMillis()));
        return DriverManager.getConnection("jdbc:mariadb://" + address + "/", properties);
    }

    private static void closeConnection(@Nullable PrimaryConnection primary) {
        try {
            if (primary != null) {
                primary.connection().close();
            }
        } catch (SQLException e) {
            LOG.debug("cannot close a connection", e);
        }
    }
}

package io.quorate.coordinator.rollout;

import io.quorate.cluster.Address;
import io.quorate.cluster.ClusterConfig;
import io.quorate.cluster.ClusterFileWatcher;
import io.quorate.cluster.Deadline;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.OperationException.Kind;
import io.quorate.cluster.admin.ClusterClient;
import io.quorate.cluster.admin.Json;
import io.quorate.cluster.security.Credentials;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each rollout as one row in the cluster's coordinator group. The table is created with the first rollout. */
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
    private static final String SELECT = "SELECT format_version, document FROM quorate_coordinator.rollouts ";

    private interface SqlOperation<T> {
        T execute(Connection connection) throws SQLException;
    }

    private final ClusterFileWatcher clusterFile;
    private final ClusterClient client;
    private final Credentials credentials;
    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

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
    public List<Rollout> listActiveRollouts() {
        return selectRollouts("WHERE active = ?", 1);
    }

    @Override
    public List<Rollout> listNewestRollouts(int limit) {
        return selectRollouts("ORDER BY created_at_millis DESC LIMIT ?", limit);
    }

    /**
     * After a lost reply, the repeated statement finds its own revision and returns false; callers then read the row
     * again.
     */
    @Override
    public boolean compareAndSet(Rollout rollout) {
        byte[] document = Json.MAPPER.writeValueAsBytes(rollout);
        return runOnPrimary(
                Kind.OUTCOME_UNKNOWN,
                connection -> rollout.revision() == 1
                        ? insertRollout(connection, rollout, document)
                        : executeUpdate(
                                connection,
                                "UPDATE quorate_coordinator.rollouts SET revision = ?, active = ?, document = ? WHERE id = ? AND revision = ?",
                                rollout.revision(),
                                rollout.isActive(),
                                document,
                                rollout.getId(),
                                rollout.revision() - 1));
    }

    @Override
    public void close() {
        for (Connection connection = idleConnections.poll(); connection != null; connection = idleConnections.poll()) {
            closeConnection(connection);
        }
    }

    private List<Rollout> selectRollouts(String clause, Object parameter) {
        if (clusterFile.readConfig().groups().size() == 1) {
            // A rollout needs several groups, so a single group is spared the polling.
            return List.of();
        }
        return runOnPrimary(Kind.UNREACHABLE, connection -> {
            List<Rollout> rollouts = new ArrayList<>();
            try (PreparedStatement statement = prepareStatement(connection, SELECT + clause, parameter);
                    ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    rollouts.add(decodeRollout(rows.getInt(1), rows.getBytes(2)));
                }
            } catch (SQLException e) {
                if (!UNKNOWN_DATABASE_OR_TABLE.contains(e.getErrorCode())) {
                    throw e;
                }
            }
            return rollouts;
        });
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
        executeUpdate(connection, "CREATE DATABASE IF NOT EXISTS quorate_coordinator");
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
            Connection connection = idleConnections.poll();
            try {
                if (connection == null) {
                    connection =
                            openConnection(client.waitForPrimary(cluster.getGroup(cluster.coordinatorGroup()), deadline)
                                    .sqlAddress());
                }
                T result = operation.execute(connection);
                requirePrimary(connection);
                idleConnections.add(connection);
                return result;
            } catch (SQLException | OperationException e) {
                closeConnection(connection);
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

    private static void closeConnection(@Nullable Connection connection) {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException e) {
            LOG.debug("cannot close a connection", e);
        }
    }
}

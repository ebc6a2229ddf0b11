package io.quorate.workload.client;

import io.quorate.base.OperationException;
import io.quorate.cluster.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.mariadb.jdbc.Configuration;

/** The SQL address of a node, a router or a MySQL server, reached with MariaDB Connector/J. Thread-safe. */
public final class SqlEndpoint {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private static final int MIN_HANDSHAKE_COUNT = 4;
    /** Over a network, a handshake mostly waits for round trips. */
    private static final int MAX_HANDSHAKE_COUNT = 64;

    private final String name;
    private final Address address;
    private final SqlAccount account;
    private final Connector connector;
    private final Connector spareConnector;

    /** Creates an endpoint whose connections prepare statements on the server. */
    public SqlEndpoint(String name, Address address, SqlAccount account) {
        this(name, address, account, true);
    }

    private SqlEndpoint(String name, Address address, SqlAccount account, boolean preparesOnServer) {
        this.name = name;
        this.address = address;
        this.account = account;
        Configuration configuration = createConfiguration(address, account, preparesOnServer);
        this.connector =
                new Connector(name, configuration, address.isLoopback() ? MIN_HANDSHAKE_COUNT : MAX_HANDSHAKE_COUNT);
        this.spareConnector = new Connector(name, configuration, MIN_HANDSHAKE_COUNT);
    }

    public String getName() {
        return name;
    }

    /** Returns an endpoint whose connections send prepared statements as text. */
    public SqlEndpoint withTextProtocol() {
        return new SqlEndpoint(name, address, account, false);
    }

    public Connection openConnection() throws SQLException {
        return connector.openConnection();
    }

    /** Like {@link #openConnection}, for a connection whose requests others can send meanwhile. */
    public Connection openSpareConnection() throws SQLException {
        return spareConnector.openConnection();
    }

    /** The connection receives the transactions that are not in {@code gtids}. */
    public BinlogConnection createBinlogConnection(String gtids) {
        return new BinlogConnection(address, account, gtids);
    }

    /** Runs {@code statements} in order on a new connection. */
    public void executeStatements(String... statements) {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        } catch (SQLException e) {
            throw OperationException.ofFailure("cannot run %.300s on %s".formatted(List.of(statements), name), e);
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private static Configuration createConfiguration(Address address, SqlAccount account, boolean preparesOnServer) {
        Properties properties = new Properties();
        properties.setProperty("user", account.user());
        properties.setProperty("password", account.password());
        properties.setProperty("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
        properties.setProperty("useServerPrepStmts", Boolean.toString(preparesOnServer));
        boolean verified = account.certificateAuthorityFile() != null || !address.isLoopback();
        properties.setProperty("allowPublicKeyRetrieval", Boolean.toString(!verified));
        properties.setProperty("sslMode", verified ? "verify-full" : "disable");
        if (account.certificateAuthorityFile() != null) {
            properties.setProperty(
                    "serverSslCert", account.certificateAuthorityFile().toString());
        }
        try {
            return Configuration.parse("jdbc:mariadb://" + address + "/", properties);
        } catch (SQLException e) {
            throw OperationException.ofFailure("cannot use the SQL address " + address, e);
        }
    }
}

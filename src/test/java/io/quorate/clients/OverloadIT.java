package io.quorate.clients;

import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static io.quorate.testing.SqlAssertions.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.cluster.local.LocalProcess;
import io.quorate.cluster.security.Credentials;
import io.quorate.mysql.Packet;
import io.quorate.mysql.SocketClient;
import io.quorate.mysql.TestPackets;
import io.quorate.schema.ServerProperties;
import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Large requests, large results and overload, none of which may end a process or cause a promotion. */
class OverloadIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withRouters(1);

    private long initialEpoch;

    @BeforeEach
    void createTable() throws SQLException {
        ClientTarget.resetDatabase(CLUSTER);
        CLUSTER.executeSql("g1", "CREATE TABLE shop.items (id INT PRIMARY KEY)");
        initialEpoch = readEpoch();
    }

    @AfterEach
    void checkClusterIsUnaffected() {
        assertThat(CLUSTER.getCluster().listProcesses()).allMatch(LocalProcess::isRunning);
        assertThat(readEpoch()).isEqualTo(initialEpoch);
    }

    private static long readEpoch() {
        return CLUSTER.runJsonCommand("status").requiredAt("/groups/0/epoch").asLong();
    }

    @ParameterizedTest
    @EnumSource
    void transfersLargePacketAndRefusesOversizedOne(ClientTarget target) throws SQLException {
        try (Connection connection = target.connectAsAdmin(CLUSTER, "sslMode=disable&maxAllowedPacket=1000000000")) {
            assertThat(queryLong(connection, "SELECT 1" + " ".repeat(17 << 20) + "+ 1"))
                    .isEqualTo(2);
            assertThat(queryString(connection, "SELECT REPEAT('x', 9000000), REPEAT('y', 9000000)")
                            .length())
                    .isEqualTo(9_000_000);
            assertThatThrownBy(() -> executeSql(connection, "SELECT 1" + " ".repeat(ServerProperties.MAX_PACKET_BYTES)))
                    .hasMessageContaining("limit=");
        }
    }

    /** The result is larger than the heaps of the node and the router. */
    @ParameterizedTest
    @EnumSource
    void streamsLargeResultToClientThatPausesReading(ClientTarget target) throws SQLException {
        int rowCount = 6_000;
        try (Connection slow = target.connectAsAdmin(CLUSTER, "sslMode=disable");
                Statement statement = slow.createStatement();
                Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(
                    other,
                    IntStream.range(0, rowCount)
                            .mapToObj(id -> "(" + id + ")")
                            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT id, REPEAT('x', 100000) FROM items");
            executeSql(other, "DELETE FROM items", "ALTER TABLE items MODIFY id BIGINT NOT NULL");
            for (int id = 0; id < rowCount; id++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(id);
            }
            assertThat(rows.next()).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource
    void releasesLocksOfIdleTransactionAfterWaitTimeout(ClientTarget target) throws SQLException {
        try (Connection idle = target.connectAsAdmin(CLUSTER, "");
                Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(idle, "BEGIN", "INSERT INTO items VALUES (1)", "SET wait_timeout = 1");
            executeSql(other, "INSERT INTO items VALUES (1)");
            assertThatThrownBy(() -> executeSql(idle, "COMMIT")).isInstanceOf(SQLException.class);
        }
    }

    /** One unread row of each client would together exceed the node's heap. */
    @ParameterizedTest
    @EnumSource
    void servesOtherClientsWhileManyStopReading(ClientTarget target) throws Exception {
        int port = target.getAddress(CLUSTER).port();
        String password = CLUSTER.getCluster().getCredentials().adminPassword();
        Packet query = TestPackets.createQuery("SELECT REPEAT('x', 4000000) FROM items");
        List<SocketClient> stalledClients = new ArrayList<>();
        try (Connection other = target.connectAsAdmin(CLUSTER, "")) {
            executeSql(other, "INSERT INTO items VALUES (1), (2), (3), (4), (5), (6), (7), (8)");
            for (int count = 0; count < 100; count++) {
                stalledClients.add(new SocketClient(port, Credentials.ADMIN_USER, password, ClientTarget.DATABASE));
                stalledClients.getLast().sendBytes(TestPackets.encodePacket(query.payload()));
                executeSql(other, "INSERT INTO items VALUES (" + (100 + count) + ")");
            }
            assertThat(queryLong(other, "SELECT COUNT(*) FROM items")).isEqualTo(108);
        } finally {
            for (SocketClient client : stalledClients) {
                client.close();
            }
        }
    }
}

package io.quorate.clients;

import static io.quorate.testing.Polling.waitUntil;
import static io.quorate.testing.SqlAssertions.executeSql;
import static io.quorate.testing.SqlAssertions.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.ByteSize;
import io.quorate.testing.ClusterFixture;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standard node with four or more processors moves most of these sessions to another event loop, once it is idle. */
class MovedSessionIT {
    private static final int SESSION_COUNT = 24;
    private static final String COUNT_SESSIONS =
            "SELECT COUNT(*) FROM information_schema.processlist WHERE db = 'moved'";

    @RegisterExtension
    static final ClusterFixture CLUSTER =
            new ClusterFixture(1).withNodesPerGroup(1).withNodeMemory(new ByteSize(1L << 30));

    @Test
    void endsTransactionsByCommitKillAndWaitTimeout() throws SQLException {
        CLUSTER.executeSql("g1", "CREATE DATABASE moved", "CREATE TABLE moved.t (id INT PRIMARY KEY)");
        List<Connection> sessions = new ArrayList<>();
        try (Connection observer = CLUSTER.connectToPrimary("g1")) {
            for (int id = 0; id < SESSION_COUNT; id++) {
                sessions.add(CLUSTER.connectToPrimary("g1"));
                executeSql(sessions.get(id), "USE moved", "BEGIN", "INSERT INTO t VALUES (" + id + ")");
            }
            for (int id = 0; id < SESSION_COUNT; id++) {
                Connection session = sessions.get(id);
                long connectionId = queryLong(session, "SELECT CONNECTION_ID() + SLEEP(0.2)");
                switch (id % 3) {
                    case 0 -> executeSql(session, "COMMIT");
                    case 1 -> executeSql(observer, "KILL " + connectionId);
                    default -> executeSql(session, "SET wait_timeout = 1");
                }
            }

            waitUntil(
                    "only the committed sessions remain",
                    () -> queryLong(observer, COUNT_SESSIONS) == SESSION_COUNT / 3);
            assertThat(queryLong(observer, "SELECT COUNT(*) FROM moved.t FOR UPDATE"))
                    .isEqualTo(SESSION_COUNT / 3);
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
    }
}

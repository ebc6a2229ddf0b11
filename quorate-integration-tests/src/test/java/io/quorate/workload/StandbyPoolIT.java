package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.client.PrimaryLocator;
import io.quorate.workload.client.SqlEndpoint;
import io.quorate.workload.client.StandbyPool;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyPoolIT {
    @Test
    void returnsConnectionThatWasOpenedEarlier(@TempDir Path directory) throws Exception {
        try (TemporaryGroup group = TestGroups.startGroup(directory, LaunchOptions.forTemporaryCluster());
                Tasks tasks = new Tasks()) {
            SqlEndpoint node = PrimaryLocator.findPrimary(group.getEndpoints().nodes());
            StandbyPool pool = new StandbyPool();
            CountDownLatch secondCheck = new CountDownLatch(2);
            BooleanSupplier isServing = () -> {
                secondCheck.countDown();
                return true;
            };
            tasks.start("standby", () -> pool.maintainConnections(node, 1, isServing, () -> true, tasks));
            secondCheck.await();

            try (Connection later = node.openConnection();
                    Connection standby = pool.takeConnection(node)) {
                assertThat(getConnectionId(standby)).isLessThan(getConnectionId(later));
            }
        }
    }

    private static long getConnectionId(Connection connection) throws SQLException {
        return connection.unwrap(org.mariadb.jdbc.Connection.class).getThreadId();
    }
}

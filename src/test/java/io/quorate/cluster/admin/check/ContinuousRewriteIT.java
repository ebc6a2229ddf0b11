package io.quorate.cluster.admin.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the plans and steps of a consistency check with a cut-over after each plan. */
class ContinuousRewriteIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1).withNodesPerGroup(1);

    @Test
    void comparesTableThatIsRewrittenDuringEveryScan() throws SQLException {
        CLUSTER.executeSql(
                "g1",
                "CREATE DATABASE shop",
                "CREATE TABLE shop.items (id INT PRIMARY KEY)",
                "INSERT INTO shop.items VALUES (1)");
        assertThat(runPass(() -> {})).as("without rewrites").isTrue();

        try (Connection connection = CLUSTER.connectToPrimary("g1");
                Statement statement = connection.createStatement()) {
            boolean isComplete = runPass(
                    () -> assertDoesNotThrow(() -> statement.execute("ALTER TABLE shop.items ALGORITHM=COPY, FORCE")));

            ExpectedFailure.assertStillFails(
                    "bug-check-never-ends-under-rewrites",
                    () -> assertThat(isComplete).isTrue());
        }
    }

    /** Returns whether every table was compared. */
    private static boolean runPass(Runnable beforeScan) {
        return PlanSequence.scanKeyspaces(() -> callPrimary(CheckApi.PLAN, Empty.INSTANCE), positions -> {
            beforeScan.run();
            boolean hasScannedAll = true;
            for (List<ScanPosition> remaining = positions; !remaining.isEmpty(); ) {
                CheckApi.StepResult step = callPrimary(CheckApi.STEP, new CheckApi.StepRequest(remaining, true));
                hasScannedAll &= !step.keyspaceSkipped();
                remaining = step.remaining();
            }
            return hasScannedAll;
        });
    }

    private static <Q, R> R callPrimary(Endpoint<Q, R> endpoint, Q request) {
        return CLUSTER.getCluster()
                .getClient()
                .callPrimary(CLUSTER.getConfig().getGroup("g1"), endpoint, request, ClusterFixture.TIMEOUT);
    }
}

package io.quorate.cluster.admin.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.quorate.cluster.admin.Empty;
import io.quorate.cluster.admin.Endpoint;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

            assertThat(isComplete).isTrue();
        }
    }

    @Test
    void delaysOnlyTheRewriteThatFollowsARestartedComparison() throws Exception {
        CLUSTER.executeSql(
                "g1",
                "CREATE DATABASE large",
                "CREATE TABLE large.items (id INT PRIMARY KEY, amount INT, KEY (amount))",
                IntStream.range(0, 100_000)
                        .mapToObj(id -> "(%d, %1$d)".formatted(id))
                        .collect(Collectors.joining(",", "INSERT INTO large.items VALUES ", "")));
        List<ScanPosition> plan = callPrimary(CheckApi.PLAN, Empty.INSTANCE).positions();
        CLUSTER.executeSql("g1", "ALTER TABLE large.items ALGORITHM=COPY, FORCE");
        List<ScanPosition> restarted = runStep(plan).remaining();
        assertThat(restarted).isNotEmpty();

        String id = CLUSTER.runJsonCommand(
                        "migration", "start", "ALTER TABLE items ALGORITHM=COPY, FORCE", "--database=large")
                .get("id")
                .asString();
        // Repeating one step keeps the comparison unfinished.
        Polling.waitUntil("the cut-over waits", () -> {
            runStep(restarted);
            return CLUSTER.runCommand("migration", "show", id).stdout().contains("a consistency check");
        });

        for (List<ScanPosition> remaining = restarted; !remaining.isEmpty(); ) {
            remaining = runStep(remaining).remaining();
        }
        Polling.waitUntil(
                "the migration has completed",
                () -> CLUSTER.runCommand("migration", "show", id).stdout().contains("completed"));
        CLUSTER.executeSql("g1", "DROP DATABASE large");
    }

    private static CheckApi.StepResult runStep(List<ScanPosition> positions) {
        return callPrimary(CheckApi.STEP, new CheckApi.StepRequest(positions, true));
    }

    /** Returns whether every table was compared. */
    private static boolean runPass(Runnable beforeScan) {
        return PlanSequence.scanKeyspaces(() -> callPrimary(CheckApi.PLAN, Empty.INSTANCE), positions -> {
            beforeScan.run();
            boolean hasScannedAll = true;
            for (List<ScanPosition> remaining = positions; !remaining.isEmpty(); ) {
                CheckApi.StepResult step = runStep(remaining);
                hasScannedAll &= !step.keyspaceSkipped();
                remaining = step.remaining();
            }
            return hasScannedAll;
        });
    }

    private static <Q, R> R callPrimary(Endpoint<Q, R> endpoint, Q request) {
        return CLUSTER.getCluster()
                .getClient()
                .callPrimary(CLUSTER.getConfig().getGroup("g1"), endpoint, request, Polling.TIMEOUT);
    }
}

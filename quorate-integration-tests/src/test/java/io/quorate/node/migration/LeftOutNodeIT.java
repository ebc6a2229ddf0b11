package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaves a replica out of a cut-over by giving it no space for its build. */
class LeftOutNodeIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    private static final int MAX_ATTEMPT_COUNT = 5;

    private record LeftOutResponses(List<List<String>> rows, CommandResult switchover) {}

    private MigratingTable table;
    private String leftOutNode;
    private int logOffset;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD UNIQUE INDEX by_zip (zip, code)",
                "DROP PRIMARY KEY, ADD PRIMARY KEY (zip, id), ADD UNIQUE INDEX by_id (id)",
                "MODIFY id BIGINT NOT NULL AUTO_INCREMENT, MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY"
            })
    void servesTheOldRowsAsAReplicaUntilItHasMergedTheLaterWrites(String change) throws Exception {
        LeftOutResponses responses = observeLeftOutNode(change);

        assertThat(responses.rows()).containsExactly(List.of("2000", "2000"));
        responses.switchover().assertExitCode(3);

        CLUSTER.createAdmin(GROUP).limitDisk(leftOutNode, Long.MAX_VALUE);
        table.writeRandomRows();
        table.assertEqualsExpected();
        assertThat(readNodeLog()).doesNotContain("verification of the writes");
    }

    @Test
    void installsASnapshotAfterStagingWritesIfItsBuildMakesNoProgress() throws Exception {
        long servedIndex = leaveOutReplica("MODIFY price DECIMAL(14,4) NOT NULL, ALGORITHM=COPY");

        waitUntil("the node serves the new layout", () -> {
            table.writeRandomRows();
            return readStatus(leftOutNode).appliedIndex() > servedIndex;
        });

        table.waitForSnapshotInstallation(leftOutNode);
        CLUSTER.createAdmin(GROUP).limitDisk(leftOutNode, Long.MAX_VALUE);
        table.assertEqualsExpected();
    }

    /** Only a snapshot, which is due after 10 s, may advance the node first. The attempt is then repeated. */
    private LeftOutResponses observeLeftOutNode(String change) throws Exception {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long servedIndex = leaveOutReplica(change);
            LeftOutResponses responses = new LeftOutResponses(
                    readRows(), CLUSTER.runCommand("switchover", GROUP, "--to", leftOutNode, "--yes"));
            if (readStatus(leftOutNode).appliedIndex() == servedIndex) {
                return responses;
            }
            waitUntil(
                    "a snapshot explains why the node has advanced beyond index=" + servedIndex,
                    () -> readNodeLog().indexOf("installed a snapshot", logOffset) >= 0);
            CLUSTER.createAdmin(GROUP).limitDisk(leftOutNode, Long.MAX_VALUE);
        }
        throw new AssertionError("a snapshot preceded the checks in each of " + MAX_ATTEMPT_COUNT + " attempts");
    }

    /** Returns the last index before the cut-over. */
    private long leaveOutReplica(String change) throws Exception {
        table = new MigratingTable(CLUSTER, change);
        leftOutNode = CLUSTER.listReplicas(GROUP).getFirst();
        long commitIndex = readStatus(CLUSTER.waitForPrimary(GROUP)).commitIndex();
        waitUntil("the node has the rows", () -> readStatus(leftOutNode).appliedIndex() >= commitIndex);
        CLUSTER.waitUntilHealthy(GROUP);
        logOffset = readNodeLog().length();
        CLUSTER.createAdmin(GROUP).limitDisk(leftOutNode, -1);
        table.startMigration(change, "--max-rows-per-second=1");
        waitUntil(
                "the build is suspended",
                () -> table.showMigration(table.getId()).nodes().stream()
                        .anyMatch(node -> String.valueOf(node.waitReason()).contains("restarts when it fits")));
        table.runControl("throttle", "--max-rows-per-second=0").assertExitCode(0);
        table.waitForState(GroupMigration.State.COMPLETED);
        table.writeRandomRows();
        Matcher staging = Pattern.compile("staging the writes after cut_over_index=(\\d+)\n")
                .matcher("");
        waitUntil(
                "the node has applied the cut-over",
                () -> staging.reset(readNodeLog()).find(logOffset));
        return Long.parseLong(staging.group(1)) - 1;
    }

    /** Reads the reference table, whose later writes the node applies normally. */
    private List<List<String>> readRows() throws SQLException {
        try (Connection connection = CLUSTER.connectToNode(leftOutNode)) {
            return MigratingTable.queryRows(connection, "SELECT COUNT(*), MAX(id) FROM " + table.getId() + ".expected");
        }
    }

    private NodeStatus readStatus(String node) {
        return CLUSTER.readGroup(GROUP).findNode(node).orElseThrow().status();
    }

    private String readNodeLog() throws IOException {
        return Files.readString(CLUSTER.getProcess(leftOutNode).getLogFile());
    }
}

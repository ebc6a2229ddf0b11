package io.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.replication.ReplicationSettings;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import io.quorate.testing.SampleTable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The commands that work without a coordinator, on one group. */
class OperatorCommandsIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void reportsDocumentedStatusFields() {
        JsonNode group = CLUSTER.runJsonCommand("status").at("/groups/0");

        assertThat(group.get("name").asString()).isEqualTo("g1");
        assertThat(group.get("epoch").asLong()).isPositive();
        assertThat(group.get("primary").asString()).isEqualTo(CLUSTER.waitForPrimary("g1"));
        assertThat(group.get("nodes"))
                .hasSize(5)
                .allSatisfy(node -> assertThat(List.of(
                                "id",
                                "zone",
                                "role",
                                "state",
                                "sql_address",
                                "http_address",
                                "log_index",
                                "applied_index",
                                "schema_version"))
                        .allMatch(node::hasNonNull));
    }

    @Test
    void answersLoadBalancerChecksByRole() throws IOException {
        String primary = CLUSTER.waitForPrimary("g1");
        String replica = CLUSTER.listReplicas("g1").getFirst();

        assertThat(openPage(primary, "/primary").getResponseCode()).isEqualTo(200);
        assertThat(openPage(primary, "/replica").getResponseCode()).isEqualTo(503);
        assertThat(openPage(replica, "/primary").getResponseCode()).isEqualTo(503);
        assertThat(openPage(replica, "/replica").getResponseCode()).isEqualTo(200);
        assertThat(openPage(primary, "/metrics").getInputStream())
                .asString(UTF_8)
                .contains("quorate_node_primary{group=\"g1\",node=\"" + primary + "\"} 1");
    }

    @Test
    void logsSlowQueryWithoutLiterals() throws IOException, SQLException {
        String primary = CLUSTER.waitForPrimary("g1");
        CLUSTER.executeSql("g1", "SELECT SLEEP(1.01), 'secret' /* secret */");
        Path logFile = CLUSTER.getProcess(primary).getLogFile();
        Pattern line = Pattern.compile("slow query: .* digest=(\\w+) statement=SELECT SLEEP \\(\\.{3}\\), \\?\\R");

        Polling.waitUntil(
                "the node has logged the query",
                () -> line.matcher(Files.readString(logFile)).find());

        String log = Files.readString(logFile);
        String digest = line.matcher(log).results().findFirst().orElseThrow().group(1);
        assertThat(log).doesNotContain("secret");
        assertThat(openPage(primary, "/metrics").getInputStream())
                .asString(UTF_8)
                .contains("quorate_statements_total{digest=\"" + digest + "\"} 1", "quorate_slow_statements_total")
                .doesNotContain("SLEEP");
    }

    @Test
    void refusesToCreateGroupTwice() {
        assertThat(CLUSTER.runCommand("group", "create", "g1").assertExitCode(3).stderr())
                .contains("state=empty");
    }

    @Test
    void switchesOverAndRefusesStaleSource() {
        String source = CLUSTER.waitForPrimary("g1");
        String target = CLUSTER.listReplicas("g1").getFirst();

        JsonNode result = CLUSTER.runJsonCommand("switchover", "g1", "--from", source, "--to", target, "--yes");

        assertThat(result.at("/after/primary").asString()).isEqualTo(target);
        CLUSTER.runCommand("switchover", "g1", "--from", source, "--yes").assertExitCode(3);
        Polling.waitUntil(
                "the event is listed",
                () -> CLUSTER.runCommand("events").stdout().matches("(?s).*promotion +" + target + " .*switchover.*"));
    }

    @Test
    void includesDetectionInFailoverDurationAndRecordsStallOfOldPrimary() {
        String oldPrimary = CLUSTER.waitForPrimary("g1");
        long oldEpoch = CLUSTER.readGroup("g1").findEpoch().orElseThrow();
        CLUSTER.getProcess(oldPrimary).pause();
        try {
            CLUSTER.waitForPrimary("g1");
        } finally {
            CLUSTER.getProcess(oldPrimary).resume();
        }

        Polling.waitUntil(
                "the old primary has recorded its stall",
                () -> CLUSTER.runCommand("events", "--explain")
                        .stdout()
                        .lines()
                        .anyMatch(line -> line.matches(" +" + oldPrimary + ": .* own_stall_ms=\\d{3,} .*")));
        JsonNode promotion = CLUSTER.runJsonCommand("events")
                .get("events")
                .valueStream()
                .filter(event -> event.get("epoch").asLong(0) > oldEpoch)
                .findFirst()
                .orElseThrow();
        // The timeout runs from the poll before the last message, so the detection is somewhat shorter.
        assertThat(promotion.get("duration_millis").asLong())
                .isGreaterThan(ReplicationSettings.DEFAULT.primaryTimeoutMillis() / 2);
    }

    @Test
    void failsOverWithMajorityAndRefusesWithout() {
        String oldPrimary = CLUSTER.waitForPrimary("g1");
        CLUSTER.getProcess(oldPrimary).kill();

        assertThat(CLUSTER.runJsonCommand("failover", "g1", "--yes")
                        .get("primary")
                        .asString())
                .isNotEqualTo(oldPrimary);

        CLUSTER.listReplicas("g1").stream()
                .filter(id -> !id.equals(oldPrimary))
                .limit(2)
                .forEach(id -> CLUSTER.getProcess(id).kill());
        assertThat(CLUSTER.runCommand("failover", "g1", "--yes")
                        .assertExitCode(3)
                        .stderr())
                .contains("reachable=2/5");
        assertThat(CLUSTER.runCommand("status", "--problems").stdout())
                .contains("no majority", "quorate node run " + oldPrimary);
    }

    @Test
    void drainsZoneAndRefusesSecondOne() throws IOException {
        String oldPrimary = CLUSTER.waitForPrimary("g1");
        String zone = CLUSTER.getConfig().getNode(oldPrimary).zone();

        CLUSTER.runCommand("drain", "--zone", zone).assertExitCode(0);

        assertThat(CLUSTER.getConfig().getNode(CLUSTER.waitForPrimary("g1")).zone())
                .isNotEqualTo(zone);
        CLUSTER.getProcess(oldPrimary).stop();
        CLUSTER.startProcess(oldPrimary);
        CLUSTER.waitUntilHealthy("g1");
        assertThat(openPage(oldPrimary, "/replica").getResponseCode()).isEqualTo(503);
        CLUSTER.runCommand("drain", "--zone", zone.equals("a") ? "b" : "a").assertExitCode(3);

        CLUSTER.runCommand("undrain", "--zone", zone, "--wait").assertExitCode(0);
        assertThat(CLUSTER.readGroup("g1").listStatuses()).noneMatch(NodeStatus::drained);
    }

    @Test
    void switchesOverOnlyToUndrainedReplicas() {
        List<String> replicas = CLUSTER.listReplicas("g1");
        // Among equally current replicas, the primary would choose the first.
        List<String> drained = replicas.stream().sorted().limit(2).toList();
        drained.forEach(node -> CLUSTER.runCommand("drain", "--node", node).assertExitCode(0));
        try {
            for (int repetition = 0; repetition < 3; repetition++) {
                CLUSTER.waitUntilHealthy("g1");
                assertThat(CLUSTER.runJsonCommand("switchover", "g1", "--yes")
                                .get("primary")
                                .asString())
                        .isNotIn(drained);
            }
        } finally {
            drained.forEach(
                    node -> CLUSTER.runCommand("undrain", "--node", node).assertExitCode(0));
        }
    }

    @Test
    void postponesCompletesAndRevertsMigration() throws SQLException {
        SampleTable.recreateTable(CLUSTER, "g1");

        JsonNode report = CLUSTER.runJsonCommand(
                "migration",
                "start",
                SampleTable.NARROW_QUANTITY,
                "--database=shop",
                "--id=narrow",
                "--postpone-cut-over",
                "--wait");

        assertThat(report.get("state").asString()).isEqualTo("ready");
        assertThat(report.get("error").isNull()).isTrue();
        assertThat(report.at("/groups/0/nodes/0").propertyNames()).contains("phase", "progress", "wait_reason");
        CLUSTER.runCommand("migration", "complete", "narrow", "--wait").assertExitCode(0);
        assertThat(SampleTable.readQuantityType(CLUSTER, "g1")).isEqualTo("SMALLINT");
        CLUSTER.runCommand("migration", "cancel", "narrow").assertExitCode(3);
        CLUSTER.runCommand("migration", "revert", "narrow", "--no-postpone-cut-over", "--wait")
                .assertExitCode(0);
        assertThat(SampleTable.readQuantityType(CLUSTER, "g1")).isEqualTo("INT");
        assertThat(CLUSTER.runCommand("migration", "list", "--state=completed").stdout())
                .contains("narrow-revert");
    }

    @Test
    void reportsRollbackAndTimeoutInExitCode() throws SQLException {
        SampleTable.recreateTable(CLUSTER, "g1");
        String overflow = "ALTER TABLE items MODIFY quantity TINYINT NOT NULL";

        assertThat(CLUSTER.runCommand("migration", "start", overflow, "--database=shop", "--wait")
                        .assertExitCode(1)
                        .stderr())
                .contains("rolled back", "quantity");

        CLUSTER.runCommand("migration", "start", overflow, "--database=shop", "--id=blocked", "--on-conflict=wait")
                .assertExitCode(0);
        CLUSTER.runCommand("migration", "show", "blocked", "--wait", "--timeout=2s")
                .assertExitCode(4);
        assertThat(CLUSTER.runJsonCommand("migration", "cancel", "blocked")
                        .get("state")
                        .asString())
                .isEqualTo("rolled_back");
    }

    private static HttpURLConnection openPage(String nodeId, String path) throws IOException {
        return (HttpURLConnection)
                URI.create("http://" + CLUSTER.getConfig().getNode(nodeId).httpAddress() + path)
                        .toURL()
                        .openConnection();
    }
}

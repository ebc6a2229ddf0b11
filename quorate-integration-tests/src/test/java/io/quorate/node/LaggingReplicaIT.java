package io.quorate.node;

import static io.quorate.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LaggingReplicaIT {
    private static final String GROUP = "g1";

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void promotesAnotherReplicaThanOneThatHasJustReceivedALargeBacklog() throws Exception {
        CLUSTER.executeSql(
                GROUP, "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY, content LONGBLOB)");
        String primary = CLUSTER.waitForPrimary(GROUP);
        // The lowest id wins a tie.
        String laggingNode = Collections.min(CLUSTER.listReplicas(GROUP));
        CLUSTER.createAdmin(GROUP).delayApply(laggingNode, Duration.ofMinutes(1));
        CLUSTER.executeSql(
                GROUP,
                IntStream.range(0, 12)
                        .mapToObj("INSERT INTO shop.items VALUES (%d, REPEAT('x', 500000))"::formatted)
                        .toArray(String[]::new));
        long commitIndex =
                CLUSTER.readGroup(GROUP).findPrimaryStatus().orElseThrow().commitIndex();
        waitUntil(
                "every node has the log, and all but one have applied it",
                () -> CLUSTER.readGroup(GROUP).listStatuses().stream()
                        .allMatch(status ->
                                (status.id().equals(laggingNode) ? status.commitIndex() : status.appliedIndex())
                                        >= commitIndex));

        CLUSTER.getProcess(primary).kill();

        assertThat(CLUSTER.waitForPrimary(GROUP)).isNotEqualTo(laggingNode);
    }
}

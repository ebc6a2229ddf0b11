package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class FleetBenchIT {
    private static final int READS_PER_SECOND = 200;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void movesReadsOffFrozenReplicaAndVerifiesGroup(@TempDir Path directory) throws Exception {
        Path stopFile = directory.resolve("stop");
        CompletableFuture<JsonNode> result = CompletableFuture.supplyAsync(
                () -> CLUSTER.runJsonCommand(
                        "bench",
                        "fleet",
                        "--rows=1000",
                        "--writes-per-second=20",
                        "--reads-per-second=" + READS_PER_SECOND,
                        "--read-connections=1",
                        "--warm-up=100ms",
                        "--stop-file=" + stopFile),
                task -> Thread.ofPlatform().daemon().start(task));
        try {
            String frozen = waitForReadNode();
            CLUSTER.getProcess(frozen).pause();

            assertThat(waitForReadNode()).isNotEqualTo(frozen);

            CLUSTER.getProcess(frozen).resume();
        } finally {
            Files.createFile(stopFile);
        }

        assertThat(result.join().get("valid").asBoolean()).isTrue();
        assertThat(result.join().at("/groups/0/correctness/table/nodes")).hasSize(5);
    }

    /** Returns the reachable node that has the one read connection. The others get only a few probes a second. */
    private static String waitForReadNode() {
        CompletableFuture<String> id = new CompletableFuture<>();
        Polling.waitUntil(
                "a node serves the reads",
                () -> CLUSTER.readGroup("g1").listStatuses().stream()
                        .filter(status -> status.traffic().readsPerSecond() > READS_PER_SECOND / 2.0)
                        .map(NodeStatus::id)
                        .anyMatch(id::complete));
        return id.join();
    }
}

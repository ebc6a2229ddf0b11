package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.testing.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class ChangeBenchIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    void timesSuccessiveChangesOfOneTableAndVerifiesIt() {
        JsonNode result = CLUSTER.runJsonCommand(
                "bench",
                "changes",
                "drop_column",
                "add_prefix_index",
                "replace_primary_key",
                "--rows=2000",
                "--writes-per-second=100",
                "--reads-per-second=100",
                "--warm-up=100ms");

        assertThat(result.get("valid").asBoolean()).isTrue();
        assertThat(result.get("steps"))
                .extracting(step -> step.get("method").asString())
                .containsExactly("metadata", "index_build", "rewrite");
    }
}

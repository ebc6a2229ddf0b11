package io.quorate.node.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration.NodeProgress;
import io.quorate.migration.pacing.Throttle;
import io.quorate.node.migration.MigrationMetrics.WaitReason;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationMetricsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                               | 0  | ROW_NUMBERING
            backfill backfill unreachable    | 0  | NONE
            backfill paced unreachable       | 0  | PACING
            backfill backfill failed         | 10 | ROW_LIMIT
            backfill unreachable unreachable | 10 | UNREACHABLE_NODES
            ready failed unreachable         | 0  | FAILED_BUILDS
            backfill full failed             | 10 | DISK_SPACE
            ready ready full                 | 0  | FOREIGN_KEYS
            """)
    void namesTheConditionThatKeepsAMajorityFromBeingReady(
            String conditions, long maxRowsPerSecond, WaitReason expectedReason) {
        List<NodeProgress> nodes = Stream.of(conditions.split(" "))
                .filter(condition -> !condition.isEmpty())
                .map(condition -> switch (condition) {
                    case "paced" -> createNode("backfill", "write_latency");
                    case "full" -> createNode("suspended", Throttle.LOW_DISK_SPACE);
                    default -> createNode(condition, null);
                })
                .toList();

        assertThat(MigrationMetrics.classifyBuildWait(nodes, maxRowsPerSecond)).isEqualTo(expectedReason);
    }

    private static NodeProgress createNode(String phase, String waitReason) {
        return new NodeProgress("n", phase, null, null, null, null, waitReason, false);
    }
}

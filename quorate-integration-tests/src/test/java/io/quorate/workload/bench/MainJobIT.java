package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.base.Deadline;
import io.quorate.cluster.admin.WritePhaseHistogram;
import io.quorate.testing.ClusterFixture;
import io.quorate.workload.Check;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.RunningGroup;
import io.quorate.workload.load.LoadSettings;
import io.quorate.workload.load.TableWorkload;
import io.quorate.workload.table.TableChange;
import io.quorate.workload.table.TableShape;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The last test leaves a migration unfinished. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MainJobIT {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(1);

    @Test
    @Order(0)
    void tracesWritesFromTheirStatementToTheirReply() throws SQLException {
        CLUSTER.executeSql("g1", "CREATE DATABASE traced", "CREATE TABLE traced.t (id INT AUTO_INCREMENT PRIMARY KEY)");
        GroupAdmin admin = CLUSTER.createAdmin("g1");
        String primary = CLUSTER.waitForPrimary("g1");
        String[] inserts =
                Collections.nCopies(50, "INSERT INTO traced.t VALUES ()").toArray(String[]::new);
        long startNanos = System.nanoTime();
        WritePhaseHistogram histogram = WritePhaseHistogram.EMPTY;
        // Statements are traced at random.
        for (int round = 0; round < 100 && histogram.countWrites() == 0; round++) {
            CLUSTER.executeSql("g1", inserts);
            histogram = admin.findWritePhases(primary).orElseThrow().histogram();
        }
        double elapsedMillis = (System.nanoTime() - startNanos) / 1e6;

        WriteBreakdown breakdown = WriteBreakdown.computeBreakdown(histogram).orElseThrow();
        assertThat(histogram.computeMeanNanos(1)).containsKeys("execution", "batch", "fsync", "queue");
        assertThat(breakdown.meanMs().get("total") * breakdown.tracedWrites()).isLessThan(elapsedMillis);
        assertThat(admin.findMetrics(primary).orElseThrow().sumSeries("quorate_traced_writes_total"))
                .isEqualTo((double) breakdown.tracedWrites());
    }

    @Test
    @Order(1)
    void reportsPhasesAndAControlBesideTheResult() {
        JsonNode result = CLUSTER.runCommand(
                        "bench",
                        "main-job",
                        "--no-faults",
                        "--control",
                        "--format=json",
                        "--rows=2000",
                        "--writes-per-second=100",
                        "--reads-per-second=100",
                        "--warm-up=100ms",
                        "--cool-down=100ms")
                .parseJson();

        assertThat(result.get("outcome").asString()).isEqualTo("completed");
        assertThat(result.get("rows_per_second").asLong()).isPositive();
        assertThat(result.get("checks"))
                .extracting(check -> check.get("name").asString())
                .contains("write_p999_ms", "read_p999_ms", "uncompacted_files_at_end", "cut_over_write_gap_ms");
        assertThat(result.get("phases"))
                .hasSize(5)
                .allMatch(node -> node.get("ready_seconds").isNumber());
        JsonNode control = result.get("control");
        assertThat(control.get("outcome").asString()).isEqualTo("control");
        assertThat(control.get("rows_per_second").isNull()).isTrue();
        assertThat(List.of(control.get("seconds"), control.get("seed")))
                .containsExactly(result.get("seconds"), result.get("seed"));
        assertThat(control.at("/correctness/table/nodes")).hasSize(5);
    }

    @Test
    @Order(2)
    void reportsAMigrationThatDoesNotFinishAsInvalid() {
        RunningGroup group = new RunningGroup(
                CLUSTER.getConfig(),
                CLUSTER.getConfig().getGroup("g1"),
                CLUSTER.getCluster().getClient(),
                false);
        GroupAdmin admin = group.getAdmin();
        MigrationResult result;
        try (TableWorkload workload = createSettings(BenchSettings.NO_DEADLINE).loadTable(group.getEndpoints())) {
            // The benchmark's statement attaches to this migration, which never cuts over.
            admin.startPostponedMigration("blocker", TableChange.MAIN_JOB.getStatement(), 0);
            result = MigrationRun.runOnTable(
                    group, createSettings(Deadline.after(Duration.ofSeconds(4))), workload, () -> {});
        }

        assertThat(result.outcome()).isEqualTo(MigrationResult.Outcome.TIMED_OUT);
        assertThat(result.valid()).isFalse();
        assertThat(result.rowsPerSecond()).isNull();
        assertThat(result.phases()).hasSize(5).allMatch(node -> node.newLayoutSeconds() == null);
        assertThat(result.checks())
                .filteredOn(check -> !check.passed())
                .extracting(Check::name)
                .contains("timeouts", "nodes_verified", "running_nodes_without_new_layout");
        assertThat(result.formatText()).contains("2000 rows not migrated after");
    }

    private static BenchSettings createSettings(Deadline deadline) {
        return new BenchSettings(
                TableShape.ORDERS,
                TableChange.MAIN_JOB,
                2000,
                1,
                LoadSettings.PEAK.withRates(100, 100),
                Duration.ofMillis(100),
                Duration.ZERO,
                true,
                false,
                deadline,
                _ -> List.of(),
                _ -> {});
    }
}

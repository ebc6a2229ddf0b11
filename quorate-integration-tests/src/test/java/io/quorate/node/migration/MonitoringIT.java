package io.quorate.node.migration;

import static io.quorate.node.migration.MigratingTable.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.ProcessConfig;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.testing.ClusterFixture;
import io.quorate.testing.MonitoringFiles;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.json.JsonMapper;

/** ImportIT covers the metrics of imports. */
class MonitoringIT {
    @RegisterExtension
    final ClusterFixture cluster =
            new ClusterFixture(2).withNodesPerGroup(1).withRouters(1).withCoordinators(1);

    @Test
    void exportsEveryMetricOfTheAlertsAndTheDashboard() throws IOException, SQLException {
        MigratingTable table = new MigratingTable(cluster);
        cluster.executeSql(
                "g2",
                "CREATE DATABASE " + table.getId(),
                "CREATE TABLE " + table.getId() + ".items (id INT PRIMARY KEY)");
        table.startMigration("FORCE", "--groups=all", "--postpone-cut-over");
        Polling.waitUntil(
                "the rollout has reached " + GROUP,
                () -> readAllMetrics().contains("quorate_migration_status{group=\"" + GROUP));
        table.waitForState(State.READY);
        table.runStart("ADD KEY (price)", "--id=second", "--groups=" + GROUP).assertExitCode(0);
        List<String> expectedMetrics = MonitoringFiles.listUsedMetrics().stream()
                .filter(name -> !name.startsWith(MonitoringFiles.IMPORT_PREFIX))
                .toList();

        Polling.waitUntil(
                "the coordinator knows the rollout", () -> readAllMetrics().contains("quorate_rollout_halted{"));

        String page = readAllMetrics();
        assertThat(MonitoringFiles.listExportedMetrics(page)).containsAll(expectedMetrics);
        assertThat(page)
                .contains(
                        "quorate_migration_progress_ratio{group=\"%s\",id=\"%s\"} 1.0".formatted(GROUP, table.getId()),
                        "id=\"%s\",reason=\"postponement\",state=\"ready\"} 1.0".formatted(table.getId()),
                        "id=\"second\",reason=\"queue\",state=\"queued\"} 1.0");
        assertThat(new JsonMapper()
                        .readTree(Files.readString(MonitoringFiles.DASHBOARD))
                        .findValues("expr"))
                .isNotEmpty();
    }

    private String readAllMetrics() throws IOException {
        StringBuilder page = new StringBuilder();
        for (ProcessConfig process : cluster.getConfig().listProcesses()) {
            page.append(MonitoringFiles.readMetrics(process));
        }
        return page.toString();
    }
}

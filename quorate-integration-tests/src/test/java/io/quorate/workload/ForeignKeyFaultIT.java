package io.quorate.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.local.LaunchOptions;
import io.quorate.workload.faults.Fault;
import io.quorate.workload.faults.FaultBench;
import io.quorate.workload.faults.FaultReport;
import io.quorate.workload.faults.FaultSettings;
import io.quorate.workload.faults.MigrationScenario;
import io.quorate.workload.group.TemporaryGroup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history checker with tables that have foreign keys. */
class ForeignKeyFaultIT {
    @Test
    void findsNoOrphanUnderRewritesAndFaults(@TempDir Path directory) {
        List<Fault> faults = List.of(Fault.KILL_PRIMARY, Fault.KILL_REPLICA, Fault.PAUSE_PRIMARY);
        try (TemporaryGroup group = TestGroups.startGroup(directory, LaunchOptions.forTemporaryCluster())) {
            FaultReport report = FaultBench.runWithFaults(
                    group,
                    new FaultSettings(
                            2000,
                            150,
                            0,
                            1,
                            faults.size(),
                            50,
                            faults,
                            List.of(MigrationScenario.IMMEDIATE),
                            null,
                            System.err::println,
                            true));

            assertThat(report.checks())
                    .allMatch(Check::passed)
                    .extracting(Check::name)
                    .contains("orphans");
        }
    }
}

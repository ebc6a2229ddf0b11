package io.quorate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.workload.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTrackerTest {
    private static final long SECOND = 1_000_000_000;

    private final PhaseTracker tracker = new PhaseTracker();

    @Test
    void boundsUnobservedPhasesByTheSwitchToTheNewLayout() {
        recordPhases("pending", "backfill", "merge", "merge", "completed");

        assertThat(tracker.summarizeNode("n1", true, 0, 4 * SECOND + SECOND / 2))
                .isEqualTo(new PhaseTracker.NodePhases("n1", true, 3.0, 4.5, 4.5, 4.5, "completed", 0.5, null));
    }

    @Test
    void keepsFinishedPhasesThroughARestart() {
        recordPhases("backfill", "merge", "unreachable", "pending", "merge", "verify", "ready");

        assertThat(tracker.summarizeNode("n1", false, 0, Timing.NEVER))
                .isEqualTo(new PhaseTracker.NodePhases("n1", false, 2.0, 6.0, 7.0, null, "ready", 0.5, null));
    }

    @Test
    void forgetsThePhasesOfADeletedBuild() {
        recordPhases("backfill", "merge", "verify", "backfill", "unreachable");

        assertThat(tracker.summarizeNode("n1", false, 0, Timing.NEVER))
                .isEqualTo(new PhaseTracker.NodePhases("n1", false, null, null, null, null, "unreachable", 0.5, null));
    }

    /** Reports one phase a second, from second 1. */
    private void recordPhases(String... phases) {
        for (int index = 0; index < phases.length; index++) {
            Double progress = phases[index].equals("unreachable") ? null : Double.valueOf(0.5);
            tracker.recordReports(
                    List.of(new GroupMigration.NodeProgress(
                            "n1", phases[index], null, null, progress, null, null, false)),
                    (index + 1) * SECOND);
        }
    }
}

package io.quorate.workload.bench;

import io.quorate.workload.Report;
import io.quorate.workload.group.TargetGroup;
import java.util.function.Supplier;

/** Measures how much one dead replica, and one lagging replica, each delay a migration. */
public final class ReplicaDelayBench {
    public record Result(
            boolean valid,
            double deadReplicaDelaySeconds,
            double laggingReplicaDelaySeconds,
            MigrationResult withoutFaults,
            MigrationResult deadReplica,
            MigrationResult laggingReplica)
            implements Report {
        @Override
        public String formatText() {
            return "Without faults: %s%nDead replica: %s%nLagging replica: %s%ndelay from a dead replica: %s; from a lagging replica: %s%n"
                    .formatted(
                            withoutFaults.formatText(),
                            deadReplica.formatText(),
                            laggingReplica.formatText(),
                            formatDelay(deadReplicaDelaySeconds),
                            formatDelay(laggingReplicaDelaySeconds));
        }

        private String formatDelay(double seconds) {
            return "%+.2f s (%+.1f%%)".formatted(seconds, 100 * seconds / withoutFaults.seconds());
        }
    }

    private ReplicaDelayBench() {}

    public static Result measureDelays(Supplier<TargetGroup> groups, BenchSettings settings) {
        MigrationResult withoutFaults = MigrationRun.runWithoutFaults(groups, settings);
        MigrationResult dead =
                MigrationRun.runWithFaults(groups, settings.withSeed(settings.seed() + 1), new FaultPlan.DeadReplica());
        MigrationResult lagging = MigrationRun.runWithFaults(
                groups, settings.withSeed(settings.seed() + 2), new FaultPlan.LaggingReplica());
        return new Result(
                withoutFaults.valid() && dead.valid() && lagging.valid(),
                dead.seconds() - withoutFaults.seconds(),
                lagging.seconds() - withoutFaults.seconds(),
                withoutFaults,
                dead,
                lagging);
    }
}

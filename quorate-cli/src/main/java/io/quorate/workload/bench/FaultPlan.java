package io.quorate.workload.bench;

import io.quorate.workload.Check;
import io.quorate.workload.Tasks;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.ChangeFeed;
import io.quorate.workload.load.GroupMonitor;
import io.quorate.workload.load.NodeObservation;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The faults of one migration run. */
interface FaultPlan {
    /** What a plan acts on. {@code replicas} are those at the start, in random order. */
    record Target(
            TargetGroup group,
            GroupMonitor monitor,
            ObservedFaults faults,
            List<NodeObservation> replicas,
            @Nullable ChangeFeed feed) {}

    /** Injects the faults that are in force from before the warm-up. */
    default void injectInitialFaults(Target target) {}

    /** Returns whether it has submitted the migration itself. Otherwise a SQL client does. */
    default boolean submitMigration(Target target) {
        return false;
    }

    /** Starts the faults of the migration, which was submitted just now. None may begin once it has ended. */
    default void scheduleFaults(Target target, Tasks tasks, BooleanSupplier hasEnded) {}

    default boolean hasChangeFeed() {
        return false;
    }

    /** Such a run also reports after a failed migration, and logs its figures before it verifies the table. */
    default boolean isLongRunning() {
        return false;
    }

    default boolean killsPrimary() {
        return false;
    }

    /** Returns the conditions that this plan adds to a valid run. */
    default List<Check> listChecks() {
        return List.of();
    }

    record None() implements FaultPlan {}

    record DeadReplica() implements FaultPlan {
        @Override
        public void injectInitialFaults(Target target) {
            target.faults().killNode(target.replicas().getFirst(), "replica");
        }
    }

    record LaggingReplica() implements FaultPlan {
        @Override
        public void injectInitialFaults(Target target) {
            target.faults().delayApply(target.replicas().getFirst(), MigrationRun.APPLY_DELAY);
        }
    }
}

package io.quorate.workload.bench;

import java.time.Duration;

/** The faults of one migration run. */
sealed interface FaultPlan {
    record None() implements FaultPlan {}

    record DeadReplica() implements FaultPlan {}

    record LaggingReplica() implements FaultPlan {}

    /** The main job's faults, at fractions of the duration {@code t0} of the run without faults. */
    record MainJobFaults(Duration t0) implements FaultPlan {}
}

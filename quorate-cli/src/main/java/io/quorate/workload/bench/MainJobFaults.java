package io.quorate.workload.bench;

import io.quorate.workload.Tasks;
import io.quorate.workload.Timing;
import io.quorate.workload.load.NodeObservation;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The main job's faults, at fractions of the duration {@code t0} of the run without faults. */
record MainJobFaults(Duration t0) implements FaultPlan {
    private static final Duration PRIMARY_RESTART_DELAY = Duration.ofSeconds(2);

    @Override
    public void injectInitialFaults(FaultPlan.Target target) {
        new LaggingReplica().injectInitialFaults(target);
    }

    @Override
    public void scheduleFaults(FaultPlan.Target target, Tasks tasks, BooleanSupplier hasEnded) {
        ObservedFaults faults = target.faults();
        scheduleFault(tasks, 20, hasEnded, () -> {
            faults.killNode(target.replicas().getLast(), "replica");
            faults.restartNode(target.replicas().getLast());
        });
        scheduleFault(
                tasks, 50, hasEnded, () -> faults.killNode(target.replicas().getFirst(), "lagging replica"));
        scheduleFault(tasks, 70, hasEnded, () -> {
            NodeObservation primary = target.monitor().waitForPrimary();
            long restartNanos = Timing.getNanos() + PRIMARY_RESTART_DELAY.toNanos();
            faults.killPrimary(primary);
            Timing.sleepUntil(restartNanos);
            faults.restartNode(primary);
        });
    }

    @Override
    public boolean killsPrimary() {
        return true;
    }

    private void scheduleFault(Tasks tasks, int percentOfT0, BooleanSupplier hasEnded, Runnable fault) {
        tasks.start("fault-at-" + percentOfT0, () -> {
            Timing.sleep(t0.multipliedBy(percentOfT0).dividedBy(100));
            if (!hasEnded.getAsBoolean()) {
                fault.run();
            }
        });
    }
}

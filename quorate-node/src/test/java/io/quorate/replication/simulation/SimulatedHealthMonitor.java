package io.quorate.replication.simulation;

import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.Readiness;
import io.quorate.replication.Role;
import io.quorate.replication.RoleState;
import io.quorate.replication.health.DelayMeter;
import io.quorate.replication.health.HealthDecision;
import io.quorate.replication.health.HealthPolicy;
import io.quorate.replication.health.HealthReport;
import io.quorate.replication.health.HealthSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the production {@link DelayMeter} and {@link HealthPolicy} of one process, as the node's monitor does. It runs only
 * on request, because its timers poll the protocol and could hide a missing deadline.
 */
final class SimulatedHealthMonitor {
    private static final int TICK_MICROS = 20_000;
    private static final int DECISION_MICROS = 500_000;

    long readMicros = 200;
    HealthSample.Load load = new HealthSample.Load(300, 8000, 100, 1 << 20);
    HealthDecision decision = HealthDecision.INITIAL;

    private final SimulatedGroup group;
    private final NodeProcess process;
    private final DelayMeter meter = new DelayMeter(TICK_MICROS);
    private final HealthPolicy policy = new HealthPolicy();

    SimulatedHealthMonitor(SimulatedGroup group, NodeProcess process) {
        this.group = group;
        this.process = process;
    }

    void start() {
        scheduleTick();
        process.scheduleMicros(group.scheduler.random.nextInt(DECISION_MICROS), this::runPolicy);
    }

    /** Returns the worse of {@code readiness} and what this node's health permits. */
    Readiness limitReadiness(Readiness readiness) {
        Readiness limit = decision.getSlowness() != null
                ? Readiness.DELAYED
                : decision.isRecentlySlow() ? Readiness.DEPRIORITIZED : Readiness.READY;
        return readiness.compareTo(limit) >= 0 ? readiness : limit;
    }

    private void scheduleTick() {
        long startMicros = group.scheduler.getNowMicros();
        process.scheduleMicros(TICK_MICROS, () -> {
            meter.recordTick(group.scheduler.getNowMicros() - startMicros, 0, process.storage.getSyncAgeMicros());
            scheduleTick();
        });
    }

    private void runPolicy() {
        process.scheduleMicros(DECISION_MICROS, this::runPolicy);
        HealthSample sample = meter.takeSample(readMicros, load);
        if (sample == null) {
            return;
        }
        RoleState state = process.roleState;
        boolean isCurrent = state.primary() != null && process.clients.isServingReads();
        boolean isAvailable = isCurrent && state.role() == Role.REPLICA;
        decision = policy.makeDecision(
                sample,
                state.role() == Role.PRIMARY,
                new HealthReport.Availability(isCurrent, isAvailable, isAvailable),
                group.scheduler.getNowMillis());
        if (decision.report() != null) {
            sendReport(decision.report().encode());
        }
        handOver(state.epoch());
    }

    private void sendReport(byte[] message) {
        for (Machine peer : group.machines) {
            if (peer != process.machine) {
                group.network.send(
                        process.machine,
                        peer,
                        false,
                        recipient -> recipient.health.policy.recordReport(
                                process.machine.id, HealthReport.decode(message), group.scheduler.getNowMillis()));
            }
        }
    }

    private void handOver(long epoch) {
        for (NodeId target : decision.rankTargets(process.protocol.getStatus())) {
            List<OperationResult> immediateResults = new ArrayList<>();
            process.protocol.requestSwitchover(epoch, target, immediateResults::add);
            if (immediateResults.isEmpty()) {
                policy.recordHandover(group.scheduler.getNowMillis());
                group.checker.countEvent("handovers of slow primaries");
                return;
            }
        }
    }
}

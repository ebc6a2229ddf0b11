package io.quorate.workload.bench;

import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.load.NodeObservation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Injects faults under a table workload, tells its monitor about them, and keeps their times. Thread-safe. */
final class ObservedFaults {
    /** An injected fault or its end. */
    record Event(long nanos, String description) {}

    private static final Duration FAILOVER_EXCLUSION = Duration.ofSeconds(2);

    private final List<TimeRange> failovers = new CopyOnWriteArrayList<>();
    private final TargetGroup group;
    private final Consumer<String> log;
    private final List<Event> events = new CopyOnWriteArrayList<>();

    ObservedFaults(TargetGroup group, Consumer<String> log) {
        this.group = group;
        this.log = log;
    }

    List<Event> getEvents() {
        return events;
    }

    void killNode(NodeObservation node, String role) {
        beginFault("kill " + role, node, group.getNodeControl()::killNode);
    }

    void killPrimary(NodeObservation primary) {
        failovers.add(TimeRange.startAt(Timing.getNanos(), FAILOVER_EXCLUSION));
        killNode(primary, "primary");
    }

    /** Returns the time after each {@link #killPrimary} that is left out of the latency and throughput limits. */
    TimeRange[] listFailovers() {
        return failovers.toArray(TimeRange[]::new);
    }

    void restartNode(NodeObservation node) {
        endFault("restart", node, group.getNodeControl()::startNode);
    }

    void delayApply(NodeObservation node, Duration delay) {
        node.setApplyDelayed(!delay.isZero());
        runAction(
                "set apply delay to %d ms on".formatted(delay.toMillis()),
                node,
                nodeId -> group.getAdmin().delayApply(nodeId, delay));
    }

    void beginFault(String description, NodeObservation node, Consumer<String> action) {
        node.beginFault();
        runAction(description, node, action);
    }

    void endFault(String description, NodeObservation node, Consumer<String> action) {
        runAction(description, node, action);
        node.endFault();
    }

    /** Records a step of the plan that is no action on a node. */
    void recordEvent(String description) {
        events.add(new Event(Timing.getNanos(), description));
        log.accept(description);
    }

    private void runAction(String description, NodeObservation node, Consumer<String> action) {
        Event event = new Event(Timing.getNanos(), description + " " + node.getEndpoint());
        events.add(event);
        action.accept(node.getEndpoint().getName());
        log.accept(event.description());
    }
}

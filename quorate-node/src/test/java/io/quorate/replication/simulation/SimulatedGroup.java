package io.quorate.replication.simulation;

import io.quorate.migration.cutover.BuildOrder;
import io.quorate.replication.Member;
import io.quorate.replication.NodeId;
import io.quorate.replication.OperationResult;
import io.quorate.replication.ReplicationSettings;
import io.quorate.replication.ReplicationStatus;
import io.quorate.replication.Role;
import io.quorate.replication.TrustState;
import io.quorate.replication.protocol.ReplicationProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A group of machines that run the production protocol in simulated time, with the steps that tests share. */
final class SimulatedGroup {
    /** The shipped timeouts, with batches, windows and backlogs that a few hundred entries can fill. */
    static final ReplicationSettings SETTINGS = new ReplicationSettings(
            ReplicationSettings.DEFAULT.heartbeatIntervalMillis(),
            ReplicationSettings.DEFAULT.primaryTimeoutMillis(),
            ReplicationSettings.DEFAULT.busyPrimaryTimeoutMillis(),
            ReplicationSettings.DEFAULT.stallTimeoutMillis(),
            24,
            1000,
            8 * 1000,
            150);

    private static final long LIVENESS_TIMEOUT_MILLIS = 30_000;

    final Scheduler scheduler;
    final SimulatedNetwork network;
    final SafetyChecker checker = new SafetyChecker();
    final MigrationChecker migrationChecker = new MigrationChecker(checker);
    final List<Machine> machines = new ArrayList<>();
    long retainedEntryCount = 100_000;
    long minRetainedEntryCount = 100_000;
    double buildFailureProbability;
    BuildOrder buildOrder = BuildOrder.ALL_NODES;
    boolean encodesMessages = true;
    /** What the next primary must apply before it serves. */
    final Queue<byte[]> requiredPayloads = new ArrayDeque<>();

    Consumer<Machine> roleChangeListener = _ -> {};
    Consumer<Machine> snapshotListener = _ -> {};

    private final Map<NodeId, Machine> machinesById = new HashMap<>();
    private long writeCount;

    /** Starts {@code nodeCount} empty nodes. */
    SimulatedGroup(long seed, int nodeCount) {
        scheduler = new Scheduler(seed);
        network = new SimulatedNetwork(scheduler);
        for (int count = 0; count < nodeCount; count++) {
            addMachine();
        }
    }

    Machine addMachine() {
        Machine machine = new Machine(this, machines.size());
        machines.add(machine);
        machinesById.put(machine.id, machine);
        machine.start();
        return machine;
    }

    Machine getMachine(NodeId id) {
        return machinesById.get(id);
    }

    /** Lets each peer that can reach {@code machine} notice that its process has started or ended. */
    void notifyPeers(Machine machine) {
        for (Machine peer : machines) {
            if (peer != machine) {
                scheduleConnectionAttempt(peer, machine);
                scheduleConnectionAttempt(machine, peer);
            }
        }
    }

    private void scheduleConnectionAttempt(Machine source, Machine target) {
        scheduler.scheduleMicros(
                scheduler.random.nextLong(3L * network.latencyMicros, 10L * network.latencyMicros), () -> {
                    if (network.isConnected(source, target)) {
                        source.execute(
                                target.process == null
                                        ? process -> process.protocol.onPeerDown(target.id)
                                        : process -> process.protocol.onPeerConnected(target.id));
                    }
                });
    }

    OperationResult createGroup() {
        Map<NodeId, String> descriptors =
                machines.stream().collect(Collectors.toMap(machine -> machine.id, Machine::toString));
        return runOperation(machines.getFirst(), (protocol, callback) -> protocol.createGroup(descriptors, callback));
    }

    OperationResult runOperation(
            Machine machine, BiConsumer<ReplicationProtocol, Consumer<OperationResult>> operation) {
        List<OperationResult> results = new ArrayList<>();
        machine.execute(process -> operation.accept(process.protocol, results::add));
        waitUntil("the result of an operation", () -> !results.isEmpty());
        return results.getFirst();
    }

    /** Returns the running primary of the highest epoch, or null. */
    Machine findPrimary() {
        Machine primary = null;
        for (Machine machine : machines) {
            if (machine.isRunning()
                    && machine.process.roleState.role() == Role.PRIMARY
                    && (primary == null || machine.process.roleState.epoch() > primary.process.roleState.epoch())) {
                primary = machine;
            }
        }
        return primary;
    }

    Machine waitForPrimary() {
        waitUntil("a primary", () -> findPrimary() != null);
        return findPrimary();
    }

    /** Submits a payload that no other write has, unless a cut-over holds writes. */
    void submitWrite(Machine machine, WriteKind kind) {
        machine.execute(process -> {
            if (!process.migrationDriver.isHoldingWrites()) {
                process.clients.submitWrite(kind.createPayload(
                        ++writeCount, process.store.getTables().layout().version()));
            }
        });
    }

    /** Returns whether {@code machine} is verified and serves reads of everything up to {@code index}. */
    boolean hasCaughtUp(Machine machine, long index) {
        return machine.getTrust() == TrustState.VERIFIED
                && machine.process.clients.isServingReads()
                && machine.process.store.getTables().appliedIndex() >= index;
    }

    void isolateMachines(Machine... isolated) {
        for (Machine machine : isolated) {
            for (Machine peer : machines) {
                network.blockLink(machine, peer);
                network.blockLink(peer, machine);
            }
        }
    }

    private static String describeStatus(ReplicationStatus status) {
        return "%s %s base=%d %s commit=%d applied=%d members=%s problem=%s"
                .formatted(
                        status.roleState(),
                        status.trust(),
                        status.baseIndex(),
                        status.lastPosition(),
                        status.commitIndex(),
                        status.appliedIndex(),
                        status.membership().members().stream().map(Member::id).toList(),
                        status.problem());
    }

    void waitUntil(String expectation, BooleanSupplier condition) {
        if (!scheduler.runUntil(condition, LIVENESS_TIMEOUT_MILLIS)) {
            String statuses = machines.stream()
                    .map(machine -> "\n" + machine + ": "
                            + (machine.isRunning() ? describeStatus(machine.getStatus()) : "down or paused"))
                    .collect(Collectors.joining());
            throw new AssertionError("liveness: timed out waiting for " + expectation + statuses);
        }
    }
}

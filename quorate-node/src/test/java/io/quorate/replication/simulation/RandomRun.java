package io.quorate.replication.simulation;

import io.quorate.migration.cutover.BuildOrder;
import io.quorate.replication.Role;
import io.quorate.replication.TrustState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One seeded run: clients, operators and faults act at random; then the faults end and the group must recover. */
final class RandomRun {
    private static final int STEP_COUNT = 80;
    private static final int MAX_REPLACEMENT_COUNT = 3;

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final List<Machine> members;
    private final boolean replacesNodes;
    private final MigrationOperator migrationOperator;
    private NodeReplacement replacement;

    private RandomRun(long seed) {
        group = new SimulatedGroup(seed, List.of(5, 5, 5, 3, 5, 4, 5, 3, 5, 5).get(Math.floorMod(seed, 10)));
        scheduler = group.scheduler;
        members = new ArrayList<>(group.machines);
        migrationOperator = new MigrationOperator(group);
        replacesNodes = scheduler.drawChance(0.25);
        group.buildFailureProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.2));
        group.encodesMessages = scheduler.drawChance(0.1);
        group.retainedEntryCount = scheduler.drawElement(List.of(0, 10, 100_000));
        group.minRetainedEntryCount = seed % 3 == 0 ? group.retainedEntryCount : 3;
        List<BuildOrder> orders = List.of(BuildOrder.values());
        group.buildOrder = orders.get(Math.floorMod(seed / 30, orders.size()));
        group.network.latencyMicros = scheduler.drawElement(List.of(100, 1000, 10_000));
        group.machines.forEach(machine -> machine.syncMicros = 100 * scheduler.drawLogUniform(300));
        if (seed % 7 == 6) {
            for (Machine machine : members) {
                machine.process.health.readMicros = scheduler.drawElement(List.of(200, 20_000));
                machine.process.health.start();
            }
        }
    }

    /** Runs {@code seed} and returns counts of what it exercised. */
    static Map<String, Long> runSeed(long seed) {
        try {
            return new RandomRun(seed).run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed=%d failed; replay it with 'bin/simulate --trace %d': %s"
                            .formatted(seed, seed, e.getMessage()),
                    e);
        }
    }

    private Map<String, Long> run() {
        group.createGroup();
        group.waitUntil(
                "the founding members", () -> members.stream().allMatch(machine -> group.hasCaughtUp(machine, 1)));
        FaultInjector faults = new FaultInjector(group);
        group.roleChangeListener = faults::onRoleChanged;
        group.snapshotListener = faults::onSnapshotInstalled;
        double faultProbability = scheduler.drawElement(List.of(0.05, 0.15, 0.4));
        double migrationRequestProbability = scheduler.drawElement(List.of(0.0, 0.25));
        long maxStepMillis = scheduler.drawElement(List.of(20, 200, 600));
        for (int step = 0; step < STEP_COUNT; step++) {
            sendClientRequests();
            scheduler.runFor(scheduler.drawLogUniform(maxStepMillis));
            while (scheduler.drawChance(faultProbability)) {
                faults.injectFault();
            }
            if (scheduler.drawChance(migrationRequestProbability)) {
                executeOnPrimary(migrationOperator::sendRandomRequest);
            }
            if (scheduler.drawChance(0.05)) {
                sendOperatorRequest();
            }
        }
        faults.repairAll();
        scheduler.trace("all", "faults end", "");
        trustDisksIfRequired(faults);
        stopUnneededNodes(faults);
        checkLiveness();
        group.checker.coverage.put("events", scheduler.getEventCount());
        return group.checker.coverage;
    }

    /** Clients also reach a deposed primary that has not yet noticed. */
    private void sendClientRequests() {
        for (Machine machine : group.machines) {
            if (machine.process != null && machine.process.roleState.role() == Role.PRIMARY) {
                for (long count = scheduler.drawLogUniform(10) - 1; count > 0; count--) {
                    group.submitWrite(machine, WriteKind.PLAIN);
                }
                if (scheduler.drawChance(0.3)) {
                    machine.execute(process -> process.clients.submitRead());
                }
            }
        }
    }

    private void sendOperatorRequest() {
        Machine target = scheduler.drawElement(members);
        Machine primary = group.findPrimary();
        if (replacesNodes
                && isReplacementFinished()
                && group.machines.size() < members.size() + MAX_REPLACEMENT_COUNT) {
            Machine newMachine = group.addMachine();
            replacement = new NodeReplacement(group, target, newMachine);
            members.set(members.indexOf(target), newMachine);
        } else if (primary != null) {
            primary.execute(
                    process -> process.protocol.requestSwitchover(process.roleState.epoch(), target.id, _ -> {}));
        } else {
            target.execute(process -> process.protocol.requestFailover(_ -> {}));
        }
    }

    private void executeOnPrimary(Consumer<NodeProcess> request) {
        Machine primary = group.findPrimary();
        if (primary != null) {
            primary.execute(request);
        }
    }

    private boolean areMigrationsFinished() {
        Machine primary = group.findPrimary();
        return primary != null && primary.process.store.getTables().layout().findQueueHead() == null;
    }

    private boolean isReplacementFinished() {
        return replacement == null || replacement.isFinished();
    }

    private List<Machine> listIntactMachines(FaultInjector faults) {
        return group.machines.stream()
                .filter(machine -> machine.isRunning() && !faults.hasLostState(machine))
                .toList();
    }

    /** Runs once, when the faults end, so that a readmission that stalls later fails the liveness check. */
    private void trustDisksIfRequired(FaultInjector faults) {
        List<Machine> intact = listIntactMachines(faults);
        if (!isSufficient(intact)) {
            intact.forEach(machine -> machine.execute(process -> process.protocol.trustDisk()));
            group.checker.countEvent("uses of trust-disk");
        }
    }

    /** Crashes or pauses random nodes, and leaves a sufficient set running. */
    private void stopUnneededNodes(FaultInjector faults) {
        if (replacement != null) {
            return;
        }
        List<Machine> intact = new ArrayList<>(listIntactMachines(faults));
        for (int attempt = scheduler.random.nextInt(4); attempt > 0; attempt--) {
            Machine machine = scheduler.drawElement(members);
            if (machine.isRunning()
                    && isSufficient(
                            intact.stream().filter(other -> other != machine).toList())) {
                intact.remove(machine);
                scheduler
                        .drawElement(List.<Runnable>of(machine::crash, machine.process::pause))
                        .run();
            }
        }
    }

    /** Returns whether {@code set} is sufficient in the membership of each intact member, any of which may prevail. */
    private boolean isSufficient(List<Machine> set) {
        return !set.isEmpty()
                && set.stream()
                        .map(machine -> machine.getStatus().membership())
                        .filter(membership -> !membership.members().isEmpty())
                        .allMatch(membership -> membership.isSufficient(member -> {
                            Machine machine = group.getMachine(member.id());
                            return set.contains(machine) ? machine.getTrust() : TrustState.STALE;
                        }));
    }

    private void checkLiveness() {
        SafetyChecker checker = group.checker;
        long acknowledgedCount = checker.getAcknowledgedCount();
        long confirmedReadCount = checker.getConfirmedReadCount();
        sendClientRequestsPeriodically();
        group.waitUntil(
                "a write and a read",
                () -> checker.getAcknowledgedCount() > acknowledgedCount
                        && checker.getConfirmedReadCount() > confirmedReadCount);
        group.waitUntil("the replacement", this::isReplacementFinished);
        group.waitUntil("the end of every migration", this::areMigrationsFinished);
        long commitIndex = checker.getCommitIndex();
        for (Machine machine : members) {
            group.waitUntil(
                    "the catch-up of " + machine,
                    () -> !machine.isRunning() || group.hasCaughtUp(machine, commitIndex));
        }
    }

    private void sendClientRequestsPeriodically() {
        sendClientRequests();
        executeOnPrimary(migrationOperator::releaseMigration);
        scheduler.scheduleMillis(50, this::sendClientRequestsPeriodically);
    }
}

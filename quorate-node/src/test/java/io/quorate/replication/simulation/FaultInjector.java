package io.quorate.replication.simulation;

import io.quorate.replication.DiskCondition;
import io.quorate.replication.TrustState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Injects random faults. It stays within the stated limits: one undetectable rollback at a time, and, so that the group
 * can recover, lost data on a minority only.
 */
final class FaultInjector {
    private enum Fault {
        CRASH,
        CRASH_ALL,
        POWER_LOSS,
        POWER_LOSS_ALL,
        PAUSE,
        PAUSE_WARNING,
        CLOCK_JUMP,
        BARE_MAJORITY,
        ISOLATION,
        PARTITION,
        ONE_WAY_PARTITION,
        PARTIAL_PARTITION,
        LARGE_MESSAGE_LOSS,
        STALLED_DISK,
        FULL_DISK,
        SLOW_DISK,
        FAILED_SYNC,
        APPLY_PAUSE,
        BIT_FLIP,
        OLD_DISK,
        OLD_TABLES,
        EMPTY_DISK,
        RESTORED_MACHINE
    }

    private final SimulatedGroup group;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final Map<Machine, List<Machine.DiskImage>> diskImages = new HashMap<>();
    private final int maxLostDiskCount;
    private final long maxDurationMillis;
    private final double roleChangeFaultProbability;
    private Machine rolledBackMachine;
    private boolean stopped;

    FaultInjector(SimulatedGroup group) {
        this.group = group;
        scheduler = group.scheduler;
        network = group.network;
        maxLostDiskCount = (group.machines.size() - 1) / 2;
        maxDurationMillis = scheduler.drawElement(List.of(5L, 100L, 1500L, 6000L));
        roleChangeFaultProbability = scheduler.drawElement(List.of(0.0, 0.03, 0.1));
        // A few kinds of fault in each run reach deeper states than all kinds together.
        for (int count = (int) scheduler.drawLogUniform(16); count > 0; count--) {
            enabledFaults.add(scheduler.drawElement(List.of(Fault.values())));
        }
        if (scheduler.drawChance(0.6)) {
            // Safety depends on single nodes only where successive bare majorities intersect.
            enabledFaults.addAll(Collections.nCopies(enabledFaults.size(), Fault.BARE_MAJORITY));
        }
        network.lossProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.02, 0.2));
        network.duplicationProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.05));
        network.reorderProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.02, 0.3));
        network.slowTransferProbability = scheduler.drawElement(List.of(0.0, 0.0, 0.01, 0.1));
    }

    /** Returns whether {@code machine} has lost state that it has not regained by a readmission. */
    boolean hasLostState(Machine machine) {
        clearRepairedRollback();
        return machine == rolledBackMachine || machine.getTrust() == TrustState.STALE;
    }

    private void clearRepairedRollback() {
        if (rolledBackMachine != null && rolledBackMachine.getTrust() != TrustState.UNVERIFIED) {
            rolledBackMachine = null;
        }
    }

    /** Sometimes injects a fault on {@code machine} within the few round trips and fsyncs after its role changed. */
    void onRoleChanged(Machine machine) {
        if (scheduler.drawChance(roleChangeFaultProbability)) {
            scheduler.scheduleMicros(
                    scheduler.random.nextLong(4 * (network.latencyMicros + machine.syncMicros)),
                    () -> injectFault(machine));
        }
    }

    /** Sometimes takes the installed tables away again, just when a promotion may depend on {@code machine}. */
    void onSnapshotInstalled(Machine machine) {
        if (enabledFaults.contains(Fault.OLD_TABLES)) {
            scheduler.scheduleMillis(scheduler.drawLogUniform(1000), () -> {
                if (!stopped) {
                    loseState(Fault.OLD_TABLES, machine);
                    machine.start();
                    separateLargestMinority();
                }
            });
        }
    }

    void injectFault() {
        Machine primary = group.findPrimary();
        injectFault(primary != null && scheduler.drawChance(0.3) ? primary : scheduler.drawElement(group.machines));
    }

    private void injectFault(Machine target) {
        if (stopped) {
            return;
        }
        clearRepairedRollback();
        Machine imaged = scheduler.drawElement(group.machines);
        diskImages.computeIfAbsent(imaged, _ -> new ArrayList<>()).add(imaged.copyDisk());

        Fault fault = scheduler.drawElement(enabledFaults);
        scheduler.trace(target, "is the target of", fault);
        Runnable repair = startFault(fault, target);
        scheduler.scheduleMillis(
                scheduler.drawChance(0.5)
                        ? scheduler.drawLogUniform(maxDurationMillis)
                        : scheduler.random.nextLong(maxDurationMillis),
                () -> {
                    if (!stopped) {
                        scheduler.trace(target, "recovers from", fault);
                        repair.run();
                    }
                });
    }

    /** Starts the fault and returns the action that ends it. */
    private Runnable startFault(Fault fault, Machine target) {
        switch (fault) {
            case CRASH -> target.crash();
            case CRASH_ALL -> group.machines.forEach(Machine::crash);
            case POWER_LOSS -> target.losePower();
            case POWER_LOSS_ALL -> group.machines.forEach(Machine::losePower);
            case PAUSE -> Optional.ofNullable(target.process).ifPresent(NodeProcess::pause);
            case PAUSE_WARNING -> target.execute(process -> process.protocol.setLongPauseExpected(true));
            case CLOCK_JUMP -> target.clockOffsetMillis += scheduler.random.nextLong(-100_000, 100_000);
            case BARE_MAJORITY -> separateLargestMinority();
            case ISOLATION -> group.isolateMachines(target);
            case PARTITION, ONE_WAY_PARTITION -> {
                List<Machine> side = group.machines.stream()
                        .filter(_ -> scheduler.drawChance(0.5))
                        .toList();
                blockLinks((sender, recipient) -> side.contains(sender) != side.contains(recipient)
                        && (fault == Fault.PARTITION || side.contains(sender)));
            }
            case PARTIAL_PARTITION -> blockLinks((_, _) -> scheduler.drawChance(0.3));
            case LARGE_MESSAGE_LOSS -> group.machines.forEach(peer -> network.dropLargeMessages(target, peer));
            case STALLED_DISK -> target.setDiskFault(Machine.DiskFault.STALLED);
            case FULL_DISK -> target.setDiskFault(Machine.DiskFault.FULL);
            case FAILED_SYNC -> target.setDiskFault(Machine.DiskFault.FAILING_SYNC);
            case SLOW_DISK -> target.syncMicros = 1000 * scheduler.drawLogUniform(300);
            case APPLY_PAUSE -> target.applyPaused = true;
            case BIT_FLIP, OLD_DISK, OLD_TABLES, EMPTY_DISK, RESTORED_MACHINE -> loseState(fault, target);
        }
        return switch (fault) {
            case CRASH_ALL, POWER_LOSS_ALL -> () -> group.machines.forEach(Machine::start);
            case ISOLATION, PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION, LARGE_MESSAGE_LOSS -> network::healLinks;
            case BARE_MAJORITY -> () -> {};
            default -> () -> repairMachine(target);
        };
    }

    /** Replaces every partition by one that refuses connections, so that a promotion follows at once. */
    private void separateLargestMinority() {
        List<Machine> shuffled = new ArrayList<>(group.machines);
        Collections.shuffle(shuffled, scheduler.random);
        List<Machine> minority = shuffled.subList(0, (shuffled.size() - 1) / 2);
        network.healLinks();
        blockLinks((sender, recipient) -> minority.contains(sender) != minority.contains(recipient));
        for (Machine machine : shuffled) {
            machine.execute(process -> shuffled.stream()
                    .filter(peer ->
                            peer != machine && !network.isConnected(machine, peer) && !minority.contains(machine))
                    .forEach(peer -> process.protocol.onPeerDown(peer.id)));
        }
    }

    private void blockLinks(BiPredicate<Machine, Machine> selector) {
        for (Machine sender : group.machines) {
            group.machines.stream()
                    .filter(recipient -> selector.test(sender, recipient))
                    .forEach(recipient -> network.blockLink(sender, recipient));
        }
    }

    private void loseState(Fault fault, Machine target) {
        long otherLostCount = group.machines.stream()
                .filter(machine -> machine != target && hasLostState(machine))
                .count();
        if (otherLostCount >= maxLostDiskCount) {
            return;
        }
        List<Machine.DiskImage> images = diskImages.get(target);
        if (fault == Fault.BIT_FLIP) {
            target.damageLog();
        } else if (fault == Fault.EMPTY_DISK || images == null) {
            target.eraseDisk();
        } else if (fault == Fault.OLD_TABLES) {
            target.restoreTables(scheduler.drawElement(images));
        } else if (fault == Fault.RESTORED_MACHINE && (rolledBackMachine == null || rolledBackMachine == target)) {
            target.restoreDisk(scheduler.drawElement(images), DiskCondition.NO_WITNESS);
            rolledBackMachine = target;
            group.checker.countEvent("undetectable rollbacks");
        } else {
            target.restoreDisk(scheduler.drawElement(images), DiskCondition.BEHIND_WITNESS);
        }
        group.checker.countEvent("disks with lost state");
    }

    private static void repairMachine(Machine machine) {
        machine.setDiskFault(Machine.DiskFault.NONE);
        machine.applyPaused = false;
        machine.start();
        machine.process.resume();
    }

    /** Ends every fault but slow disks. */
    void repairAll() {
        stopped = true;
        network.healLinks();
        network.lossProbability = 0;
        network.duplicationProbability = 0;
        network.reorderProbability = 0;
        network.slowTransferProbability = 0;
        group.machines.forEach(FaultInjector::repairMachine);
    }
}

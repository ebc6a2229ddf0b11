package io.quorate.workload.faults;

import io.quorate.base.Deadline;
import io.quorate.base.Majority;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.GroupMember;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.workload.TimeRange;
import io.quorate.workload.Timing;
import io.quorate.workload.group.FaultInjector;
import io.quorate.workload.group.GroupAdmin;
import io.quorate.workload.group.TargetGroup;
import io.quorate.workload.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects one fault into a healthy group and ends it. Wherever the fault leaves a sufficient set of nodes, the group
 * must acknowledge a write before the fault ends.
 */
final class FaultRound {
    private static final Duration MINORITY_DURATION = Duration.ofMillis(1500);

    /** Exceeds the 3 s without a primary after which only its read barrier keeps a started replica from serving. */
    private static final Duration PROMOTION_ATTEMPT_DURATION = Duration.ofMillis(4500);

    private static final Duration APPLY_DELAY = Duration.ofMillis(500);

    /** Some scenarios reach no cut-over during the fault. */
    private static final Duration CUT_OVER_TIMEOUT = Duration.ofSeconds(3);

    /** A primary keeps its role if its host is saturated, or if every replica was recently slow. */
    private static final Duration MAX_THROTTLE_DURATION = Duration.ofSeconds(10);

    private static final Duration THROTTLE_PAUSE = Duration.ofMillis(95);

    private static final int MAX_HOLD_MILLIS = 400;
    private static final int MAX_KILL_DELAY_MILLIS = 30;
    private static final int UNCOMMITTED_ROW_COUNT = 16;
    private static final int ISOLATED_PRIMARY_COUNT = 3;

    private final GroupAdmin admin;
    private final FaultInjector injector;
    private final ListWorkload workload;
    private final MigrationAttempt migration;
    private final RandomGenerator random;
    private final List<String> nodes;
    private final String primary;
    /** In random order. */
    private final List<String> replicas;

    private final Set<String> killedNodes = ConcurrentHashMap.newKeySet();

    FaultRound(
            TargetGroup group,
            ListWorkload workload,
            MigrationAttempt migration,
            String primary,
            RandomGenerator random) {
        this.admin = group.getAdmin();
        this.injector = group.getFaultInjector();
        this.workload = workload;
        this.migration = migration;
        this.random = random;
        this.nodes = new ArrayList<>(admin.listNodeIds());
        Collections.shuffle(nodes, random);
        this.primary = primary;
        this.replicas = nodes.stream().filter(node -> !node.equals(primary)).toList();
    }

    /** Injects the part of {@code fault} that must precede the start of the migration. */
    static void prepareFault(Fault fault, GroupAdmin admin) {
        if (fault == Fault.LEAVE_OUT_REPLICA) {
            admin.limitDisk(selectLeftOutReplica(admin, admin.waitForPrimary()), -1);
        }
    }

    private static String selectLeftOutReplica(GroupAdmin admin, String primary) {
        return admin.listNodeIds().stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
    }

    /** Returns when the fault has ended and every node that it killed has been started. */
    void runFault(Fault fault) {
        String anyNode = random.nextBoolean() ? primary : replicas.getFirst();
        switch (fault) {
            case KILL_PRIMARY -> injectAndHold(() -> killNodes(List.of(primary)));
            case KILL_REPLICA -> injectAndHold(() -> killNodes(replicas.subList(0, 1)));
            case KILL_PRIMARY_AND_REPLICA -> injectAndHold(() -> killNodes(List.of(primary, replicas.getFirst())));
            case RESTART_PRIMARY -> killNodes(List.of(primary));
            case KILL_TWO_PRIMARIES -> injectAndHold(this::killTwoPrimaries);
            case KILL_PRIMARY_WITH_APPLY_LAG -> killPrimaryWithApplyLag();
            case KILL_MAJORITY -> injectAndHold(this::killMajorityAndStartOne);
            case KILL_ALL -> killNodes(nodes);
            case DELETE_ALL_WITNESSES -> killAndDamage(nodes, injector::deleteWitness);
            case DELETE_WITNESS -> killAndDamage(List.of(anyNode), injector::deleteWitness);
            case PAUSE_PRIMARY -> pauseNode(primary);
            case PAUSE_REPLICA -> pauseNode(replicas.getFirst());
            case SLOW_PRIMARY -> throttlePrimary();
            case ISOLATE_PRIMARY -> isolateMinority(List.of(primary));
            case ISOLATE_PRIMARY_WITH_REPLICA -> isolateMinority(List.of(primary, replicas.getFirst()));
            case DROP_MESSAGES_FROM_PRIMARY -> dropMessages(List.of(primary), replicas);
            case DROP_MESSAGES_TO_PRIMARY -> dropMessages(replicas, List.of(primary));
            case DROP_LARGE_MESSAGES_FROM_PRIMARY -> dropLargeMessagesFromPrimary();
            case PARTIAL_PARTITION -> separateTwoPairs();
            case LONGER_LOG_OF_EARLIER_EPOCH -> leaveLongerLogOfEarlierEpoch();
            case SUCCESSIVE_UNCOMMITTED_TAILS -> isolateSuccessivePrimaries();
            case TORN_LOG_TAIL -> tearLogTail(anyNode);
            case DAMAGED_LOG -> killAndDamage(List.of(anyNode), node -> injector.damageLog(node, random));
            case STALLED_TABLE_FILES -> changeTablesDuringStall(replicas.getFirst(), false);
            case SLOW_TABLE_FILES -> changeTablesDuringStall(anyNode, true);
            case EMPTY_DISK -> killAndDamage(List.of(anyNode), injector::eraseDisk);
            case OLD_DISK -> restoreOldDisk(anyNode);
            case OLD_DISK_IN_MAJORITY -> restoreDiskInMajority(injector::restoreDisk);
            case RESTORED_MACHINE_IN_MAJORITY -> restoreDiskInMajority(this::restoreMachine);
            case OLD_TABLES_IN_MAJORITY -> restoreTablesInMajority();
            case OVERLOAD -> injectAndHold(() -> workload.runOverload(primary));
            case SWITCHOVER -> injectAndHold(() -> runConcurrently(() -> admin.switchOver(replicas.getFirst())));
            case CONCURRENT_PROMOTIONS ->
                killPrimaryDuring(
                        () -> admin.switchOver(replicas.getFirst()), () -> admin.requestFailover(replicas.getLast()));
            case PAUSE_MIGRATION_AND_KILL_PRIMARY -> killPrimaryDuring(this::throttleAndPauseMigration);
            case KILL_PRIMARY_AFTER_PAUSE -> killPrimaryAfterPause();
            case CANCEL_AND_KILL_PRIMARY -> killPrimaryDuring(() -> migration.tryControl(MigrationApi.Action.CANCEL));
            case LEAVE_OUT_REPLICA -> failOverWithLeftOutReplica();
        }
        List.copyOf(killedNodes).forEach(this::startNode);
    }

    private static void runConcurrently(Runnable... commands) {
        Parallel.mapAll(List.of(commands), GroupAdmin::tryCommand);
    }

    /** Runs {@code injection}, waits for an acknowledged write, and then a random time more. */
    private void injectAndHold(Runnable injection) {
        injection.run();
        workload.waitForAcknowledgedWrite();
        Timing.sleep(Duration.ofMillis(random.nextInt(MAX_HOLD_MILLIS)));
    }

    private void killNodes(List<String> nodeIds) {
        killedNodes.addAll(nodeIds);
        Parallel.runAll(nodeIds, nodeIds.size(), injector::killNode);
    }

    private void startNode(String nodeId) {
        killedNodes.remove(nodeId);
        injector.startNode(nodeId);
    }

    private void killAndDamage(List<String> nodeIds, Consumer<String> damage) {
        killNodes(nodeIds);
        nodeIds.forEach(damage);
    }

    private void throttleAndPauseMigration() {
        runConcurrently(
                () -> migration.tryControl(MigrationApi.Action.THROTTLE),
                () -> migration.tryControl(MigrationApi.Action.PAUSE));
    }

    private void failOverWithLeftOutReplica() {
        injectAndHold(() -> Deadline.after(CUT_OVER_TIMEOUT)
                .waitUntil(() -> migration.getFirstReadNanos() != Timing.NEVER, Duration.ofMillis(10)));
        injectAndHold(() -> killNodes(List.of(primary)));
        if (random.nextBoolean()) {
            killNodes(List.of(selectLeftOutReplica(admin, primary)));
        }
        nodes.stream()
                .filter(node -> !killedNodes.contains(node))
                .forEach(node -> admin.limitDisk(node, Long.MAX_VALUE));
    }

    private void killPrimaryAfterPause() {
        throttleAndPauseMigration();
        injectAndHold(() -> killNodes(List.of(primary)));
    }

    private void killPrimaryDuring(Runnable... commands) {
        injectAndHold(() -> runConcurrently(() -> runConcurrently(commands), () -> {
            Timing.sleep(Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS)));
            killNodes(List.of(primary));
        }));
    }

    private void tearLogTail(String nodeId) {
        killedNodes.add(nodeId);
        injector.tearLogTail(nodeId, random, () -> injectAndHold(() -> {}));
    }

    private void changeTablesDuringStall(String nodeId, boolean isIntermittent) {
        try (ScratchTables tables = new ScratchTables(workload.getRowWriter().endpoints())) {
            admin.stallTableFiles(nodeId, Polling.RECOVERY_TIMEOUT, isIntermittent);
            tables.queueFlushes(random);
            tables.createTables();
            injectAndHold(() -> admin.stallTableFiles(nodeId, Duration.ZERO, false));
            killNodes(List.of(nodeId));
            startNode(nodeId);
            tables.checkAndDropTables(nodeId);
        }
    }

    private void restoreOldDisk(String nodeId) {
        injectAndHold(() -> injector.saveDisk(nodeId));
        killAndDamage(List.of(nodeId), injector::restoreDisk);
    }

    private void restoreMachine(String nodeId) {
        injector.restoreDisk(nodeId);
        injector.deleteWitness(nodeId);
    }

    private void separateTwoPairs() {
        injector.dropMessages(nodes.subList(0, 2), nodes.subList(2, 4));
        dropMessages(nodes.subList(2, 4), nodes.subList(0, 2));
    }

    private void killTwoPrimaries() {
        killNodes(List.of(primary));
        workload.waitForAcknowledgedWrite();
        killNodes(List.of(admin.waitForPrimary()));
    }

    private void killPrimaryWithApplyLag() {
        List<String> lagging = replicas.subList(0, 2);
        Parallel.runAll(lagging, lagging.size(), node -> admin.delayApply(node, APPLY_DELAY));
        Timing.sleep(Duration.ofMillis(random.nextLong(APPLY_DELAY.toMillis())));
        injectAndHold(() -> killNodes(List.of(primary)));
        lagging.forEach(node -> admin.delayApply(node, Duration.ZERO));
    }

    private void killMajorityAndStartOne() {
        int majoritySize = Majority.computeSize(nodes.size());
        killNodes(nodes.subList(0, majoritySize));
        recordMinority(nodes.subList(majoritySize, nodes.size()), () -> Timing.sleep(MINORITY_DURATION));
        startNode(nodes.getFirst());
    }

    private void pauseNode(String nodeId) {
        injectAndHold(() -> injector.pauseNode(nodeId));
        injector.resumeNode(nodeId);
    }

    private void throttlePrimary() {
        AtomicBoolean hasEnded = new AtomicBoolean();
        Runnable throttling = () -> {
            while (!hasEnded.get()) {
                injector.pauseNode(primary);
                Timing.sleep(THROTTLE_PAUSE);
                injector.resumeNode(primary);
            }
        };
        Runnable waiting = () -> {
            try {
                injectAndHold(
                        () -> Deadline.after(MAX_THROTTLE_DURATION).waitUntil(this::hasOtherPrimary, THROTTLE_PAUSE));
            } finally {
                hasEnded.set(true);
            }
        };
        Parallel.runAll(List.of(throttling, waiting), 2, Runnable::run);
    }

    private boolean hasOtherPrimary() {
        return admin.readGroup()
                .findPrimary()
                .filter(member -> !member.id().equals(primary))
                .isPresent();
    }

    private void isolateMinority(List<String> minority) {
        injector.isolateNodes(minority);
        recordMinority(minority, () -> injectAndHold(() -> waitForPrimaryOutside(minority)));
        injector.healNetwork();
    }

    private void dropLargeMessagesFromPrimary() {
        injector.dropLargeMessages(List.of(primary), replicas);
        injectAndHold(() -> waitForPrimaryOutside(List.of(primary)));
        injector.healNetwork();
    }

    private String waitForPrimaryOutside(List<String> minority) {
        List<String> found = new ArrayList<>();
        Timing.waitUntil("the majority has a primary", Polling.RECOVERY_TIMEOUT, () -> {
            admin.readGroup()
                    .findPrimary()
                    .map(GroupMember::id)
                    .filter(id -> !minority.contains(id))
                    .ifPresent(found::add);
            return !found.isEmpty();
        });
        return found.getFirst();
    }

    /** Leaves entries on {@code minority} only, of which the first is the primary. Returns the next primary. */
    private String isolateWithUncommittedTail(List<String> minority) {
        workload.getRowWriter()
                .insertRowsAfterFault(
                        minority.getFirst(), UNCOMMITTED_ROW_COUNT, () -> injector.isolateNodes(minority));
        return waitForPrimaryOutside(minority);
    }

    private void leaveLongerLogOfEarlierEpoch() {
        List<String> minority = List.of(primary, replicas.getFirst());
        workload.setWritesSuspended(true);
        String successor = isolateWithUncommittedTail(minority);
        workload.getRowWriter().commitRow();
        killNodes(List.of(successor, chooseReplica(successor, minority)));
        workload.setWritesSuspended(false);
        injectAndHold(injector::healNetwork);
    }

    private void isolateSuccessivePrimaries() {
        List<String> minority = List.of();
        String current = primary;
        for (int count = 0; count < ISOLATED_PRIMARY_COUNT; count++) {
            minority = List.of(current, chooseReplica(current, minority));
            current = isolateWithUncommittedTail(minority);
        }
        injectAndHold(injector::healNetwork);
    }

    private String chooseReplica(String currentPrimary, List<String> excluded) {
        return nodes.stream()
                .filter(node -> !node.equals(currentPrimary) && !excluded.contains(node))
                .findFirst()
                .orElseThrow();
    }

    private void dropMessages(List<String> senders, List<String> receivers) {
        injectAndHold(() -> injector.dropMessages(senders, receivers));
        injector.healNetwork();
    }

    private void recordMinority(List<String> minority, Runnable wait) {
        long startNanos = Timing.getNanos();
        wait.run();
        boolean failoverSucceeded = GroupAdmin.tryCommand(() -> admin.requestFailover(minority.getLast()));
        workload.getRecorder()
                .minorities
                .add(new History.Minority(List.copyOf(minority), TimeRange.endNow(startNanos), failoverSucceeded));
    }

    /** A node that was rebuilt from the log has lost nothing with its tables, so a promotion may succeed. */
    private void restoreTablesInMajority() {
        String restored = replicas.getFirst();
        injector.saveDisk(restored);
        injector.eraseDisk(restored);
        startNode(restored);
        Timing.waitUntil(
                "node %s is rebuilt".formatted(restored),
                Polling.RECOVERY_TIMEOUT,
                () -> admin.readGroup().isHealthy());
        restoreLastHolderOfWrites(injector::restoreTables);
        waitForPromotionAttempt();
    }

    /** Commits writes on three nodes only, kills those, and starts the first replica after {@code restore}. */
    private void restoreLastHolderOfWrites(Consumer<String> restore) {
        injectAndHold(() -> injector.isolateNodes(replicas.subList(2, replicas.size())));
        killNodes(List.of(primary, replicas.getFirst(), replicas.get(1)));
        restore.accept(replicas.getFirst());
        injector.healNetwork();
        startNode(replicas.getFirst());
    }

    private void waitForPromotionAttempt() {
        Timing.waitUntil(
                "three nodes answer",
                Polling.RECOVERY_TIMEOUT,
                () -> admin.readGroup().hasReachableMajority());
        Timing.sleep(PROMOTION_ATTEMPT_DURATION);
    }

    /** The three nodes that are left all lack acknowledged writes, so they must not promote one of themselves. */
    private void restoreDiskInMajority(Consumer<String> restore) {
        String restored = replicas.getFirst();
        List<String> outdated = replicas.subList(2, replicas.size());
        injector.saveDisk(restored);
        restoreLastHolderOfWrites(restore);
        recordMinority(Stream.concat(Stream.of(restored), outdated.stream()).toList(), this::waitForPromotionAttempt);
    }
}

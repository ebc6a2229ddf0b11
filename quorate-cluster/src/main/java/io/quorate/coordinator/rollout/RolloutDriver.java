package io.quorate.coordinator.rollout;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.coordinator.rollout.RolloutObservations.LayoutVersion;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Advances rollouts in rounds: reconcile the admitted groups, then record their outcomes and new admissions in one
 * compare-and-set. Coordinators elect no leader: of two concurrent rounds, one update fails and is recomputed.
 * Thread-safe.
 */
final class RolloutDriver {
    private static final Duration OBSERVATION_EXPIRY = Duration.ofMinutes(10);

    private final RolloutStore store;
    private final GroupGateway gateway;
    private final TableResolver tableResolver;
    private final LossClassifier lossClassifier;
    private final InstantSource clock;
    /** Keyed by rollout id. */
    private final LoadingCache<String, RolloutObservations> observations =
            Caffeine.newBuilder().expireAfterAccess(OBSERVATION_EXPIRY).build(_ -> new RolloutObservations());

    /** The unsettled rollouts of the last round, whose builds share the hosts. */
    private volatile List<Rollout> concurrentRollouts = List.of();

    RolloutDriver(
            RolloutStore store,
            GroupGateway gateway,
            TableResolver tableResolver,
            LossClassifier lossClassifier,
            InstantSource clock) {
        this.tableResolver = tableResolver;
        this.lossClassifier = lossClassifier;
        this.store = store;
        this.gateway = gateway;
        this.clock = clock;
    }

    /** Advances the unsettled rollouts, and returns their resulting states. */
    List<Rollout> advanceRollouts() {
        concurrentRollouts = store.listUnsettledRollouts();
        return Parallel.mapAll(concurrentRollouts, this::advanceRollout);
    }

    /** Runs one round, and a second one to start the groups that it admitted. Returns the resulting state. */
    Rollout advanceRollout(Rollout stored) {
        Rollout rollout = RolloutOrder.assignPosition(store, verifyOutcomes(stored, false));
        Rollout updated = rollout.isActive() ? runRound(rollout) : rollout;
        return updated.revision() == rollout.revision() ? rollout : runRound(updated);
    }

    /**
     * Replaces the outcomes of {@code rollout} by what their groups report. Unless {@code asksEveryGroup}, it skips the groups that were last
     * observed with the layout version of the previous comparison.
     */
    Rollout verifyOutcomes(Rollout rollout, boolean asksEveryGroup) {
        Map<String, LayoutVersion> versions = observations.get(rollout.getId()).verifiedVersions;
        Map<String, LayoutVersion> newVersions = new ConcurrentHashMap<>();
        Rollout verified = rollout.withVerifiedTasks(Parallel.mapAll(rollout.tasks(), task -> {
            GroupTask.Outcome outcome = task.outcome();
            NodeStatus primary = gateway.findPrimaryStatus(task.group()).orElse(null);
            if (primary != null && task.isPending()) {
                GroupTask pending = task.handleRestoreBeforeAdmission(primary);
                // A restore pauses the tasks, and may have lost their admission.
                return asksEveryGroup || pending.controls().paused()
                        ? new OutcomeVerifier(gateway, rollout).verifyPendingTask(pending, primary)
                        : pending;
            }
            if (outcome == null
                    || primary == null
                    || (!asksEveryGroup
                            && !task.isGroupRestored(primary)
                            && LayoutVersion.fromStatus(primary).equals(versions.get(task.group())))) {
                return task;
            }
            Optional<GroupTask> current = new OutcomeVerifier(gateway, rollout).verifyOutcome(task, outcome, primary);
            current.ifPresent(_ -> newVersions.put(task.group(), LayoutVersion.fromStatus(primary)));
            return current.orElse(task);
        }));
        boolean changed = !verified.tasks().equals(rollout.tasks());
        if (changed && !store.compareAndSet(verified)) {
            return store.findRollout(rollout.getId())
                    .map(newer -> verifyOutcomes(newer, asksEveryGroup))
                    .orElse(rollout);
        }
        versions.putAll(newVersions);
        return changed ? verified : rollout;
    }

    boolean hasRestoredGroup(Rollout rollout) {
        return rollout.tasks().stream()
                .anyMatch(task -> gateway.findPrimaryStatus(task.group())
                        .filter(task::isGroupRestored)
                        .isPresent());
    }

    MigrationReport describeRollout(Rollout rollout) {
        return RolloutDescriber.describeRollout(createPolicy(rollout));
    }

    RolloutOrder createOrder(Rollout rollout) {
        return new RolloutOrder(store, tableResolver, rollout);
    }

    private Rollout runRound(Rollout rollout) {
        RolloutOrder order = createOrder(rollout);
        Set<String> startableGroups = rollout.listStartableGroups();
        Map<String, String> waitReasons = new ConcurrentHashMap<>();
        RolloutObservations observed = observations.get(rollout.getId());
        // The observation of an ended task remains, for a concurrent report of the revision in which it was in
        // progress.
        for (String group : rollout.listGroups(GroupTask::isPending)) {
            observed.migrations.computeIfPresent(
                    group, (_, observation) -> observation.isUnfinished() ? observation : null);
        }
        AdmissionPolicy policy = createPolicy(rollout.withTasks(Parallel.mapAll(rollout.tasks(), task -> {
            if (task.outcome() == null && !observed.estimates.containsKey(task.group())) {
                fetchEstimate(rollout, task.group(), observed);
            }
            if (startableGroups.contains(task.group())) {
                order.findWaitReason(task.group()).ifPresent(reason -> waitReasons.put(task.group(), reason));
                return order.findOvertakeReason(task.group())
                        .map(reason -> task.cancel(reason, clock.instant()))
                        .orElse(task);
            }
            if (!task.isInProgress()) {
                return task;
            }
            GroupTask current = gateway.findPrimaryStatus(task.group())
                    .map(task::handleGroupRestore)
                    .orElse(task);
            GroupReconciler.Result result =
                    new GroupReconciler(gateway, lossClassifier, rollout, current, order).reconcileGroup();
            if (result instanceof GroupReconciler.Deferred(String reason) && reason != null) {
                waitReasons.put(task.group(), reason);
            }
            return applyResult(current, result, observed.migrations);
        })));
        observed.waitReasons.putAll(waitReasons);
        observed.waitReasons.keySet().retainAll(waitReasons.keySet());
        HostBudget budget = new HostBudget();
        policy.addRunningGroups(budget);
        concurrentRollouts.stream()
                .filter(other -> !other.getId().equals(rollout.getId()))
                .forEach(other -> createPolicy(other).addRunningGroups(budget));
        Rollout updated = rollout.withTasks(policy.admitGroups(budget, waitReasons.keySet(), order));
        return !updated.tasks().equals(rollout.tasks()) && store.compareAndSet(updated) ? updated : rollout;
    }

    private void fetchEstimate(Rollout rollout, String group, RolloutObservations observed) {
        try {
            observed.estimates.put(
                    group,
                    Optional.of(gateway.callPrimary(
                            group,
                            MigrationApi.ESTIMATE,
                            new MigrationApi.EstimateRequest(rollout.migration(), rollout.revertedId()))));
        } catch (OperationException e) {
            if (e.getKind() != OperationException.Kind.UNREACHABLE
                    && e.getKind() != OperationException.Kind.NOT_PRIMARY) {
                observed.estimates.put(group, Optional.empty());
            }
        }
    }

    private GroupTask applyResult(GroupTask task, GroupReconciler.Result result, Map<String, Observation> observed) {
        return switch (result) {
            case GroupReconciler.Observed(GroupMigration migration) -> {
                observed.put(task.group(), new Observation(migration, clock.instant(), null));
                yield migration.state().isFinished()
                        ? task.withOutcome(GroupTask.Outcome.fromMigration(migration))
                        : task.adoptAttempt(migration.attempt());
            }
            case GroupReconciler.Outdated(long groupRevision) -> task.withRevision(groupRevision + 1);
            case GroupReconciler.Deferred _ -> {
                observed.remove(task.group());
                // A restored group that lacks the migration may first need an earlier rollout again.
                yield task.controls().restored() ? task.withdrawAdmission() : task;
            }
            case GroupReconciler.Rejected(String reason) -> task.abandon(reason, clock.instant());
            case GroupReconciler.Unavailable(String reason) -> {
                observed.merge(
                        task.group(),
                        new Observation(null, clock.instant(), reason),
                        (previous, _) -> new Observation(previous.migration(), previous.lastContact(), reason));
                yield task;
            }
        };
    }

    private AdmissionPolicy createPolicy(Rollout rollout) {
        return new AdmissionPolicy(rollout, observations.get(rollout.getId()), gateway, clock.instant());
    }
}

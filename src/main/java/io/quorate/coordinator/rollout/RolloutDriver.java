package io.quorate.coordinator.rollout;

import io.quorate.cluster.Parallel;
import io.quorate.cluster.admin.migration.GroupMigration;
import io.quorate.cluster.admin.migration.MigrationReport;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Advances rollouts in rounds: reconcile the admitted groups, then record their outcomes and new admissions in one
 * compare-and-set. Coordinators elect no leader: of two concurrent rounds, one update fails and is recomputed.
 * Thread-safe.
 */
final class RolloutDriver {
    private final RolloutStore store;
    private final GroupGateway gateway;
    private final InstantSource clock;
    /** Keyed by rollout id, then by group. The inner maps are immutable. */
    private final Map<String, Map<String, Observation>> observations = new ConcurrentHashMap<>();

    RolloutDriver(RolloutStore store, GroupGateway gateway, InstantSource clock) {
        this.store = store;
        this.gateway = gateway;
        this.clock = clock;
    }

    void advanceRollouts() {
        List<Rollout> active = store.listActiveRollouts();
        observations.keySet().retainAll(active.stream().map(Rollout::getId).toList());
        Parallel.mapAll(active, this::advanceRollout);
    }

    /** Runs one round, and a second one to start the groups that it admitted. Returns the resulting state. */
    Rollout advanceRollout(Rollout rollout) {
        Rollout updated = runRound(rollout);
        return updated.revision() == rollout.revision() ? rollout : runRound(updated);
    }

    MigrationReport describeRollout(Rollout rollout) {
        return RolloutDescriber.describeRollout(
                createPolicy(rollout, observations.getOrDefault(rollout.getId(), Map.of())));
    }

    private Rollout runRound(Rollout rollout) {
        Map<String, Observation> observed =
                new ConcurrentHashMap<>(observations.getOrDefault(rollout.getId(), Map.of()));
        observed.keySet().retainAll(Set.copyOf(rollout.listGroups(GroupTask::isInProgress)));
        List<GroupTask> reconciled = Parallel.mapAll(
                rollout.tasks(), task -> task.isInProgress() ? reconcileTask(rollout, task, observed) : task);
        observations.put(rollout.getId(), Map.copyOf(observed));
        Rollout updated = rollout.withTasks(
                createPolicy(rollout.withTasks(reconciled), observed).admitGroups());
        return !updated.tasks().equals(rollout.tasks()) && store.compareAndSet(updated) ? updated : rollout;
    }

    private GroupTask reconcileTask(Rollout rollout, GroupTask task, Map<String, Observation> observed) {
        return switch (new GroupReconciler(gateway, rollout, task).reconcileGroup()) {
            case GroupReconciler.Observed(GroupMigration migration) -> {
                observed.put(task.group(), new Observation(migration, clock.instant(), null));
                yield migration.state().isFinished()
                        ? task.withOutcome(GroupTask.Outcome.fromMigration(migration))
                        : task;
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

    private AdmissionPolicy createPolicy(Rollout rollout, Map<String, Observation> observed) {
        return new AdmissionPolicy(rollout, observed, gateway::hasPrimary, clock.instant());
    }
}

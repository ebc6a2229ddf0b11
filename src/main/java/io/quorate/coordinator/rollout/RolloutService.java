package io.quorate.coordinator.rollout;

import io.quorate.cluster.Names;
import io.quorate.cluster.OperationException;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on rollouts. Each is durable before any group is asked to act on it. Thread-safe. */
public final class RolloutService {
    private static final int RECENT_ROLLOUT_COUNT = 3;

    private final RolloutStore store;
    private final RolloutDriver driver;
    private final InstantSource clock;
    private volatile List<MigrationReport> recentRollouts = List.of();

    public RolloutService(RolloutStore store, GroupGateway gateway, InstantSource clock) {
        this.store = store;
        this.clock = clock;
        driver = new RolloutDriver(store, gateway, clock);
    }

    /** Runs one round of every active rollout. */
    public void advanceRollouts() {
        driver.advanceRollouts();
        recentRollouts = listRollouts(RECENT_ROLLOUT_COUNT);
    }

    /** Returns the newest rollouts as of the last round, without I/O. */
    public List<MigrationReport> listRecentRollouts() {
        return recentRollouts;
    }

    public List<MigrationReport> listRollouts(int limit) {
        return store.listNewestRollouts(limit).stream()
                .map(driver::describeRollout)
                .toList();
    }

    public MigrationReport showRollout(String id) {
        return driver.describeRollout(getRollout(id));
    }

    public MigrationReport startRollout(RolloutApi.StartRequest request) {
        Rollout rollout = createIfAbsent(request, null);
        MigrationRequest existing = rollout.migration();
        if (!existing.statement().equals(request.migration().statement())
                || !existing.database().equals(request.migration().database())
                || !Set.copyOf(rollout.listGroups(_ -> true)).equals(Set.copyOf(request.groups()))) {
            throw OperationException.ofRefusal(
                    "id %s belongs to another rollout: database=%s, group_count=%d, statement=%s"
                            .formatted(
                                    existing.id(),
                                    existing.database(),
                                    rollout.tasks().size(),
                                    existing.statement()));
        }
        return driver.describeRollout(driver.advanceRollout(rollout));
    }

    public MigrationReport controlRollout(RolloutApi.ControlRequest request) {
        MigrationApi.ControlRequest control = request.control();
        Predicate<GroupTask> selection =
                task -> request.groups().isEmpty() || request.groups().contains(task.group());
        Rollout current = getRollout(control.id());
        requireIncludedGroups(current, request.groups());
        validateControl(current, control.action(), selection);
        if (control.action() == Action.RETRY) {
            requireNotReverted(current);
        }
        Rollout updated = updateTasks(
                current,
                rollout -> rollout.tasks().stream()
                        .map(task -> selection.test(task) ? task.applyControl(control, clock.instant()) : task)
                        .toList());
        if (control.action() == Action.REVERT) {
            // Checked again, because a coordinator may have admitted a group just before the update.
            validateControl(updated, Action.REVERT, selection);
            updated = revertGroups(updated, updated.listGroups(selection.and(task -> task.hasEnded(State.COMPLETED))));
        }
        return driver.describeRollout(driver.advanceRollout(updated));
    }

    /** The reverted groups count as completed, so a retry would complete the rollout with two layouts. */
    private void requireNotReverted(Rollout rollout) {
        store.findRollout(MigrationApi.getRevertId(rollout.getId()))
                .filter(inverse -> rollout.getId().equals(inverse.revertedId()))
                .ifPresent(inverse -> {
                    throw OperationException.ofRefusal(
                            "cannot retry rollout %s: it was reverted in groups=%s; start the change again with a new id"
                                    .formatted(rollout.getId(), inverse.listGroups(_ -> true)));
                });
    }

    private static void requireIncludedGroups(Rollout rollout, List<String> groups) {
        List<String> included = rollout.listGroups(_ -> true);
        List<String> others =
                groups.stream().filter(group -> !included.contains(group)).toList();
        if (!others.isEmpty()) {
            throw OperationException.ofInvalidInput(
                    "rollout %s does not include groups=%s; 'quorate migration show %1$s' lists its groups"
                            .formatted(rollout.getId(), others));
        }
    }

    private static void validateControl(Rollout rollout, Action action, Predicate<GroupTask> selection) {
        List<GroupTask> tasks = rollout.tasks().stream().filter(selection).toList();
        String refusal = switch (action) {
            case PAUSE, RESUME, THROTTLE ->
                tasks.stream().allMatch(task -> task.outcome() != null) ? "it has ended in every selected group" : null;
            case CANCEL ->
                tasks.stream().allMatch(task -> task.hasEnded(State.COMPLETED))
                        ? "every selected group has cut over; use revert"
                        : null;
            case COMPLETE ->
                tasks.stream().allMatch(task -> task.hasEnded(State.ROLLED_BACK))
                        ? "every selected group has rolled back; use retry"
                        : null;
            case RETRY ->
                tasks.stream().noneMatch(task -> task.hasEnded(State.ROLLED_BACK))
                        ? "no selected group has rolled back"
                        : null;
            case REVERT -> findRevertRefusal(tasks);
        };
        if (refusal != null) {
            throw OperationException.ofRefusal(
                    "cannot %s rollout %s: %s".formatted(Names.formatConstant(action), rollout.getId(), refusal));
        }
    }

    private static @Nullable String findRevertRefusal(List<GroupTask> tasks) {
        List<String> inProgress = tasks.stream()
                .filter(GroupTask::isInProgress)
                .map(GroupTask::group)
                .toList();
        if (!inProgress.isEmpty()) {
            return "it is still in progress in groups " + inProgress + "; cancel it first";
        }
        return tasks.stream().noneMatch(task -> task.hasEnded(State.COMPLETED))
                ? "no selected group has the new layout"
                : null;
    }

    /** Creates the inverse rollout, or adds {@code groups} to the one that an earlier partial revert created. */
    private Rollout revertGroups(Rollout original, List<String> groups) {
        MigrationRequest source = original.migration();
        MigrationRequest inverse = new MigrationRequest(
                MigrationApi.getRevertId(source.id()),
                source.database(),
                "revert of: " + source.statement(),
                false,
                source.maxRowsPerSecond(),
                source.onConflict());
        Rollout existing = createIfAbsent(
                new RolloutApi.StartRequest(inverse, groups, original.canaryCount(), original.maxConcurrentGroups()),
                source.id());
        if (!source.id().equals(existing.revertedId())) {
            throw OperationException.ofRefusal(
                    "cannot revert rollout %s: id %s belongs to another rollout".formatted(source.id(), inverse.id()));
        }
        return updateTasks(existing, rollout -> {
            List<String> included = rollout.listGroups(_ -> true);
            Stream<GroupTask> added = groups.stream()
                    .filter(group -> !included.contains(group))
                    .map(group -> GroupTask.createPending(group, inverse));
            return Stream.concat(rollout.tasks().stream(), added).toList();
        });
    }

    private Rollout createIfAbsent(RolloutApi.StartRequest request, @Nullable String revertedId) {
        Rollout created = Rollout.create(request, revertedId, clock.instant());
        return store.compareAndSet(created) ? created : getRollout(created.getId());
    }

    /** Repeats the idempotent {@code update} on the newest revision until it is stored or changes nothing. */
    private Rollout updateTasks(Rollout initial, Function<Rollout, List<GroupTask>> update) {
        for (Rollout rollout = initial; ; rollout = getRollout(initial.getId())) {
            Rollout updated = rollout.withTasks(update.apply(rollout));
            if (updated.tasks().equals(rollout.tasks())) {
                return rollout;
            }
            if (store.compareAndSet(updated)) {
                return updated;
            }
        }
    }

    private Rollout getRollout(String id) {
        return store.findRollout(id)
                .orElseThrow(() ->
                        new OperationException(OperationException.Kind.NOT_FOUND, "no rollout with id '" + id + "'"));
    }
}

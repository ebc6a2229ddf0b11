package io.quorate.coordinator.rollout;

import io.quorate.base.OperationException;
import io.quorate.base.Parallel;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import io.quorate.cluster.admin.migration.LossClassifier;
import io.quorate.cluster.admin.migration.MigrationApi;
import io.quorate.cluster.admin.migration.MigrationApi.Action;
import io.quorate.cluster.admin.migration.MigrationReport;
import io.quorate.cluster.admin.migration.MigrationRequest;
import io.quorate.cluster.admin.migration.RolloutApi;
import io.quorate.cluster.status.Problem;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on rollouts. Each is durable before any group is asked to act on it. Thread-safe. */
public final class RolloutService {
    private static final int RECENT_ROLLOUT_COUNT = 5;
    static final int MAX_LISTED_ROLLOUT_COUNT = 100;

    private final RolloutStore store;
    private final GroupGateway gateway;
    private final RolloutDriver driver;
    private final InstantSource clock;
    private final Map<String, Rollout> knownRollouts = new ConcurrentHashMap<>();
    private volatile @Nullable Instant readAt;

    public RolloutService(
            RolloutStore store,
            GroupGateway gateway,
            TableResolver tableResolver,
            LossClassifier lossClassifier,
            InstantSource clock) {
        this.gateway = gateway;
        this.store = store;
        this.clock = clock;
        driver = new RolloutDriver(store, gateway, tableResolver, lossClassifier, clock);
    }

    /** Runs one round of every unsettled rollout. */
    public void advanceRollouts() {
        Map<String, Rollout> previous = Map.copyOf(knownRollouts);
        Map<String, Rollout> current = new HashMap<>();
        driver.advanceRollouts().forEach(rollout -> current.put(rollout.getId(), rollout));
        for (Rollout rollout : store.listNewestRollouts(RECENT_ROLLOUT_COUNT)) {
            current.computeIfAbsent(rollout.getId(), _ -> driver.verifyOutcomes(rollout, false));
            if (rollout.revertedId() != null && !current.containsKey(rollout.revertedId())) {
                // A revert of some groups leaves the original rollout with two layouts, however old that is.
                store.findRollout(rollout.revertedId())
                        .ifPresent(original -> current.put(original.getId(), driver.verifyOutcomes(original, false)));
            }
        }
        // An entry that a request has replaced during this round is newer than the round's.
        current.forEach((id, rollout) ->
                knownRollouts.merge(id, rollout, (known, _) -> known.equals(previous.get(id)) ? rollout : known));
        previous.forEach((id, rollout) -> {
            if (!current.containsKey(id)) {
                knownRollouts.remove(id, rollout);
            }
        });
        readAt = clock.instant();
    }

    /**
     * Compares the settled rollouts with the groups that were restored since, and finds those that release 0.1.0 left halted.
     * Returns false if a restored group has not answered.
     */
    public boolean reviewSettledRollouts() {
        boolean complete = true;
        Set<String> unsettledIds =
                store.listUnsettledRollouts().stream().map(Rollout::getId).collect(Collectors.toSet());
        for (Rollout rollout : store.listNewestRollouts(MAX_LISTED_ROLLOUT_COUNT)) {
            if (!unsettledIds.contains(rollout.getId())) {
                if (!rollout.isSettled()) {
                    store.compareAndSet(rollout.withTasks(rollout.tasks()));
                } else if (driver.hasRestoredGroup(rollout)) {
                    complete &= !driver.hasRestoredGroup(driver.verifyOutcomes(rollout, false));
                }
            }
        }
        return complete;
    }

    /** Returns the rollouts as of the last round or request, without I/O. */
    public RolloutOverview getOverview() {
        Map<String, Rollout> rollouts = new TreeMap<>(knownRollouts);
        List<MigrationReport> unsettled = new ArrayList<>();
        List<MigrationReport> settled = new ArrayList<>();
        List<Problem> problems = new ArrayList<>();
        for (Rollout rollout : rollouts.values()) {
            MigrationReport report = driver.describeRollout(rollout);
            Rollout inverse = rollouts.get(MigrationApi.getRevertId(rollout.getId()));
            // An unsettled inverse stands for both.
            if (rollout.isSettled() || (!rollout.isActive() && inverse != null && !inverse.isSettled())) {
                settled.add(report);
            } else {
                unsettled.add(report);
                RolloutDescriber.findProblem(rollout, report).ifPresent(problems::add);
            }
        }
        return new RolloutOverview(readAt, unsettled, settled, problems);
    }

    /** Returns the unsettled rollouts and the newest others. */
    public List<MigrationReport> listRollouts() {
        Map<String, Rollout> rollouts = new LinkedHashMap<>();
        Stream.concat(
                        store.listUnsettledRollouts().stream(),
                        store.listNewestRollouts(MAX_LISTED_ROLLOUT_COUNT).stream())
                .forEach(rollout -> rollouts.put(rollout.getId(), rollout));
        return rollouts.values().stream().map(driver::describeRollout).toList();
    }

    public MigrationReport showRollout(String id) {
        return publishRollout(getVerifiedRollout(id));
    }

    public MigrationReport dismissRollout(String id) {
        while (true) {
            Rollout rollout = getVerifiedRollout(id);
            if (rollout.isActive()) {
                throw OperationException.ofRefusal(
                        "cannot dismiss rollout %s: it is unfinished; cancel it first".formatted(id));
            }
            if (store.compareAndSet(rollout.dismiss())) {
                return publishRollout(rollout.dismiss());
            }
        }
    }

    private Rollout getVerifiedRollout(String id) {
        Rollout rollout = getRollout(id);
        // Clients poll an active rollout, which must not multiply the requests to its groups.
        return driver.verifyOutcomes(rollout, !rollout.isActive());
    }

    /** Describes {@code rollout}, and updates the overview so that it never contradicts the reply. */
    private MigrationReport publishRollout(Rollout rollout) {
        knownRollouts.put(rollout.getId(), rollout);
        return driver.describeRollout(rollout);
    }

    public MigrationReport startRollout(RolloutApi.StartRequest request) {
        Rollout created = Rollout.create(request, readRestoreIds(request.groups()), clock.instant());
        store.compareAndSet(created);
        return runAfterUpdate(() -> continueStart(getRollout(created.getId()), request));
    }

    /** A group without a primary has its last known restore id, so a restore that nobody has observed pauses its task. */
    private Map<String, String> readRestoreIds(List<String> groups) {
        Map<String, String> restoreIds = new ConcurrentHashMap<>();
        List<Optional<NodeStatus>> primaries = Parallel.mapAll(groups, gateway::readPrimaryStatus);
        if (primaries.contains(Optional.<NodeStatus>empty())) {
            restoreIds.putAll(store.readRestoreIds());
        }
        for (int index = 0; index < groups.size(); index++) {
            String group = groups.get(index);
            primaries.get(index).ifPresent(primary -> restoreIds.compute(group, (_, _) -> primary.getRestoreId()));
        }
        return restoreIds;
    }

    /** Stores the restore ids that groups report, for the rollouts that are submitted while they have no primary. */
    public void saveRestoreIds(Map<String, String> restoreIds) {
        if (!restoreIds.isEmpty()) {
            Map<String, String> saved = store.readRestoreIds();
            restoreIds.forEach((group, restoreId) -> {
                if (!restoreId.equals(saved.get(group))) {
                    store.saveRestoreId(group, restoreId);
                }
            });
        }
    }

    private MigrationReport continueStart(Rollout rollout, RolloutApi.StartRequest request) {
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
        return publishRollout(driver.advanceRollout(rollout));
    }

    public MigrationReport controlRollout(RolloutApi.ControlRequest request) {
        MigrationApi.ControlRequest control = request.control();
        Predicate<GroupTask> selection =
                task -> request.groups().isEmpty() || request.groups().contains(task.group());
        // The control must also reach the groups that were started or retried without this rollout.
        Rollout current = driver.verifyOutcomes(getRollout(control.id()), true);
        requireIncludedGroups(current, request.groups());
        Consumer<Rollout> validator =
                rollout -> new ControlValidator(store, gateway, driver.createOrder(rollout), rollout, selection)
                        .validateControl(control.action());
        validator.accept(current);
        return runAfterUpdate(() -> {
            Rollout updated = updateTasks(current, rollout -> {
                if (control.action() == Action.REVERT && rollout.revision() != current.revision()) {
                    // A coordinator may have admitted a group since the validation.
                    validator.accept(rollout);
                }
                return rollout.applyControl(control, selection, clock.instant());
            });
            if (control.action() == Action.REVERT) {
                updated = startInverse(updated.createInverse(
                        selection.and(task -> task.hasEnded(State.COMPLETED)), control, clock.instant()));
            }
            return publishRollout(driver.advanceRollout(updated));
        });
    }

    /** A read that fails once the request may be stored must not report that nothing was changed. */
    private static MigrationReport runAfterUpdate(Supplier<MigrationReport> steps) {
        try {
            return steps.get();
        } catch (OperationException e) {
            throw e.getKind() == OperationException.Kind.UNREACHABLE
                    ? new OperationException(OperationException.Kind.OUTCOME_UNKNOWN, e.getMessage(), e)
                    : e;
        }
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

    /** Stores {@code inverse}, or adds its groups to the rollout that an earlier partial revert created. */
    private Rollout startInverse(Rollout inverse) {
        Rollout existing = createIfAbsent(inverse);
        if (!Objects.equals(inverse.revertedId(), existing.revertedId())) {
            throw OperationException.ofRefusal("cannot revert rollout %s: id %s belongs to another rollout"
                    .formatted(inverse.revertedId(), inverse.getId()));
        }
        return updateTasks(existing, rollout -> {
            List<String> included = rollout.listGroups(_ -> true);
            return rollout.withTasks(Stream.concat(
                            rollout.tasks().stream(),
                            inverse.tasks().stream().filter(task -> !included.contains(task.group())))
                    .toList());
        });
    }

    private Rollout createIfAbsent(Rollout rollout) {
        store.compareAndSet(rollout);
        return getRollout(rollout.getId());
    }

    /** Repeats the idempotent {@code update} on the newest revision until it is stored or changes nothing. */
    private Rollout updateTasks(Rollout initial, UnaryOperator<Rollout> update) {
        for (Rollout rollout = initial; ; rollout = getRollout(initial.getId())) {
            Rollout updated = update.apply(rollout);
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

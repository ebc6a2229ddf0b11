package io.quorate.coordinator.rollout;

import io.quorate.cluster.admin.NodeStatus;
import io.quorate.cluster.admin.migration.GroupMigration.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every group run the rollouts of one table in the order of their creation.
 *
 * <p>As in the bakery algorithm, a rollout is first stored {@link Rollout#unordered}, which holds the others back, and
 * then gets a creation time after those of all others. The order therefore depends on no coordinator's clock.
 *
 * <p>A retry makes an earlier rollout pending again, and can race with the admission of a later one. Each reads the other
 * after its own update and before it starts the group, so at least one of them yields.
 *
 * <p>An instance reads the other rollouts once, when it first needs them. Thread-safe.
 */
final class RolloutOrder {
    private static final Comparator<Rollout> CREATION_ORDER =
            Comparator.comparing(Rollout::createdAt).thenComparing(Rollout::getId);

    private final RolloutStore store;
    private final TableResolver tableResolver;
    private final Rollout rollout;
    private @Nullable List<Rollout> others;

    RolloutOrder(RolloutStore store, TableResolver tableResolver, Rollout rollout) {
        this.store = store;
        this.tableResolver = tableResolver;
        this.rollout = rollout;
    }

    /** Returns {@code stored}, or a later revision of it that has its position in the order. */
    static Rollout assignPosition(RolloutStore store, Rollout stored) {
        Rollout current = stored;
        while (current.unordered()) {
            Rollout ordered = current.orderAfter(store.listNewestRollouts(2));
            current = store.compareAndSet(ordered)
                    ? ordered
                    : store.findRollout(stored.getId()).orElseThrow();
        }
        return current;
    }

    /** Returns why {@code group} must not start yet, if an earlier rollout may still change the table there. */
    Optional<String> findWaitReason(String group) {
        return findOther(group, (other, task) -> !isLater(other) && holdsTable(other, task))
                .map(other -> "queued behind rollout " + other.getId()
                        + (other.findHaltingGroup().isEmpty()
                                ? ""
                                : ", which is halted; retry, revert or dismiss that rollout"));
    }

    /**
     * Returns whether a restore of {@code group} may have undone an earlier rollout. Such a rollout is stored as settled
     * until it is compared with the group, which may happen during this round, so this method reads the store again.
     */
    boolean mayLackEarlierRollout(String group, NodeStatus primary) {
        return primary.getRestoreId() != null
                && selectOthers(store.listNewestRollouts(RolloutService.MAX_LISTED_ROLLOUT_COUNT).stream())
                        .filter(other -> !isLater(other))
                        .anyMatch(other -> other.tasks().stream()
                                .filter(task -> task.group().equals(group))
                                .anyMatch(task -> task.isGroupRestored(primary) || holdsTable(other, task)));
    }

    /** Returns why it is too late to start in {@code group}, if a later rollout has changed the table there or may do so. */
    Optional<String> findOvertakeReason(String group) {
        return findOther(
                        group,
                        (other, task) -> isLater(other)
                                && (task.isInProgress() || (task.isInEffect() && other.revertedId() == null)))
                .map(other ->
                        "the later rollout %s of the table has started in group %s; revert it first, or start the change again with a new id"
                                .formatted(other.getId(), group));
    }

    /** Returns the id of a later rollout that has yet to end in {@code group}, other than this one's inverse. */
    Optional<String> findUnfinishedSuccessor(String group) {
        return findOther(
                        group,
                        (other, task) -> isLater(other)
                                && other.isActive()
                                && task.outcome() == null
                                && !rollout.getId().equals(other.revertedId()))
                .map(Rollout::getId);
    }

    private boolean isLater(Rollout other) {
        return !other.unordered() && CREATION_ORDER.compare(other, rollout) > 0;
    }

    /** A halted rollout that has changed no group holds nothing, because its retry moves it to the end of the order. */
    private static boolean holdsTable(Rollout other, GroupTask task) {
        boolean unfinished = task.outcome() == null
                || (task.hasEnded(State.ROLLED_BACK) && !task.controls().cancelled());
        return unfinished && !other.isSettled() && (other.isActive() || other.hasCompletedGroup());
    }

    private Optional<Rollout> findOther(String group, BiPredicate<Rollout, GroupTask> condition) {
        return listOthers().stream()
                .filter(other -> other.tasks().stream()
                        .anyMatch(task -> task.group().equals(group) && condition.test(other, task)))
                .min(CREATION_ORDER);
    }

    private synchronized List<Rollout> listOthers() {
        if (others == null) {
            others = selectOthers(Stream.concat(
                            store.listUnsettledRollouts().stream(),
                            store.listRolloutsSince(rollout.createdAt()).stream()))
                    .toList();
        }
        return others;
    }

    private Stream<Rollout> selectOthers(Stream<Rollout> candidates) {
        Set<String> tables = resolveTables(rollout);
        return candidates
                .filter(other -> !other.getId().equals(rollout.getId()))
                .filter(other -> !Collections.disjoint(tables, resolveTables(other)));
    }

    private Set<String> resolveTables(Rollout subject) {
        return tableResolver.resolveTables(
                subject.migration().database(), subject.origin().statement());
    }
}

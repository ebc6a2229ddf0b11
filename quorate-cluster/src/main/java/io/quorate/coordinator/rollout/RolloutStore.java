package io.quorate.coordinator.rollout;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Linearizable storage of rollouts, shared by all coordinators. A rollout that was restored from a backup is read as paused. Thread-safe. */
public interface RolloutStore {
    Optional<Rollout> findRollout(String id);

    /** Returns every rollout that is not {@link Rollout#isSettled settled}. */
    List<Rollout> listUnsettledRollouts();

    /** Returns at most {@code limit} rollouts, newest first. */
    List<Rollout> listNewestRollouts(int limit);

    /** Returns the rollouts that were created in the millisecond of {@code time} or later. */
    List<Rollout> listRolloutsSince(Instant time);

    /**
     * Stores {@code rollout} if the stored revision is the previous one, or absent for revision 1; returns whether it
     * did.
     */
    boolean compareAndSet(Rollout rollout);

    /** Returns the last saved restore id of each group that has one. */
    Map<String, String> readRestoreIds();

    void saveRestoreId(String group, String restoreId);
}

package io.quorate.coordinator.rollout;

import java.util.List;
import java.util.Optional;

/** Linearizable storage of rollouts, shared by all coordinators. Thread-safe. */
public interface RolloutStore {
    Optional<Rollout> findRollout(String id);

    List<Rollout> listActiveRollouts();

    /** Returns at most {@code limit} rollouts, newest first. */
    List<Rollout> listNewestRollouts(int limit);

    /**
     * Stores {@code rollout} if the stored revision is the previous one, or absent for revision 1; returns whether it
     * did.
     */
    boolean compareAndSet(Rollout rollout);
}

package io.quorate.migration.cutover;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the targets of one primary's switchovers in turn. Not thread-safe. */
final class SwitchoverTargets {
    /** This node is still the primary, so these have refused, as a drained node does. The latest comes last. */
    private final List<String> earlierTargets = new ArrayList<>();

    /** {@code candidates} must not be empty. */
    String chooseTarget(List<VoterState> candidates, long nowNanos) {
        String target = Collections.min(
                        rotateByTime(candidates, nowNanos),
                        Comparator.comparingInt((VoterState voter) -> earlierTargets.indexOf(voter.node()))
                                .thenComparing(VoterState::applyLag))
                .node();
        earlierTargets.remove(target);
        earlierTargets.add(target);
        return target;
    }

    boolean haveAllRefused(List<VoterState> candidates) {
        return candidates.stream().allMatch(voter -> earlierTargets.contains(voter.node()));
    }

    /**
     * Varies which of several equal targets comes first. A target that accepts a switchover can still fail its promotion,
     * as on a slow log disk, and the primary of the next epoch does not know that.
     */
    private static List<VoterState> rotateByTime(List<VoterState> voters, long nowNanos) {
        List<VoterState> rotated = new ArrayList<>(voters);
        Collections.rotate(rotated, Math.floorMod(nowNanos, 1_000_000) * voters.size() / 1_000_000);
        return rotated;
    }
}

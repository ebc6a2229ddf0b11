package io.quorate.replication;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Relates a group that was recovered or restored to the group that it succeeds. The successor has a new identity, and
 * its epochs start in the next range, so that nodes and clients can tell which of the two is current.
 */
public final class Succession {
    private static final long EPOCH_RANGE_SIZE = 1_000_000;
    private static final Instant FIRST_RANGE_TIME = Instant.parse("2026-01-01T00:00:00Z");

    private Succession() {}

    /** Returns the state of the first member of the successor of a group that has reached {@code previousEpoch}. */
    public static DurableState createState(long previousEpoch, LogBase base, RandomGenerator random) {
        long epoch = (previousEpoch / EPOCH_RANGE_SIZE + 1) * EPOCH_RANGE_SIZE;
        return new DurableState(random.nextLong() | 1, epoch, TrustState.VERIFIED, 0, base, 0);
    }

    /**
     * Like {@link #createState}, for a backup or a surviving node of {@code backupEpoch}. Its group may have had any
     * number of successors since, so the range is at least the number of seconds up to {@code restoreTime}.
     */
    public static DurableState createRestoredState(
            long backupEpoch, Instant restoreTime, LogBase base, RandomGenerator random) {
        long elapsedSeconds = Duration.between(FIRST_RANGE_TIME, restoreTime).toSeconds();
        return createState(Math.max(backupEpoch, elapsedSeconds * EPOCH_RANGE_SIZE), base, random);
    }

    /** Returns the first membership of a successor. All of {@code descriptors} but {@code soleVoter} are pending. */
    public static Membership createMembership(NodeId soleVoter, Map<NodeId, String> descriptors) {
        return new Membership(descriptors.entrySet().stream()
                .map(entry -> {
                    boolean isVoter = entry.getKey().equals(soleVoter);
                    return new Member(entry.getKey(), entry.getValue(), isVoter, 0, 0, !isVoter);
                })
                .toList());
    }

    /** Returns whether {@code epoch} is the one that a new group or a successor has before its first promotion. */
    public static boolean isFirstEpoch(long epoch) {
        return epoch % EPOCH_RANGE_SIZE == 0;
    }

    /** Returns the epoch that the group in {@code epoch} had before its first promotion. */
    public static long computeFirstEpoch(long epoch) {
        return epoch - epoch % EPOCH_RANGE_SIZE;
    }

    /** Returns whether a group in {@code epoch} succeeds another group in {@code otherEpoch}. */
    public static boolean isSuccessor(long epoch, long otherEpoch) {
        return epoch / EPOCH_RANGE_SIZE > otherEpoch / EPOCH_RANGE_SIZE;
    }
}

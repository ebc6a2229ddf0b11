package io.quorate.node.replica;

import io.quorate.replication.protocol.ReplicationProtocol;
import io.quorate.store.GroupVersion;
import io.quorate.store.payload.PayloadHeader;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a commit time to every payload from the one that raises the group to version 4 on. The time is the primary's,
 * unless an earlier entry has a later one.
 */
final class CommitClock {
    private final InstantSource wallClock;
    private final Supplier<GroupVersion> appliedVersion;
    private final LongSupplier appliedTimeMicros;

    // Confined to the replication thread.
    private long lastTimedEpoch;
    private long lastTimeMicros;

    CommitClock(InstantSource wallClock, Supplier<GroupVersion> appliedVersion, LongSupplier appliedTimeMicros) {
        this.wallClock = wallClock;
        this.appliedVersion = appliedVersion;
        this.appliedTimeMicros = appliedTimeMicros;
    }

    /**
     * Returns the argument for {@link #appendPayload}. Thread-safe, so that the submitter pays for the copy. The result
     * is a copy whenever it will be changed, because a caller may submit the same array again.
     */
    byte[] preparePayload(byte[] payload) {
        return appliedVersion.get().isAtLeast(GroupVersion.V4) || PayloadHeader.hasTimeField(payload)
                ? PayloadHeader.copyWithTimeField(payload)
                : payload;
    }

    /** Like {@link #preparePayload(byte[])}, and records {@code account} if the group version allows it. */
    byte[] preparePayload(byte[] payload, @Nullable String account) {
        return account != null && appliedVersion.get().isAtLeast(GroupVersion.V4)
                ? PayloadHeader.copyWithAccount(payload, account)
                : preparePayload(payload);
    }

    /** Passes the payload with its time to {@code log}, and returns the result of that. Call it in log order. */
    long appendPayload(long epoch, byte[] preparedPayload, ToLongFunction<byte[]> log) {
        byte[] payload = preparedPayload;
        if (!PayloadHeader.hasTimeField(payload)) {
            if (epoch != lastTimedEpoch) {
                return log.applyAsLong(payload);
            }
            // The entry that raises the version precedes this one, but was not applied when it was prepared.
            payload = PayloadHeader.copyWithTimeField(payload);
        }
        // Invariant: a node accepts entries only once it has applied all earlier epochs, so the applied time is at
        // least
        // that of every entry of another epoch.
        long previousMicros = epoch == lastTimedEpoch ? lastTimeMicros : appliedTimeMicros.getAsLong();
        long timeMicros = Math.max(previousMicros, toMicros(wallClock.instant()));
        PayloadHeader.setCommitTime(payload, timeMicros);
        long index = log.applyAsLong(payload);
        if (index != ReplicationProtocol.REFUSED) {
            lastTimedEpoch = epoch;
            lastTimeMicros = timeMicros;
        }
        return index;
    }

    private static long toMicros(Instant time) {
        return TimeUnit.SECONDS.toMicros(time.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(time.getNano());
    }
}

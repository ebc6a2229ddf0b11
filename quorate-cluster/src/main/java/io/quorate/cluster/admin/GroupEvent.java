package io.quorate.cluster.admin;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a group's history.
 *
 * @param subject the node, the migration id or the table
 * @param durationMillis the duration of the promotion or migration, if known
 * @param epoch the epoch that a promotion started; null for other events
 * @param observations what each node measured just before a promotion
 */
public record GroupEvent(
        Instant time,
        String group,
        long logIndex,
        Type type,
        String subject,
        String cause,
        @Nullable Long durationMillis,
        @Nullable Long epoch,
        List<String> observations) {
    /** Release 0.1.0 records no observations. */
    public GroupEvent {
        observations = Objects.requireNonNullElse(observations, List.of());
    }

    public GroupEvent(
            Instant time,
            String group,
            long logIndex,
            Type type,
            String subject,
            String cause,
            @Nullable Long durationMillis,
            @Nullable Long epoch) {
        this(time, group, logIndex, type, subject, cause, durationMillis, epoch, List.of());
    }

    public GroupEvent addObservations(List<String> added) {
        return new GroupEvent(
                time,
                group,
                logIndex,
                type,
                subject,
                cause,
                durationMillis,
                epoch,
                Stream.concat(observations.stream(), added.stream()).sorted().toList());
    }

    /**
     * Equal for all reports of one event. {@code position} is the epoch of a promotion, and otherwise the log index.
     */
    public record Key(Type type, long position, String subject) {}

    public Key getKey() {
        return new Key(type, epoch == null ? logIndex : epoch, subject);
    }

    public enum Type {
        PROMOTION,
        CUT_OVER,
        ROLLBACK,
        /** A finding of the consistency check that needs an operator. */
        INCONSISTENCY,
        QUARANTINE,
        REPAIR
    }
}

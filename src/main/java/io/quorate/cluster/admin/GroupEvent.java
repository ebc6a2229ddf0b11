package io.quorate.cluster.admin;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a group's history. Nodes that report the same event give it the same {@code logIndex} and {@code type}.
 *
 * @param subject the promoted or replaced node, or the migration id
 * @param durationMillis the duration of the promotion or migration, if known
 */
public record GroupEvent(
        Instant time,
        String group,
        long logIndex,
        Type type,
        String subject,
        String cause,
        @Nullable Long durationMillis) {
    public enum Type {
        PROMOTION,
        CUT_OVER,
        ROLLBACK,
        MEMBERSHIP
    }
}

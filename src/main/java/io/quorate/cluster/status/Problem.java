package io.quorate.cluster.status;

import org.jspecify.annotations.Nullable;

/**
 * A deviation from a fully healthy group.
 *
 * @param command the command that resolves it, if it needs an operator
 */
public record Problem(
        Severity severity,
        String group,
        @Nullable String node,
        String description,
        @Nullable String command) {
    /** {@code CRITICAL} means that the group refuses writes, or will after one more failure. */
    public enum Severity {
        CRITICAL,
        WARNING
    }
}

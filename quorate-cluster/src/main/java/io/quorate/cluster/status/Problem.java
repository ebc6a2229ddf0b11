package io.quorate.cluster.status;

import org.jspecify.annotations.Nullable;

/**
 * A deviation from a fully healthy cluster.
 *
 * @param subject the group, process, host or zone that has the problem
 * @param group null if the problem is not that of one group
 * @param command the command that resolves it, if it needs an operator
 */
public record Problem(
        Severity severity,
        String subject,
        @Nullable String group,
        @Nullable String node,
        String description,
        @Nullable String command) {
    /** {@code CRITICAL} means that a group refuses writes, or will after one more failure. */
    public enum Severity {
        CRITICAL,
        WARNING
    }
}

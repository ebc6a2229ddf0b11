package io.quorate.replication;

import org.jspecify.annotations.Nullable;

/**
 * A node's role and its view of the group's primary.
 *
 * @param primary the node that leads {@code epoch}, or null if this node knows none that is reachable
 */
public record RoleState(Role role, long epoch, @Nullable NodeId primary) {}

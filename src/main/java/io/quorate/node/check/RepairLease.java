package io.quorate.node.check;

import io.quorate.replication.NodeId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** On the primary: the permission to replace one node's tables, which its holder keeps renewing. Free of I/O. */
final class RepairLease {
    static final Duration DURATION = Duration.ofSeconds(5);

    private @Nullable NodeId holder;
    private long renewalNanos;

    synchronized boolean tryAcquire(NodeId node, long nowNanos) {
        if (holder != null && !holder.equals(node) && nowNanos - renewalNanos < DURATION.toNanos()) {
            return false;
        }
        holder = node;
        renewalNanos = nowNanos;
        return true;
    }
}

package io.quorate.replication;

/**
 * Timeouts and limits. None of them affects safety.
 *
 * @param primaryTimeoutMillis the least silence after which a replica considers the primary lost
 * @param busyPrimaryTimeoutMillis the same for a primary that has been sending continuously
 * @param stallTimeoutMillis the time without commit, fsync or apply progress after which a primary steps down
 * @param maxBatchBytes the payload size at which an append message is closed
 * @param maxWindowBytes the limit on bytes sent to one replica and not yet fsynced by it
 * @param maxSlowSyncWindowBytes the same limit for a replica that receives the entries but is slow to fsync them
 * @param maxPromotionBacklog the number of unapplied entries above which another node is preferred as primary
 */
public record ReplicationSettings(
        int heartbeatIntervalMillis,
        int primaryTimeoutMillis,
        int busyPrimaryTimeoutMillis,
        int stallTimeoutMillis,
        int maxBatchBytes,
        int maxWindowBytes,
        int maxSlowSyncWindowBytes,
        int maxPromotionBacklog) {
    public static final ReplicationSettings DEFAULT = createSettings(230);

    /** For nodes of the small profile, whose crowded hosts pause them with no earlier sign. */
    public static final ReplicationSettings SHARED_HOST = createSettings(DEFAULT.primaryTimeoutMillis);

    private static ReplicationSettings createSettings(int busyPrimaryTimeoutMillis) {
        int windowBytes = 8 << 20;
        // A replica keeps unsynced entries in its heap, and gives them the same share as a primary does.
        int slowSyncWindowBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 16, windowBytes, 8 * windowBytes);
        return new ReplicationSettings(
                50, 450, busyPrimaryTimeoutMillis, 4000, 256 << 10, windowBytes, slowSyncWindowBytes, 10_000);
    }

    /** Returns the silence after which a primary no longer counts a replica as reachable. */
    public long getReplicaTimeoutMillis() {
        return 2L * primaryTimeoutMillis;
    }

    /** Returns the silence that a primary tolerates from a replica of a group that has only a bare majority. */
    public long getMaxReplicaTimeoutMillis() {
        return 3 * getReplicaTimeoutMillis();
    }

    /** Returns the silence that a replica tolerates from a primary that has announced long pauses. */
    public long getMaxPrimaryTimeoutMillis() {
        return 3L * primaryTimeoutMillis;
    }
}

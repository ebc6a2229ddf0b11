package io.quorate.store;

/**
 * The epoch of the last applied control entry, as a replicated record from group version 5. It tells a log that lacks
 * applied entries from one that holds them, if both are as long (journal/bugs/bug-uncommitted-tail-hides-old-logs.md).
 */
public final class AppliedEpoch {
    private static final String KEY = "applied-epoch";

    private AppliedEpoch() {}

    /** Call it on the apply thread, before {@link Applier#skipEntry}. */
    public static void recordEpoch(Applier applier, long epoch) {
        if (applier.getGroupVersion().isAtLeast(GroupVersion.V5)) {
            applier.getBatch().putMetadata(KEY, epoch);
        }
    }

    /** Returns 0 if no epoch is recorded. */
    public static long readEpoch(Store store) {
        return Database.decodeNumber(store.readMetadata(KEY));
    }
}

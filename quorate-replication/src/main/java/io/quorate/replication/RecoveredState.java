package io.quorate.replication;

import java.util.List;

/**
 * What a starting node found on its disk. All of it must have been fsynced since the process started.
 *
 * @param state the last saved state, with its trust lowered by {@link TrustState#lowerFor}. The lowered trust must be
 *     durable before damage is repaired and before the disk witness is created or changed.
 * @param lastIndex the index of the last entry of the contiguous log that follows the base of {@code state}; any value
 *     up to the base index if there is none, in which case the protocol resets the log
 * @param controlEntries the retained entries of every kind but {@link EntryKind#DATA}, in index order
 * @param appliedIndex the durable applied index of the tables, which may be below the base or above {@code lastIndex}
 * @param appliedEpoch a lower bound of the epoch of the entry at {@code appliedIndex}
 * @param commitPosition an earlier argument of {@link LogStorage#recordCommitPosition}, or {@link LogPosition#ORIGIN}
 */
public record RecoveredState(
        DurableState state,
        long lastIndex,
        List<LogEntry> controlEntries,
        long appliedIndex,
        long appliedEpoch,
        LogPosition commitPosition) {
    public RecoveredState withAppliedEpoch(long epoch) {
        return new RecoveredState(state, lastIndex, controlEntries, appliedIndex, epoch, commitPosition);
    }
}

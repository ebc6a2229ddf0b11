package io.quorate.node.binlog;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.commit.CommitService;
import io.quorate.log.CommittedLogReader;
import io.quorate.node.changes.ChangeReader;
import io.quorate.store.BinlogFile;
import io.quorate.store.LogHistory;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a node from which its binary log is derived.
 *
 * @param logReaders creates a reader that starts at an index
 */
public record BinlogSource(
        Store store, CommitService commits, LongFunction<CommittedLogReader> logReaders, LongSupplier groupId) {
    /** Throws error 1290 unless this node answers reads. */
    void checkReadable() {
        if (commits.getWritableEpoch() == CommitService.NO_EPOCH) {
            commits.checkReadable();
        }
    }

    /** Returns the oldest file of which this node has every entry, or null. */
    @Nullable
    BinlogFile findOldestFile(LogHistory history) {
        long lastTrimmedIndex =
                Math.max(history.getStartIndex(), logReaders.apply(1).getBaseIndex());
        return history.getBinlogIndex().findFirstFile(file -> file.firstIndex() > lastTrimmedIndex);
    }

    boolean isRetained(BinlogFile file, LogHistory history) {
        BinlogFile oldest = findOldestFile(history);
        return oldest != null && oldest.number() <= file.number();
    }

    ChangeReader openReader(long firstIndex) {
        return new ChangeReader(logReaders.apply(firstIndex));
    }

    BinlogCursor openCursor(long currentGroupId, BinlogFile file, BinlogCursor.Listener listener) {
        return new BinlogCursor(store, currentGroupId, file, openReader(file.firstIndex()), listener);
    }

    static SqlException createReadError(IOException cause) {
        return new SqlException(
                ErrorCode.BINLOG_UNREADABLE,
                "This node cannot continue the binary log: %s; use another node, or take a new snapshot"
                        .formatted(cause.getMessage()),
                cause);
    }
}

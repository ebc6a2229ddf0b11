package io.quorate.node.binlog;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.value.GtidSet;
import io.quorate.store.BinlogFile;
import io.quorate.store.BinlogIndex;
import io.quorate.store.LogHistory;
import io.quorate.store.ReadView;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the file in which a {@link DumpRequest} starts. */
record StartFinder(BinlogSource source, long groupId, DumpRequest request) {
    /**
     * Returns null if the client is ahead of {@code view}, and throws error 1236 if this node cannot serve it.
     *
     * @param isCurrent whether {@code view} has every transaction that any node has sent before the request
     */
    @Nullable
    BinlogFile findStartFile(ReadView view, boolean isCurrent) {
        LogHistory history = view.getHistory();
        GtidSet gtids = request.gtids();
        return gtids == null ? findByName(history, isCurrent) : findByGtids(gtids, view, isCurrent);
    }

    private @Nullable BinlogFile findByName(LogHistory history, boolean isCurrent) {
        BinlogIndex index = history.getBinlogIndex();
        long number = FileEvents.parseName(request.fileName());
        if (number > index.getLastFileNumber() && !isCurrent) {
            return null;
        }
        BinlogFile file = request.fileName().isEmpty() ? source.findOldestFile(history) : index.findFile(number);
        if (file == null || !source.isRetained(file, history)) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "Could not find first log file name in binary log index file: this node lacks '%.100s'; see SHOW BINARY LOGS"
                            .formatted(request.fileName()));
        }
        return file;
    }

    private @Nullable BinlogFile findByGtids(GtidSet gtids, ReadView view, boolean isCurrent) {
        LogHistory history = view.getHistory();
        GtidNumbering numbering = GtidNumbering.read(groupId, history);
        GtidSet discarded = numbering.findDiscardedGtids(gtids);
        if (!discarded.isEmpty()) {
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "The client has transactions that a recovery or restore of the group has discarded: %s; take a new snapshot"
                            .formatted(discarded));
        }
        long lastNumber = numbering.getLastNumber(view.getAppliedIndex());
        Map.Entry<Long, Long> lastInterval =
                gtids.getIntervals(GtidNumbering.toSource(groupId)).lastEntry();
        if (lastInterval != null && lastInterval.getValue() > lastNumber) {
            if (!isCurrent) {
                return null;
            }
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "Replica has more GTIDs than the source has: its last number=%d, the group's last number=%d"
                            .formatted(lastInterval.getValue(), lastNumber));
        }
        Function<BinlogFile, GtidSet> missingBefore =
                file -> numbering.listGtids(file.firstIndex() - 1).subtract(gtids);
        BinlogFile file = history.getBinlogIndex()
                .findFileBefore(candidate -> !missingBefore.apply(candidate).isEmpty());
        if (file == null || !source.isRetained(file, history)) {
            BinlogFile oldest = source.findOldestFile(history);
            throw new SqlException(
                    ErrorCode.BINLOG_UNREADABLE,
                    "Cannot replicate because the source purged required binary logs: %s; use another node, or take a new snapshot"
                            .formatted(
                                    oldest == null
                                            ? "this node has no whole file yet"
                                            : "this node lacks " + missingBefore.apply(oldest)));
        }
        return file;
    }
}

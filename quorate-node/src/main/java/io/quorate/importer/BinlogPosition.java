package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import io.quorate.importer.source.SourceTransaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The transactions, and the parts of large ones, that a reader of the binary log has processed. Thread-safe. */
final class BinlogPosition {
    private final GtidSet finished;
    private final Map<String, Long> partialChangeCounts;

    BinlogPosition(ImportProgress.Position start) {
        finished = new GtidSet(start.gtids());
        partialChangeCounts = new TreeMap<>(start.partialChangeCounts());
    }

    /** Advances over {@code transaction}, and returns those of its changes that were not processed before. */
    synchronized List<SourceTransaction.Change> addTransaction(SourceTransaction transaction) {
        String gtid = transaction.gtid().toString();
        List<SourceTransaction.Change> changes = transaction.changes();
        long processedCount = partialChangeCounts.getOrDefault(gtid, 0L) - transaction.precedingChangeCount();
        if (transaction.isLastPart()) {
            partialChangeCounts.remove(gtid);
            finished.addGtid(transaction.gtid());
        } else {
            partialChangeCounts.merge(gtid, transaction.precedingChangeCount() + changes.size(), Math::max);
        }
        return changes.subList(Math.clamp(processedCount, 0, changes.size()), changes.size());
    }

    synchronized boolean containsAll(GtidSet gtids) {
        return gtids.isContainedWithin(finished);
    }

    /** Returns the set of the finished and the unfinished transactions. */
    synchronized String formatStartedGtids() {
        GtidSet started = new GtidSet(finished.toString());
        partialChangeCounts.keySet().forEach(gtid -> started.addGtid(MySqlGtid.fromString(gtid)));
        return started.toString();
    }

    synchronized ImportProgress.Position toRecord() {
        return new ImportProgress.Position(finished.toString(), new TreeMap<>(partialChangeCounts));
    }
}

package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.BinlogDecoder;
import io.quorate.importer.source.BinlogStream;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import io.quorate.importer.source.SourceTransaction;
import java.util.List;
import java.util.function.Consumer;

/** What the components of one run of an import share. */
record RunContext(
        SourceOptions source,
        SourceSchema schema,
        List<SourceTable> tables,
        RunScope scope,
        TargetWriter writer,
        SourceWorkers workers,
        ScanPacer pacer) {
    /**
     * Starts a snapshot of the source that lies between the writer's position at the call and at the return. For a
     * listener that was added before, each row of the snapshot is therefore unchanged or in one of the states reported.
     */
    void beginBoundedSnapshot(SourceConnection connection) {
        connection.requireTransactions(writer.getPosition().formatStartedGtids());
        connection.beginSnapshot();
        waitForPosition(connection.readVisibleGtids());
    }

    void waitForPosition(GtidSet gtids) {
        scope.waitUntil(() -> writer.getPosition().containsAll(gtids));
    }

    /** Starts a thread that passes every transaction that is not in {@code gtids} to {@code consumer}. */
    void followBinlog(String threadName, String gtids, Consumer<SourceTransaction> consumer) {
        BinlogStream stream = new BinlogStream(source);
        scope.addCleanup(stream::close);
        scope.startThread(
                threadName, () -> stream.readEvents(gtids, new BinlogDecoder(schema.database(), tables, consumer)));
    }
}

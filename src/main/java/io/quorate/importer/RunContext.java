package io.quorate.importer;

import com.github.shyiko.mysql.binlog.GtidSet;
import io.quorate.cluster.admin.importer.SourceOptions;
import io.quorate.importer.source.SourceConnection;
import io.quorate.importer.source.SourceConnector;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import java.util.List;

/** What the components of one run of an import share. */
record RunContext(
        SourceOptions source,
        SourceConnector connector,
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
}

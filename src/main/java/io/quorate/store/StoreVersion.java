package io.quorate.store;

import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/**
 * The state after one batch: a RocksDB snapshot with the catalog and the keyspaces that match it. The apply thread
 * creates it, and all read views that open before the next batch share it.
 */
final class StoreVersion extends ReferenceCounted {
    final Database database;
    final KeyspaceSet keyspaces;
    final Catalog catalog;
    final long appliedIndex;
    final Snapshot snapshot;
    final ReadOptions readOptions;

    StoreVersion(Database database, KeyspaceSet keyspaces, Catalog catalog, long appliedIndex) {
        database.retain();
        keyspaces.retain();
        this.database = database;
        this.keyspaces = keyspaces;
        this.catalog = catalog;
        this.appliedIndex = appliedIndex;
        this.snapshot = database.getRocksDb().getSnapshot();
        this.readOptions = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    void dispose() {
        readOptions.close();
        database.getRocksDb().releaseSnapshot(snapshot);
        keyspaces.release();
        database.release();
    }
}

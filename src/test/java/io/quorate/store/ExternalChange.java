package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Changes the rows of {@code shop.items} in a closed store through RocksDB alone, as its tool {@code ldb} does. */
public enum ExternalChange {
    OPEN_ONLY,
    DELETE_ROWS,
    DELETE_ROWS_AND_COMPACT,
    DROP_COLUMN_FAMILY;

    public void applyChange(Path storeDirectory) throws RocksDBException {
        Path directory = new StoreDirectory(storeDirectory).getCurrentPath();
        long keyspaceId = new StoreCheckpoint(directory)
                .readTables(view ->
                        view.getCatalog().getTable("shop", "items").primaryKey().keyspaceId());
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (Options options = new Options();
                DBOptions databaseOptions = new DBOptions();
                RocksDB rocksDb = RocksDB.open(
                        databaseOptions,
                        directory.toString(),
                        RocksDB.listColumnFamilies(options, directory.toString()).stream()
                                .map(ColumnFamilyDescriptor::new)
                                .toList(),
                        handles)) {
            for (ColumnFamilyHandle handle : handles) {
                if (new String(handle.getName(), UTF_8).equals(new KeyspaceName.Index(keyspaceId).toString())) {
                    changeColumnFamily(rocksDb, handle);
                }
            }
        }
    }

    private void changeColumnFamily(RocksDB rocksDb, ColumnFamilyHandle handle) throws RocksDBException {
        if (this == DROP_COLUMN_FAMILY) {
            rocksDb.dropColumnFamily(handle);
        } else if (this != OPEN_ONLY) {
            rocksDb.deleteRange(handle, new byte[0], new byte[] {-1, -1});
        }
        if (this == DELETE_ROWS_AND_COMPACT) {
            rocksDb.compactRange(handle);
        }
    }
}

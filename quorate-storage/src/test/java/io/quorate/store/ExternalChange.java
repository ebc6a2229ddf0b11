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
    /** A write that changes no row. */
    DELETE_ABSENT_KEY,
    /** Leaves the sequence number unchanged. */
    DELETE_FILES,
    DELETE_ROWS,
    DELETE_ROWS_AND_COMPACT,
    DROP_COLUMN_FAMILY;

    public void applyChange(Path storeDirectory) throws RocksDBException {
        Path directory = new StoreDirectory(storeDirectory).getCurrentPath();
        String familyName = this == OPEN_ONLY ? "" : findFamilyName(directory);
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
                if (new String(handle.getName(), UTF_8).equals(familyName)) {
                    changeColumnFamily(rocksDb, handle);
                }
            }
        }
    }

    private static String findFamilyName(Path directory) {
        long keyspaceId = new StoreCheckpoint(directory)
                .readTables(view ->
                        view.getCatalog().getTable("shop", "items").primaryKey().keyspaceId());
        return new KeyspaceName.Index(keyspaceId).toString();
    }

    private void changeColumnFamily(RocksDB rocksDb, ColumnFamilyHandle handle) throws RocksDBException {
        switch (this) {
            case OPEN_ONLY -> {}
            case DELETE_ABSENT_KEY -> rocksDb.delete(handle, new byte[] {-1, -1});
            case DELETE_FILES -> {
                // RocksDB deletes no file of level 0.
                rocksDb.compactRange(handle);
                rocksDb.deleteFilesInRanges(handle, List.of(new byte[0], new byte[] {-1, -1}), true);
            }
            case DELETE_ROWS, DELETE_ROWS_AND_COMPACT -> rocksDb.deleteRange(handle, new byte[0], new byte[] {-1, -1});
            case DROP_COLUMN_FAMILY -> rocksDb.dropColumnFamily(handle);
        }
        if (this == DELETE_ROWS_AND_COMPACT) {
            rocksDb.compactRange(handle);
        }
    }
}

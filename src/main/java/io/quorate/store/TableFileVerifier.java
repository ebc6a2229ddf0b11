package io.quorate.store;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks every block of a database's table files. {@code RocksDB.verifyChecksum} gives all files without a session id,
 * as builds write them, one key in the block cache, and then checks one file against the cached index of another.
 */
final class TableFileVerifier {
    private TableFileVerifier() {}

    static void verifyLiveFiles(RocksDB rocksDb) throws RocksDBException {
        for (String path : listLiveFiles(rocksDb)) {
            try (Options options =
                            new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
                    SstFileReader reader = new SstFileReader(options)) {
                reader.open(path);
                reader.verifyChecksum();
            } catch (RocksDBException e) {
                // A compaction may have deleted the file meanwhile.
                if (listLiveFiles(rocksDb).contains(path)) {
                    throw e;
                }
            }
        }
    }

    private static List<String> listLiveFiles(RocksDB rocksDb) {
        return rocksDb.getLiveFilesMetaData().stream()
                .map(file -> file.path() + file.fileName())
                .toList();
    }
}

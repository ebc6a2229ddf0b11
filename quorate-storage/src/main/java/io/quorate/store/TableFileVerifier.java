package io.quorate.store;

import java.nio.file.Path;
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
        for (Path path : listLiveFiles(rocksDb)) {
            verifyFile(rocksDb, path);
        }
    }

    /** Reads the footer and every block from the file system, unless {@code path} is no longer a live file. */
    static void verifyFile(RocksDB rocksDb, Path path) throws RocksDBException {
        try {
            verifyFile(path);
        } catch (RocksDBException e) {
            // A compaction may have deleted the file meanwhile.
            if (listLiveFiles(rocksDb).contains(path)) {
                throw e;
            }
        }
    }

    static void verifyFile(Path path) throws RocksDBException {
        try (Options options = new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        }
    }

    private static List<Path> listLiveFiles(RocksDB rocksDb) {
        return rocksDb.getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .toList();
    }
}

package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Changes with every change to the entries of a RocksDB directory. A write raises {@code sequenceNumber}, but the removal
 * or ingestion of a file need not.
 *
 * @param tableFiles the names of the table files of each column family
 */
record DatabaseFingerprint(long sequenceNumber, Map<String, Set<String>> tableFiles) {
    /** Any limit makes RocksDB open table files at their first read instead of at the start. */
    private static final int MAX_OPEN_FILE_COUNT = 32;

    /** Reads the MANIFEST and the write-ahead log of {@code directory}, which it does not change. Table files may be absent. */
    static DatabaseFingerprint readFingerprint(Path directory) throws RocksDBException {
        RocksDB.loadLibrary();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (Options listOptions = new Options();
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions();
                DBOptions options = new DBOptions().setParanoidChecks(false).setMaxOpenFiles(MAX_OPEN_FILE_COUNT);
                RocksDB rocksDb = RocksDB.openReadOnly(
                        options,
                        directory.toString(),
                        RocksDB.listColumnFamilies(listOptions, directory.toString()).stream()
                                .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                                .toList(),
                        handles)) {
            Map<String, Set<String>> tableFiles = new TreeMap<>();
            for (ColumnFamilyHandle handle : handles) {
                tableFiles.put(
                        new String(handle.getName(), UTF_8),
                        rocksDb.getColumnFamilyMetaData(handle).levels().stream()
                                .flatMap(level -> level.files().stream())
                                .map(SstFileMetaData::fileName)
                                .collect(Collectors.toSet()));
            }
            return new DatabaseFingerprint(rocksDb.getLatestSequenceNumber(), tableFiles);
        }
    }
}

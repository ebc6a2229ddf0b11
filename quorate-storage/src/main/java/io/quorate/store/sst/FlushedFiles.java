package io.quorate.store.sst;

import io.quorate.platform.FileAccess;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.entry.LiveEntryCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** The table files that hold a keyspace as of its last flush. Immutable. */
public final class FlushedFiles {
    /** The newest {@code format_version} that the reader supports. */
    public static final int MAX_FORMAT_VERSION = 7;

    /** Sequences of files that do not overlap, from the newest data to the oldest. */
    private final List<List<SstFileMetaData>> levels = new ArrayList<>();

    public FlushedFiles(RocksDB database, ColumnFamilyHandle handle) {
        for (LevelMetaData level : database.getColumnFamilyMetaData(handle).levels()) {
            if (level.level() == 0) {
                // The files of level 0 overlap, and are listed from the newest.
                level.files().forEach(file -> levels.add(List.of(file)));
            } else {
                levels.add(level.files());
            }
        }
    }

    List<List<SstFileMetaData>> getLevels() {
        return levels;
    }

    /** Returns the files that can have entries of {@code range} up to {@code maxSequence}, by level. */
    public List<List<FileReference>> selectFiles(KeyRange range, long maxSequence) {
        return levels.stream()
                .map(level -> level.stream()
                        // The entries of an ingested file store 0, and only the metadata has their sequence number.
                        .filter(file -> file.smallestSeqno() <= maxSequence && overlapsRange(file, range))
                        .map(file -> new FileReference(Path.of(file.path(), file.fileName()), file.size()))
                        .toList())
                .filter(level -> !level.isEmpty())
                .toList();
    }

    /**
     * Opens a cursor for each of {@code levels}, which ignores the writes after {@code maxSequence} and yields tombstones.
     * Only a {@link LiveEntryCursor} can read their values.
     * If a compaction has replaced one of the files, this method can throw {@link java.nio.file.NoSuchFileException},
     * and a cursor {@link TableFileException}.
     */
    public static List<EntryCursor> openLevels(
            List<List<FileReference>> levels, KeyRange range, long maxSequence, FileAccess access) throws IOException {
        List<EntryCursor> cursors = new ArrayList<>();
        LargeBlock.Cache largeBlockCache = new LargeBlock.Cache();
        try {
            for (List<FileReference> level : levels) {
                List<SstFile> files = new ArrayList<>();
                cursors.add(new LevelCursor(files, range, maxSequence, largeBlockCache));
                for (FileReference file : level) {
                    files.add(new SstFile(file.path(), file.size(), access));
                }
            }
        } catch (IOException e) {
            new LiveEntryCursor(cursors).close();
            throw e;
        }
        return cursors;
    }

    private static boolean overlapsRange(SstFileMetaData file, KeyRange range) {
        return Arrays.compareUnsigned(file.largestKey(), range.start()) >= 0
                && range.isBelowEnd(file.smallestKey(), 0, file.smallestKey().length);
    }
}

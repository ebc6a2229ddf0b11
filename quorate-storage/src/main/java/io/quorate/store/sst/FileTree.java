package io.quorate.store.sst;

import io.quorate.store.cache.BlockCache;
import io.quorate.store.entry.SortedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;

/** One listing of a keyspace's table files, open for asynchronous reads. Immutable. */
public final class FileTree {
    public static final FileTree EMPTY = new FileTree();

    /** From the newest data to the oldest. */
    private final List<FileRun> runs = new ArrayList<>();

    /** By run. */
    private final FilterDirectory[] filterDirectories;

    private final Map<String, TableFile> openFiles = new HashMap<>();
    private @Nullable IOException openFailure;

    private FileTree() {
        filterDirectories = new FilterDirectory[0];
    }

    /** Shares the files that {@code previous} has, and opens others while it has fewer than {@code maxFileCount}. Blocks. */
    public FileTree(FlushedFiles listing, FileTree previous, long maxFileCount, BlockCache cache) {
        for (List<SstFileMetaData> level : listing.getLevels()) {
            if (!level.isEmpty()) {
                runs.add(new FileRun(level.stream()
                        .map(file -> new FileRun.Member(
                                file.smallestKey(),
                                file.largestKey(),
                                file.smallestSeqno(),
                                openFile(file, previous, maxFileCount, cache)))
                        .toList()));
            }
        }
        filterDirectories =
                runs.stream().map(run -> new FilterDirectory(run.listMembers())).toArray(FilterDirectory[]::new);
    }

    /** Returns whether this platform can probe RocksDB's filters, without which a lookup would read every run. */
    public static boolean isSupported() {
        return FilterPartition.isSupported();
    }

    private @Nullable TableFile openFile(
            SstFileMetaData metadata, FileTree previous, long maxFileCount, BlockCache cache) {
        TableFile file = previous.openFiles.get(metadata.fileName());
        try {
            if (file == null) {
                if (openFiles.size() >= maxFileCount) {
                    throw new IOException("too many table files for the limit of open files (ulimit -n)");
                }
                file = TableFile.open(Path.of(metadata.path(), metadata.fileName()), metadata.size(), cache);
            }
            openFiles.put(metadata.fileName(), file);
        } catch (IOException e) {
            openFailure = e;
        }
        return file;
    }

    /** Returns why a file could not be opened, if one could not. A compaction may have deleted it. */
    public @Nullable IOException getOpenFailure() {
        return openFailure;
    }

    public int getOpenFileCount() {
        return openFiles.size();
    }

    /** Returns the files from the newest data to the oldest. */
    List<TableFile> listOpenFiles() {
        return runs.stream()
                .flatMap(run -> run.listMembers().stream())
                .flatMap(member -> Stream.ofNullable(member.file()))
                .toList();
    }

    public int getRunCount() {
        return runs.size();
    }

    /** Probes the cached filters for the single key of {@code query}. Starts no read. */
    public RunFilter filterRuns(FileQuery query) {
        return new RunFilter(filterDirectories, query);
    }

    /** Run 0 has the newest data. {@code listener} is called whenever the run stops being {@code PENDING}. */
    public SortedRun openRun(int runNumber, FileQuery query, Runnable listener) {
        return new RunCursor(runs.get(runNumber), runNumber == runs.size() - 1, query, listener);
    }

    /** Closes the files that {@code successor} does not have. Lookups that still need them fail. */
    public void closeFilesExcept(FileTree successor) {
        openFiles.forEach((name, file) -> {
            if (!successor.openFiles.containsKey(name)) {
                file.file().close();
            }
        });
    }
}

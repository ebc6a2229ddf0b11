package io.quorate.store.bulk;

import io.quorate.store.sst.FileReference;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hard links that keep table files readable after a compaction has replaced them. A RocksDB iterator would do that too,
 * but it pins every file and memtable of its keyspace. Thread-safe.
 */
public final class FileLinks implements Closeable {
    private final Path pathPrefix;
    private final Map<Path, Path> filesByLink = new ConcurrentHashMap<>();

    /** The directory of {@code pathPrefix} must be on the mount of the store, and have no file with that prefix. */
    public FileLinks(Path pathPrefix) {
        this.pathPrefix = pathPrefix;
    }

    FileReference createLink(FileReference file) throws IOException {
        Path link = pathPrefix.resolveSibling(
                pathPrefix.getFileName() + "-" + file.path().getFileName());
        Files.createLink(link, file.path());
        filesByLink.put(link, file.path());
        return new FileReference(link, file.size());
    }

    /** Returns the path that the file of {@code link} has or had in the store. */
    Path getOriginalPath(Path link) {
        return filesByLink.getOrDefault(link, link);
    }

    /** Deletes the links. */
    @Override
    public void close() throws IOException {
        for (Path link : filesByLink.keySet()) {
            Files.deleteIfExists(link);
        }
    }
}

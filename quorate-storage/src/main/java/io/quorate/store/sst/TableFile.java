package io.quorate.store.sst;

import io.quorate.platform.BlockFile;
import io.quorate.platform.FileAccess;
import io.quorate.store.cache.BlockCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A table file that is open for asynchronous reads.
 *
 * @param firstBlockId the id in the cache of the block at offset 0
 * @param indexRoot the index of the index partitions, once it has been read and if it is small. The roots are a 300th of
 *     the indexes, and a cache that is too small for the partitions would evict them too.
 * @param filterRoot likewise for the filter partitions
 */
record TableFile(
        BlockFile file,
        BlockDecoder decoder,
        SstIndex index,
        long firstBlockId,
        AtomicReference<byte @Nullable []> indexRoot,
        AtomicReference<byte @Nullable []> filterRoot) {
    /** Covers a file of about 200 MB with short keys. */
    static final int MAX_RESIDENT_ROOT_BYTES = 4 << 10;

    /** Blocks. */
    static TableFile open(Path path, long size, BlockCache cache) throws IOException {
        try (SstFile metadata = new SstFile(path, size, FileAccess.CACHED)) {
            SstIndex index = SstIndex.readFrom(metadata);
            return new TableFile(
                    BlockFile.open(path),
                    metadata.getDecoder(),
                    index,
                    cache.allocateIds(size),
                    new AtomicReference<>(),
                    new AtomicReference<>());
        }
    }
}

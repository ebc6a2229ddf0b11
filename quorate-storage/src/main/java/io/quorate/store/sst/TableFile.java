package io.quorate.store.sst;

import io.quorate.platform.BlockFile;
import io.quorate.platform.FileAccess;
import io.quorate.store.cache.BlockCache;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A table file that is open for asynchronous reads.
 *
 * @param firstBlockId the id in the cache of the block at offset 0
 */
record TableFile(BlockFile file, BlockDecoder decoder, SstIndex index, long firstBlockId) {
    /** Blocks. */
    static TableFile open(Path path, long size, BlockCache cache) throws IOException {
        try (SstFile metadata = new SstFile(path, size, FileAccess.CACHED)) {
            SstIndex index = SstIndex.readFrom(metadata);
            return new TableFile(BlockFile.open(path), metadata.getDecoder(), index, cache.allocateIds(size));
        }
    }
}

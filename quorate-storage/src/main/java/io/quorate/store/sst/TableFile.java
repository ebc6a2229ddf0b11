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
record TableFile(
        BlockFile file,
        BlockDecoder decoder,
        SstIndex index,
        long firstBlockId,
        ResidentRoot indexRoot,
        ResidentRoot filterRoot) {
    /** The files of the levels have a bounded size, and so have their roots. A merged file of level 0 can be larger. */
    private static final long MIN_BYTES_FOR_LARGE_ROOTS = 128 << 20;

    /** Bounds the heap of a large root. With keys of 8 bytes and rows of 200, the ratio is about 50,000. */
    private static final int MIN_FILE_TO_ROOT_RATIO = 2048;

    /**
     * Reads the roots of a large file at once, because a lookup could neither read nor copy them cheaply, and a small filter
     * root for the {@link FilterDirectory}. Blocks.
     */
    static TableFile open(Path path, long size, BlockCache cache) throws IOException {
        long maxRootBytes = size < MIN_BYTES_FOR_LARGE_ROOTS ? 0 : size / MIN_FILE_TO_ROOT_RATIO;
        try (SstFile metadata = new SstFile(path, size, FileAccess.CACHED)) {
            SstIndex index = SstIndex.readFrom(metadata);
            BlockDecoder decoder = metadata.getDecoder();
            ResidentRoot indexRoot = new ResidentRoot(decoder, index.format());
            ResidentRoot filterRoot = new ResidentRoot(decoder, index.format());
            if (index.isPartitioned()) {
                indexRoot.loadRoot(metadata, index.root(), maxRootBytes);
            }
            if (index.filterRoot() != null) {
                filterRoot.loadRoot(metadata, index.filterRoot(), Math.max(maxRootBytes, ResidentRoot.MAX_SMALL_BYTES));
            }
            return new TableFile(BlockFile.open(path), decoder, index, cache.allocateIds(size), indexRoot, filterRoot);
        }
    }
}

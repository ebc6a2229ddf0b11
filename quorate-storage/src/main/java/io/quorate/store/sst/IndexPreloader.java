package io.quorate.store.sst;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.FileAccess;
import io.quorate.store.cache.BlockCache;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Puts the index and filter blocks of table files where a {@link RunCursor} finds them, and keeps those that are there
 * from being evicted. Not thread-safe.
 */
public final class IndexPreloader {
    /** Bounds the time of one instance. The next continues where this one has stopped. */
    private static final int MAX_READ_COUNT = 512;

    private final BlockCache cache;
    private final ByteWriter buffer = new ByteWriter();
    private long remainingBytes;
    private int readCount;
    private @Nullable SstFile reader;

    /** Stops after about {@code maxBytes} of blocks. */
    public IndexPreloader(BlockCache cache, long maxBytes) {
        this.cache = cache;
        remainingBytes = maxBytes;
    }

    /** Blocks. Skips a file that cannot be read, because a compaction may have deleted it, and a lookup reports damage. */
    public void preloadTree(FileTree tree) {
        for (TableFile file : tree.listOpenFiles()) {
            try {
                preloadFile(file);
            } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
                // The remaining blocks are read on demand.
            }
        }
    }

    private void preloadFile(TableFile file) throws IOException {
        try {
            SstIndex index = file.index();
            if (index.filterRoot() != null && remainingBytes > 0) {
                preloadPartitions(file, loadRoot(file, index.filterRoot(), file.filterRoot()), false);
            }
            if (!index.isPartitioned()) {
                preloadPartition(file, index.root(), true);
            } else if (remainingBytes > 0) {
                preloadPartitions(file, loadRoot(file, index.root(), file.indexRoot()), true);
            }
        } finally {
            SstFile opened = reader;
            reader = null;
            if (opened != null) {
                opened.close();
            }
        }
    }

    private Block loadRoot(TableFile file, BlockHandle handle, ResidentRoot resident) throws IOException {
        Block root = resident.findBlock();
        if (root != null) {
            return root;
        }
        remainingBytes -= handle.length();
        if (cache.copyBlock(file.firstBlockId() + handle.offset(), buffer)) {
            return new Block(new ByteReader(buffer.toByteArray()), file.decoder());
        }
        byte[] contents = readBlock(file, handle, true);
        if (!resident.offerContents(new ByteReader(contents))) {
            cache.offerBlock(file.firstBlockId() + handle.offset(), contents, 0, contents.length);
        }
        return new Block(new ByteReader(contents), file.decoder());
    }

    private void preloadPartitions(TableFile file, Block root, boolean isIndex) throws IOException {
        ByteReader entries = root.readEntries();
        while (entries.hasRemaining() && remainingBytes > 0) {
            preloadPartition(file, file.index().format().readIndexEntry(entries).block(), isIndex);
        }
    }

    private void preloadPartition(TableFile file, BlockHandle handle, boolean isIndex) throws IOException {
        long id = file.firstBlockId() + handle.offset();
        remainingBytes -= handle.length();
        if (remainingBytes > 0 && !cache.hasBlock(id)) {
            byte[] contents = readBlock(file, handle, isIndex);
            if (isIndex) {
                cache.offerBlock(id, contents, 0, contents.length);
            } else {
                FilterPartition.offerPartition(cache, id, handle.length(), contents, contents.length);
            }
        }
    }

    private byte[] readBlock(TableFile file, BlockHandle handle, boolean isIndex) throws IOException {
        if (++readCount >= MAX_READ_COUNT) {
            remainingBytes = 0;
        }
        if (reader == null) {
            Path path = file.decoder().path();
            reader = new SstFile(path, Files.size(path), FileAccess.selectDirectIfSupported(path));
            reader.readFooter();
        }
        ByteReader block = reader.readBlock(handle, handle);
        byte[] contents = Arrays.copyOfRange(block.array(), block.position(), block.position() + block.remaining());
        if (isIndex) {
            new Block(new ByteReader(contents), file.decoder())
                    .checkIndexRestarts(file.index().format());
        }
        return contents;
    }
}

package io.quorate.store.sst;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.EntryFormat.IndexEntry;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Locates the index and the filter of a table file.
 *
 * @param root the index of the data blocks or, if {@code isPartitioned}, of the index partitions
 * @param filterRoot the index of the filter partitions, if the file has a partitioned filter of whole keys
 */
record SstIndex(
        BlockHandle root,
        boolean isPartitioned,
        EntryFormat format,
        @Nullable BlockHandle filterRoot) {
    private static final byte[] ZERO = {0};
    private static final String FILTER_BLOCK = "partitionedfilter.rocksdb.BuiltinBloomFilter";

    static SstIndex readFrom(SstFile file) throws IOException {
        SstFile.Footer footer = file.readFooter();
        Map<String, byte[]> metaIndex = readMetaBlock(file, footer.metaIndex());
        Map<String, byte[]> properties = readMetaBlock(file, findHandle(file, metaIndex, SstFormat.PROPERTIES_BLOCK));
        int indexType = properties.getOrDefault(SstFormat.INDEX_TYPE_PROPERTY, ZERO)[0];
        if ((indexType != SstFormat.INDEX_SINGLE_BLOCK && indexType != SstFormat.INDEX_PARTITIONED)
                || isSet(properties, "rocksdb.num.range-deletions")) {
            throw file.createError("range deletions or index_type=%d are not supported".formatted(indexType));
        }
        boolean hasFilter = metaIndex.containsKey(FILTER_BLOCK)
                && properties.getOrDefault("rocksdb.block.based.table.whole.key.filtering", ZERO)[0] == '1';
        return new SstIndex(
                footer.index() == null ? findHandle(file, metaIndex, "rocksdb.index") : footer.index(),
                indexType == SstFormat.INDEX_PARTITIONED,
                new EntryFormat(
                        isSet(properties, SstFormat.INDEX_HAS_USER_KEYS_PROPERTY) ? 0 : SstFormat.KEY_TRAILER_BYTES,
                        !isSet(properties, "rocksdb.index.value.is.delta.encoded")),
                hasFilter ? findHandle(file, metaIndex, FILTER_BLOCK) : null);
    }

    /** Returns the blocks that can hold keys of {@code range}. Only the first and the last can hold other keys. */
    static List<BlockHandle> findDataBlocks(SstFile file, KeyRange range) throws IOException {
        SstIndex index = readFrom(file);
        List<BlockHandle> handles = index.searchBlock(file, index.root, index.root, range);
        if (!index.isPartitioned) {
            return handles;
        }
        List<BlockHandle> blocks = new ArrayList<>();
        for (BlockHandle partition : handles) {
            blocks.addAll(index.searchBlock(file, partition, handles.getLast(), range));
        }
        return blocks;
    }

    private List<BlockHandle> searchBlock(SstFile file, BlockHandle handle, BlockHandle lastBlock, KeyRange range)
            throws IOException {
        List<BlockHandle> blocks = new ArrayList<>();
        try {
            for (ByteReader entries = file.readEntries(handle, lastBlock); entries.hasRemaining(); ) {
                IndexEntry entry = format.readIndexEntry(entries);
                if (!range.isBelowStart(entries.array(), entry.keyStart(), entry.keyEnd())) {
                    blocks.add(entry.block());
                    if (!range.isBelowEnd(entries.array(), entry.keyStart(), entry.keyEnd())) {
                        break;
                    }
                }
            }
        } catch (IllegalArgumentException e) {
            throw file.createError("malformed index block: " + e.getMessage());
        }
        return blocks;
    }

    private static boolean isSet(Map<String, byte[]> properties, String name) {
        return properties.getOrDefault(name, ZERO)[0] != 0;
    }

    private static BlockHandle findHandle(SstFile file, Map<String, byte[]> metaIndex, String name) throws IOException {
        byte[] handle = metaIndex.get(name);
        if (handle == null) {
            throw file.createError("block " + name + " is missing");
        }
        return BlockHandle.readFrom(new ByteReader(handle));
    }

    private static Map<String, byte[]> readMetaBlock(SstFile file, BlockHandle handle) throws IOException {
        Map<String, byte[]> entries = new HashMap<>();
        ByteWriter entry = new ByteWriter();
        for (ByteReader block = file.readEntries(handle); block.hasRemaining(); ) {
            int keyLength = KeyPrefix.readPrefixCompressedEntry(block, entry);
            entries.put(
                    new String(entry.array(), 0, keyLength, UTF_8),
                    Arrays.copyOfRange(entry.array(), keyLength, entry.length()));
        }
        return entries;
    }
}

package io.quorate.store.sst;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.entry.KeyRange;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds data blocks through the index of a table file. */
final class SstIndex {
    private static final byte[] ZERO = {0};

    private SstIndex() {}

    /** Returns the blocks that can hold keys of {@code range}. Only the first and the last can hold other keys. */
    static List<BlockHandle> findDataBlocks(SstFile file, KeyRange range) throws IOException {
        SstFile.Footer footer = file.readFooter();
        Map<String, byte[]> metaIndex = readMetaBlock(file, footer.metaIndex());
        Map<String, byte[]> properties = readMetaBlock(file, findHandle(file, metaIndex, SstFormat.PROPERTIES_BLOCK));
        int indexType = properties.getOrDefault(SstFormat.INDEX_TYPE_PROPERTY, ZERO)[0];
        if ((indexType != SstFormat.INDEX_SINGLE_BLOCK && indexType != SstFormat.INDEX_PARTITIONED)
                || isSet(properties, "rocksdb.num.range-deletions")) {
            throw file.createError("range deletions or index_type=%d are not supported".formatted(indexType));
        }
        List<BlockHandle> handles = searchIndexBlock(
                file,
                footer.index() == null ? findHandle(file, metaIndex, "rocksdb.index") : footer.index(),
                properties,
                range);
        if (indexType == SstFormat.INDEX_SINGLE_BLOCK) {
            return handles;
        }
        List<BlockHandle> blocks = new ArrayList<>();
        for (BlockHandle partition : handles) {
            blocks.addAll(searchIndexBlock(file, partition, properties, range));
        }
        return blocks;
    }

    private static List<BlockHandle> searchIndexBlock(
            SstFile file, BlockHandle handle, Map<String, byte[]> properties, KeyRange range) throws IOException {
        int keyTrailerBytes =
                isSet(properties, SstFormat.INDEX_HAS_USER_KEYS_PROPERTY) ? 0 : SstFormat.KEY_TRAILER_BYTES;
        boolean hasValueLengths = !isSet(properties, "rocksdb.index.value.is.delta.encoded");
        ByteReader index = file.readEntries(handle);
        List<BlockHandle> blocks = new ArrayList<>();
        // The key of an index entry is at or above every key of its block, and at or below every key of the next.
        while (index.hasRemaining()) {
            if (index.readVarInt() != 0) {
                throw file.createError("an index restart interval above 1 is not supported");
            }
            int storedKeyLength = index.readVarInt();
            if (hasValueLengths) {
                index.readVarInt();
            }
            int keyStart = index.skip(storedKeyLength);
            int keyEnd = keyStart + storedKeyLength - keyTrailerBytes;
            long blockOffset = index.readVarLong();
            int blockLength = index.readVarInt();
            if (!range.isBelowStart(index.array(), keyStart, keyEnd)) {
                blocks.add(new BlockHandle(blockOffset, blockLength));
                if (!range.isBelowEnd(index.array(), keyStart, keyEnd)) {
                    break;
                }
            }
        }
        return blocks;
    }

    static boolean isSet(Map<String, byte[]> properties, String name) {
        return properties.getOrDefault(name, ZERO)[0] != 0;
    }

    private static BlockHandle findHandle(SstFile file, Map<String, byte[]> metaIndex, String name) throws IOException {
        byte[] handle = metaIndex.get(name);
        if (handle == null) {
            throw file.createError("block " + name + " is missing");
        }
        return BlockHandle.readFrom(new ByteReader(handle));
    }

    static Map<String, byte[]> readMetaBlock(SstFile file, BlockHandle handle) throws IOException {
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

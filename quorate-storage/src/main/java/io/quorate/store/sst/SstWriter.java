package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.KEY_TRAILER_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.base.ByteWriter;
import io.quorate.store.entry.KeyPrefix;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Writes one or more entries, in key order, as a table file that RocksDB can ingest. Of equal keys it keeps the first.
 */
public final class SstWriter implements Closeable {
    private static final int FORMAT_VERSION = 5;
    private static final int BLOCK_BYTES = 4000;
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int INDEX_PARTITION_BYTES = 4000;
    private static final int SESSION_ID_LENGTH = 20;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A finished block in {@code indexBuffer}. */
    private record IndexPartition(int start, int end, byte[] lastKey) {}

    private final OutputFile file;
    private final List<IndexPartition> indexPartitions = new ArrayList<>();
    private final ByteWriter buffer = new ByteWriter(2 * BUFFER_BYTES);
    private final BlockBuilder block = new BlockBuilder(buffer);
    private final ByteWriter indexBuffer = new ByteWriter();
    private final BlockBuilder index = new BlockBuilder(indexBuffer);
    private final BlockCompressor compressor = new BlockCompressor();
    private final ByteWriter lastKey = new ByteWriter();
    private long entryCount;
    private long tombstoneCount;
    private long keyBytes;
    private long valueBytes;
    private long dataBlockCount;

    /** Takes ownership of {@code file}. */
    public SstWriter(OutputFile file) {
        this.file = file;
    }

    public void addEntry(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength)
            throws IOException {
        if (appendKey(array, keyOffset, keyLength, SstFormat.ENTRY_VALUE, valueLength) && valueLength > 0) {
            buffer.writeBytes(array, valueOffset, valueLength);
            valueBytes += valueLength;
        }
    }

    public void addTombstone(byte[] array, int keyOffset, int keyLength) throws IOException {
        if (appendKey(array, keyOffset, keyLength, SstFormat.ENTRY_DELETION, 0)) {
            tombstoneCount++;
        }
    }

    public long getSize() {
        return file.getSize() + buffer.length();
    }

    public boolean isLastKey(byte[] array, int keyOffset, int keyLength) {
        return lastKey.length() == keyLength
                && KeyPrefix.countCommonBytes(lastKey, array, keyOffset, keyLength) == keyLength;
    }

    /** Completes the file and makes its contents durable. */
    public void finish() throws IOException {
        finishDataBlock();
        long dataBytes = getSize();
        BlockHandle indexHandle = appendIndex();
        BlockHandle properties = appendMetaBlock(listProperties(dataBytes, getSize() - dataBytes));
        BlockHandle metaIndex = appendMetaBlock(new TreeMap<>(Map.of(SstFormat.PROPERTIES_BLOCK, properties.encode())));
        appendFooter(metaIndex, indexHandle);
        writeBuffer();
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Returns false, having appended nothing, if the key equals the previous one. */
    private boolean appendKey(byte[] array, int offset, int length, int entryType, int valueLength) throws IOException {
        int commonLength = KeyPrefix.countCommonBytes(lastKey, array, offset, length);
        if (commonLength == length && length == lastKey.length()) {
            return false;
        }
        // Checksums do not depend on order, so verification would not notice keys that lookups cannot find.
        if (commonLength == length
                || (commonLength < lastKey.length()
                        && Byte.compareUnsigned(array[offset + commonLength], lastKey.array()[commonLength]) < 0)) {
            throw new IllegalStateException("entry %d of %s is not in key order".formatted(entryCount, file.getPath()));
        }
        if (block.getLength() > 0 && block.getLength() + length + valueLength > BLOCK_BYTES) {
            finishDataBlock();
        }
        int sharedLength = block.startEntry(commonLength, length + KEY_TRAILER_BYTES, valueLength);
        buffer.writeShortBytes(array, offset + sharedLength, length - sharedLength);
        buffer.writeLong(Long.reverseBytes(entryType));
        lastKey.reset();
        lastKey.writeShortBytes(array, offset, length);
        entryCount++;
        keyBytes += length + KEY_TRAILER_BYTES;
        return true;
    }

    private void finishDataBlock() throws IOException {
        int blockStart = block.finishBlock();
        // Keys alone are prefix-compressed already.
        int compressionType =
                valueBytes == 0 ? SstFormat.COMPRESSION_NONE : compressor.compressBlock(buffer, blockStart);
        index.addWholeEntry(
                lastKey.toByteArray(),
                appendTrailer(blockStart, compressionType).encode());
        dataBlockCount++;
        if (index.getLength() >= INDEX_PARTITION_BYTES) {
            finishIndexPartition();
        }
        if (buffer.length() >= BUFFER_BYTES) {
            writeBuffer();
        }
    }

    private void finishIndexPartition() {
        indexPartitions.add(new IndexPartition(index.finishBlock(), indexBuffer.length(), lastKey.toByteArray()));
    }

    /** Appends the partitions and, if there are several, a block that indexes them. */
    private BlockHandle appendIndex() {
        if (index.getLength() > 0) {
            finishIndexPartition();
        }
        List<BlockHandle> handles = new ArrayList<>();
        for (IndexPartition partition : indexPartitions) {
            int blockStart = buffer.length();
            buffer.writeBytes(indexBuffer.array(), partition.start(), partition.end() - partition.start());
            handles.add(appendTrailer(blockStart, SstFormat.COMPRESSION_NONE));
        }
        if (handles.size() == 1) {
            return handles.getFirst();
        }
        for (int number = 0; number < handles.size(); number++) {
            block.addWholeEntry(
                    indexPartitions.get(number).lastKey(), handles.get(number).encode());
        }
        return appendTrailer(block.finishBlock(), SstFormat.COMPRESSION_NONE);
    }

    private BlockHandle appendTrailer(int blockStart, int compressionType) {
        int length = buffer.length() - blockStart;
        buffer.writeByte(compressionType);
        SstFormat.writeFixedInt(SstFormat.computeChecksum(buffer.array(), blockStart, length, compressionType), buffer);
        return new BlockHandle(file.getSize() + blockStart, length);
    }

    private BlockHandle appendMetaBlock(SortedMap<String, byte[]> entries) {
        entries.forEach((name, value) -> block.addWholeEntry(name.getBytes(UTF_8), value));
        return appendTrailer(block.finishBlock(), SstFormat.COMPRESSION_NONE);
    }

    private SortedMap<String, byte[]> listProperties(long dataBytes, long indexBytes) {
        SortedMap<String, byte[]> properties = new TreeMap<>();
        int indexType = indexPartitions.size() > 1 ? SstFormat.INDEX_PARTITIONED : SstFormat.INDEX_SINGLE_BLOCK;
        properties.put(SstFormat.INDEX_TYPE_PROPERTY, new byte[] {(byte) indexType, 0, 0, 0});
        // A resumed snapshot recognizes an unchanged file by its properties.
        properties.put("quorate.file.id", UUID.randomUUID().toString().getBytes(UTF_8));
        properties.put("rocksdb.comparator", "leveldb.BytewiseComparator".getBytes(UTF_8));
        // RocksDB derives the cache keys of a file from its session and number.
        properties.put("rocksdb.creating.session.identity", generateSessionId());
        properties.put("rocksdb.creating.db.identity", "SST Writer".getBytes(UTF_8));
        properties.put("rocksdb.original.file.number", new byte[] {1});
        properties.put("rocksdb.compression", "LZ4".getBytes(UTF_8));
        properties.put("rocksdb.external_sst_file.version", new byte[] {2, 0, 0, 0});
        properties.put("rocksdb.external_sst_file.global_seqno", new byte[Long.BYTES]);
        Map<String, Long> numbers = Map.of(
                SstFormat.INDEX_HAS_USER_KEYS_PROPERTY,
                1L,
                "rocksdb.data.size",
                dataBytes,
                "rocksdb.tail.start.offset",
                dataBytes,
                "rocksdb.index.size",
                indexBytes,
                "rocksdb.index.partitions",
                indexType == SstFormat.INDEX_PARTITIONED ? indexPartitions.size() : 0L,
                "rocksdb.num.data.blocks",
                dataBlockCount,
                "rocksdb.num.entries",
                entryCount,
                "rocksdb.deleted.keys",
                tombstoneCount,
                "rocksdb.raw.key.size",
                keyBytes,
                "rocksdb.raw.value.size",
                valueBytes);
        numbers.forEach((name, number) -> {
            ByteWriter value = new ByteWriter();
            value.writeVarLong(number);
            properties.put(name, value.toByteArray());
        });
        return properties;
    }

    private static byte[] generateSessionId() {
        byte[] id = new byte[SESSION_ID_LENGTH];
        for (int index = 0; index < id.length; index++) {
            id[index] = (byte)
                    Character.toUpperCase(Character.forDigit(RANDOM.nextInt(Character.MAX_RADIX), Character.MAX_RADIX));
        }
        return id;
    }

    private void appendFooter(BlockHandle metaIndex, BlockHandle indexHandle) {
        int footerStart = buffer.length();
        buffer.writeByte(SstFormat.CHECKSUM_XXH3);
        buffer.writeBytes(metaIndex.encode());
        buffer.writeBytes(indexHandle.encode());
        buffer.writeBytes(new byte[footerStart + SstFormat.FOOTER_VERSION_OFFSET - buffer.length()]);
        SstFormat.writeFixedInt(FORMAT_VERSION, buffer);
        buffer.writeLong(Long.reverseBytes(SstFormat.MAGIC_NUMBER));
    }

    private void writeBuffer() throws IOException {
        file.write(ByteBuffer.wrap(buffer.array(), 0, buffer.length()));
        buffer.reset();
        buffer.trimIfLarge();
    }
}

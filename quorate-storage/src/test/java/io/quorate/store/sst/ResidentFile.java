package io.quorate.store.sst;

import static io.quorate.store.sst.SstFormat.readFixedInt;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.platform.FileAccess;
import io.quorate.base.ByteReader;
import io.quorate.store.sst.SstFormat.BlockHandle;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.rocksdb.SstFileMetaData;

/** Prototype: the index and the Bloom filter of one table file in memory, and the search of its data blocks. */
public final class ResidentFile {
    /** RocksDB's filters hash with a preview version of XXH3. */
    private static final MethodHandle FILTER_HASH = Linker.nativeLinker()
            .downcallHandle(
                    SymbolLookup.loaderLookup().findOrThrow("_ZN7rocksdb6Hash64EPKcm"),
                    FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.critical(true));

    private static final int FILTER_METADATA_BYTES = 5;

    /** Sorted keys, with their first eight bytes in one array. */
    public record Separators(long[] prefixes, byte[][] keys) {
        public static Separators fromKeys(List<byte[]> keys) {
            return new Separators(
                    keys.stream().mapToLong(ResidentFile::readPrefix).toArray(), keys.toArray(byte[][]::new));
        }

        /** Returns the index of the first key at or above {@code key}. */
        public int findCeiling(byte[] key) {
            long prefix = readPrefix(key);
            int low = 0;
            int high = prefixes.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                int order = Long.compareUnsigned(prefixes[middle], prefix);
                if (order < 0 || (order == 0 && Arrays.compareUnsigned(keys[middle], key) < 0)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /** The uncompressed bytes of a block start at index 0. */
    public record Block(byte[] bytes, int length) {}

    public interface EntryVisitor {
        /** Returns whether to continue. {@code valueLength} is -1 for a tombstone. */
        boolean visitEntry(byte[] key, int keyLength, byte[] block, int valueOffset, int valueLength);
    }

    private record IndexEntry(byte[] key, BlockHandle handle) {}

    public final Path path;
    public final byte[] smallestKey;
    public final Separators blockKeys;
    /** The offset of each data block, shifted left by 16 bits, and its length with the trailer. */
    private final long[] blockHandles;

    private final Separators filterKeys;
    private final byte[][] filters;
    private final int checksumSalt;
    public final long storedIndexBytes;
    public int directDescriptor;
    public int bufferedDescriptor;

    public ResidentFile(SstFileMetaData metadata) {
        path = Path.of(metadata.path(), metadata.fileName());
        smallestKey = metadata.smallestKey();
        try (SstFile file = new SstFile(path, metadata.size(), FileAccess.CACHED);
                RandomAccessFile rawFile = new RandomAccessFile(path.toFile(), "r")) {
            Map<String, byte[]> metaIndex = SstIndex.readMetaBlock(file, file.readFooter().metaIndex());
            checksumSalt = file.checksumSalt;
            Map<String, byte[]> properties =
                    SstIndex.readMetaBlock(file, readHandle(metaIndex.get(SstFormat.PROPERTIES_BLOCK)));
            storedIndexBytes = new ByteReader(properties.get("rocksdb.index.size")).readVarLong();
            List<IndexEntry> blocks = new ArrayList<>();
            for (IndexEntry partition : readIndexBlock(file, readHandle(metaIndex.get("rocksdb.index")), properties)) {
                blocks.addAll(readIndexBlock(file, partition.handle(), properties));
            }
            blockKeys = Separators.fromKeys(blocks.stream().map(IndexEntry::key).toList());
            blockHandles = blocks.stream()
                    .mapToLong(entry ->
                            (entry.handle().offset() << 16) | (entry.handle().length() + SstFormat.BLOCK_TRAILER_BYTES))
                    .toArray();
            byte[] filterIndex = metaIndex.get("partitionedfilter.rocksdb.BuiltinBloomFilter");
            List<IndexEntry> partitions =
                    filterIndex == null ? List.of() : readIndexBlock(file, readHandle(filterIndex), properties);
            filterKeys = Separators.fromKeys(partitions.stream().map(IndexEntry::key).toList());
            filters = new byte[partitions.size()][];
            for (int i = 0; i < filters.length; i++) {
                filters[i] = new byte[partitions.get(i).handle().length()];
                rawFile.seek(partitions.get(i).handle().offset());
                rawFile.readFully(filters[i]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long getFilterBytes() {
        return Arrays.stream(filters).mapToLong(filter -> filter.length).sum();
    }

    public int getBlockCount() {
        return blockHandles.length;
    }

    public long getBlockOffset(int blockIndex) {
        return blockHandles[blockIndex] >>> 16;
    }

    public int getBlockBytes(int blockIndex) {
        return (int) blockHandles[blockIndex] & 0xFFFF;
    }

    public static long hashKey(byte[] key) {
        try {
            return (long) FILTER_HASH.invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** All probes of a key are in one cache line, which the low half of {@code hash} selects. */
    public boolean mayContain(byte[] key, long hash) {
        if (filters.length == 0) {
            return true;
        }
        byte[] filter = filters[Math.min(filterKeys.findCeiling(key), filters.length - 1)];
        int bitArrayBytes = filter.length - FILTER_METADATA_BYTES;
        int lineStart = (int) (((hash & 0xFFFFFFFFL) * (bitArrayBytes >>> 6)) >>> 32) << 6;
        int probe = (int) (hash >>> 32);
        for (int count = filter[bitArrayBytes + 2] & 31; count > 0; count--, probe *= 0x9E3779B9) {
            int bit = probe >>> 23;
            if ((filter[lineStart + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    /** Verifies the stored block at the start of {@code stored}. The result may share that array. */
    public Block decodeBlock(int blockIndex, byte[] stored) {
        long offset = getBlockOffset(blockIndex);
        int length = getBlockBytes(blockIndex) - SstFormat.BLOCK_TRAILER_BYTES;
        int salt = checksumSalt == 0 ? 0 : checksumSalt ^ ((int) offset + (int) (offset >>> 32));
        if (SstFormat.computeChecksum(stored, 0, length, stored[length]) + salt != readFixedInt(stored, length + 1)) {
            throw new IllegalStateException("checksum mismatch in %s at offset %d".formatted(path, offset));
        }
        if (stored[length] == SstFormat.COMPRESSION_NONE) {
            return new Block(stored, length);
        }
        ByteReader reader = new ByteReader(stored, 0, length);
        byte[] bytes = new byte[reader.readVarInt()];
        SstFormat.LZ4.safeDecompressor().decompress(stored, reader.position(), reader.remaining(), bytes, 0);
        return new Block(bytes, bytes.length);
    }

    /** Visits the entries from {@code start} on, up to {@code maxSequence}. Returns false if the visitor stopped. */
    public static boolean scanBlock(Block block, byte[] start, long maxSequence, EntryVisitor visitor) {
        byte[] bytes = block.bytes();
        int end = block.length() - Integer.BYTES;
        int descriptor = readFixedInt(bytes, end);
        if (descriptor < 0) {
            end -= Short.BYTES + (readFixedInt(bytes, end - Integer.BYTES) >>> Short.SIZE);
        }
        int restartCount = descriptor & ((1 << 28) - 1);
        end -= restartCount * Integer.BYTES;
        int low = 0;
        for (int high = restartCount - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            int offset = readFixedInt(bytes, end + middle * Integer.BYTES);
            ByteReader entry = new ByteReader(bytes, offset + 1, end - offset - 1);
            int keyLength = entry.readVarInt() - SstFormat.KEY_TRAILER_BYTES;
            entry.readVarInt();
            if (Arrays.compareUnsigned(bytes, entry.position(), entry.position() + keyLength, start, 0, start.length)
                    < 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        int offset = readFixedInt(bytes, end + low * Integer.BYTES);
        byte[] key = new byte[48];
        for (ByteReader entries = new ByteReader(bytes, offset, end - offset); entries.hasRemaining(); ) {
            int sharedLength = entries.readVarInt();
            int suffixLength = entries.readVarInt();
            int valueLength = entries.readVarInt();
            int suffixOffset = entries.skip(suffixLength + valueLength);
            System.arraycopy(bytes, suffixOffset, key, sharedLength, suffixLength);
            int keyLength = sharedLength + suffixLength - SstFormat.KEY_TRAILER_BYTES;
            if (Arrays.compareUnsigned(key, 0, keyLength, start, 0, start.length) >= 0) {
                long trailer = Long.reverseBytes(new ByteReader(key, keyLength, Long.BYTES).readLong());
                boolean isTombstone = (byte) trailer == SstFormat.ENTRY_DELETION;
                if (trailer >>> 8 <= maxSequence
                        && !visitor.visitEntry(
                                key, keyLength, bytes, suffixOffset + suffixLength, isTombstone ? -1 : valueLength)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static long readPrefix(byte[] key) {
        long prefix = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            prefix = (prefix << 8) | (i < key.length ? key[i] & 0xFF : 0);
        }
        return prefix;
    }

    private static BlockHandle readHandle(byte[] encoded) {
        return BlockHandle.readFrom(new ByteReader(encoded));
    }

    private static List<IndexEntry> readIndexBlock(SstFile file, BlockHandle handle, Map<String, byte[]> properties)
            throws IOException {
        int trailerBytes = SstIndex.isSet(properties, SstFormat.INDEX_HAS_USER_KEYS_PROPERTY) ? 0 : 8;
        boolean hasValueLengths = !SstIndex.isSet(properties, "rocksdb.index.value.is.delta.encoded");
        List<IndexEntry> entries = new ArrayList<>();
        for (ByteReader index = file.readEntries(handle); index.hasRemaining(); ) {
            if (index.readVarInt() != 0) {
                throw file.createError("an index restart interval above 1 is not supported");
            }
            int keyLength = index.readVarInt();
            if (hasValueLengths) {
                index.readVarInt();
            }
            byte[] key = Arrays.copyOf(index.readBytes(keyLength), keyLength - trailerBytes);
            entries.add(new IndexEntry(key, BlockHandle.readFrom(index)));
        }
        return entries;
    }
}

package io.quorate.store.sst;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.quorate.store.cache.BlockCache;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/**
 * Probes a partition of RocksDB's Bloom filters. It consists of lines of 512 bits, one of which has all probes of a key,
 * and a trailer with the kind of the filter and the number of probes.
 */
final class FilterPartition {
    private static final int LINE_BYTES = 64;
    private static final int TRAILER_BYTES = 5;
    private static final int MAX_PROBE_COUNT = 30;
    private static final int PROBE_MULTIPLIER = 0x9E3779B9;
    /** The top nine bits of a probe select its bit. */
    private static final int PROBE_SHIFT = 23;

    /** The filters hash with a preview version of XXH3, which no Java library has. */
    private static final @Nullable MethodHandle HASH_FUNCTION = findHashFunction();

    private static final ThreadLocal<byte[]> LINE = ThreadLocal.withInitial(() -> new byte[LINE_BYTES]);

    enum Probe {
        ABSENT,
        MAY_CONTAIN,
        NOT_CACHED
    }

    private FilterPartition() {}

    static boolean isSupported() {
        return HASH_FUNCTION != null;
    }

    static long hashKey(byte[] key) {
        try {
            return HASH_FUNCTION == null
                    ? 0
                    : (long) HASH_FUNCTION.invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call Hash64 in the RocksDB library", e);
        }
    }

    /** Caches the partition at the start of {@code array} with its number of probes, so that a probe reads only one line. */
    static void offerPartition(BlockCache cache, long id, int storedLength, byte[] array, int length) {
        // A probe selects its line by the stored length.
        cache.offerBlock(id, array, 0, length, length == storedLength ? readProbeCount(array, length) : 0);
    }

    /** Probes what {@link #offerPartition} has cached as {@code id}. */
    static Probe probeCache(BlockCache cache, long id, int storedLength, long hash) {
        byte[] line = LINE.get();
        int probeCount = cache.copyLine(id, selectLine(storedLength, hash), line);
        if (probeCount == BlockCache.NOT_CACHED) {
            return Probe.NOT_CACHED;
        }
        return probeLine(line, 0, probeCount, hash) ? Probe.MAY_CONTAIN : Probe.ABSENT;
    }

    /** Returns the {@link BlockCache#locateLine location} of what {@link #probeCache} will read. */
    static long locateLine(BlockCache cache, long id, int storedLength, long hash) {
        return cache.locateLine(id, selectLine(storedLength, hash));
    }

    /** The partition is at the start of {@code array}. */
    static boolean mayContain(byte[] array, int length, long hash) {
        return probeLine(array, selectLine(length, hash), readProbeCount(array, length), hash);
    }

    /** Returns 0, with which every key passes, for a kind of filter that it does not know. */
    private static int readProbeCount(byte[] array, int length) {
        int trailer = length - TRAILER_BYTES;
        boolean isUnknown = trailer < LINE_BYTES
                || array[trailer] != -1
                || (array[trailer + 1] | array[trailer + 3] | array[trailer + 4]) != 0
                || Byte.toUnsignedInt(array[trailer + 2]) > MAX_PROBE_COUNT;
        return isUnknown ? 0 : array[trailer + 2];
    }

    private static boolean probeLine(byte[] array, int line, int probeCount, long hash) {
        int probe = (int) (hash >>> Integer.SIZE);
        for (int count = probeCount; count > 0; count--, probe *= PROBE_MULTIPLIER) {
            int bit = probe >>> PROBE_SHIFT;
            if ((array[line + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int selectLine(int length, long hash) {
        int lineCount = (length - TRAILER_BYTES) / LINE_BYTES;
        return (int) ((Integer.toUnsignedLong((int) hash) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
    }

    private static @Nullable MethodHandle findHashFunction() {
        RocksDB.loadLibrary();
        return SymbolLookup.loaderLookup()
                .find("_ZN7rocksdb6Hash64EPKcm")
                .map(address -> Linker.nativeLinker()
                        .downcallHandle(
                                address,
                                FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
                                Linker.Option.critical(true)))
                .orElse(null);
    }
}

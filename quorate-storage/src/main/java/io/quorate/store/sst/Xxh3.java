package io.quorate.store.sst;

import java.util.Objects;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/** The 64-bit XXH3 hash, from RocksDB's library if that exports it, where it is twice as fast as in Java. Thread-safe. */
public final class Xxh3 {
    /** Below this length the native call costs more than it saves. */
    private static final int MIN_NATIVE_BYTES = 64;

    private static final Hasher64 JAVA_HASHER = Hashing.xxh3_64();
    private static final @Nullable MethodHandle NATIVE_FUNCTION = findNativeFunction();

    private Xxh3() {}

    public static long hashBytes(byte[] array, int offset, int length) {
        if (length < MIN_NATIVE_BYTES || NATIVE_FUNCTION == null) {
            return JAVA_HASHER.hashBytesToLong(array, offset, length);
        }
        Objects.checkFromIndexSize(offset, length, array.length);
        // Rows start at offset 0, and a slice is a second object that the compiler does not remove.
        MemorySegment bytes = offset == 0 ? MemorySegment.ofArray(array) : MemorySegment.ofArray(array).asSlice(offset);
        try {
            return (long) NATIVE_FUNCTION.invokeExact(bytes, (long) length);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call XXH3 in the RocksDB library", e);
        }
    }

    private static @Nullable MethodHandle findNativeFunction() {
        RocksDB.loadLibrary();
        return SymbolLookup.loaderLookup()
                .find("ROCKSDB_XXH3_64bits")
                .map(address -> Linker.nativeLinker()
                        .downcallHandle(
                                address,
                                FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
                                Linker.Option.critical(true)))
                .orElse(null);
    }
}

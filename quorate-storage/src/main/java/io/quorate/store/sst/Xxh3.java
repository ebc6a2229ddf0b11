package io.quorate.store.sst;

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
    /** A native call allocates two segments. For each row, they were half of a build's garbage (journal/build-pacing.md). */
    private static final int MIN_NATIVE_BYTES = 1024;

    private static final Hasher64 JAVA_HASHER = Hashing.xxh3_64();
    private static final @Nullable MethodHandle NATIVE_FUNCTION = findNativeFunction();

    private Xxh3() {}

    public static long hashBytes(byte[] array, int offset, int length) {
        if (length < MIN_NATIVE_BYTES || NATIVE_FUNCTION == null) {
            return JAVA_HASHER.hashBytesToLong(array, offset, length);
        }
        MemorySegment bytes = MemorySegment.ofArray(array).asSlice(offset, length);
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

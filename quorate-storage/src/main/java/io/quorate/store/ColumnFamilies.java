package io.quorate.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Creates and drops column families. RocksDB does so one by one and then writes its OPTIONS file, which the store never
 * reads, so a call that fails can have taken effect in part or in full.
 */
final class ColumnFamilies {
    private static final FunctionDescriptor DESTRUCTOR = FunctionDescriptor.ofVoid(ADDRESS);
    private static final MethodHandle CREATE_COLUMN_FAMILIES = findFunction(
            "rocksdb_create_column_families",
            FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle DESTROY_HANDLE = findFunction("rocksdb_column_family_handle_destroy", DESTRUCTOR);
    private static final MethodHandle FREE = findFunction("rocksdb_free", DESTRUCTOR);

    /** {@code handles} belong to a prefix of the requested names. {@code failure} is null if they belong to all. */
    record Creation(
            List<ColumnFamilyHandle> handles, @Nullable IOException failure) {}

    private ColumnFamilies() {}

    /**
     * Uses RocksDB's C API, because its Java API discards the handles after a failure, and only a restart could open
     * those column families again. Each C type is a struct that starts with the C++ object or a pointer to it.
     */
    static Creation createColumnFamilies(RocksDB rocksDb, Options options, List<? extends KeyspaceName> names) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment namePointers = arena.allocate(ADDRESS, names.size());
            for (int i = 0; i < names.size(); i++) {
                namePointers.setAtIndex(
                        ADDRESS, i, arena.allocateFrom(names.get(i).toString()));
            }
            MemorySegment createdCount = arena.allocate(JAVA_LONG);
            MemorySegment errorPointer = arena.allocate(ADDRESS);
            MemorySegment structPointers = (MemorySegment) CREATE_COLUMN_FAMILIES.invokeExact(
                    arena.allocateFrom(JAVA_LONG, rocksDb.getNativeHandle()),
                    MemorySegment.ofAddress(options.getNativeHandle()),
                    names.size(),
                    namePointers,
                    createdCount,
                    errorPointer);
            List<ColumnFamilyHandle> handles = new ArrayList<>();
            for (int i = 0; i < createdCount.get(JAVA_LONG, 0); i++) {
                handles.add(takeHandle(
                        rocksDb, structPointers.reinterpret(Long.MAX_VALUE).getAtIndex(ADDRESS, i)));
            }
            MemorySegment error = errorPointer.get(ADDRESS, 0);
            IOException failure = handles.size() == names.size()
                    ? null
                    : new IOException(error.reinterpret(Long.MAX_VALUE).getString(0));
            FREE.invokeExact(structPointers);
            FREE.invokeExact(error);
            return new Creation(handles, failure);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the RocksDB library to create column families " + names, e);
        }
    }

    /** Moves the C++ handle out of {@code struct}, a {@code rocksdb_column_family_handle_t}, and frees the struct. */
    private static ColumnFamilyHandle takeHandle(RocksDB rocksDb, MemorySegment struct) throws Throwable {
        MemorySegment handleField = struct.reinterpret(ADDRESS.byteSize());
        long address = handleField.get(ADDRESS, 0).address();
        handleField.set(ADDRESS, 0, MemorySegment.NULL);
        DESTROY_HANDLE.invokeExact(struct);
        Constructor<ColumnFamilyHandle> constructor =
                ColumnFamilyHandle.class.getDeclaredConstructor(RocksDB.class, long.class);
        constructor.setAccessible(true);
        return constructor.newInstance(rocksDb, address);
    }

    /** Accepts {@code handles} of which an earlier call has dropped some before it failed. */
    static void dropColumnFamilies(RocksDB rocksDb, List<ColumnFamilyHandle> handles) throws RocksDBException {
        try {
            rocksDb.dropColumnFamilies(handles);
        } catch (RocksDBException e) {
            String message = String.valueOf(e.getMessage());
            if (message.contains("already dropped")) {
                // RocksDB has stopped at that handle.
                for (int i = 0; handles.size() > 1 && i < handles.size(); i++) {
                    dropColumnFamilies(rocksDb, List.of(handles.get(i)));
                }
            } else if (!message.contains("Unable to persist options")) {
                throw e;
            }
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        RocksDB.loadLibrary();
        return Linker.nativeLinker().downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
    }
}

package io.quorate.store;

import org.rocksdb.RocksDB;

/** The native code of the store. */
public final class NativeLibrary {
    private NativeLibrary() {}

    /** Loads the library unless it is loaded. Opening a store does so too; an earlier call overlaps it with other work. */
    public static void loadLibrary() {
        RocksDB.loadLibrary();
    }
}

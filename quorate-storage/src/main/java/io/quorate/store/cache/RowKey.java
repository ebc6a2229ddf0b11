package io.quorate.store.cache;

import com.dynatrace.hash4j.hashing.Hashing;

/** A primary key with the column family of its table. */
public final class RowKey {
    /** 2^64 divided by the golden ratio, which spreads consecutive ids over all bits. */
    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final int columnFamilyId;
    final byte[] bytes;
    final long hash;

    public RowKey(int columnFamilyId, byte[] bytes) {
        this.columnFamilyId = columnFamilyId;
        this.bytes = bytes;
        hash = Hashing.komihash5_0().hashBytesToLong(bytes) + columnFamilyId * ID_MULTIPLIER;
    }

    public int getColumnFamilyId() {
        return columnFamilyId;
    }

    public byte[] getBytes() {
        return bytes;
    }
}

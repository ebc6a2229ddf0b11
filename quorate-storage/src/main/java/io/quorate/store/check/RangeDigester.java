package io.quorate.store.check;

import io.quorate.base.ByteWriter;
import io.quorate.platform.BackgroundScheduler;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Reads one bounded range of an index. Equal data at one log index gives an equal digest on every node. */
public final class RangeDigester {
    static final int MAX_ENTRY_COUNT = 8192;
    /** With {@link RangeQuery#lookupBuckets}. Each range costs a round trip, and a seek in every level. */
    static final int MAX_SEQUENTIAL_ENTRY_COUNT = 65_536;

    private static final int MAX_BYTES = 4 << 20;
    /** Each lookup can be a disk read. */
    private static final int MAX_LOOKUP_COUNT = 512;

    private static final int ENTRIES_PER_SAMPLE = 256;
    private static final int ENTRIES_PER_YIELD = 256;
    private static final HexFormat HEX = HexFormat.of();

    private final ReadView view;
    private final TableDefinition table;
    private final RangeQuery query;
    private final @Nullable TableAudit audit;
    private final boolean isSequential;
    private final BitSet lookupBuckets = new BitSet();
    private final IndexKeyEncoder encoder;
    private final ByteWriter keyWriter = new ByteWriter();
    private final List<Long> keyHashes = new ArrayList<>();
    private long entryCount;
    private long checksum;
    private long mismatchCount;
    private long byteCount;
    private int lookupCount;

    private RangeDigester(ReadView view, TableDefinition table, RangeQuery query, @Nullable TableAudit audit) {
        this.view = view;
        this.table = table;
        this.query = query;
        this.audit = audit;
        encoder = new IndexKeyEncoder(table);
        isSequential = query.lookupBuckets() != null;
        if (query.lookupBuckets() != null) {
            query.lookupBuckets().forEach(lookupBuckets::set);
        }
    }

    /** An index that the view's catalog lacks has no entries. */
    public static RangeDigest digestRange(ReadView view, RangeQuery query) {
        return digestRange(view, query, null);
    }

    /** Also adds the entries from its frontier on to {@code audit}, which does not affect the digest. */
    static RangeDigest digestRange(ReadView view, RangeQuery query, @Nullable TableAudit audit) {
        if (query.tableId() == MetadataDigester.ID) {
            return MetadataDigester.digestMetadata(view, query.detailed());
        }
        TableDefinition table = view.getCatalog().findTable(query.tableId());
        return table == null || query.indexNumber() >= table.indexes().size()
                ? new RangeDigest(EntryDigest.EMPTY, null, 0, List.of())
                : new RangeDigester(view, table, query, audit).computeDigest();
    }

    private RangeDigest computeDigest() {
        KeyRange range = new KeyRange(
                HEX.parseHex(query.startKey()), query.endKey() == null ? null : HEX.parseHex(query.endKey()));
        Keyspace keyspace = view.getKeyspace(getKeyspaceId(query.indexNumber()));
        byte[] nextKey;
        try (EntryCursor cursor = KeyspaceView.of(view, keyspace).openCursor(range)) {
            nextKey = scanEntries(cursor);
        } catch (IOException e) {
            throw e.getCause() instanceof RocksDBException cause
                    ? keyspace.recordReadFailure(cause)
                    : new UncheckedIOException(e);
        }
        if (audit != null) {
            audit.advanceFrontier(query.indexNumber(), nextKey == null ? range.end() : nextKey);
        }
        return new RangeDigest(
                new EntryDigest(entryCount, checksum),
                nextKey == null ? null : HEX.formatHex(nextKey),
                mismatchCount,
                keyHashes);
    }

    /** Returns the first key that exceeds the limits of a range, or null at the end of {@code cursor}. */
    private byte @Nullable [] scanEntries(EntryCursor cursor) throws IOException {
        int maxEntryCount = isSequential ? MAX_SEQUENTIAL_ENTRY_COUNT : MAX_ENTRY_COUNT;
        for (int readCount = 0; cursor.advance(); readCount++) {
            if (readCount == maxEntryCount || byteCount >= MAX_BYTES || lookupCount >= MAX_LOOKUP_COUNT) {
                return cursor.copyKey();
            }
            addEntry(cursor, query.exhaustive() || isSampled(readCount));
            if (readCount % ENTRIES_PER_YIELD == ENTRIES_PER_YIELD - 1) {
                BackgroundScheduler.yieldProcessor();
            }
        }
        return null;
    }

    /** The log index gives every node the same sample, and every pass another. */
    private boolean isSampled(int entryNumber) {
        return !isSequential && (view.getAppliedIndex() + entryNumber) % ENTRIES_PER_SAMPLE == 0;
    }

    private void addEntry(EntryCursor cursor, boolean isLookedUp) {
        byte[] array = cursor.getArray();
        int keyLength = cursor.getKeyLength();
        byteCount += keyLength + cursor.getValueLength();
        TableAudit entryAudit =
                audit == null || audit.isScanned(query.indexNumber(), array, 0, keyLength) ? null : audit;
        boolean isRow = query.indexNumber() == 0;
        boolean isMatch =
                isRow ? checkRow(cursor, isLookedUp, entryAudit) : checkIndexEntry(cursor, isLookedUp, entryAudit);
        mismatchCount += isMatch ? 0 : 1;
        if (isMatch || isRow) {
            entryCount++;
            checksum += EntryDigest.hashEntry(array, keyLength, cursor.getValueLength());
            if (query.detailed()) {
                keyHashes.add(EntryDigest.hashBytes(cursor.copyKey()));
            }
        }
    }

    /** Returns false if the row is found to have a wrong key or to lack an index entry. */
    private boolean checkRow(EntryCursor row, boolean isLookedUp, @Nullable TableAudit rowAudit) {
        if (!isLookedUp && !isSequential && rowAudit == null) {
            return true;
        }
        encoder.setRow(row.getArray(), row.getKeyLength(), row.getValueLength());
        encodeKey(0);
        boolean isMatch = !(isLookedUp || isSequential) || row.compareKey(keyWriter.array(), keyWriter.length()) == 0;
        for (int indexNumber = 1; indexNumber < table.indexes().size(); indexNumber++) {
            encodeKey(indexNumber);
            long hash = TableAudit.hashKey(indexNumber, keyWriter.array(), keyWriter.length());
            if (rowAudit != null) {
                rowAudit.addHash(1, hash);
            }
            if (isMatch && (isLookedUp || lookupBuckets.get(TableAudit.getBucket(hash)))) {
                isMatch = readValue(indexNumber, keyWriter.toByteArray()) != null;
            }
        }
        return isMatch;
    }

    /** Returns false if the entry is found to match no row. */
    private boolean checkIndexEntry(EntryCursor entry, boolean isLookedUp, @Nullable TableAudit entryAudit) {
        long hash = TableAudit.hashKey(query.indexNumber(), entry.getArray(), entry.getKeyLength());
        if (entryAudit != null) {
            entryAudit.addHash(-1, hash);
        }
        return !(isLookedUp || lookupBuckets.get(TableAudit.getBucket(hash))) || hasRow(entry.copyKey());
    }

    private boolean hasRow(byte[] indexKey) {
        byte[] row = readValue(
                0,
                Arrays.copyOfRange(
                        indexKey,
                        encoder.getIndexColumnsLength(query.indexNumber(), indexKey, 0, indexKey.length),
                        indexKey.length));
        if (row == null) {
            return false;
        }
        byteCount += row.length;
        encoder.setRow(row, 0, row.length);
        encodeKey(query.indexNumber());
        return Arrays.equals(indexKey, 0, indexKey.length, keyWriter.array(), 0, keyWriter.length());
    }

    /** Replaces the content of {@link #keyWriter} with a key of the encoder's row. */
    private void encodeKey(int indexNumber) {
        keyWriter.reset();
        encoder.appendKey(indexNumber, keyWriter);
    }

    private byte @Nullable [] readValue(int indexNumber, byte[] key) {
        lookupCount++;
        return view.getStored(getKeyspaceId(indexNumber), key);
    }

    private long getKeyspaceId(int indexNumber) {
        return table.indexes().get(indexNumber).keyspaceId();
    }
}

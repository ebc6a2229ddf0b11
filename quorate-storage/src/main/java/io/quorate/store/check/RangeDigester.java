package io.quorate.store.check;

import io.quorate.base.ByteWriter;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one bounded range of an index. Equal data at one log index gives an equal digest on every node. */
public final class RangeDigester {
    static final int MAX_ENTRY_COUNT = 8192;
    private static final int MAX_BYTES = 4 << 20;
    /** Each lookup can be a disk read. */
    private static final int MAX_LOOKUP_COUNT = 512;

    private static final int ENTRIES_PER_SAMPLE = 256;

    private final ReadView view;
    private final TableDefinition table;
    private final RangeQuery query;
    private final IndexKeyEncoder encoder;
    private final ByteWriter keyWriter = new ByteWriter();
    private long byteCount;
    private int lookupCount;

    private RangeDigester(ReadView view, TableDefinition table, RangeQuery query) {
        this.view = view;
        this.table = table;
        this.query = query;
        encoder = new IndexKeyEncoder(table);
    }

    /** An index that the view's catalog lacks has no entries. */
    public static RangeDigest digestRange(ReadView view, RangeQuery query) {
        if (query.tableId() == MetadataDigester.ID) {
            return MetadataDigester.digestMetadata(view, query.detailed());
        }
        TableDefinition table = view.getCatalog().findTable(query.tableId());
        return table == null || query.indexNumber() >= table.indexes().size()
                ? new RangeDigest(EntryDigest.EMPTY, null, 0, List.of())
                : new RangeDigester(view, table, query).scanEntries();
    }

    private RangeDigest scanEntries() {
        HexFormat hex = HexFormat.of();
        EntryDigest digest = EntryDigest.EMPTY;
        List<Long> keyHashes = new ArrayList<>();
        long mismatchCount = 0;
        byte[] endKey = query.endKey() == null ? null : hex.parseHex(query.endKey());
        try (Cursor cursor =
                view.openUncachedCursor(getKeyspaceId(query.indexNumber()), hex.parseHex(query.startKey()), endKey)) {
            for (int readCount = 0; cursor.next(); readCount++) {
                byte[] key = cursor.getKey();
                if (readCount == MAX_ENTRY_COUNT || byteCount >= MAX_BYTES || lookupCount >= MAX_LOOKUP_COUNT) {
                    return new RangeDigest(digest, hex.formatHex(key), mismatchCount, keyHashes);
                }
                byte[] value = cursor.getValue();
                byteCount += key.length + value.length;
                boolean mismatch =
                        isSampled(readCount) && !(query.indexNumber() == 0 ? hasIndexEntries(key, value) : hasRow(key));
                mismatchCount += mismatch ? 1 : 0;
                if (!mismatch || query.indexNumber() == 0) {
                    digest = digest.addEntry(key, value);
                    if (query.detailed()) {
                        keyHashes.add(EntryDigest.hashBytes(key));
                    }
                }
            }
        }
        return new RangeDigest(digest, null, mismatchCount, keyHashes);
    }

    /** The log index gives every node the same sample, and every pass another. */
    private boolean isSampled(int entryNumber) {
        return query.exhaustive() || (view.getAppliedIndex() + entryNumber) % ENTRIES_PER_SAMPLE == 0;
    }

    private boolean hasIndexEntries(byte[] key, byte[] row) {
        encoder.setRow(row, 0, row.length);
        return Arrays.equals(key, encodeKey(0))
                && IntStream.range(1, table.indexes().size())
                        .allMatch(number -> readValue(number, encodeKey(number)) != null);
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
        return Arrays.equals(indexKey, encodeKey(query.indexNumber()));
    }

    private byte[] encodeKey(int indexNumber) {
        keyWriter.reset();
        encoder.appendKey(indexNumber, keyWriter);
        return keyWriter.toByteArray();
    }

    private byte @Nullable [] readValue(int indexNumber, byte[] key) {
        lookupCount++;
        return view.getStored(getKeyspaceId(indexNumber), key);
    }

    private long getKeyspaceId(int indexNumber) {
        return table.indexes().get(indexNumber).keyspaceId();
    }
}

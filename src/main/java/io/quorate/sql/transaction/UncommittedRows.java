package io.quorate.sql.transaction;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.sql.SqlLimits;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.stream.StreamSupport;

/**
 * The rows that one transaction has written in one table. A write only appends a version; an index is sorted when a
 * later statement of the transaction first reads through it.
 */
final class UncommittedRows {
    /** The value of a row after one write or undo. Only the last version of each row is current. */
    private record Version(KeyLock lock, byte[] image, int number) {
        boolean isCurrent() {
            return lock.uncommittedValue != null && lock.uncommittedVersion == number;
        }
    }

    private static final class SortedIndex {
        private final NavigableMap<byte[], Version> entries = new TreeMap<>(Arrays::compareUnsigned);
        private int versionCount;
    }

    private final TableLayout table;
    private final List<Version> versions = new ArrayList<>();
    private final Map<Integer, SortedIndex> indexes = new HashMap<>();

    UncommittedRows(TableLayout table) {
        this.table = table;
    }

    void recordVersion(KeyLock lock) {
        if (lock.uncommittedValue != null) {
            lock.uncommittedVersion = versions.size();
            versions.add(new Version(lock, lock.uncommittedValue, versions.size()));
        }
    }

    Iterator<Map.Entry<byte[], byte[]>> scanIndex(int indexNumber, byte[] start, byte[] end, boolean descending) {
        SortedIndex index = indexes.computeIfAbsent(indexNumber, _ -> new SortedIndex());
        while (index.versionCount < versions.size()) {
            Version version = versions.get(index.versionCount++);
            if (version.isCurrent() && version.image().length > 0) {
                index.entries.put(
                        table.getKeyCodec(indexNumber)
                                .encodeKey(table.getRowCodec().decodeRow(version.image())),
                        version);
            }
        }
        NavigableMap<byte[], Version> range = index.entries.subMap(start, true, end, false);
        Iterator<Map.Entry<byte[], Version>> entries =
                (descending ? range.descendingMap() : range).entrySet().iterator();
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
                .filter(entry -> entry.getValue().isCurrent())
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().image()))
                .iterator();
    }

    void appendChanges(WriteEntryBuilder entry) {
        for (Version version : versions) {
            byte[] before = requireNonNull(version.lock().submittedValue);
            byte[] after = version.image();
            if (version.isCurrent() && !Arrays.equals(before, after)) {
                entry.addRowChange(before.length == 0 ? null : before, after.length == 0 ? null : after);
            }
            if (entry.getSizeBytes() > SqlLimits.MAX_COMMIT_BYTES) {
                throw new SqlException(
                        ErrorCode.TRANSACTION_TOO_LARGE,
                        Transaction.SIZE_ERROR + " (its row images exceed " + SqlLimits.MAX_COMMIT_BYTES + " bytes)");
            }
        }
    }
}

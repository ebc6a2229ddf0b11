package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction has written in one table. A write only appends a version; an index is sorted when a
 * scan first needs it.
 *
 * <p>Other transactions call only {@link #visitWrittenKeys}. They change an index only while it lacks versions, so the
 * owner can iterate over a complete one without the monitor until its next write.
 */
final class UncommittedRows {
    /** Bounds the time for which a scan of another transaction delays the owner. */
    private static final int MAX_SORTED_VERSIONS_PER_STEP = 64;

    /** The value of a row after one write. */
    final class Version implements UndoRecord {
        private final KeyLock lock;
        private final byte[] image;
        private final byte[] submittedImage;
        private final @Nullable Version previous;
        private final boolean isInsertion;
        private boolean superseded;
        private boolean undone;

        private Version(KeyLock lock, byte[] image, boolean isInsertion) {
            this.isInsertion = isInsertion;
            this.lock = lock;
            this.image = image;
            submittedImage = Objects.requireNonNull(lock.submittedValue);
            previous = lock.uncommittedVersion;
        }

        @Override
        public KeyLock lock() {
            return lock;
        }

        @Override
        public boolean isInsertion() {
            return isInsertion;
        }

        @Override
        public void undoWrite() {
            lock.uncommittedValue = previous == null ? null : previous.image;
            undoLastVersion();
        }
    }

    /** A write that added or removed an index key, and the earlier one that did. */
    private record KeyChange(
            Version version, boolean added, @Nullable KeyChange previous) {
        /** Returns the last of {@code change} and its predecessors that is not undone. */
        static @Nullable KeyChange skipUndone(@Nullable KeyChange change) {
            KeyChange last = change;
            while (last != null && last.version.undone) {
                last = last.previous;
            }
            return last;
        }
    }

    private static final class SortedIndex {
        private final NavigableMap<byte[], KeyChange> entries = new TreeMap<>(Arrays::compareUnsigned);
        private int versionCount;

        NavigableMap<byte[], KeyChange> selectRange(ScanRange range) {
            NavigableMap<byte[], KeyChange> selected = entries.subMap(range.start(), true, range.end(), false);
            return range.descending() ? selected.descendingMap() : selected;
        }

        void addChange(byte @Nullable [] key, Version version, boolean added) {
            if (key != null) {
                entries.compute(key, (_, last) -> new KeyChange(version, added, KeyChange.skipUndone(last)));
            }
        }
    }

    private final List<Version> versions = new ArrayList<>();
    private final Map<Long, SortedIndex> indexesByKeyspace = new HashMap<>();

    synchronized Version addVersion(KeyLock lock, byte[] image, boolean isInsertion) {
        Version version = new Version(lock, image, isInsertion);
        if (version.previous != null) {
            version.previous.superseded = true;
        }
        lock.uncommittedVersion = version;
        versions.add(version);
        return version;
    }

    private synchronized void undoLastVersion() {
        Version version = versions.removeLast();
        version.undone = true;
        version.lock.uncommittedVersion = version.previous;
        if (version.previous != null) {
            version.previous.superseded = false;
        }
        indexesByKeyspace.values().forEach(index -> index.versionCount = Math.min(index.versionCount, versions.size()));
    }

    /** Returns the index keys and images of the last versions in {@code range}. */
    synchronized Iterator<Map.Entry<byte[], byte[]>> scanIndex(TableLayout table, int indexNumber, ScanRange range) {
        SortedIndex index = sortVersions(table, indexNumber, versions.size());
        Iterator<Map.Entry<byte[], KeyChange>> entries =
                index.selectRange(range).entrySet().iterator();
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
                .<Map.Entry<byte[], byte[]>>mapMulti((entry, output) -> {
                    KeyChange change = KeyChange.skipUndone(entry.getValue());
                    if (change != null && change.added() && !change.version().superseded) {
                        output.accept(Map.entry(entry.getKey(), change.version().image));
                    }
                })
                .iterator();
    }

    /**
     * Passes the keys in {@code range} that the written rows have or had to {@code visitor}, in order, until it returns
     * false. Earlier versions count, because a rollback can restore them.
     */
    void visitWrittenKeys(
            TableLayout table, int indexNumber, ScanRange range, ExecutionControl control, Predicate<byte[]> visitor) {
        while (!tryVisitWrittenKeys(table, indexNumber, range, visitor)) {
            control.recordWork(MAX_SORTED_VERSIONS_PER_STEP);
        }
    }

    private synchronized boolean tryVisitWrittenKeys(
            TableLayout table, int indexNumber, ScanRange range, Predicate<byte[]> visitor) {
        if (versions.isEmpty()) {
            return true;
        }
        SortedIndex index = sortVersions(table, indexNumber, MAX_SORTED_VERSIONS_PER_STEP);
        if (index.versionCount < versions.size()) {
            return false;
        }
        for (Map.Entry<byte[], KeyChange> entry : index.selectRange(range).entrySet()) {
            if (KeyChange.skipUndone(entry.getValue()) != null && !visitor.test(entry.getKey())) {
                break;
            }
        }
        return true;
    }

    private SortedIndex sortVersions(TableLayout table, int indexNumber, int maxVersionCount) {
        SortedIndex index =
                indexesByKeyspace.computeIfAbsent(table.getIndex(indexNumber).keyspaceId(), _ -> new SortedIndex());
        for (int count = 0; count < maxVersionCount && index.versionCount < versions.size(); count++) {
            Version version = versions.get(index.versionCount++);
            if (version.previous == null) {
                index.addChange(getKey(table, indexNumber, version.lock, version.submittedImage), version, false);
            }
            index.addChange(getKey(table, indexNumber, version.lock, version.image), version, true);
        }
        return index;
    }

    private static byte @Nullable [] getKey(TableLayout table, int indexNumber, KeyLock lock, byte[] image) {
        return indexNumber == TableLayout.PRIMARY && image.length > 0
                ? lock.key.bytes()
                : new RowKeys(table, image).getKey(indexNumber);
    }

    int getVersionCount() {
        return versions.size();
    }

    void appendChanges(WriteEntryBuilder entry) {
        for (Version version : versions) {
            byte[] before = version.submittedImage;
            byte[] after = version.image;
            if (!version.superseded && !Arrays.equals(before, after)) {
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

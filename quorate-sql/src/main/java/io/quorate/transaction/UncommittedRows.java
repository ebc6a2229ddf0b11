package io.quorate.transaction;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.runtime.ExecutionControl;
import io.quorate.language.runtime.MemoryAccount;
import io.quorate.language.runtime.SqlLimits;
import io.quorate.language.runtime.TransactionMemory;
import io.quorate.store.payload.WriteEntryBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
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
 * scan first needs it. Sorted indexes take shared memory, and when that is short, the owner discards those that no scan uses.
 *
 * <p>Other transactions call only {@link #visitWrittenKeys}. They change an index only while it lacks versions, so the
 * owner can iterate over a complete one without the monitor until its next write.
 */
final class UncommittedRows {
    /** Bounds the time for which a scan of another transaction delays the owner. */
    private static final int MAX_SORTED_VERSIONS_PER_STEP = 64;

    /** The tree node, the {@link KeyChange} and the array header of one key. */
    private static final int BYTES_PER_KEY = 88;

    /** The value of a row after one write. */
    final class Version implements UndoRecord {
        private final KeyLock lock;
        private final byte[] submittedImage;
        private final @Nullable Version previous;
        private final boolean isInsertion;
        private byte[] image;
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
        private long bytes;

        /** Whether the owner's running statement can have an iterator of {@link #entries}. */
        private boolean isScanned;

        NavigableMap<byte[], KeyChange> selectRange(ScanRange range) {
            NavigableMap<byte[], KeyChange> selected = entries.subMap(range.start(), true, range.end(), false);
            return range.descending() ? selected.descendingMap() : selected;
        }

        void visitKeys(ScanRange range, Predicate<byte[]> visitor) {
            for (Map.Entry<byte[], KeyChange> entry : selectRange(range).entrySet()) {
                if (KeyChange.skipUndone(entry.getValue()) != null && !visitor.test(entry.getKey())) {
                    return;
                }
            }
        }

        void addChange(byte @Nullable [] key, Version version, boolean added) {
            if (key != null) {
                entries.compute(key, (_, last) -> new KeyChange(version, added, KeyChange.skipUndone(last)));
            }
        }
    }

    private final List<Version> versions = new ArrayList<>();

    /** The least recently used index comes first. */
    private final Map<Long, SortedIndex> indexesByKeyspace = new LinkedHashMap<>(2, 0.75f, true);

    private @Nullable MemoryAccount indexMemory;
    private boolean isReleased;

    /** Whether any index {@link SortedIndex#isScanned}. Only the owner uses it. */
    private boolean hasScans;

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
        // A sorted index can keep the version, whose memory the transaction no longer counts.
        version.image = KeyLock.ABSENT;
        version.lock.uncommittedVersion = version.previous;
        if (version.previous != null) {
            version.previous.superseded = false;
        }
        indexesByKeyspace.values().forEach(index -> index.versionCount = Math.min(index.versionCount, versions.size()));
    }

    /** Returns the index keys and images of the last versions in {@code range}. */
    synchronized Iterator<Map.Entry<byte[], byte[]>> scanIndex(
            TableLayout table, int indexNumber, ScanRange range, TransactionMemory pool) {
        if (versions.isEmpty()) {
            return Collections.emptyIterator();
        }
        SortedIndex index = getIndex(table, indexNumber);
        sortVersions(index, table, indexNumber, versions.size(), true, pool);
        index.isScanned = true;
        hasScans = true;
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

    /** Records that the owner's statement has ended, with all results of {@link #scanIndex}. */
    void endScans() {
        if (hasScans) {
            hasScans = false;
            synchronized (this) {
                indexesByKeyspace.values().forEach(index -> index.isScanned = false);
            }
        }
    }

    /** Frees the sorted indexes once the transaction's writes are applied or rolled back. */
    synchronized void releaseIndexes() {
        isReleased = true;
        indexesByKeyspace.clear();
        if (indexMemory != null) {
            indexMemory.releaseAll();
        }
    }

    /**
     * Passes the keys in {@code range} that the written rows have or had to {@code visitor}, which returns false if it needs
     * no later ones. Earlier versions count, because a rollback can restore them.
     *
     * <p>Only a scan that {@code isOwner} discards indexes or fails for lack of memory. Any other one reads the versions
     * that do not fit one by one, and passes their keys unsorted.
     */
    void visitWrittenKeys(
            TableLayout table,
            int indexNumber,
            ScanRange range,
            boolean isOwner,
            TransactionMemory pool,
            ExecutionControl control,
            Predicate<byte[]> visitor) {
        int position;
        int end;
        while (true) {
            synchronized (this) {
                if (versions.isEmpty() || isReleased) {
                    return;
                }
                SortedIndex index = getIndex(table, indexNumber);
                if (!sortVersions(index, table, indexNumber, MAX_SORTED_VERSIONS_PER_STEP, isOwner, pool)
                        || index.versionCount == versions.size()) {
                    index.visitKeys(range, visitor);
                    position = index.versionCount;
                    // A later write passes its keys to the scan's range lock itself.
                    end = versions.size();
                    break;
                }
            }
            control.recordWork(MAX_SORTED_VERSIONS_PER_STEP);
        }
        for (; position < end; position += MAX_SORTED_VERSIONS_PER_STEP) {
            visitUnsortedKeys(table, indexNumber, range, position, visitor);
            control.recordWork(MAX_SORTED_VERSIONS_PER_STEP);
        }
    }

    private synchronized void visitUnsortedKeys(
            TableLayout table, int indexNumber, ScanRange range, int start, Predicate<byte[]> visitor) {
        for (int position = start;
                position < Math.min(start + MAX_SORTED_VERSIONS_PER_STEP, versions.size());
                position++) {
            Version version = versions.get(position);
            visitKeyInRange(getSubmittedKey(table, indexNumber, version), range, visitor);
            visitKeyInRange(getKey(table, indexNumber, version.lock, version.image), range, visitor);
        }
    }

    private static void visitKeyInRange(byte @Nullable [] key, ScanRange range, Predicate<byte[]> visitor) {
        if (key != null
                && Arrays.compareUnsigned(range.start(), key) <= 0
                && Arrays.compareUnsigned(key, range.end()) < 0) {
            var _ = visitor.test(key);
        }
    }

    private SortedIndex getIndex(TableLayout table, int indexNumber) {
        return indexesByKeyspace.computeIfAbsent(table.getIndex(indexNumber).keyspaceId(), _ -> new SortedIndex());
    }

    /** Returns false if a version does not fit. See {@link #reserveMemory}. */
    private boolean sortVersions(
            SortedIndex index,
            TableLayout table,
            int indexNumber,
            int maxVersionCount,
            boolean isOwner,
            TransactionMemory pool) {
        for (int count = 0; count < maxVersionCount && index.versionCount < versions.size(); count++) {
            Version version = versions.get(index.versionCount);
            byte[] removedKey = getSubmittedKey(table, indexNumber, version);
            byte[] addedKey = getKey(table, indexNumber, version.lock, version.image);
            // Only an added key is visible, so a key that the write keeps needs no record of its removal.
            removedKey = Arrays.equals(removedKey, addedKey) ? null : removedKey;
            if (!reserveMemory(index, estimateKeyBytes(removedKey) + estimateKeyBytes(addedKey), isOwner, pool)) {
                return false;
            }
            index.addChange(removedKey, version, false);
            index.addChange(addedKey, version, true);
            index.versionCount++;
        }
        return true;
    }

    /** Returns the key that the row had before the transaction, if {@code version} is its first. */
    private static byte @Nullable [] getSubmittedKey(TableLayout table, int indexNumber, Version version) {
        return version.previous == null ? getKey(table, indexNumber, version.lock, version.submittedImage) : null;
    }

    private static int estimateKeyBytes(byte @Nullable [] key) {
        return key == null ? 0 : BYTES_PER_KEY + key.length;
    }

    /** Returns whether {@code bytes} fit. If it {@code isOwner}, it instead discards other indexes, and then throws error 1197. */
    private boolean reserveMemory(SortedIndex index, long bytes, boolean isOwner, TransactionMemory pool) {
        if (indexMemory == null) {
            indexMemory = pool.openCacheAccount(SqlLimits.MAX_TRANSACTION_MEMORY_BYTES, Transaction.SIZE_ERROR);
        }
        while (!indexMemory.tryAddBytes(bytes)) {
            if (!isOwner) {
                return false;
            }
            SqlException refusal = indexMemory.createRefusal(bytes);
            // The growing index is the most recently used one, so it is discarded last.
            SortedIndex discarded = indexesByKeyspace.values().stream()
                    .filter(candidate -> !candidate.isScanned)
                    .findFirst()
                    .orElseThrow(() -> refusal);
            indexesByKeyspace.values().remove(discarded);
            indexMemory.addBytes(-discarded.bytes);
            if (indexesByKeyspace.isEmpty()) {
                indexMemory.releaseAll();
            }
            if (discarded.equals(index)) {
                throw refusal;
            }
        }
        index.bytes += bytes;
        return true;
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

package io.quorate.store;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.RowCodec;
import io.quorate.store.catalog.Catalog;
import io.quorate.store.payload.RowChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes to a table whose cut-over this node applied before its build was complete (journal/left-out-node.md). They
 * go to a keyspace of their own, so the build sees a source that no longer changes, and are merged into the built table
 * in key order. A key is the index number and the index key. A value is empty for a deletion, and otherwise one marker
 * byte and the entry's value. Methods are for the apply thread unless they say otherwise.
 */
public final class StagedWrites {
    static final String STATE_KEY = "staged-writes";
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_STEP_BYTES = 1 << 20;
    private static final byte[] EMPTY = {};
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** The cut-over at {@code logIndex}, with the schema version and the table's definition before it. */
    record CutOver(long logIndex, long schemaVersion, TableDefinition source) {}

    private final Database database;
    private final CutOver cutOver;
    private final TableDefinition target;
    private final Keyspace keyspace;
    private final IndexKeyEncoder keyEncoder;
    private final RowCodec rowCodec;

    /** Empty until the merge starts, because a repeated build replaces them. */
    private List<Keyspace> targetKeyspaces = List.of();

    /** The keys below this one are merged, and their writes go to the table. */
    private byte[] mergeFrontier = EMPTY;

    // Invariant: checksum is the sum, over the unmerged keys, of the hash of the current entry less the hash of the
    // entry
    // at the cut-over. Writes change it by their row images, and the merge by what it reads, so a lost, stale or extra
    // record leaves a difference, as does a built entry that the primary did not have.
    private long checksum;
    private boolean stopsApply;
    private boolean isModified = true;

    StagedWrites(Database database, CutOver cutOver, TableDefinition target) {
        this.database = database;
        this.cutOver = cutOver;
        this.target = target;
        keyspace = database.getKeyspaces()
                .openKeyspacesWhenSpaceAllows(List.of(new KeyspaceName.Local(cutOver.logIndex(), STATE_KEY)))
                .getFirst();
        keyEncoder = new IndexKeyEncoder(target);
        rowCodec = new RowCodec(target);
    }

    /** Returns null unless {@code database} has staged writes. */
    static @Nullable StagedWrites loadState(Database database, Catalog catalog) {
        byte[] state = database.readMetadata(Database.LOCAL_PREFIX + STATE_KEY);
        if (state == null) {
            return null;
        }
        ByteReader reader = new ByteReader(state);
        reader.checkFormatVersion("staged writes", FORMAT_VERSION);
        CutOver cutOver = new CutOver(reader.readVarLong(), reader.readVarLong(), DefinitionCodec.readTable(reader));
        StagedWrites staged = new StagedWrites(
                database,
                cutOver,
                requireNonNull(catalog.findTable(cutOver.source().id())));
        if (reader.readBoolean()) {
            staged.openTargetKeyspaces();
        }
        staged.mergeFrontier = reader.readSizedBytes();
        staged.checksum = reader.readLong();
        staged.stopsApply = reader.readBoolean();
        return staged;
    }

    /** The state must be in the batch that holds the applied index, because replaying a change would count it twice. */
    void writeState(Batch batch) {
        if (!isModified) {
            return;
        }
        isModified = false;
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarLong(cutOver.logIndex());
        writer.writeVarLong(cutOver.schemaVersion());
        DefinitionCodec.writeTable(cutOver.source(), writer);
        writer.writeBoolean(isMerging());
        writer.writeSizedBytes(mergeFrontier);
        writer.writeLong(checksum);
        writer.writeBoolean(stopsApply);
        batch.putLocalMetadata(STATE_KEY, writer.toByteArray());
    }

    void deleteState(Batch batch) {
        batch.deleteLocalMetadata(STATE_KEY);
        batch.dropKeyspace(keyspace);
    }

    CutOver getCutOver() {
        return cutOver;
    }

    Keyspace getKeyspace() {
        return keyspace;
    }

    long getTableId() {
        return target.id();
    }

    public long getCutOverIndex() {
        return cutOver.logIndex();
    }

    /** Returns the approximate number of staged entries, the merged ones included. */
    public long estimateEntryCount() {
        return keyspace.estimateKeyCount();
    }

    public boolean isMerging() {
        return !targetKeyspaces.isEmpty();
    }

    void openTargetKeyspaces() {
        targetKeyspaces = database.getKeyspaces().openKeyspacesWhenSpaceAllows(KeyspaceSet.listNames(List.of(target)));
        isModified = true;
    }

    public boolean stopsApply() {
        return stopsApply;
    }

    /** Blocks every entry until the table is complete, because a snapshot cannot lower the applied index. */
    public void stopApply() {
        stopsApply = true;
        isModified = true;
    }

    void writeChange(RowChange change, Batch batch) {
        byte[] before = change.before();
        byte[] after = change.after();
        List<byte[]> oldKeys = encodeKeys(before);
        List<byte[]> newKeys = encodeKeys(after);
        for (int indexNumber = 0; indexNumber < target.indexes().size(); indexNumber++) {
            boolean keepsKey = before != null
                    && after != null
                    && Arrays.equals(oldKeys.get(indexNumber), newKeys.get(indexNumber));
            if (keepsKey && indexNumber > 0) {
                continue;
            }
            if (before != null) {
                removeEntry(oldKeys.get(indexNumber), indexNumber == 0 ? before : EMPTY, keepsKey, batch);
            }
            if (after != null) {
                addEntry(newKeys.get(indexNumber), indexNumber == 0 ? after : EMPTY, batch);
            }
        }
        isModified = true;
    }

    private void removeEntry(byte[] key, byte[] oldValue, boolean isOverwritten, Batch batch) {
        checksum -= isMerged(key) ? 0 : hashEntry(key, oldValue);
        if (isOverwritten) {
            return;
        }
        if (isMerged(key)) {
            writeToTable(key, null, batch);
        } else {
            batch.put(keyspace, key, EMPTY);
        }
    }

    private void addEntry(byte[] key, byte[] value, Batch batch) {
        if (isMerged(key)) {
            writeToTable(key, value, batch);
            return;
        }
        checksum += hashEntry(key, value);
        byte[] markedValue = new byte[1 + value.length];
        System.arraycopy(value, 0, markedValue, 1, value.length);
        batch.put(keyspace, key, markedValue);
    }

    /**
     * Merges up to {@code maxEntryCount} entries, and returns whether that was all of them. {@code view} must be the
     * latest one, and the batch empty.
     *
     * @param builtHashes results of {@link #hashBuiltEntry} by key; the missing ones are read now
     */
    public boolean mergeEntries(int maxEntryCount, Map<ByteBuffer, Long> builtHashes, ReadView view, Batch batch) {
        isModified = true;
        try (Cursor cursor = openUnmergedCursor(view)) {
            for (int entryCount = 0; cursor.next(); entryCount++) {
                byte[] key = cursor.getKey();
                if (entryCount == maxEntryCount || batch.getSizeBytes() >= 2 * MAX_STEP_BYTES) {
                    mergeFrontier = key;
                    return false;
                }
                byte[] markedValue = cursor.getValue();
                byte[] value = markedValue.length == 0 ? null : Arrays.copyOfRange(markedValue, 1, markedValue.length);
                Long builtHash = builtHashes.get(ByteBuffer.wrap(key));
                checksum -= hashEntry(key, value) - (builtHash == null ? hashBuiltEntry(key, view) : builtHash);
                writeToTable(key, value, batch);
            }
        }
        mergeFrontier = new byte[] {(byte) target.indexes().size()};
        return true;
    }

    /** Returns up to {@code maxCount} unmerged keys, whose entries fit in one step. */
    public List<byte[]> listNextKeys(int maxCount, ReadView view) {
        List<byte[]> keys = new ArrayList<>();
        try (Cursor cursor = openUnmergedCursor(view)) {
            long byteCount = 0;
            while (keys.size() < maxCount && byteCount < MAX_STEP_BYTES && cursor.next()) {
                keys.add(cursor.getKey());
                byteCount += keys.getLast().length + cursor.getValue().length;
            }
        }
        return keys;
    }

    /** Hashes what the built table has under {@code key}, which does not change until that key is merged. Thread-safe. */
    public long hashBuiltEntry(byte[] key, ReadView view) {
        return hashEntry(
                key, view.getStored(target.indexes().get(key[0]).keyspaceId(), Arrays.copyOfRange(key, 1, key.length)));
    }

    /** After the last entry is merged, returns whether the table holds exactly the changes of the applied row images. */
    public boolean isVerified() {
        return checksum == 0;
    }

    private Cursor openUnmergedCursor(ReadView view) {
        return view.openCursor(keyspace, mergeFrontier.length == 0 ? null : mergeFrontier, null, false);
    }

    private boolean isMerged(byte[] key) {
        return Arrays.compareUnsigned(key, mergeFrontier) < 0;
    }

    private void writeToTable(byte[] key, byte @Nullable [] value, Batch batch) {
        Keyspace index = targetKeyspaces.get(key[0]);
        if (value == null) {
            batch.delete(index, key, 1, key.length - 1);
        } else {
            batch.put(index, key, 1, key.length - 1, value, 0, value.length);
        }
    }

    private List<byte[]> encodeKeys(byte @Nullable [] image) {
        if (image == null) {
            return List.of();
        }
        keyEncoder.setRow(image, 0, image.length);
        List<byte[]> keys = new ArrayList<>();
        ByteWriter key = new ByteWriter();
        for (int indexNumber = 0; indexNumber < target.indexes().size(); indexNumber++) {
            key.reset();
            key.writeByte(indexNumber);
            keyEncoder.appendKey(indexNumber, key);
            keys.add(key.toByteArray());
        }
        return keys;
    }

    /** A row is encoded again, because a stored one can lack added columns and hold dropped ones. */
    private long hashEntry(byte[] key, byte @Nullable [] value) {
        if (value == null) {
            return 0;
        }
        byte[] canonicalValue = key[0] == 0 ? rowCodec.encodeRow(rowCodec.decodeRow(value)) : value;
        return HASHER.hashLongLongToLong(HASHER.hashBytesToLong(key), HASHER.hashBytesToLong(canonicalValue));
    }
}

package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.TableDefinition;
import io.quorate.store.payload.StoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies one keyspace into the shared column family in steps, and mirrors the writes meanwhile. Only the apply thread
 * uses it, between batches.
 */
final class KeyspaceMove implements WriteTracker {
    /** Holds the id of a keyspace that has a partial copy in the shared column family. */
    private static final String PARTIAL_COPY_KEY = "moving-keyspace";

    private static final int MAX_STEP_BYTES = 128 << 10;

    private final Store store;
    private final Generation generation;
    private final Batch batch;
    private final long tableId;
    private final KeyspaceName.Index name;
    private final Keyspace source;
    private @Nullable Keyspace target;
    private byte[] nextKey = {};

    KeyspaceMove(Store store, Generation generation, long tableId, Keyspace source) {
        this.store = store;
        this.generation = generation;
        this.tableId = tableId;
        this.source = source;
        name = (KeyspaceName.Index) source.getName();
        batch = store.getApplier().getBatch();
    }

    /** Returns whether another step must follow. A migration or a drop of the table ends the move without effect. */
    boolean runStep() {
        if (!isSourceIdle()) {
            abandonCopy();
            return false;
        }
        Keyspace copy = target == null ? startCopy() : target;
        try (ReadView view = store.openReadView();
                Cursor cursor = view.openUncachedCursor(name.keyspaceId(), nextKey, null)) {
            while (cursor.next()) {
                if (batch.getSizeBytes() >= MAX_STEP_BYTES) {
                    nextKey = cursor.getKey();
                    return true;
                }
                batch.put(copy, cursor.getKey(), cursor.getValue());
            }
        } catch (StoreException e) {
            if (!e.isDamage()) {
                throw e;
            }
            // The failed read has marked the store as damaged, which starts its repair.
            abandonCopy();
            return false;
        }
        source.setWriteTracker(WriteTracker.NONE);
        target = null;
        batch.deleteMetadata(PARTIAL_COPY_KEY);
        generation.database().getKeyspaces().replaceKeyspace(name, copy, batch);
        generation.tables().reopenKeyspaces();
        return false;
    }

    private boolean isSourceIdle() {
        TableDefinition table = store.getCatalog().findTable(tableId);
        return store.getGeneration().equals(generation)
                && table != null
                && KeyspaceSet.listNames(List.of(table)).contains(name)
                && !store.getApplier().isMigrating(tableId)
                // The served view of every table is outdated then.
                && !store.hasStagedWrites()
                && source.getWriteTracker().equals(target == null ? WriteTracker.NONE : this);
    }

    private Keyspace startCopy() {
        KeyspaceRegistry registry = generation.database().getKeyspaces();
        long partialId = generation.database().readNumber(PARTIAL_COPY_KEY);
        if (partialId != 0) {
            registry.deleteSharedEntries(new KeyspaceName.Index(partialId));
        }
        batch.putMetadata(PARTIAL_COPY_KEY, name.keyspaceId());
        target = new Keyspace(registry.openSharedColumnFamily(), name, source.getRowChanges());
        source.setWriteTracker(this);
        return target;
    }

    /** Any thread may call it once apply has stopped. The next move deletes the copied entries. */
    void abandonCopy() {
        if (source.getWriteTracker().equals(this)) {
            source.setWriteTracker(WriteTracker.NONE);
        }
        if (target != null) {
            target.release();
            target = null;
        }
    }

    @Override
    public void recordPut(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        batch.put(requireNonNull(target), key, keyOffset, keyLength, value, valueOffset, valueLength);
    }

    @Override
    public void recordDeletion(byte[] key, int keyOffset, int keyLength) {
        batch.delete(requireNonNull(target), key, keyOffset, keyLength);
    }
}

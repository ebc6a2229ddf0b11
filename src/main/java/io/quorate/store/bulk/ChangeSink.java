package io.quorate.store.bulk;

import io.quorate.store.Batch;
import io.quorate.store.Keyspace;
import java.io.IOException;

/** Receives changes of one keyspace. The sink copies what it retains. */
public interface ChangeSink {
    void addEntry(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength) throws IOException;

    void addTombstone(byte[] array, int keyOffset, int keyLength) throws IOException;

    record OfBatch(Batch batch, Keyspace keyspace) implements ChangeSink {
        @Override
        public void addEntry(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength) {
            batch.put(keyspace, array, keyOffset, keyLength, array, valueOffset, valueLength);
        }

        @Override
        public void addTombstone(byte[] array, int keyOffset, int keyLength) {
            batch.delete(keyspace, array, keyOffset, keyLength);
        }
    }
}

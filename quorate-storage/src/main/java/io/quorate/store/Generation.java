package io.quorate.store;

import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteReader;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.rocksdb.Cache;

/** One open database with the state that is derived from it. Installing a snapshot replaces all of it. */
record Generation(Database database, Tables tables, SessionResults sessions, HistoryRecorder history) {
    // Holds the group version, so that an older release refuses the store and its snapshots.
    private static final String FORMAT_KEY = "format-version";

    static Generation open(Path directory, StoreOptions options, Cache cache) {
        return load(Database.open(directory, options, cache, false));
    }

    /** Takes over {@code database}. */
    static Generation load(Database database) {
        try {
            checkFormatVersion(database);
            Optional.ofNullable(database.readMetadata(BatchWriter.REDO_KEY))
                    .ifPresent(database.getWriter()::completeInterruptedBatch);
            SpilledBatch.recoverDatabase(database);
            database.getKeyspaces().loadSharedKeyspaces();
            SessionResults sessions = new SessionResults(database);
            HistoryRecorder history = new HistoryRecorder(database);
            return new Generation(database, new Tables(database), sessions, history);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private static void checkFormatVersion(Database database) {
        if (database.readMetadata(FORMAT_KEY) == null) {
            Batch batch = new Batch();
            writeGroupVersion(GroupVersion.V1, batch);
            database.write(batch);
        } else {
            readGroupVersion(database);
        }
    }

    static GroupVersion readGroupVersion(Database database) {
        return GroupVersion.fromNumber(new ByteReader(requireNonNull(database.readMetadata(FORMAT_KEY))).readByte());
    }

    static void writeGroupVersion(GroupVersion version, Batch batch) {
        batch.putMetadata(FORMAT_KEY, new byte[] {(byte) version.getNumber()});
    }

    /**
     * Returns the keyspaces that neither belong to a stored table nor are empty and ready for an id that is yet to be assigned.
     */
    List<Keyspace> listUnreferencedKeyspaces() {
        Set<KeyspaceName> referenced = new HashSet<>(KeyspaceSet.listNames(tables.listStoredTables()));
        Optional.ofNullable(tables.getStagedWrites())
                .ifPresent(staged -> referenced.add(staged.getKeyspace().getName()));
        return database.getKeyspaces().listKeyspaces().stream()
                .filter(keyspace -> !referenced.contains(keyspace.getName()) && !isSpare(keyspace))
                .toList();
    }

    /** Creates the column families for the next {@code count} ids, unless there are too many already. */
    void createSpareKeyspaces(int count) {
        List<KeyspaceName.Index> names = listNextNames(count);
        if (database.getKeyspaces().hasCapacityFor(names)) {
            database.getKeyspaces().openKeyspaces(names);
        }
    }

    private List<KeyspaceName.Index> listNextNames(int count) {
        long lastId = tables.getLastId();
        return LongStream.rangeClosed(lastId + 1, lastId + count)
                .mapToObj(KeyspaceName.Index::new)
                .toList();
    }

    private boolean isSpare(Keyspace keyspace) {
        return keyspace.getName() instanceof KeyspaceName.Index(long keyspaceId)
                && keyspaceId > tables.getLastId()
                && keyspace.getFileBytes() == 0;
    }

    /** Durably removes everything that belongs to the node on which this database was created as a checkpoint. */
    void removeLocalState() {
        database.getKeyspaces().dropKeyspaces(listUnreferencedKeyspaces(), Runnable::run);
        Batch batch = new Batch();
        database.listMetadata(Database.LOCAL_PREFIX).keySet().forEach(batch::deleteLocalMetadata);
        database.write(batch);
        database.flush();
    }

    void close() {
        tables.close();
        database.close();
    }

    void closeAndDelete(Executor executor) {
        tables.close();
        database.closeAndDelete(executor);
    }
}

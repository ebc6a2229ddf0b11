package io.quorate.store.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.store.Keyspace;
import io.quorate.store.ReadView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The source table and the shadow table at one applied index. Any thread may read it. */
public sealed interface VerificationView extends AutoCloseable {
    KeyspaceView getKeyspace(Keyspace keyspace);

    @Override
    void close();

    /** A view that does not survive a restart. */
    record OfSnapshot(ReadView view) implements VerificationView {
        @Override
        public KeyspaceView getKeyspace(Keyspace keyspace) {
            return KeyspaceView.of(view, keyspace);
        }

        @Override
        public void close() {
            view.close();
        }
    }

    /** A view of a store checkpoint. */
    final class OfCheckpoint implements VerificationView {
        private static final int MAX_OPEN_FILES = 256;

        private final DBOptions databaseOptions = new DBOptions().setMaxOpenFiles(MAX_OPEN_FILES);
        private final ColumnFamilyOptions keyspaceOptions = new ColumnFamilyOptions();
        private final List<Keyspace> keyspaces;
        private final List<ColumnFamilyHandle> handles = new ArrayList<>();
        private final RocksDB database;

        public OfCheckpoint(Path directory, List<Keyspace> keyspaces) throws IOException {
            this.keyspaces = keyspaces;
            List<ColumnFamilyDescriptor> descriptors = Stream.concat(
                            keyspaces.stream()
                                    .map(keyspace ->
                                            keyspace.getName().toString().getBytes(UTF_8)),
                            Stream.of(RocksDB.DEFAULT_COLUMN_FAMILY))
                    .map(name -> new ColumnFamilyDescriptor(name, keyspaceOptions))
                    .toList();
            try {
                database = RocksDB.openReadOnly(databaseOptions, directory.toString(), descriptors, handles);
            } catch (RocksDBException e) {
                closeOptions();
                throw new IOException("cannot open the checkpoint " + directory + ": " + e.getMessage(), e);
            }
        }

        @Override
        public KeyspaceView getKeyspace(Keyspace keyspace) {
            return new KeyspaceView(database, handles.get(keyspaces.indexOf(keyspace)), null);
        }

        @Override
        public void close() {
            database.close();
            closeOptions();
        }

        private void closeOptions() {
            keyspaceOptions.close();
            databaseOptions.close();
        }
    }
}

package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * The keyspaces of one database. Thread-safe; the monitor is held during manifest writes.
 *
 * <p>Sealing memtables excludes writes for a time that is quadratic in the number of column families, and a flush syncs
 * one file for each. Beyond {@link #MAX_COLUMN_FAMILY_COUNT}, new tables therefore share one (journal/many-tables.md).
 */
final class KeyspaceRegistry {
    static final int MAX_COLUMN_FAMILY_COUNT = 96;

    /** Starts the metadata key that exists for each keyspace in the shared column family. Nodes can differ in these. */
    private static final String SHARED_KEY_PREFIX = "shared-keyspace/";

    private static final KeyspaceName SHARED_NAME = new KeyspaceName.Shared();

    private final Database database;
    private final Map<KeyspaceName, Keyspace> keyspaces = new ConcurrentHashMap<>();

    /** The column families whose entries have moved to the shared one, until they are dropped. */
    private final Set<Keyspace> replacedKeyspaces = ConcurrentHashMap.newKeySet();

    /**
     * Background threads queue here before they enter the monitor, so the apply thread waits for one of them instead of 64 builds.
     */
    private final ReentrantLock backgroundLock = new ReentrantLock(true);

    private boolean closed;

    KeyspaceRegistry(Database database) {
        this.database = database;
    }

    void registerColumnFamilies(List<? extends KeyspaceName> names, List<ColumnFamilyHandle> handles) {
        for (int i = 0; i < names.size(); i++) {
            keyspaces.put(names.get(i), new Keyspace(database, names.get(i), handles.get(i)));
        }
    }

    void loadSharedKeyspaces() {
        for (String keyspaceId : database.listMetadata(SHARED_KEY_PREFIX).keySet()) {
            registerSharedKeyspace(new KeyspaceName.Index(Long.parseLong(keyspaceId)));
        }
    }

    private void registerSharedKeyspace(KeyspaceName.Index name) {
        registerKeyspace(new Keyspace(openSharedColumnFamily(), name, new RowChangeCounter()));
    }

    private void registerKeyspace(Keyspace keyspace) {
        Optional.ofNullable(keyspaces.put(keyspace.getName(), keyspace)).ifPresent(replacedKeyspaces::add);
    }

    Keyspace openSharedColumnFamily() {
        return openKeyspaces(List.of(SHARED_NAME)).getFirst();
    }

    /** Makes {@code copy}, a complete copy in the shared column family, the keyspace {@code name}, as a part of {@code batch}. */
    synchronized void replaceKeyspace(KeyspaceName.Index name, Keyspace copy, Batch batch) {
        registerKeyspace(copy);
        batch.putMetadata(SHARED_KEY_PREFIX + name.keyspaceId(), new byte[0]);
    }

    List<Keyspace> listReplacedKeyspaces() {
        return List.copyOf(replacedKeyspaces);
    }

    void deleteSharedEntries(KeyspaceName.Index name) {
        try {
            database.getRocksDb()
                    .deleteRange(
                            openSharedColumnFamily().getHandle(),
                            database.getOptions().getWriteOptions(),
                            Database.encodeNumber(name.keyspaceId()),
                            Database.encodeNumber(name.keyspaceId() + 1));
        } catch (RocksDBException e) {
            throw new StoreException("cannot delete the partial copy of keyspace " + name, e);
        }
    }

    /** Returns the keyspaces of indexes and of local data. */
    List<Keyspace> listKeyspaces() {
        return keyspaces.values().stream()
                .filter(keyspace -> !keyspace.getName().equals(SHARED_NAME))
                .toList();
    }

    List<Keyspace> listColumnFamilies() {
        return Stream.concat(keyspaces.values().stream(), replacedKeyspaces.stream())
                .filter(keyspace -> !keyspace.isShared())
                .toList();
    }

    boolean hasKeyspaces(List<? extends KeyspaceName> names) {
        return keyspaces.keySet().containsAll(names);
    }

    /** Returns whether the missing ones of {@code names} can have their own column families. */
    boolean hasCapacityFor(List<? extends KeyspaceName> names) {
        int missingCount = listMissing(names).size();
        return missingCount == 0 || listColumnFamilies().size() + missingCount <= MAX_COLUMN_FAMILY_COUNT;
    }

    /** Returns the keyspaces in the order of {@code names}. Blocks only if it must create column families for some. */
    List<Keyspace> openKeyspaces(List<? extends KeyspaceName> names) {
        if (!hasKeyspaces(names)) {
            backgroundLock.lock();
            try {
                createColumnFamilies(names);
            } catch (IOException e) {
                throw new StoreException("cannot create keyspaces " + listMissing(names), e);
            } finally {
                backgroundLock.unlock();
            }
        }
        return names.stream().map(name -> requireNonNull(keyspaces.get(name))).toList();
    }

    /** Like {@link #openKeyspaces}, for the apply thread: it waits, without the monitor, while the disk is full. */
    List<Keyspace> openKeyspacesWhenSpaceAllows(List<? extends KeyspaceName> names) {
        if (!hasKeyspaces(names)) {
            database.getWriter().getSpaceRetry().writeWhenSpaceAllows(() -> createColumnFamilies(names));
        }
        return openKeyspaces(names);
    }

    /** Creates the missing ones of {@code names} in the shared column family, as a part of {@code batch}. */
    void createSharedKeyspaces(List<KeyspaceName.Index> names, Batch batch) {
        openKeyspacesWhenSpaceAllows(List.of(SHARED_NAME));
        synchronized (this) {
            for (KeyspaceName.Index name : listMissing(names)) {
                registerSharedKeyspace(name);
                batch.putMetadata(SHARED_KEY_PREFIX + name.keyspaceId(), new byte[0]);
            }
        }
    }

    private synchronized void createColumnFamilies(List<? extends KeyspaceName> names) throws IOException {
        if (closed) {
            throw new StoreException("cannot create keyspaces " + names + ": " + database + " is closed");
        }
        List<? extends KeyspaceName> missing = listMissing(names);
        try (Options options = new Options(
                database.getOptions().getDatabaseOptions(),
                database.getOptions().getKeyspaceOptions(listColumnFamilies().size()))) {
            ColumnFamilies.Creation creation =
                    ColumnFamilies.createColumnFamilies(database.getRocksDb(), options, missing);
            registerColumnFamilies(missing.subList(0, creation.handles().size()), creation.handles());
            IOException failure = creation.failure();
            if (failure != null) {
                throw failure;
            }
        }
    }

    private <T extends KeyspaceName> List<T> listMissing(List<T> names) {
        return names.stream().filter(name -> !keyspaces.containsKey(name)).toList();
    }

    /**
     * Changes the options of {@code keyspace} unless it has been dropped. RocksDB would then return the status
     * {@code ColumnFamilyDropped}, for which its Java binding throws {@code IllegalArgumentException}.
     */
    void setOptions(Keyspace keyspace, MutableColumnFamilyOptions options) throws RocksDBException {
        backgroundLock.lock();
        try {
            synchronized (this) {
                if (isRegistered(keyspace)) {
                    database.getRocksDb().setOptions(keyspace.getHandle(), options);
                }
            }
        } finally {
            backgroundLock.unlock();
        }
    }

    private boolean isRegistered(Keyspace keyspace) {
        return keyspace.equals(keyspaces.get(keyspace.getName())) || replacedKeyspaces.contains(keyspace);
    }

    /** Durably drops those of {@code candidates} that still exist. They stay readable while they have references. */
    void dropKeyspaces(List<Keyspace> candidates, Executor fileDeleter) {
        backgroundLock.lock();
        try {
            removeKeyspaces(candidates, fileDeleter);
        } finally {
            backgroundLock.unlock();
        }
        if (candidates.stream().anyMatch(Keyspace::isShared)) {
            database.flush();
        }
    }

    private synchronized void removeKeyspaces(List<Keyspace> candidates, Executor fileDeleter) {
        List<Keyspace> dropped =
                candidates.stream().distinct().filter(this::isRegistered).toList();
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (WriteBatch deletions = new WriteBatch()) {
            for (Keyspace keyspace : dropped) {
                if (keyspace.isShared() && keyspace.getName() instanceof KeyspaceName.Index(long keyspaceId)) {
                    deletions.deleteRange(keyspace.getHandle(), keyspace.getPrefix(), keyspace.toStoredEnd(null));
                    deletions.delete((SHARED_KEY_PREFIX + keyspaceId).getBytes(UTF_8));
                } else {
                    handles.add(keyspace.getHandle());
                }
            }
            if (deletions.count() > 0) {
                database.getRocksDb().write(database.getOptions().getWriteOptions(), deletions);
            }
            ColumnFamilies.dropColumnFamilies(database.getRocksDb(), handles);
        } catch (RocksDBException e) {
            throw new StoreException("cannot drop " + dropped, e);
        }
        for (Keyspace keyspace : dropped) {
            keyspaces.remove(keyspace.getName(), keyspace);
            replacedKeyspaces.remove(keyspace);
            keyspace.deleteFilesAfterUse(fileDeleter);
            keyspace.release();
        }
    }

    /**
     * Seals all memtables at one sequence number and queues their flush, unless writes are stopped. The monitor keeps the
     * list of column families complete, and is not held while table files are written.
     */
    synchronized boolean tryStartFlush() throws RocksDBException {
        if (closed) {
            throw new StoreException("cannot flush " + database + ": it is closed");
        }
        List<ColumnFamilyHandle> handles =
                new ArrayList<>(List.of(database.getRocksDb().getDefaultColumnFamily()));
        listColumnFamilies().forEach(keyspace -> handles.add(keyspace.getHandle()));
        try (FlushOptions flushOptions =
                new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.getRocksDb().flush(flushOptions, handles);
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.TryAgain) {
                return false;
            }
            throw e;
        }
    }

    /** Releases every keyspace, and returns whether this was the first call. */
    synchronized boolean tryClose() {
        boolean wasOpen = !closed;
        closed = true;
        keyspaces.values().forEach(Keyspace::release);
        keyspaces.clear();
        replacedKeyspaces.forEach(Keyspace::release);
        replacedKeyspaces.clear();
        return wasOpen;
    }
}

package io.quorate.node.storage;

import io.quorate.base.AtomicFiles;
import io.quorate.cluster.MemoryProfile;
import io.quorate.cluster.admin.NodeStatus;
import io.quorate.log.DiskWitness;
import io.quorate.log.FileOpener;
import io.quorate.log.LogFiles;
import io.quorate.log.LogSettings;
import io.quorate.platform.Directories;
import io.quorate.platform.NativeMemory;
import io.quorate.replication.DurableState;
import io.quorate.replication.RecoveredState;
import io.quorate.store.NativeLibrary;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.payload.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Locks a data directory, and opens its log and tables so that neither claims more than the disk still holds. */
public final class NodeStorage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);
    private static final int OPEN_ATTEMPT_COUNT = 8;

    private final DataDirectory directory;
    private final FileChannel lockFile;
    private final LogFiles logFiles;
    private final Store store;
    private final boolean hasTablesWithoutLog;

    public NodeStorage(
            DataDirectory directory,
            StorageOwner owner,
            Path witnessDirectory,
            MemoryProfile profile,
            StoreOptions storeOptions)
            throws IOException {
        this.directory = directory;
        directory.checkLinks();
        StorageIdFiles idFiles = new StorageIdFiles(directory);
        idFiles.checkOwners(owner);
        lockFile = directory.acquireLock();
        directory.deleteMisplacedWorkDirectories();
        Path witnessPath = DiskWitness.preparePath(witnessDirectory);
        boolean small = profile == MemoryProfile.SMALL;
        LogFiles.Location location = new LogFiles.Location(
                directory.getLogDirectory(),
                witnessPath,
                small ? LogSettings.SMALL : LogSettings.STANDARD,
                FileOpener.DEFAULT);
        boolean hasState = LogFiles.hasState(location);
        if (!hasState) {
            directory.checkLogWritable();
            // Nothing says which group the remaining files belong to.
            directory.attachMarkers();
            directory.quarantineAsNewCopy(directory.getTablesDirectory());
            directory.quarantine(directory.getLogDirectory());
        } else {
            returnQuarantinedTables(idFiles, storeOptions);
        }
        hasTablesWithoutLog = idFiles.hasTablesWithoutLog();
        // New tables are created after the log's state, so that repeated failed starts quarantine no further copies.
        Store intactStore = hasState ? openIntactStore(directory, storeOptions) : null;
        // The open has shown that no other node uses the tables. Empty ones fit any log.
        boolean hasForeignTables = idFiles.hasForeignTables();
        if (intactStore != null && intactStore.getAppliedIndex() > 0 && hasForeignTables) {
            LOG.error(
                    "the tables will be rebuilt, because {} and {} have different storage ids: one is from an earlier disk of this node",
                    directory.getTablesDirectory(),
                    directory.getLogDirectory());
            intactStore.close();
            intactStore = null;
        }
        long appliedIndex = intactStore == null ? 0 : intactStore.getAppliedIndex();
        logFiles = new LogFiles(location, appliedIndex == 0 ? OptionalLong.empty() : OptionalLong.of(appliedIndex));
        if (intactStore == null) {
            Directories.deleteRecursively(directory.getOutgoingSnapshotDirectory());
            if (hasForeignTables) {
                idFiles.quarantineForeignTables();
            } else {
                directory.quarantineUnderName(directory.getTablesDirectory(), DataDirectory.DAMAGED_TABLES_NAME);
            }
            Files.deleteIfExists(directory.getDamageMarker());
            store = Store.open(directory.getTablesDirectory(), storeOptions);
        } else {
            store = intactStore;
        }
        idFiles.assignId(owner);
        var _ = store.startCacheWarmUp();
        RecoveredState recovered = logFiles.getRecoveredState();

        LOG.info(
                "opened {}: disk={}, trust={}, epoch={}, last index={}, applied index={}",
                directory.root(),
                logFiles.getCondition(),
                recovered.state().trust(),
                recovered.state().epoch(),
                recovered.lastIndex(),
                recovered.appliedIndex());
    }

    /** Undoes a start without the log's volume (journal/bugs/bug-unmounted-log-needs-recovery.md). */
    private void returnQuarantinedTables(StorageIdFiles idFiles, StoreOptions options) throws IOException {
        Path idFile = idFiles.findQuarantinedIdFile().orElse(null);
        if (idFile == null) {
            return;
        }
        if (idFiles.hasForeignTables()) {
            boolean isEmpty;
            try (Store current = openIntactStore(directory, options)) {
                isEmpty = current != null && current.getAppliedIndex() == 0;
            }
            if (isEmpty) {
                directory.deleteTables();
            } else {
                idFiles.quarantineForeignTables();
            }
            Files.deleteIfExists(directory.getDamageMarker());
        }
        directory.returnTables(Objects.requireNonNull(idFile.getParent()), idFile);
    }

    /** Explains why this node is empty, if it has set its tables aside. Thread-safe. */
    public List<NodeStatus.Alert> listAlerts() {
        return hasTablesWithoutLog && logFiles.getGroupId() == DurableState.NO_GROUP
                ? List.of(new NodeStatus.Alert(
                        "started without the log of its tables, which are kept in quarantine; if the volume of %s is not mounted, mount it and restart the node"
                                .formatted(directory.getLogDirectory()),
                        null))
                : List.of();
    }

    /** Loads the native libraries that the constructor would otherwise load. */
    public static void loadLibraries() {
        NativeLibrary.loadLibrary();
        var _ = NativeMemory.getMachineBytes();
    }

    private static @Nullable Store openIntactStore(DataDirectory directory, StoreOptions options) throws IOException {
        if (!Files.exists(directory.getTablesDirectory()) || Files.exists(directory.getDamageMarker())) {
            return null;
        }
        for (int attempt = 1; ; attempt++) {
            try {
                return Store.open(directory.getTablesDirectory(), options);
            } catch (StoreException e) {
                // A read error is damage only if it persists in one sector. Any other may be transient.
                if (!e.isDamage() || (e.isReadError() && ReadErrorProbe.isDiskFailing(directory))) {
                    throw e;
                }
                if (e.isReadError() && attempt < OPEN_ATTEMPT_COUNT) {
                    continue;
                }
                if (e.isReadError() && !ReadErrorProbe.hasUnreadableSector(directory, String.valueOf(e.getMessage()))) {
                    throw e;
                }
                LOG.error("the tables are damaged and will be rebuilt: {}", e.getMessage());
                return null;
            }
        }
    }

    public LogFiles getLogFiles() {
        return logFiles;
    }

    public Store getStore() {
        return store;
    }

    /** Makes the next start rebuild the tables, although they may open without an error. */
    public void markTablesDamaged() {
        AtomicFiles.writePrivateFile(directory.getDamageMarker(), "");
    }

    @Override
    public void close() throws IOException {
        try (lockFile;
                logFiles) {
            store.close();
        }
    }
}

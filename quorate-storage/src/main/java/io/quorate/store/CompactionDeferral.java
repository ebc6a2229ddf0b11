package io.quorate.store;

import io.quorate.base.PeriodicTask;
import io.quorate.platform.FileDeleter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets level 0 of some keyspaces reach twice its usual file count before they are compacted. A keyspace that is dropped
 * first is never compacted, and the others rewrite their base level half as often (journal/build-pacing.md). The caller
 * holds references to the keyspaces. Thread-safe.
 */
public final class CompactionDeferral implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionDeferral.class);
    static final int MAX_LEVEL_0_FILE_COUNT = 8;
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

    private final List<Keyspace> keyspaces;
    private final Set<Keyspace> deferredKeyspaces = new HashSet<>();
    private @Nullable PeriodicTask task;
    private boolean hasUpdated;
    private boolean isClosed;

    CompactionDeferral(List<Keyspace> candidates) {
        keyspaces = candidates.stream().filter(keyspace -> !keyspace.isShared()).toList();
    }

    /** Defers nothing if {@code rows} is too small for its compactions to matter. */
    public static CompactionDeferral start(Store store, Keyspace rows, List<Keyspace> keyspaces) {
        CompactionDeferral deferral = new CompactionDeferral(keyspaces);
        if (rows.getFileBytes() > store.getGeneration().database().getOptions().getBaseLevelBytes()) {
            deferral.startUpdates();
        }
        return deferral;
    }

    private synchronized void startUpdates() {
        Runnable update = () -> updateKeyspaces(FileDeleter.PROCESS.isSpaceLow());
        update.run();
        task = PeriodicTask.start("defer compactions", UPDATE_INTERVAL, update);
    }

    /** Resumed compactions run until none is due in any level. Nothing is deferred while {@code isSpaceLow}. */
    synchronized void updateKeyspaces(boolean isSpaceLow) {
        if (isClosed) {
            return;
        }
        for (Keyspace keyspace : keyspaces) {
            setDeferred(
                    keyspace,
                    !isSpaceLow
                            && keyspace.countLevel0Files() < MAX_LEVEL_0_FILE_COUNT
                            && (!hasUpdated
                                    || deferredKeyspaces.contains(keyspace)
                                    || keyspace.readProperty("rocksdb.estimate-pending-compaction-bytes") == 0));
        }
        hasUpdated = true;
    }

    private void setDeferred(Keyspace keyspace, boolean isDeferred) {
        if (isDeferred ? deferredKeyspaces.add(keyspace) : deferredKeyspaces.remove(keyspace)) {
            try {
                keyspace.setOptions(MutableColumnFamilyOptions.builder()
                        .setDisableAutoCompactions(isDeferred)
                        .build());
            } catch (RocksDBException e) {
                // RocksDB applies the option before it writes its options file, which the store never reads.
                LOG.warn("cannot record the options of {}: {}", keyspace, e.getMessage());
            }
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (task != null) {
            task.close();
        }
        keyspaces.forEach(keyspace -> setDeferred(keyspace, false));
    }
}

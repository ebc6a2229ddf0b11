package io.quorate.store;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.platform.BlockReader;
import io.quorate.platform.BlockingBlockReader;
import io.quorate.schema.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary keys of the hot rows of a disk-bound store, from which a restart refills the row cache
 * (journal/warm-caches.md). Rows are read from the store again, so an old or damaged file costs only time. Thread-safe.
 */
final class HotKeyFile {
    static final String FILE_NAME = "hot-keys";

    private static final Logger LOG = LoggerFactory.getLogger(HotKeyFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(15);

    /** About 200,000 integer keys, whose rows take a few seconds to read. */
    private static final int MAX_BYTES = 3 << 19;

    private static final int READS_PER_BATCH = 32;

    private final Path path;
    private final AtomicLong lastSaveNanos = new AtomicLong(System.nanoTime());

    HotKeyFile(Path path) {
        this.path = path;
    }

    boolean exists() {
        return Files.exists(path);
    }

    /** Blocks. */
    void saveKeysIfDue(StoreVersion version) {
        long previousNanos = lastSaveNanos.get();
        long nowNanos = System.nanoTime();
        if (nowNanos - previousNanos >= SAVE_INTERVAL.toNanos()
                && lastSaveNanos.compareAndSet(previousNanos, nowNanos)) {
            saveKeys(version);
        }
    }

    /** Blocks. */
    void saveKeys(StoreVersion version) {
        Map<Integer, Long> tableIds = new HashMap<>();
        for (TableDefinition table : version.catalog.listTables()) {
            long keyspaceId = table.primaryKey().keyspaceId();
            // Lookups cannot read the files of a shared keyspace.
            if (version.keyspaces.contains(keyspaceId)
                    && !version.keyspaces.getKeyspace(keyspaceId).isShared()) {
                tableIds.put(version.keyspaces.getKeyspace(keyspaceId).getColumnFamilyId(), table.id());
            }
        }
        ByteWriter output = new ByteWriter();
        output.writeByte(FORMAT_VERSION);
        version.database.getRowCache().visitHotKeys(key -> {
            Long tableId = tableIds.get(key.getColumnFamilyId());
            if (tableId != null) {
                output.writeVarLong(tableId);
                output.writeSizedBytes(key.getBytes());
            }
            return output.length() < MAX_BYTES;
        });
        Path temporary = path.resolveSibling(FILE_NAME + ".tmp");
        try {
            Files.write(temporary, output.toByteArray());
            Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("cannot write {}", path, e);
        }
    }

    /** Blocks. */
    void deleteFile() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.debug("cannot delete {}", path, e);
        }
    }

    /** Reads the rows of the saved keys into the row cache, each batch from a new view. Blocks. */
    void loadRows(Supplier<ReadView> views) {
        long startNanos = System.nanoTime();
        int keyCount = 0;
        try {
            ByteReader input = new ByteReader(Files.readAllBytes(path));
            input.checkFormatVersion("hot keys", FORMAT_VERSION);
            BlockReader reader = new BlockingBlockReader();
            while (input.hasRemaining()) {
                try (ReadView view = views.get()) {
                    for (int i = 0; i < READS_PER_BATCH && input.hasRemaining(); i++, keyCount++) {
                        startLookup(view, input.readVarLong(), input.readSizedBytes(), reader);
                    }
                } finally {
                    reader.waitForReads();
                }
            }
            LOG.info(
                    "read the hot rows: key_count={}, duration_ms={}",
                    keyCount,
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        } catch (IOException | RuntimeException e) {
            LOG.info("stopped reading the hot rows of {}: key_count={}: {}", path, keyCount, e.toString());
        }
    }

    private static void startLookup(ReadView view, long tableId, byte[] key, BlockReader reader) {
        TableDefinition table = view.getCatalog().findTable(tableId);
        if (table != null) {
            view.startLookup(table.primaryKey().keyspaceId(), key, reader);
        }
    }
}

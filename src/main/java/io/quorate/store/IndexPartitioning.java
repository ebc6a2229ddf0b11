package io.quorate.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns on partitioned index and filter blocks once the group version allows them (journal/memory-budget.md). The
 * options of a keyspace are fixed before its database can be read, so an empty file records the decision.
 */
final class IndexPartitioning {
    private static final Logger LOG = LoggerFactory.getLogger(IndexPartitioning.class);
    private static final String MARKER_NAME = "partitioned-indexes";

    private IndexPartitioning() {}

    static void restoreOptions(Path directory, RocksOptions options) {
        if (Files.exists(directory.resolve(MARKER_NAME))) {
            options.enablePartitionedIndexes();
        }
    }

    /** Affects new keyspaces at once, and the others from the next start. */
    static void enableIfAllowed(Database database, GroupVersion version) {
        if (!version.allowsPartitionedIndexes()) {
            return;
        }
        // This monitor excludes the creation of a keyspace, which copies the options.
        synchronized (database.getKeyspaces()) {
            database.getOptions().enablePartitionedIndexes();
        }
        try {
            Files.write(database.getDirectory().resolve(MARKER_NAME), new byte[0]);
        } catch (IOException e) {
            LOG.warn("cannot create the file {} of {}; the next start tries again", MARKER_NAME, database, e);
        }
    }
}

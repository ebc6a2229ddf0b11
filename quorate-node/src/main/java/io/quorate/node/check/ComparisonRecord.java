package io.quorate.node.check;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that this node's present tables took part in a group repair. {@link PassProgress} has only the node's name, which
 * also fits an older disk, or tables that the log has rebuilt. Thread-safe.
 */
final class ComparisonRecord {
    private static final Logger LOG = LoggerFactory.getLogger(ComparisonRecord.class);
    private static final long NO_INDEX = -1;

    private final Supplier<Path> tableDirectory;
    private final PassProgress initialProgress;
    private final long initialIndex;
    private final AtomicLong comparedIndex;

    /** Confined to the apply thread. */
    private long savedIndex;

    /** {@code appliedIndex} and {@code initialProgress} are those of the tables at the start. */
    ComparisonRecord(Supplier<Path> tableDirectory, long appliedIndex, PassProgress initialProgress) {
        this.tableDirectory = tableDirectory;
        this.initialProgress = initialProgress;
        initialIndex = appliedIndex;
        savedIndex = readIndex(getFile());
        comparedIndex = new AtomicLong(savedIndex);
    }

    /** The file is stored with the tables, because their volume alone can be old. */
    private Path getFile() {
        return tableDirectory.get().resolve("compared-index");
    }

    private static long readIndex(Path file) {
        try {
            return Files.exists(file) ? Long.parseLong(Files.readString(file)) : NO_INDEX;
        } catch (IOException | NumberFormatException e) {
            LOG.warn("cannot read {}: {}", file, e.getMessage());
            return NO_INDEX;
        }
    }

    /** Records a digest or a snapshot of the tables at {@code logIndex}. */
    void recordComparison(long logIndex) {
        comparedIndex.accumulateAndGet(logIndex, Math::max);
    }

    /** Returns false if {@code state} counts {@code node} as compared by a repair that these tables have missed. Blocks. */
    boolean confirmCoverage(CheckState state, String node) {
        CheckState.Reference reference = state.reference();
        if (reference == null
                || savedIndex >= reference.logIndex()
                // Tables that store their coverage have applied it before, and have a marker if it was not theirs.
                || initialProgress.hasCovered(node, reference.logIndex())
                || !state.progress().hasCovered(node, reference.logIndex())) {
            return true;
        }
        // The chosen node may be the only one that can be promoted, so a restart alone must not suspend it.
        long index = Math.max(comparedIndex.get(), node.equals(state.getReferenceNode()) ? initialIndex : NO_INDEX);
        if (index < reference.logIndex()) {
            return false;
        }
        savedIndex = index;
        try {
            AtomicFiles.writePublicFile(getFile(), Long.toString(index));
        } catch (OperationException e) {
            // This costs at most one more pass, after a restart that applies the entry again.
            LOG.warn("cannot record the comparison: {}", e.getMessage());
        }
        return true;
    }
}

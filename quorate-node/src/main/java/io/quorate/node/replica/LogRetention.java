package io.quorate.node.replica;

import io.quorate.base.OperationException;
import io.quorate.log.DurableLog;
import io.quorate.log.LogFiles;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trims the log as the disk policy has decided, and bounds the part of it that a restart applies again. */
final class LogRetention {
    private static final Logger LOG = LoggerFactory.getLogger(LogRetention.class);

    private final DurableLog log;
    private final LogFiles files;
    private final Store store;
    private final LongConsumer trimmer;
    private final AtomicLong unreadableIndex = new AtomicLong();
    private volatile long decidedIndex;

    LogRetention(DurableLog log, LogFiles files, Store store, LongConsumer trimmer) {
        this.log = log;
        this.files = files;
        this.store = store;
        this.trimmer = trimmer;
    }

    /** Thread-safe. */
    void setTrimIndex(long index) {
        decidedIndex = index;
    }

    /**
     * Gives up applied entries that cannot be read, so that a peer that needs them installs a snapshot. Thread-safe.
     */
    void discardUnreadableEntries(long lastIndex, Exception cause) {
        if (lastIndex > store.getAppliedIndex()) {
            try {
                files.requestFullScan();
            } catch (IOException e) {
                cause.addSuppressed(e);
            }
            throw OperationException.ofFailure("cannot read the log, which a restart repairs from peers", cause);
        }
        if (unreadableIndex.getAndAccumulate(lastIndex, Math::max) < lastIndex) {
            LOG.error("trimming unreadable entries through index={}: {}", lastIndex, cause.getMessage());
        }
    }

    /** Blocks while the tables are flushed. */
    void enforceLimits() {
        long trimIndex = Math.max(unreadableIndex.get(), decidedIndex);
        long flushIndex =
                Math.max(trimIndex, log.findTrimIndex(files.getSettings().replayBytes()));
        if (flushIndex == 0) {
            return;
        }
        // Trims first, because the flush may need the space.
        long flushedIndex = store.getFlushedIndex();
        trimmer.accept(Math.min(trimIndex, flushedIndex));
        if (flushedIndex < flushIndex && store.getAppliedIndex() >= flushIndex) {
            trimmer.accept(Math.min(trimIndex, store.flush()));
        }
    }
}

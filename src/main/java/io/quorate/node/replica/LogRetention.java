package io.quorate.node.replica;

import io.quorate.cluster.OperationException;
import io.quorate.log.DurableLog;
import io.quorate.log.LogSettings;
import io.quorate.store.Store;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the log on disk, and the part of it that a restart applies again, by flushing the tables and trimming. */
final class LogRetention {
    private static final Logger LOG = LoggerFactory.getLogger(LogRetention.class);

    private final DurableLog log;
    private final LogSettings settings;
    private final Store store;
    private final LongConsumer trimmer;
    private final AtomicLong unreadableIndex = new AtomicLong();

    LogRetention(DurableLog log, LogSettings settings, Store store, LongConsumer trimmer) {
        this.log = log;
        this.settings = settings;
        this.store = store;
        this.trimmer = trimmer;
    }

    /**
     * Gives up applied entries that cannot be read, so that a peer that needs them installs a snapshot. Thread-safe.
     */
    void discardUnreadableEntries(long lastIndex, Exception cause) {
        if (lastIndex > store.getAppliedIndex()) {
            throw OperationException.ofFailure("cannot read the log, which a restart repairs from peers", cause);
        }
        if (unreadableIndex.getAndAccumulate(lastIndex, Math::max) < lastIndex) {
            LOG.error("trimming unreadable entries through index={}: {}", lastIndex, cause.getMessage());
        }
    }

    /** Blocks while the tables are flushed. */
    void enforceLimits() {
        long trimIndex = Math.max(
                unreadableIndex.get(), log.findTrimIndex(log.isDiskNearlyFull() ? 0 : settings.retentionBytes()));
        long flushIndex = Math.max(trimIndex, log.findTrimIndex(settings.replayBytes()));
        long flushedIndex = flushIndex == 0 ? 0 : store.getFlushedIndex();
        if (flushedIndex < flushIndex && store.getAppliedIndex() >= flushIndex) {
            flushedIndex = store.flush();
        }
        if (trimIndex > 0) {
            trimmer.accept(Math.min(trimIndex, flushedIndex));
        }
    }
}

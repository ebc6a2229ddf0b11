package io.quorate.store.check;

import io.quorate.base.ByteWriter;
import io.quorate.schema.TableDefinition;
import io.quorate.store.Applier;
import io.quorate.store.ReadView;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link TableAudit}s, and the index changes that connect their scans. It holds no read view. An audit that
 * misses a range or a change ends without a result. One thread calls the methods that name no other.
 */
public final class IndexAuditor {
    /** Ends the audits of a check that has been abandoned. */
    static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(1);

    private static final int MAX_AUDIT_COUNT = 1024;
    private static final long MAX_CHANGE_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final int CHANGE_OVERHEAD_BYTES = 80;
    private static final long NO_VIEW = Long.MAX_VALUE;

    /** {@code audit} is present if the range was the last of its table. */
    public record Scan(RangeDigest digest, @Nullable AuditResult audit) {}

    private record Change(long logIndex, long keyspaceId, byte[] key, int primaryKeyLength, boolean isAdded) {}

    /** The audits of one check. */
    private static final class Pass {
        private final Map<Long, TableAudit> auditsByKeyspace = new HashMap<>();
        private int auditCount;
        private long lastScanNanos;

        void addAudit(TableAudit audit) {
            audit.getKeyspaceIds().forEach(id -> {
                removeAudit(auditsByKeyspace.get(id));
                auditsByKeyspace.put(id, audit);
            });
            auditCount++;
        }

        void removeAudit(@Nullable TableAudit audit) {
            if (audit != null) {
                audit.getKeyspaceIds().forEach(auditsByKeyspace::remove);
                auditCount--;
            }
        }
    }

    /** Every index change after one log index, and the audits that depend on them. */
    private static final class Recording {
        private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
        private final AtomicLong changeBytes = new AtomicLong();
        private final Map<Long, Pass> passes = new HashMap<>();
        /** The audits include the changes up to this index, so they cannot use an earlier view. */
        private long logIndex;

        Recording(long logIndex) {
            this.logIndex = logIndex;
        }

        void applyChanges(LongSupplier maxLogIndex) {
            // The limit is read after the change, because apply registers a view before any later change.
            for (Change change = changes.peek();
                    change != null && change.logIndex() <= maxLogIndex.getAsLong();
                    change = changes.peek()) {
                changes.remove();
                changeBytes.addAndGet(-CHANGE_OVERHEAD_BYTES - change.key().length);
                logIndex = change.logIndex();
                for (Pass pass : passes.values()) {
                    TableAudit audit = pass.auditsByKeyspace.get(change.keyspaceId());
                    if (audit != null) {
                        int indexNumber = audit.getKeyspaceIds().indexOf(change.keyspaceId());
                        audit.applyChange(indexNumber, change.key(), change.primaryKeyLength(), change.isAdded());
                    }
                }
            }
        }
    }

    private final Applier applier;
    private final LongSupplier nanoClock;
    private final long maxChangeBytes;
    private final AtomicLong viewIndex = new AtomicLong(NO_VIEW);
    private volatile @Nullable Recording recording;

    public IndexAuditor(Applier applier) {
        this(applier, System::nanoTime, MAX_CHANGE_BYTES);
    }

    IndexAuditor(Applier applier, LongSupplier nanoClock, long maxChangeBytes) {
        this.applier = applier;
        this.nanoClock = nanoClock;
        this.maxChangeBytes = maxChangeBytes;
    }

    /** On the apply thread, before any later entry: lets audits scan the view at {@code logIndex}, and no earlier one. */
    public synchronized void registerView(long logIndex) {
        viewIndex.set(logIndex);
        if (recording == null) {
            recording = new Recording(logIndex);
            applier.setIndexChangeListener(this::recordChange);
        }
    }

    /** On any thread. Does nothing unless {@code logIndex} is that of the last registered view. */
    public void releaseView(long logIndex) {
        viewIndex.compareAndSet(logIndex, NO_VIEW);
    }

    private void recordChange(long keyspaceId, ByteWriter key, int primaryKeyLength, boolean isAdded) {
        Recording current = recording;
        if (current == null) {
            return;
        }
        if (current.changeBytes.addAndGet(CHANGE_OVERHEAD_BYTES + key.length()) > maxChangeBytes) {
            stopRecording();
        } else {
            current.changes.add(
                    new Change(applier.getCurrentIndex(), keyspaceId, key.toByteArray(), primaryKeyLength, isAdded));
        }
    }

    private synchronized void stopRecording() {
        recording = null;
        applier.setIndexChangeListener(null);
    }

    /** Releases the changes that no view precedes and the expired audits. Call it about every second. */
    public void releaseMemory() {
        Recording current = recording;
        if (current == null) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        current.passes.values().removeIf(pass -> nowNanos - pass.lastScanNanos >= AUDIT_TIMEOUT.toNanos());
        current.applyChanges(viewIndex::get);
        synchronized (this) {
            if (viewIndex.get() == NO_VIEW && current.passes.values().stream().allMatch(pass -> pass.auditCount == 0)) {
                stopRecording();
            }
        }
    }

    /** Like {@link RangeDigester#digestRange}, and adds the range to the audit that {@code query} names. */
    public Scan scanRange(ReadView view, RangeQuery query) {
        Recording current = recording;
        TableDefinition table = view.getCatalog().findTable(query.tableId());
        if (current == null
                || query.auditId() == RangeQuery.NO_AUDIT
                || view.getAppliedIndex() < current.logIndex
                || table == null
                || table.indexes().size() <= Math.max(1, query.indexNumber())) {
            return new Scan(RangeDigester.digestRange(view, query), null);
        }
        current.applyChanges(view::getAppliedIndex);
        current.logIndex = view.getAppliedIndex();
        Pass pass = current.passes.computeIfAbsent(query.auditId(), _ -> new Pass());
        pass.lastScanNanos = nanoClock.getAsLong();
        TableAudit audit = takeAudit(pass, table, query);
        // After an exception, the audit lacks a part of the range and stays removed.
        RangeDigest digest = RangeDigester.digestRange(view, query, audit);
        AuditResult result = audit == null ? null : audit.findResult();
        if (audit != null
                && result == null
                && current.passes.values().stream()
                                .mapToInt(other -> other.auditCount)
                                .sum()
                        < MAX_AUDIT_COUNT) {
            pass.addAudit(audit);
        }
        return new Scan(digest, result);
    }

    /** Removes the table's audit from {@code pass}, or starts one. Returns null if it cannot include the range. */
    private static @Nullable TableAudit takeAudit(Pass pass, TableDefinition table, RangeQuery query) {
        List<Long> keyspaceIds = TableAudit.listKeyspaceIds(table);
        TableAudit audit = pass.auditsByKeyspace.get(keyspaceIds.getFirst());
        pass.removeAudit(audit);
        if (audit == null || !audit.getKeyspaceIds().equals(keyspaceIds)) {
            audit = new TableAudit(table);
        }
        return audit.canContinueAt(query.indexNumber(), HexFormat.of().parseHex(query.startKey())) ? audit : null;
    }
}

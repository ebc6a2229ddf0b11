package io.quorate.migration;

import io.quorate.migration.shadow.ShadowPlan;
import io.quorate.migration.shadow.ShadowProgress;
import io.quorate.schema.ByteWriter;
import io.quorate.schema.codec.RowConverter;
import io.quorate.store.Applier;
import io.quorate.store.Batch;
import io.quorate.store.CaptureHook;
import io.quorate.store.ReadView;
import io.quorate.store.ShadowWriter;
import io.quorate.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Experiment: a shadow table that apply fills from {@link CopyChunk} entries and from live writes. It supports only a
 * rewrite in which every row fits, has no verification, and does not survive a restart or a failover.
 */
final class LogCopy implements CaptureHook {
    private final Applier applier;
    private final long tableId;
    private final ShadowWriter writer;
    private final RowConverter converter;
    private final ByteWriter converted = new ByteWriter();
    private final long estimatedRowCount;
    // The log index of each recent change beyond lastCopiedKey, oldest first. An older chunk must skip those rows.
    private final SequencedMap<ByteBuffer, Long> changeIndexes = new LinkedHashMap<>();
    private byte[] lastCopiedKey = {};
    private long copiedRowCount;
    private volatile ShadowProgress progress =
            new ShadowProgress(ShadowProgress.Phase.BACKFILL, 0, 0, 0, null, 0, null);

    LogCopy(Store store, ShadowPlan plan) {
        applier = store.getApplier();
        tableId = plan.source().id();
        writer = new ShadowWriter(store, plan.target());
        converter = new RowConverter(plan.source(), plan.target(), plan.zone());
        try (ReadView view = store.openReadView()) {
            estimatedRowCount =
                    view.getKeyspace(plan.source().primaryKey().keyspaceId()).estimateKeyCount();
        }
        applier.setCaptureHook(tableId, this);
    }

    @Override
    public void captureChange(Batch batch, byte[] primaryKey, byte @Nullable [] before, byte @Nullable [] after) {
        if (confirmReady() || Arrays.compareUnsigned(primaryKey, lastCopiedKey) <= 0) {
            writer.writeChange(convertRow(before), convertRow(after), batch);
            return;
        }
        // The row may have no index entries yet, so unchanged ones are written too.
        writer.writeChange(convertRow(before), null, batch);
        writer.writeChange(null, convertRow(after), batch);
        changeIndexes.putLast(ByteBuffer.wrap(primaryKey), applier.getNextIndex());
    }

    void applyChunk(CopyChunk chunk, Batch batch) {
        while (!changeIndexes.isEmpty() && changeIndexes.firstEntry().getValue() <= chunk.readIndex()) {
            changeIndexes.pollFirstEntry();
        }
        for (CopyChunk.Row row : chunk.rows()) {
            if (!changeIndexes.containsKey(ByteBuffer.wrap(row.sourceKey()))) {
                writer.writeChange(null, row.convertedRow(), batch);
            }
            lastCopiedKey = row.sourceKey();
        }
        copiedRowCount += chunk.rows().size();
        ShadowProgress.Phase phase =
                chunk.rows().isEmpty() ? ShadowProgress.Phase.READY : ShadowProgress.Phase.BACKFILL;
        progress = new ShadowProgress(
                phase,
                copiedRowCount,
                estimatedRowCount,
                Math.min(1, copiedRowCount / (estimatedRowCount + 1.0)),
                null,
                0,
                null);
    }

    ShadowProgress getProgress() {
        return progress;
    }

    boolean confirmReady() {
        return progress.phase() == ShadowProgress.Phase.READY;
    }

    void stopCapture() {
        applier.setCaptureHook(tableId, null);
    }

    void discard(Batch batch) {
        stopCapture();
        writer.dropTable(batch);
    }

    private byte @Nullable [] convertRow(byte @Nullable [] row) {
        if (row == null) {
            return null;
        }
        converted.reset();
        converter.convertRow(row, 0, row.length, converted);
        return converted.toByteArray();
    }
}

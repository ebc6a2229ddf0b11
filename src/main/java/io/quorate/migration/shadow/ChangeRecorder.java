package io.quorate.migration.shadow;

import io.quorate.migration.shadow.BuildState.Stage;
import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.ByteWriter;
import io.quorate.store.Batch;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Converts a change of a source row, and records it in the delta or the shadow table. Apply thread only. */
final class ChangeRecorder {
    private final ShadowLayout layout;
    private final ShadowKeyspaces keyspaces;
    private final BiConsumer<Suspect, Batch> suspectSink;
    private final RowEntries oldEntries;
    private final RowEntries newEntries;
    private final ByteWriter deltaKey = new ByteWriter();
    private final ByteWriter deltaValue = new ByteWriter();

    ChangeRecorder(ShadowLayout layout, ShadowKeyspaces keyspaces, BiConsumer<Suspect, Batch> suspectSink) {
        this.layout = layout;
        this.keyspaces = keyspaces;
        this.suspectSink = suspectSink;
        oldEntries = new RowEntries(layout);
        newEntries = new RowEntries(layout);
    }

    void recordChange(
            BuildState state, Batch batch, byte[] sourceKey, byte @Nullable [] before, byte @Nullable [] after) {
        boolean hasOldEntries = before != null && oldEntries.convertRow(sourceKey, before) == null;
        boolean hasNewEntries = after != null && newEntries.convertRow(sourceKey, after) == null;
        if (after != null && !hasNewEntries) {
            suspectSink.accept(Suspect.forUnfitRow(sourceKey), batch);
        }
        for (Part part : layout.parts()) {
            boolean keepsKey = hasOldEntries && hasNewEntries && oldEntries.hasSameKey(part.number(), newEntries);
            if (hasOldEntries && !keepsKey) {
                recordDeletion(state, part, batch);
            }
            if (hasNewEntries && (!keepsKey || part.kind() == Kind.ROWS)) {
                recordEntry(state, part, batch);
            }
        }
    }

    private void recordDeletion(BuildState state, Part part, Batch batch) {
        if (state.stage() == Stage.DELTA) {
            deltaValue.reset();
            putDeltaEntry(state, part, oldEntries, batch);
            return;
        }
        oldEntries.deleteEntry(part.number(), keyspaces.getKeyspace(part), batch);
        supersedeDeltaEntry(state, part, oldEntries, batch);
        if (part.kind() == Kind.KEY_OWNERS) {
            reportKey(Suspect.Kind.VACATED, part, oldEntries, batch);
        }
    }

    private void recordEntry(BuildState state, Part part, Batch batch) {
        if (state.stage() == Stage.DELTA) {
            DeltaFormat.startValue(deltaValue);
            newEntries.appendValue(part.number(), deltaValue);
            putDeltaEntry(state, part, newEntries, batch);
            return;
        }
        newEntries.putEntry(part.number(), keyspaces.getKeyspace(part), batch);
        supersedeDeltaEntry(state, part, newEntries, batch);
        // Verification finds the duplicates that arose before this stage.
        if (part.mayHaveDuplicates()) {
            reportKey(Suspect.Kind.DUPLICATE, part, newEntries, batch);
        }
    }

    private void putDeltaEntry(BuildState state, Part part, RowEntries entries, Batch batch) {
        encodeDeltaKey(state, part, entries);
        batch.put(
                keyspaces.getDelta(state.generation()),
                deltaKey.array(),
                0,
                deltaKey.length(),
                deltaValue.array(),
                0,
                deltaValue.length());
    }

    /** Keeps the drain from overwriting a direct write with an older entry. */
    private void supersedeDeltaEntry(BuildState state, Part part, RowEntries entries, Batch batch) {
        if (state.stage() == Stage.DRAINING) {
            encodeDeltaKey(state, part, entries);
            batch.delete(keyspaces.getDelta(state.generation()), deltaKey.array(), 0, deltaKey.length());
        }
    }

    private void encodeDeltaKey(BuildState state, Part part, RowEntries entries) {
        DeltaFormat.startKey(state.generation(), part.number(), deltaKey);
        entries.appendKey(part.number(), deltaKey);
    }

    private void reportKey(Suspect.Kind kind, Part part, RowEntries entries, Batch batch) {
        byte[] prefix = entries.copyUniquePrefix(part.number());
        if (prefix != null) {
            suspectSink.accept(new Suspect(kind, part.number(), prefix), batch);
        }
    }
}

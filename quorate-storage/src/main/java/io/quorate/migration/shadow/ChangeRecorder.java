package io.quorate.migration.shadow;

import io.quorate.base.ByteWriter;
import io.quorate.base.RowMemory;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Batch;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Records the converted change of a source row in the delta or the shadow table. Apply thread only. */
final class ChangeRecorder {
    private final Part[] builtParts;
    private final ShadowKeyspaces keyspaces;
    private final BiConsumer<Suspect, Batch> suspectSink;
    private final ByteWriter deltaKey = new ByteWriter();
    private ByteWriter deltaValue = new ByteWriter();

    ChangeRecorder(ShadowLayout layout, ShadowKeyspaces keyspaces, BiConsumer<Suspect, Batch> suspectSink) {
        builtParts = layout.parts().stream().filter(part -> !part.isKept()).toArray(Part[]::new);
        this.keyspaces = keyspaces;
        this.suspectSink = suspectSink;
    }

    /** An image that is absent, or does not fit, has null entries. */
    void recordChange(BuildState state, @Nullable RowEntries oldEntries, @Nullable RowEntries newEntries, Batch batch) {
        for (Part part : builtParts) {
            BuildState.PartState partState = state.parts().get(part.number());
            boolean keepsKey =
                    oldEntries != null && newEntries != null && oldEntries.hasSameKey(part.number(), newEntries);
            if (oldEntries != null && !keepsKey) {
                recordDeletion(partState, part, oldEntries, batch);
            }
            if (newEntries != null && (!keepsKey || part.kind() == ShadowLayout.Kind.ROWS)) {
                recordEntry(partState, part, newEntries, batch);
            }
        }
    }

    private void recordDeletion(BuildState.PartState state, Part part, RowEntries oldEntries, Batch batch) {
        if (oldEntries.isCovered(part.number(), state.direct())) {
            oldEntries.deleteEntry(part.number(), keyspaces.getKeyspace(part), batch);
        } else {
            deltaValue.reset();
            putDeltaEntry(state, part, oldEntries, batch);
        }
        if (part.kind() == ShadowLayout.Kind.KEY_OWNERS) {
            reportKey(Suspect.Kind.VACATED, part, oldEntries, batch);
        }
    }

    private void recordEntry(BuildState.PartState state, Part part, RowEntries newEntries, Batch batch) {
        if (newEntries.isCovered(part.number(), state.direct())) {
            newEntries.putEntry(part.number(), keyspaces.getKeyspace(part), batch);
        } else {
            DeltaSection.startValue(deltaValue);
            newEntries.appendValue(part.number(), deltaValue);
            putDeltaEntry(state, part, newEntries, batch);
            if (deltaValue.length() > RowMemory.UNRESERVED_ROW_BYTES) {
                deltaValue = new ByteWriter();
            }
        }
        if (part.mayHaveDuplicates() && newEntries.isCovered(part.number(), state.checked())) {
            reportKey(Suspect.Kind.DUPLICATE, part, newEntries, batch);
        }
    }

    private void putDeltaEntry(BuildState.PartState state, Part part, RowEntries entries, Batch batch) {
        boolean isStarted = entries.isCovered(part.number(), state.started());
        // A part that is copied from an index of the source finds earlier changes there.
        if (isStarted || part.needsSort()) {
            (isStarted ? DeltaSection.WINDOW : DeltaSection.BACKLOG).startKey(part.number(), deltaKey);
            entries.appendKey(part.number(), deltaKey);
            batch.put(
                    keyspaces.delta(),
                    deltaKey.array(),
                    0,
                    deltaKey.length(),
                    deltaValue.array(),
                    0,
                    deltaValue.length());
        }
    }

    private void reportKey(Suspect.Kind kind, Part part, RowEntries entries, Batch batch) {
        byte[] prefix = entries.copyUniquePrefix(part.number());
        if (prefix != null) {
            suspectSink.accept(new Suspect(kind, part.number(), prefix), batch);
        }
    }
}

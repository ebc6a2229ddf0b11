package io.quorate.migration.shadow;

import static io.quorate.migration.shadow.DeltaSection.KEY_PREFIX_BYTES;
import static io.quorate.migration.shadow.DeltaSection.VALUE_PREFIX_BYTES;

import io.quorate.migration.shadow.BuildState.PartState;
import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.store.Keyspace;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import io.quorate.store.WriteTracker;
import io.quorate.store.entry.EntryCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a range verified from its read-back until the cut-over. It derives the writes that the range needs from the row
 * images, without {@link ChangeRecorder} or {@link CatchUp}, and compares them with the writes that the store receives
 * from anywhere. A lost, repeated, altered or misdirected write leaves a difference (journal/write-verification.md).
 * Apply thread only.
 */
final class WriteVerifier {
    private static final long TOMBSTONE_HASH = 0x9E3779B97F4A7C15L;

    private final Part[] builtParts;
    private final ShadowKeyspaces keyspaces;
    private final Supplier<BuildState> stateSupplier;
    /** By part number, the expected writes less the observed ones. */
    private final List<Digest> differences;

    private int missingSuspectCount;

    /** Tracks the delta and the conflicts until {@link #stopTracking}. The caller installs {@link #createTracker}. */
    WriteVerifier(ShadowLayout layout, ShadowKeyspaces keyspaces, Supplier<BuildState> stateSupplier) {
        builtParts = layout.parts().stream().filter(part -> !part.isKept()).toArray(Part[]::new);
        this.keyspaces = keyspaces;
        this.stateSupplier = stateSupplier;
        differences = Digest.createDigests(layout.parts().size());
        keyspaces.delta().setWriteTracker(new WindowTracker());
        keyspaces.conflicts().setWriteTracker(new SuspectTracker());
    }

    /** Returns the tracker that must observe the writes to {@code keyspace}. */
    WriteTracker createTracker(Keyspace keyspace) {
        return Arrays.stream(builtParts)
                .filter(part -> part.keyspaceName().equals(keyspace.getName()))
                .<WriteTracker>map(part -> new PartTracker(part.number()))
                .findFirst()
                .orElse(WriteTracker.NONE);
    }

    void stopTracking() {
        keyspaces.delta().setWriteTracker(WriteTracker.NONE);
        keyspaces.conflicts().setWriteTracker(WriteTracker.NONE);
    }

    /** Expects the writes that replace {@code removed} with {@code added}, and the suspects among them. */
    void expectChange(@Nullable RowEntries removed, @Nullable RowEntries added) {
        for (Part part : builtParts) {
            int number = part.number();
            PartState state = getPartState(number);
            boolean keepsKey = removed != null && added != null && removed.hashKey(number) == added.hashKey(number);
            if (removed != null && !keepsKey && removed.isCovered(number, state.checked())) {
                addWrite(1, number, removed.isCovered(number, state.direct()), removed.hashKey(number), TOMBSTONE_HASH);
                missingSuspectCount += part.kind() == Kind.KEY_OWNERS ? 1 : 0;
            }
            if (added != null && (!keepsKey || part.kind() == Kind.ROWS) && added.isCovered(number, state.checked())) {
                addWrite(
                        1,
                        number,
                        added.isCovered(number, state.direct()),
                        added.hashKey(number),
                        added.hashValue(number));
                missingSuspectCount += part.mayHaveDuplicates() && !added.hasNullIndexColumn(number) ? 1 : 0;
            }
        }
    }

    /**
     * Expects the writes that advance the direct frontier of a part to {@code nextDirect}. Only a crash makes them reach
     * a range that has been read back, by taking that frontier back.
     */
    void expectDrain(int partNumber, Frontier nextDirect, Store store) {
        PartState state = getPartState(partNumber);
        if (!state.checked().isAheadOf(state.direct())) {
            return;
        }
        Frontier limit = nextDirect.isAheadOf(state.checked()) ? state.checked() : nextDirect;
        try (ReadView view = store.openLatestView();
                EntryCursor window = DeltaSection.WINDOW.openCursor(
                        KeyspaceView.of(view, keyspaces.delta()), partNumber, limit.getRangeFrom(state.direct()))) {
            while (window.advance()) {
                long valueHash = window.isTombstone()
                        ? TOMBSTONE_HASH
                        : Digest.hashBytes(window.getArray(), window.getKeyLength(), window.getValueLength());
                addWrite(1, partNumber, true, Digest.hashBytes(window.getArray(), 0, window.getKeyLength()), valueHash);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@code IllegalStateException} unless the writes since the previous call are the expected ones. */
    void checkWrites() {
        for (Part part : builtParts) {
            Digest difference = differences.get(part.number());
            if (!difference.isZero()) {
                throw new IllegalStateException(
                        "verification of the writes to keyspace %s failed: the required less the actual writes have %s, expected 0"
                                .formatted(part.keyspaceName(), difference));
            }
        }
        if (missingSuspectCount > 0) {
            throw new IllegalStateException(
                    "writes of unique keys were not queued for a check: missing_count=%d, expected 0"
                            .formatted(missingSuspectCount));
        }
        missingSuspectCount = 0;
    }

    private PartState getPartState(int partNumber) {
        return stateSupplier.get().parts().get(partNumber);
    }

    private void addWrite(int sign, int partNumber, boolean isDirect, long keyHash, long valueHash) {
        // The product ties the value to its key.
        differences.get(partNumber).addHash(sign, keyHash + (keyHash | 1) * (isDirect ? valueHash : ~valueHash));
    }

    private void observeWrite(
            int partNumber, boolean isDirect, byte[] key, int keyOffset, int keyLength, long valueHash) {
        if (getPartState(partNumber).checked().coversKey(key, keyOffset, keyOffset + keyLength)) {
            addWrite(-1, partNumber, isDirect, Digest.hashBytes(key, keyOffset, keyLength), valueHash);
        }
    }

    private final class PartTracker implements WriteTracker {
        private final int partNumber;

        PartTracker(int partNumber) {
            this.partNumber = partNumber;
        }

        @Override
        public void recordPut(
                byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
            observeWrite(
                    partNumber, true, key, keyOffset, keyLength, Digest.hashBytes(value, valueOffset, valueLength));
        }

        @Override
        public void recordDeletion(byte[] array, int keyOffset, int keyLength) {
            observeWrite(partNumber, true, array, keyOffset, keyLength, TOMBSTONE_HASH);
        }
    }

    /** Log replay writes to the window of a range that was read back before the crash. */
    private final class WindowTracker implements WriteTracker {
        @Override
        public void recordPut(
                byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
            if (DeltaSection.WINDOW.containsKey(key, keyOffset)) {
                long valueHash = valueLength == 0
                        ? TOMBSTONE_HASH
                        : Digest.hashBytes(value, valueOffset + VALUE_PREFIX_BYTES, valueLength - VALUE_PREFIX_BYTES);
                observeWrite(
                        DeltaSection.getPartNumber(key, keyOffset),
                        false,
                        key,
                        keyOffset + KEY_PREFIX_BYTES,
                        keyLength - KEY_PREFIX_BYTES,
                        valueHash);
            }
        }
    }

    private final class SuspectTracker implements WriteTracker {
        @Override
        public void recordPut(
                byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
            missingSuspectCount--;
        }
    }
}

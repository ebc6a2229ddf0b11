package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.SqlException;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.store.Batch;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Suspect} is a conflict on the current data. Apply thread only. */
final class SuspectChecker {
    private final ShadowLayout layout;
    private final ShadowKeyspaces keyspaces;
    private final RowEntries entries;

    SuspectChecker(ShadowLayout layout, ShadowKeyspaces keyspaces) {
        this.layout = layout;
        this.keyspaces = keyspaces;
        entries = new RowEntries(layout);
    }

    /**
     * Returns the conflict that holds in {@code view}, if any. A vacated key is repaired in {@code batch} instead. Only
     * an unfit row can be checked before the shadow table is complete.
     */
    @Nullable
    Conflict checkSuspect(Suspect suspect, ReadView view, Batch batch) {
        Part part = layout.parts().get(suspect.partNumber());
        return switch (suspect.kind()) {
            case UNFIT -> checkRow(suspect.key(), view);
            case DUPLICATE -> checkUniqueness(part, suspect.key(), view);
            case VACATED -> {
                findKeySuffixes(part, suspect.key(), view).forEach(owner -> restoreEntries(owner, view, batch));
                yield null;
            }
        };
    }

    private @Nullable Conflict checkRow(byte[] sourceKey, ReadView view) {
        byte[] row = view.get(keyspaces.source(), sourceKey);
        if (row == null) {
            return null;
        }
        SqlException error = entries.convertRow(sourceKey, row);
        return error == null ? null : Conflict.forUnfitRow(layout.plan(), row, error);
    }

    private @Nullable Conflict checkUniqueness(Part part, byte[] prefix, ReadView view) {
        List<byte[]> rowKeys = findKeySuffixes(part, prefix, view);
        if (rowKeys.size() < 2) {
            return null;
        }
        byte[] rowKey = rowKeys.getLast();
        if (part.kind() == Kind.INDEX && layout.hasKeyOwners()) {
            // A collision may have deleted the shadow row, so describe the source row.
            rowKey = findKeySuffixes(layout.parts().getLast(), rowKey, view).getFirst();
        } else if (part.kind() == Kind.INDEX && layout.rewritesRows()) {
            byte[] shadowRow = requireNonNull(view.get(keyspaces.parts().getFirst(), rowKey));
            IndexKeyEncoder encoder = new IndexKeyEncoder(layout.plan().target());
            encoder.setRow(shadowRow, 0, shadowRow.length);
            return Conflict.forDuplicate(
                    layout.plan(), part, encoder.describeKey(0), encoder.describeKey(part.indexNumber()));
        }
        String row = Conflict.describeSourceRow(layout.plan(), convertSourceRow(rowKey, view));
        return Conflict.forDuplicate(layout.plan(), part, row, entries.describeKey(part.indexNumber()));
    }

    private void restoreEntries(byte[] sourceKey, ReadView view, Batch batch) {
        convertSourceRow(sourceKey, view);
        for (Part part : layout.parts()) {
            entries.putEntry(part.number(), keyspaces.getKeyspace(part), batch);
        }
    }

    /** Converts and returns a source row that has shadow entries, and therefore exists and fits. */
    private byte[] convertSourceRow(byte[] sourceKey, ReadView view) {
        byte[] row = view.get(keyspaces.source(), sourceKey);
        if (row == null || entries.convertRow(sourceKey, row) != null) {
            throw new IllegalStateException("a shadow entry refers to a source row that is missing or does not fit");
        }
        return row;
    }

    /** Returns what follows {@code prefix} in the first two keys that start with it. */
    private List<byte[]> findKeySuffixes(Part part, byte[] prefix, ReadView view) {
        List<byte[]> suffixes = new ArrayList<>(2);
        try (Cursor cursor =
                view.openCursor(keyspaces.getKeyspace(part), prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            while (suffixes.size() < 2 && cursor.next()) {
                byte[] key = cursor.getKey();
                suffixes.add(Arrays.copyOfRange(key, prefix.length, key.length));
            }
        }
        return suffixes;
    }
}

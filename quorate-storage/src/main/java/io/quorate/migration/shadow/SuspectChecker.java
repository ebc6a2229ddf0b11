package io.quorate.migration.shadow;

import static java.util.Objects.requireNonNull;

import io.quorate.base.SqlException;
import io.quorate.migration.shadow.ShadowLayout.Kind;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.codec.IndexKeyEncoder;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.codec.RowDescriptions;
import io.quorate.store.Cursor;
import io.quorate.store.KeyspaceView;
import io.quorate.store.ReadView;
import io.quorate.store.entry.EntryCursor;
import io.quorate.store.entry.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link Suspect} is a conflict in a read view. Not thread-safe. */
final class SuspectChecker {
    private final ShadowLayout layout;
    private final ShadowKeyspaces keyspaces;
    private final RowEntries entries;

    SuspectChecker(ShadowLayout layout, ShadowKeyspaces keyspaces) {
        this.layout = layout;
        this.keyspaces = keyspaces;
        entries = new RowEntries(layout);
    }

    /** Returns false if {@code suspect} needs neither a check nor a repair. A later write would report it again. */
    boolean mayHold(Suspect suspect, ReadView view) {
        return switch (suspect.kind()) {
            case UNFIT -> checkRow(suspect.key(), view) != null;
            case DUPLICATE ->
                findKeySuffixes(layout.parts().get(suspect.partNumber()), suspect.key(), Frontier.ALL_KEYS, view)
                                .size()
                        > 1;
            case VACATED -> !findOwners(suspect.key(), view).isEmpty();
        };
    }

    /** Returns whether {@code suspect} is a conflict in {@code view}, or a key whose repair is both pending and needed. */
    boolean makesTableInvalid(Suspect suspect, ReadView view) {
        if (suspect.kind() != Suspect.Kind.VACATED) {
            return mayHold(suspect, view);
        }
        return findOwners(suspect.key(), view).stream().anyMatch(sourceKey -> {
            convertSourceRow(sourceKey, view);
            return layout.parts().stream().anyMatch(part -> !hasEntry(part, view));
        });
    }

    private boolean hasEntry(Part part, ReadView view) {
        byte[] value = view.get(keyspaces.getKeyspace(part), entries.copyKey(part.number()));
        return value != null && Digest.hashBytes(value, 0, value.length) == entries.hashValue(part.number());
    }

    /** Passes the entries of the first two source rows with the new primary key {@code key} to {@code visitor}. */
    void visitOwners(byte[] key, ReadView view, Consumer<RowEntries> visitor) {
        for (byte[] sourceKey : findOwners(key, view)) {
            convertSourceRow(sourceKey, view);
            visitor.accept(entries);
        }
    }

    @Nullable
    Conflict checkRow(byte[] sourceKey, ReadView view) {
        byte[] row = readRow(sourceKey, view);
        if (row == null) {
            return null;
        }
        SqlException error = entries.convertRow(sourceKey, row);
        return error == null ? null : Conflict.forUnfitRow(layout.plan(), row, error);
    }

    /** Unlike a lookup, a cursor reserves the memory for the row before it reads it. */
    private byte @Nullable [] readRow(byte[] sourceKey, ReadView view) {
        try (EntryCursor cursor = KeyspaceView.of(view, keyspaces.source())
                .openCursor(new KeyRange(sourceKey, KeyRange.getSuccessor(sourceKey)))) {
            return cursor.advance() ? cursor.copyValue() : null;
        } catch (IOException e) {
            throw keyspaces.source().recordCursorFailure(e);
        }
    }

    /** See {@link RowEntries#releaseRow}. */
    void releaseRow() {
        entries.releaseRow();
    }

    /** Considers only the entries within {@code direct}, because the others can be outdated. */
    @Nullable
    Conflict checkUniqueness(Suspect suspect, Frontier direct, ReadView view) {
        Part part = layout.parts().get(suspect.partNumber());
        List<byte[]> rowKeys = findKeySuffixes(part, suspect.key(), direct, view);
        if (rowKeys.size() < 2) {
            return null;
        }
        byte[] rowKey = rowKeys.getLast();
        if (part.kind() == Kind.INDEX && layout.hasKeyOwners()) {
            // A collision may have deleted the shadow row, so describe the source row.
            rowKey = findOwners(rowKey, view).getFirst();
        } else if (part.kind() == Kind.INDEX && layout.rewritesRows()) {
            byte[] shadowRow = requireNonNull(view.get(keyspaces.parts().getFirst(), rowKey));
            IndexKeyEncoder encoder = new IndexKeyEncoder(layout.plan().target());
            encoder.setRow(shadowRow, 0, shadowRow.length);
            return Conflict.forDuplicate(
                    layout.plan(),
                    part,
                    RowDescriptions.describeRow(layout.plan().target(), shadowRow),
                    encoder.describeKey(part.indexNumber()));
        }
        String row = Conflict.describeSourceRow(layout.plan(), convertSourceRow(rowKey, view));
        return Conflict.forDuplicate(layout.plan(), part, row, entries.describeKey(part.indexNumber()));
    }

    private List<byte[]> findOwners(byte[] key, ReadView view) {
        return findKeySuffixes(layout.parts().getLast(), key, Frontier.ALL_KEYS, view);
    }

    /** Converts and returns a source row that has shadow entries, and therefore exists and fits. */
    private byte[] convertSourceRow(byte[] sourceKey, ReadView view) {
        byte[] row = view.get(keyspaces.source(), sourceKey);
        if (row == null || entries.convertRow(sourceKey, row) != null) {
            throw new IllegalStateException("a shadow entry refers to a source row that is missing or does not fit");
        }
        return row;
    }

    /** Returns what follows {@code prefix} in the first two keys within {@code frontier} that start with it. */
    private List<byte[]> findKeySuffixes(Part part, byte[] prefix, Frontier frontier, ReadView view) {
        byte[] start = frontier.coversKey(prefix)
                ? prefix
                : frontier.getRangeFrom(Frontier.NO_KEYS).start();
        List<byte[]> suffixes = new ArrayList<>(2);
        try (Cursor cursor =
                view.openCursor(keyspaces.getKeyspace(part), start, KeyCodec.getPrefixEnd(prefix), false)) {
            while (suffixes.size() < 2 && cursor.next()) {
                byte[] key = cursor.getKey();
                suffixes.add(Arrays.copyOfRange(key, prefix.length, key.length));
            }
        }
        return suffixes;
    }
}

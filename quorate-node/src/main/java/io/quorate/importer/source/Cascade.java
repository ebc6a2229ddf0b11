package io.quorate.importer.source;

import static java.util.Objects.requireNonNull;

import io.quorate.schema.Column;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A foreign key of the source whose actions change child rows. MySQL's binary log omits those changes. Thread-safe. */
public final class Cascade {
    private final ForeignKeyLink link;
    private final SourceTable parent;
    private final SourceTable child;
    private final int[] parentPositions;
    private final int[] childPositions;
    private final KeyCodec childKeys;

    Cascade(ForeignKey key, SourceTable parent, SourceTable child) {
        this.parent = parent;
        this.child = child;
        link = ForeignKeyLink.resolveKey(child.getDefinition(), key, parent.getDefinition());
        parentPositions = link.listParentColumns().stream()
                .map(Column::id)
                .mapToInt(link.parent()::findColumnPositionById)
                .toArray();
        childPositions = key.columnIds().stream()
                .mapToInt(link.child()::findColumnPositionById)
                .toArray();
        childKeys = new KeyCodec(link.child(), getChildIndex());
    }

    public SourceTable getParent() {
        return parent;
    }

    public SourceTable getChild() {
        return child;
    }

    public IndexDefinition getChildIndex() {
        return link.child().indexes().get(link.childIndex());
    }

    /** Returns the prefix that the child row with {@code values} has in the child's index, or null if it references nothing. */
    public @Nullable Binary findReference(@Nullable Object[] values) {
        return encodePrefix(values, childPositions);
    }

    /** Returns the prefix of the child rows that the change of a parent row affects, or null if it has no such effect. */
    public @Nullable Binary findAffectedReference(SourceTransaction.Change change) {
        @Nullable Object[] before = change.before();
        @Nullable Object[] after = change.after();
        if (before == null
                || !getAction(change).changesChildRows()
                || (after != null
                        && Arrays.stream(parentPositions)
                                .allMatch(position -> Objects.equals(before[position], after[position])))) {
            return null;
        }
        return encodePrefix(before, parentPositions);
    }

    /** Returns the change that the change of a parent row makes to the child row with {@code values}. */
    public SourceTransaction.Change deriveChange(SourceTransaction.Change change, @Nullable Object[] values) {
        boolean setsNull = getAction(change) == ForeignKey.Action.SET_NULL;
        @Nullable Object[] parentValues = change.after();
        if (parentValues == null && !setsNull) {
            return new SourceTransaction.Change(child, values, null);
        }
        @Nullable Object[] changed = values.clone();
        for (int part = 0; part < childPositions.length; part++) {
            Object value = setsNull ? null : requireNonNull(parentValues)[parentPositions[part]];
            if (setsNull || !Objects.equals(value, requireNonNull(change.before())[parentPositions[part]])) {
                changed[childPositions[part]] =
                        Coercion.coerce(value, link.child().columns().get(childPositions[part]), ZoneOffset.UTC, 1);
            }
        }
        return new SourceTransaction.Change(child, values, changed);
    }

    /** Returns the primary key in an entry of the child's index. */
    public Binary extractPrimaryKey(byte[] entry) {
        IndexDefinition index = getChildIndex();
        return new Binary(
                index.isPrimary()
                        ? entry
                        : Arrays.copyOfRange(
                                entry,
                                childKeys.getPrefixLength(entry, index.parts().size()),
                                entry.length));
    }

    /** Returns whether the cascade can change a primary key, and so move a row that is not copied yet into a copied range. */
    boolean movesChildRows() {
        return link.key().assignsChildColumns()
                && !Collections.disjoint(
                        link.key().columnIds(), link.child().primaryKey().columnIds());
    }

    /** Returns whether a change that this key makes to its child can make {@code next} change rows in turn. */
    boolean canTrigger(Cascade next) {
        ForeignKey key = link.key();
        return next.parent.equals(child)
                && ((key.onDelete() == ForeignKey.Action.CASCADE
                                && next.link.key().onDelete().changesChildRows())
                        || (key.assignsChildColumns()
                                && next.link.key().onUpdate().changesChildRows()
                                && next.link.listParentColumns().stream()
                                        .anyMatch(column -> key.columnIds().contains(column.id()))));
    }

    private ForeignKey.Action getAction(SourceTransaction.Change change) {
        return change.after() == null ? link.key().onDelete() : link.key().onUpdate();
    }

    private @Nullable Binary encodePrefix(@Nullable Object[] values, int[] positions) {
        @Nullable
        Object[] key =
                Arrays.stream(positions).mapToObj(position -> values[position]).toArray();
        return Arrays.asList(key).contains(null) ? null : new Binary(childKeys.encodePrefix(key));
    }
}

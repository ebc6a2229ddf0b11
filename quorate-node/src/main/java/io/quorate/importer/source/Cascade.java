package io.quorate.importer.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.quorate.base.ByteWriter;
import io.quorate.schema.Column;
import io.quorate.schema.ForeignKey;
import io.quorate.schema.ForeignKeyLink;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.IndexPart;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Binary;
import io.quorate.schema.value.Coercion;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A foreign key of the source whose actions change child rows. MySQL's binary log omits those changes. Thread-safe. */
public final class Cascade {
    /** InnoDB changes one index of the parent after another, and runs the cascades of each in the order of their names. */
    static final Comparator<Cascade> EXECUTION_ORDER = Comparator.<Cascade>comparingInt(
                    cascade -> cascade.parentIndexCandidates.getFirst())
            .thenComparing(cascade -> cascade.link.key().name().getBytes(UTF_8), Arrays::compareUnsigned);

    private final ForeignKeyLink link;
    private final SourceTable parent;
    private final SourceTable child;
    private final int[] parentPositions;
    private final int[] childPositions;
    private final KeyCodec childKeys;
    private final KeyCodec parentKeys;
    private final KeyCodec scanKeys;
    private final List<CharPadding> paddings;
    private final List<Integer> parentIndexCandidates;
    private final List<Integer> childIndexCandidates;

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
        parentKeys = new KeyCodec(link.parent(), link.parent().indexes().get(link.parentIndex()));
        paddings = IntStream.range(0, childPositions.length)
                .mapToObj(part -> new CharPadding(
                        link.listParentColumns().get(part).type(),
                        link.listChildColumns().get(part).type()))
                .toList();
        childIndexCandidates = listIndexCandidates(link.child(), key.columnIds(), -1);
        parentIndexCandidates = listIndexCandidates(
                link.parent(), listParentColumnIds(), link.isSelfReference() ? link.childIndex() : -1);
        scanKeys = new KeyCodec(link.child(), link.child().indexes().get(childIndexCandidates.getFirst()));
    }

    /**
     * Returns the positions of the indexes that InnoDB may use for {@code columnIds}. It takes the first that starts with
     * them, but has the secondary indexes in the order of their creation until it loads the table again.
     */
    private static List<Integer> listIndexCandidates(
            TableDefinition table, List<Integer> columnIds, int excludedIndex) {
        List<Integer> candidates = IntStream.range(0, table.indexes().size())
                .filter(number -> number != excludedIndex
                        && hasLeadingColumns(table, table.indexes().get(number), columnIds))
                .boxed()
                .toList();
        return candidates.getFirst() == 0 ? List.of(0) : candidates;
    }

    /** A secondary index of InnoDB ends with the columns of the primary key that it lacks. */
    private static boolean hasLeadingColumns(TableDefinition table, IndexDefinition index, List<Integer> columnIds) {
        List<Integer> storedIds = Stream.concat(index.columnIds().stream(), table.primaryKey().columnIds().stream())
                .distinct()
                .toList();
        return Collections.indexOfSubList(storedIds, columnIds) == 0
                && index.parts().stream().limit(columnIds.size()).noneMatch(IndexPart::isPrefix);
    }

    private List<Integer> listParentColumnIds() {
        return link.listParentColumns().stream().map(Column::id).toList();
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
        @Nullable Object[] key = selectValues(values, childPositions);
        return Arrays.asList(key).contains(null) ? null : new Binary(childKeys.encodePrefix(key));
    }

    /** Returns whether the change of a parent row can affect child rows. */
    boolean isTriggeredBy(SourceTransaction.Change change) {
        @Nullable Object[] before = change.before();
        @Nullable Object[] after = change.after();
        return change.cascades()
                && before != null
                && getAction(change).changesChildRows()
                && Arrays.stream(parentPositions).allMatch(position -> before[position] != null)
                && (after == null
                        || Arrays.stream(parentPositions)
                                .anyMatch(position -> !Objects.equals(before[position], after[position])));
    }

    /** Returns the prefixes of the child rows that the change of a parent row can affect. */
    public List<Binary> listAffectedReferences(SourceTransaction.Change change) {
        if (!isTriggeredBy(change)) {
            return List.of();
        }
        @Nullable Object[] key = selectValues(requireNonNull(change.before()), parentPositions);
        Binary reference = new Binary(childKeys.encodePrefix(key));
        if (paddings.stream().noneMatch(CharPadding::affectsMatching)) {
            return List.of(reference);
        }
        Arrays.setAll(key, part -> paddings.get(part).convertToChild(key[part]));
        return Stream.of(reference, new Binary(childKeys.encodePrefix(key)))
                .distinct()
                .toList();
    }

    /** Returns whether InnoDB finds the child row with {@code values}, which has an affected reference, for {@code change}. */
    public boolean matchesChild(SourceTransaction.Change change, @Nullable Object[] values) {
        if (paddings.stream().noneMatch(CharPadding::affectsMatching)) {
            return true;
        }
        @Nullable Object[] key = selectValues(requireNonNull(change.before()), parentPositions);
        byte[] expected = parentKeys.encodePrefix(key);
        Arrays.setAll(
                key,
                part -> paddings.get(part).getComparedValue(requireNonNull(key[part]), values[childPositions[part]]));
        return Arrays.equals(expected, parentKeys.encodePrefix(key));
    }

    /** Returns bytes by which the child rows sort as InnoDB visits them. */
    public byte[] encodeScanKey(@Nullable Object[] values) {
        ByteWriter key = new ByteWriter();
        key.writeBytes(scanKeys.encodeKey(values));
        key.writeBytes(child.encodeKey(values).bytes());
        return key.toByteArray();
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
                changed[childPositions[part]] = Coercion.coerce(
                        paddings.get(part).convertToChild(value),
                        link.child().columns().get(childPositions[part]),
                        ZoneOffset.UTC,
                        1);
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

    /** Returns whether this key assigns a column that {@code other} searches or references, in the same child table. */
    boolean assignsColumnOf(Cascade other) {
        return link.key().assignsChildColumns()
                && ((other.child.equals(child)
                                && !Collections.disjoint(
                                        link.key().columnIds(), other.link.key().columnIds()))
                        || (other.parent.equals(child)
                                && !Collections.disjoint(link.key().columnIds(), other.listParentColumnIds())));
    }

    /** Returns whether the two have one parent, and may use different secondary indexes of it. */
    boolean hasUnknownOrderWith(Cascade other) {
        return parent.equals(other.parent)
                && !equals(other)
                && !parentIndexCandidates.contains(0)
                && !other.parentIndexCandidates.contains(0)
                && (parentIndexCandidates.size() > 1 || !parentIndexCandidates.equals(other.parentIndexCandidates));
    }

    boolean hasUnknownRowOrder() {
        return child.isKeyless() || childIndexCandidates.size() > 1;
    }

    /** Returns whether the {@link CharPadding} matters, in a cascade that an update or a deletion has started. */
    boolean dependsOnPadding(boolean isUpdate) {
        boolean copiesValues = isUpdate && link.key().onUpdate() == ForeignKey.Action.CASCADE;
        return paddings.stream()
                .anyMatch(padding -> padding.affectsMatching() || (copiesValues && padding.affectsAssignment()));
    }

    boolean mayHavePadding(SourceTransaction.Change change) {
        return Stream.concat(Stream.ofNullable(change.before()), Stream.ofNullable(change.after()))
                .anyMatch(values -> IntStream.range(0, parentPositions.length)
                        .anyMatch(part -> paddings.get(part).mayBePadded(values[parentPositions[part]])));
    }

    private ForeignKey.Action getAction(SourceTransaction.Change change) {
        return change.after() == null ? link.key().onDelete() : link.key().onUpdate();
    }

    private static @Nullable Object[] selectValues(@Nullable Object[] values, int[] positions) {
        return Arrays.stream(positions).mapToObj(position -> values[position]).toArray();
    }
}

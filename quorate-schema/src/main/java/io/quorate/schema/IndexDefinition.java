package io.quorate.schema;

import java.util.Collections;
import java.util.List;

/**
 * A primary or secondary index.
 *
 * @param keyspaceId unique in the group and never reused, or {@link #UNASSIGNED}
 * @param visible whether statements may read it; writes maintain it and check its uniqueness in either case
 * @param isPrimary whether it holds the rows. As in InnoDB, that is the declared primary key, or else the first unique
 *     key on whole NOT NULL columns, or else the key on a {@link RowIdColumn}.
 * @param isImplicit whether it was created for a foreign key. Any later index that starts with its columns replaces it.
 */
public record IndexDefinition(
        long keyspaceId,
        String name,
        boolean unique,
        List<IndexPart> parts,
        boolean visible,
        String comment,
        boolean isPrimary,
        boolean isImplicit) {
    public static final String PRIMARY_NAME = "PRIMARY";

    /** The keyspace id of an index that has yet to be created or built. */
    public static final long UNASSIGNED = -1;

    public IndexDefinition {
        parts = List.copyOf(parts);
    }

    /** Creates a declared primary key or a secondary index, depending on {@code name}. */
    public IndexDefinition(
            long keyspaceId, String name, boolean unique, List<IndexPart> parts, boolean visible, String comment) {
        this(keyspaceId, name, unique, parts, visible, comment, name.equals(PRIMARY_NAME), false);
    }

    /** Creates a visible, ascending index over whole columns. */
    public IndexDefinition(long keyspaceId, String name, boolean unique, List<Integer> columnIds) {
        this(keyspaceId, name, unique, columnIds.stream().map(IndexPart::of).toList(), true, "");
    }

    public List<Integer> columnIds() {
        return parts.stream().map(IndexPart::columnId).toList();
    }

    /** Returns whether this is the key on a {@link RowIdColumn}. */
    public boolean isHidden() {
        return name.equals(RowIdColumn.NAME);
    }

    public boolean isDeclaredPrimary() {
        return name.equals(PRIMARY_NAME);
    }

    public boolean hasPrefixPart() {
        return parts.stream().anyMatch(IndexPart::isPrefix);
    }

    /** Returns whether this index has every part of {@code other}, in any position and direction. */
    public boolean containsPartsOf(IndexDefinition other) {
        return other.parts.stream()
                .allMatch(expected -> parts.stream()
                        .anyMatch(part -> part.columnId() == expected.columnId()
                                && part.prefixLength() == expected.prefixLength()));
    }

    public IndexDefinition withKeyspaceId(long newKeyspaceId) {
        return new IndexDefinition(newKeyspaceId, name, unique, parts, visible, comment, isPrimary, isImplicit);
    }

    public IndexDefinition withName(String newName) {
        return new IndexDefinition(keyspaceId, newName, unique, parts, visible, comment, isPrimary, isImplicit);
    }

    public IndexDefinition withParts(List<IndexPart> newParts) {
        return new IndexDefinition(keyspaceId, name, unique, newParts, visible, comment, isPrimary, isImplicit);
    }

    public IndexDefinition withVisible(boolean newVisible) {
        return new IndexDefinition(keyspaceId, name, unique, parts, newVisible, comment, isPrimary, isImplicit);
    }

    public IndexDefinition withPrimary(boolean newPrimary) {
        return new IndexDefinition(keyspaceId, name, unique, parts, visible, comment, newPrimary, isImplicit);
    }

    public IndexDefinition withImplicit(boolean newImplicit) {
        return new IndexDefinition(keyspaceId, name, unique, parts, visible, comment, isPrimary, newImplicit);
    }

    /** Returns whether the first parts are the whole columns with {@code ids}, in that order. */
    public boolean startsWithColumns(List<Integer> ids) {
        return Collections.indexOfSubList(columnIds(), ids) == 0
                && parts.stream().limit(ids.size()).noneMatch(IndexPart::isPrefix);
    }

    /** Returns whether this index is unique and has exactly the whole columns with {@code ids}, in that order. */
    public boolean isUniqueKeyOf(List<Integer> ids) {
        return unique && parts.size() == ids.size() && startsWithColumns(ids);
    }
}

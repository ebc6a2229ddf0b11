package io.quorate.schema;

import java.util.List;

/**
 * A primary or secondary index over whole columns, in ascending order.
 *
 * @param keyspaceId unique in the group and never reused, or {@link #UNASSIGNED}
 */
public record IndexDefinition(long keyspaceId, String name, boolean unique, List<Integer> columnIds, String comment) {
    public static final String PRIMARY_NAME = "PRIMARY";

    /** The keyspace id of an index that has yet to be created or built. */
    public static final long UNASSIGNED = -1;

    public IndexDefinition {
        columnIds = List.copyOf(columnIds);
    }

    public IndexDefinition(long keyspaceId, String name, boolean unique, List<Integer> columnIds) {
        this(keyspaceId, name, unique, columnIds, "");
    }

    public boolean isPrimary() {
        return name.equals(PRIMARY_NAME);
    }

    public IndexDefinition withKeyspaceId(long newKeyspaceId) {
        return new IndexDefinition(newKeyspaceId, name, unique, columnIds, comment);
    }

    public IndexDefinition withName(String newName) {
        return new IndexDefinition(keyspaceId, newName, unique, columnIds, comment);
    }
}

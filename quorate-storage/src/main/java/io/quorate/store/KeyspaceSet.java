package io.quorate.store;

import io.quorate.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds a reference to each keyspace of some tables, so that one reference to the set keeps all of them readable. */
final class KeyspaceSet extends ReferenceCounted {
    private final Map<Long, Keyspace> keyspacesById = new HashMap<>();

    /** Creates the keyspaces of {@code tables} that do not exist yet. */
    KeyspaceSet(Database database, List<TableDefinition> tables) {
        List<KeyspaceName.Index> names = listNames(tables);
        List<Keyspace> keyspaces = database.getKeyspaces().openKeyspacesWhenSpaceAllows(names);
        for (int i = 0; i < names.size(); i++) {
            keyspaces.get(i).retain();
            keyspacesById.put(names.get(i).keyspaceId(), keyspaces.get(i));
        }
    }

    static List<KeyspaceName.Index> listNames(List<TableDefinition> tables) {
        return tables.stream()
                .flatMap(table -> table.indexes().stream())
                .map(index -> new KeyspaceName.Index(index.keyspaceId()))
                .distinct()
                .toList();
    }

    boolean contains(long keyspaceId) {
        return keyspacesById.containsKey(keyspaceId);
    }

    Keyspace getKeyspace(long keyspaceId) {
        Keyspace keyspace = keyspacesById.get(keyspaceId);
        if (keyspace == null) {
            throw new IllegalArgumentException("the read view has no keyspace with id " + keyspaceId);
        }
        return keyspace;
    }

    /** Returns the keyspaces that have column families of their own. */
    List<Keyspace> listUnshared() {
        return keyspacesById.values().stream()
                .filter(keyspace -> !keyspace.isShared())
                .toList();
    }

    long getFileBytes() {
        return keyspacesById.values().stream()
                .map(Keyspace::getColumnFamily)
                .distinct()
                .mapToLong(Keyspace::getFileBytes)
                .sum();
    }

    @Override
    void dispose() {
        keyspacesById.values().forEach(Keyspace::release);
    }
}

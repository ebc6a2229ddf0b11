package io.quorate.store;

import io.quorate.store.payload.StoreException;

/** Identifies a keyspace. {@code toString} gives the name of its column family. */
public sealed interface KeyspaceName {
    /** The keyspace of the index with {@code keyspaceId}. */
    record Index(long keyspaceId) implements KeyspaceName {
        @Override
        public String toString() {
            return "index/" + keyspaceId;
        }
    }

    /**
     * Node-local data of {@code ownerId}, such as a shadow table build. A snapshot never carries it to another node.
     */
    record Local(long ownerId, String label) implements KeyspaceName {
        @Override
        public String toString() {
            return "local/" + ownerId + "/" + label;
        }
    }

    /** The column family that holds the keyspaces which have none of their own. */
    record Shared() implements KeyspaceName {
        @Override
        public String toString() {
            return "shared";
        }
    }

    static KeyspaceName parse(String columnFamilyName) {
        String[] parts = columnFamilyName.split("/", 3);
        return switch (parts[0]) {
            case "index" -> new Index(Long.parseLong(parts[1]));
            case "local" -> new Local(Long.parseLong(parts[1]), parts[2]);
            case "shared" -> new Shared();
            default -> throw new StoreException("unknown column family '" + columnFamilyName + "'");
        };
    }
}

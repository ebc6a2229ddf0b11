package io.quorate.store;

import io.quorate.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows and their index entries to a table that is not in the catalog. Apply thread only. */
public final class ShadowWriter {
    private final List<Keyspace> keyspaces;
    private final TableWriter writer;

    public ShadowWriter(Store store, TableDefinition table) {
        keyspaces = store.openKeyspaces(KeyspaceSet.listNames(List.of(table)));
        writer = new TableWriter(table, keyspaces);
    }

    public void writeChange(byte @Nullable [] before, byte @Nullable [] after, Batch batch) {
        writer.writeChange(new RowChange(before, after), null, batch);
    }

    public void dropTable(Batch batch) {
        keyspaces.forEach(batch::dropKeyspace);
    }
}

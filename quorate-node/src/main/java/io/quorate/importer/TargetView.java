package io.quorate.importer;

import io.quorate.importer.source.Cascade;
import io.quorate.importer.source.ImportException;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.IndexDefinition;
import io.quorate.schema.TableDefinition;
import io.quorate.schema.codec.KeyCodec;
import io.quorate.schema.value.Binary;
import io.quorate.store.Cursor;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The applied rows of one imported table at one log index. */
final class TargetView implements AutoCloseable {
    private final ReadView view;
    private final SourceTable table;
    private final TableDefinition definition;
    private final boolean hasUniqueKey;
    private final Map<Long, KeyCodec> keyCodecs = new HashMap<>();

    TargetView(Store store, SourceTable table) {
        definition = table.getTarget(store.getCatalog());
        hasUniqueKey = definition.secondaryIndexes().stream().anyMatch(IndexDefinition::unique);
        this.view = store.openReadView();
        this.table = table;
    }

    byte @Nullable [] readRow(Binary key) {
        return view.get(getKeyspaceId(), key.bytes());
    }

    Cursor openCursor(Chunk chunk) {
        return view.openUncachedCursor(getKeyspaceId(), chunk.getStartKey(), chunk.getEndKey());
    }

    /** Passes the primary key of each row that has {@code prefix} in the child's index of {@code cascade} to {@code visitor}. */
    void visitReferencingKeys(Cascade cascade, Binary prefix, Consumer<Binary> visitor) {
        IndexDefinition index = cascade.getChildIndex().isPrimary()
                ? definition.primaryKey()
                : definition.findIndex(cascade.getChildIndex().name()).orElseThrow();
        try (Cursor entries =
                view.openCursor(index.keyspaceId(), prefix.bytes(), KeyCodec.getPrefixEnd(prefix.bytes()), false)) {
            while (entries.next()) {
                visitor.accept(cascade.extractPrimaryKey(entries.getKey()));
            }
        }
    }

    /** Stops the import if two rows share a unique key of {@code values}. Writes from the binary log do not check that. */
    void checkUniqueKeys(@Nullable Object[] values) {
        for (IndexDefinition index : definition.secondaryIndexes()) {
            if (index.unique()) {
                @Nullable
                Object[] keyValues = index.columnIds().stream()
                        .map(id -> values[definition.findColumnPositionById(id)])
                        .toArray();
                if (!Arrays.asList(keyValues).contains(null) && hasDuplicates(index, keyValues)) {
                    throw new ImportException(
                            table.describeRow(values) + " is a duplicate entry for key " + index.name());
                }
            }
        }
    }

    /** Like {@link #checkUniqueKeys}, and decodes {@code image} only if the table has a unique key. */
    void checkUniqueKeysOfImage(byte[] image) {
        if (hasUniqueKey) {
            checkUniqueKeys(table.decodeRow(image));
        }
    }

    private boolean hasDuplicates(IndexDefinition index, @Nullable Object[] keyValues) {
        byte[] prefix = keyCodecs
                .computeIfAbsent(index.keyspaceId(), _ -> new KeyCodec(definition, index))
                .encodePrefix(keyValues);
        try (Cursor entries = view.openCursor(index.keyspaceId(), prefix, KeyCodec.getPrefixEnd(prefix), false)) {
            boolean hasEntry = entries.next();
            return hasEntry && entries.next();
        }
    }

    private long getKeyspaceId() {
        return definition.primaryKey().keyspaceId();
    }

    @Override
    public void close() {
        view.close();
    }
}

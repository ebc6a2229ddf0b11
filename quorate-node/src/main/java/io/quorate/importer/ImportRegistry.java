package io.quorate.importer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.quorate.base.ByteReader;
import io.quorate.base.ErrorCode;
import io.quorate.base.OperationException;
import io.quorate.base.SqlException;
import io.quorate.importer.source.SourceSchema;
import io.quorate.store.ApplyResult;
import io.quorate.store.Batch;
import io.quorate.store.EntryHandler;
import io.quorate.store.GroupVersion;
import io.quorate.store.ReadView;
import io.quorate.store.Store;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The imports at this node's applied index. The apply thread changes them, and any thread may read them. */
final class ImportRegistry implements EntryHandler {
    private static final String SCHEMA_PREFIX = "import-schema/";
    private static final String SETTINGS_PREFIX = "import-settings/";
    private static final String REVISION_PREFIX = "import-progress/";
    private static final String END_INDEX_PREFIX = "import-end/";

    private final Store store;
    private volatile Map<String, StoredImport> imports = Map.of();

    ImportRegistry(Store store) {
        this.store = store;
    }

    Collection<StoredImport> listImports() {
        return imports.values();
    }

    @Nullable
    StoredImport findImport(String id) {
        return imports.get(id);
    }

    StoredImport getImport(String id) {
        StoredImport stored = findImport(id);
        if (stored == null) {
            throw new OperationException(OperationException.Kind.NOT_FOUND, "import " + id + " does not exist");
        }
        return stored;
    }

    /** Returns the log index at which a finished import has ended, unless that was before group version 4. */
    Optional<Long> findEndIndex(String id) {
        return Optional.ofNullable(store.readMetadata(END_INDEX_PREFIX + id))
                .map(record -> ImportEntry.decodeRecord(record, Long.class));
    }

    @Override
    public void loadState() {
        store.getImportTargets().setPartialTransactionTest(this::hasPartialTransaction);
        publishImports(store.getAppliedIndex(), readImports());
    }

    /** Reads the records of the store, whether or not this is the registered handler. */
    Map<String, StoredImport> readImports() {
        Map<String, StoredImport> loaded = new TreeMap<>();
        for (String id : store.listMetadata(REVISION_PREFIX).keySet()) {
            loaded.put(
                    id,
                    new StoredImport(
                            id,
                            readRecord(SCHEMA_PREFIX + id, SourceSchema.class),
                            readRecord(SETTINGS_PREFIX + id, StoredImport.Settings.class),
                            readRecord(REVISION_PREFIX + id, StoredImport.Revision.class)));
        }
        return loaded;
    }

    private <T> T readRecord(String key, Class<T> type) {
        return ImportEntry.decodeRecord(requireNonNull(store.readMetadata(key)), type);
    }

    @Override
    public ApplyResult applyEntry(long index, ByteReader body, Batch batch) {
        ImportEntry entry = ImportEntry.decode(body);
        StoredImport result = computeResult(entry);
        if (body.hasRemaining()) {
            store.getApplier().applyNestedPayload(body);
        }
        writeRecord(SCHEMA_PREFIX + entry.id(), entry.schema(), batch);
        writeRecord(SETTINGS_PREFIX + entry.id(), result.isFinished() ? result.settings() : entry.settings(), batch);
        writeRecord(REVISION_PREFIX + entry.id(), entry.revision(), batch);
        if (result.isFinished() && store.getApplier().getGroupVersion().isAtLeast(GroupVersion.V4)) {
            writeRecord(END_INDEX_PREFIX + entry.id(), index, batch);
        }
        Map<String, StoredImport> changed = new TreeMap<>(imports);
        changed.put(entry.id(), result);
        publishImports(index, changed);
        return ApplyResult.APPLIED;
    }

    /** An entry must name the previous revision, so none is applied after one that was rejected, or applied twice. */
    private StoredImport computeResult(ImportEntry entry) {
        StoredImport existing = findImport(entry.id());
        StoredImport.Revision revision = entry.revision();
        if (existing == null || existing.isFinished()) {
            if (entry.schema() != null) {
                return new StoredImport(
                        entry.id(), entry.schema(), requireNonNull(entry.settings()), requireNonNull(revision));
            }
        } else if (revision == null
                ? entry.schema() == null
                : revision.previousId() == existing.revision().id()) {
            StoredImport.Settings settings = requireNonNullElse(entry.settings(), existing.settings());
            if (revision != null && revision.progress().state().isFinished()) {
                settings = new StoredImport.Settings(settings.sourceName(), new byte[0], settings.maxRowsPerSecond());
            }
            return new StoredImport(
                    entry.id(),
                    requireNonNullElse(entry.schema(), existing.schema()),
                    settings,
                    requireNonNullElse(revision, existing.revision()));
        }
        throw new SqlException(
                ErrorCode.INVALID_ARGUMENTS, "import " + entry.id() + " was changed concurrently; retry");
    }

    private static void writeRecord(String key, @Nullable Object value, Batch batch) {
        if (value != null) {
            batch.putMetadata(key, ImportEntry.encodeRecord(value));
        }
    }

    private boolean hasPartialTransaction(String database, ReadView view) {
        return imports.values().stream()
                .filter(stored -> stored.schema().database().equals(database))
                .map(stored -> view.listMetadata(REVISION_PREFIX + stored.id()).get(""))
                .filter(Objects::nonNull)
                .anyMatch(record -> ImportEntry.decodeRecord(record, StoredImport.Revision.class)
                        .progress()
                        .hasPartialTransaction());
    }

    private void publishImports(long index, Map<String, StoredImport> changed) {
        Map<String, String> idsByDatabase = new HashMap<>();
        changed.values().stream()
                .filter(stored -> !stored.isFinished())
                .forEach(stored -> idsByDatabase.put(stored.schema().database(), stored.id()));
        store.getImportTargets().replaceTargets(idsByDatabase);
        imports = changed;
        store.getImportTargets()
                .recordPartialTransactions(
                        index,
                        changed.values().stream()
                                .anyMatch(stored -> stored.getProgress().hasPartialTransaction()));
    }
}

package io.quorate.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.base.SqlException;
import io.quorate.cluster.admin.importer.ImportStatus;
import io.quorate.importer.source.SourceSchema;
import io.quorate.importer.source.SourceTable;
import io.quorate.schema.Collation;
import io.quorate.schema.DatabaseDefinition;
import io.quorate.store.ApplyResult;
import io.quorate.store.Store;
import io.quorate.store.StoreOptions;
import io.quorate.store.catalog.CatalogChange;
import io.quorate.store.payload.CatalogEntry;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.testing.FormatAssertions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportRegistryTest {
    private static final String STATEMENT = "CREATE TABLE items (id INT PRIMARY KEY)";
    private static final SourceTable TABLE = new SourceTable("app", STATEMENT);

    private final StoredImport.Revision first = new StoredImport.Revision(1, 0, ImportProgress.startAt(""));

    private Store store;

    @AfterEach
    void closeStore() {
        store.close();
    }

    @BeforeEach
    void startImport(@TempDir Path directory) {
        store = Store.open(directory, StoreOptions.SMALL);
        loadRegistry();
        SourceSchema schema = new SourceSchema(
                "app", Collation.DEFAULT, "", List.of(new SourceSchema.Table(STATEMENT, 0, 0)), List.of(), false);
        List<CatalogChange> changes = List.of(
                new CatalogChange.CreateDatabase(new DatabaseDefinition("app", Collation.DEFAULT)),
                new CatalogChange.CreateTable(TABLE.getDefinition(), 0));
        applyPayload(new ImportEntry("i1", schema, new StoredImport.Settings("source", new byte[] {1}, 0), first)
                .encode(new CatalogEntry(changes, List.of(), null).encode()));
    }

    @Test
    void appliesNoEntryTwiceOrAfterRejectedOne() {
        StoredImport.Revision second = first.createNext(first.progress());
        StoredImport.Revision third = second.createNext(first.progress());

        assertThat(insertRow(second, 1, 0)).isEqualTo(ApplyResult.APPLIED);
        assertThat(List.of(
                        insertRow(second, 2, 0),
                        insertRow(third, 2, 1),
                        insertRow(third.createNext(first.progress()), 2, 0)))
                .hasOnlyElementsOfType(ApplyResult.Rejected.class);

        assertThat(loadRegistry().getImport("i1").revision().id()).isEqualTo(second.id());
        try (TargetView view = new TargetView(store, TABLE)) {
            assertThat(view.readRow(TABLE.encodeKey(new Object[] {1L}))).isNotNull();
            assertThat(view.readRow(TABLE.encodeKey(new Object[] {2L}))).isNull();
        }
    }

    @Test
    void completionOpensDatabaseAndErasesSourceOptions() {
        assertThatThrownBy(() -> store.getImportTargets().checkWriteAccess("app"))
                .isInstanceOf(SqlException.class);

        insertRow(first.createNext(first.progress().withState(ImportStatus.State.COMPLETED)), 1, 0);

        assertThat(loadRegistry().getImport("i1").settings().sealedSource()).isEmpty();
        store.getImportTargets().checkWriteAccess("app");
    }

    @Test
    void tablesAreIncompleteDuringTheCopyAndInsideALargeTransaction() {
        assertThatThrownBy(() -> ImportPayloads.checkTablesAreComplete(store, "app"))
                .hasMessageContaining("import i1 was copying");
        ImportPayloads.checkTablesAreComplete(store, "other");

        ImportProgress following = first.progress().withState(ImportStatus.State.FOLLOWING);
        StoredImport.Revision second = first.createNext(following);
        insertRow(second, 1, 0);
        ImportPayloads.checkTablesAreComplete(store, "app");

        insertRow(second.createNext(following.withPosition(new ImportProgress.Position("", Map.of("gtid", 1L)))), 2, 0);
        assertThatThrownBy(() -> ImportPayloads.checkTablesAreComplete(store, "app"))
                .hasMessageContaining("a part of a large transaction");
    }

    /** Nodes of two releases must store the same bytes for an entry. */
    @ParameterizedTest
    @ValueSource(strings = {"", ",\"server_uuid\":\"aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa\""})
    void keepsProgressOfEarlierReleaseAndVerifiesItAgain(String lastProperty) {
        String scan = "{\"table_index\":1,\"last_key_values\":null,\"row_count\":2}";
        byte[] record = """
                \1{"state":"following","error":null,"position":{"gtids":"","partial_change_counts":{}},"copy":%s,\
                "snapshots":{},"verification":{"scan":%1$s,"gtids":"","changed_keyless_tables":[]}%s}""".formatted(scan, lastProperty).getBytes(StandardCharsets.UTF_8);

        ImportProgress progress = ImportEntry.decodeRecord(record, ImportProgress.class);

        assertThat(ImportEntry.encodeRecord(progress)).isEqualTo(record);
        assertThat(progress.withHistory("other").state()).isEqualTo(ImportStatus.State.VERIFYING);
    }

    @Test
    void refusesNewerFormat() {
        FormatAssertions.assertRefusesNewerVersion(
                "import record",
                () -> ImportEntry.decodeRecord(new byte[] {FormatAssertions.NEWER_VERSION}, ImportEntry.class));
    }

    private ImportRegistry loadRegistry() {
        ImportRegistry registry = new ImportRegistry(store);
        store.getApplier().registerHandler(PayloadKind.IMPORT, registry);
        return registry;
    }

    private ApplyResult insertRow(StoredImport.Revision revision, long id, int layoutVersionOffset) {
        long tableId = TABLE.getTarget(store.getCatalog()).id();
        WriteEntryBuilder rows = new WriteEntryBuilder();
        rows.startTable(tableId, store.getCatalog().getLayoutVersion(tableId) + layoutVersionOffset, 0);
        rows.addRowChange(null, TABLE.encodeRow(new Object[] {id}));
        return applyPayload(ImportEntry.ofRevision("i1", revision).encode(rows.build(null)));
    }

    private ApplyResult applyPayload(byte[] payload) {
        ApplyResult result = store.getApplier().apply(store.getAppliedIndex() + 1, payload);
        store.getApplier().writeBatch();
        return result;
    }
}

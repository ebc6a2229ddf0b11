package io.quorate.importer;

import io.quorate.base.ByteReader;
import io.quorate.base.OperationException;
import io.quorate.cluster.Names;
import io.quorate.store.Store;
import io.quorate.store.payload.PayloadKind;
import org.jspecify.annotations.Nullable;

/** Gives readers of the log the write or catalog payload inside an {@link ImportEntry}. */
public final class ImportPayloads {
    private ImportPayloads() {}

    /** Lets {@code store} apply the entries of imports without running them, for a replay. */
    public static void registerHandler(Store store) {
        store.getApplier().registerHandler(PayloadKind.IMPORT, new ImportRegistry(store));
    }

    /** Refuses a {@code database} whose tables an import has only partly written. {@code store} must not be applying entries. */
    public static void checkTablesAreComplete(Store store, String database) {
        for (StoredImport stored : new ImportRegistry(store).readImports().values()) {
            ImportProgress progress = stored.getProgress();
            if (stored.schema().database().equals(database)
                    && !stored.isFinished()
                    && (!progress.checksChanges() || progress.hasPartialTransaction())) {
                throw OperationException.ofRefusal(
                        "database %s was incomplete at index=%d: import %s %s; choose a later point, or restore the whole group with --allow-unconfirmed"
                                .formatted(
                                        database,
                                        store.getAppliedIndex(),
                                        stored.id(),
                                        progress.hasPartialTransaction()
                                                ? "had applied a part of a large transaction"
                                                : "was " + Names.formatConstant(progress.state())));
            }
        }
    }

    /** Advances {@code body} to the body of its nested payload and returns that kind, or null if there is none. */
    public static @Nullable PayloadKind readNestedHeader(ByteReader body) {
        body.skip(body.readVarInt());
        return body.hasRemaining() ? PayloadKind.readHeader(body) : null;
    }
}

package io.quorate.importer;

import io.quorate.base.ByteReader;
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

    /** Advances {@code body} to the body of its nested payload and returns that kind, or null if there is none. */
    public static @Nullable PayloadKind readNestedHeader(ByteReader body) {
        body.skip(body.readVarInt());
        return body.hasRemaining() ? PayloadKind.readHeader(body) : null;
    }
}

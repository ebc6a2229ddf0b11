package io.quorate.replication.simulation;

import io.quorate.store.StoreFixture;
import io.quorate.store.payload.WriteEntryBuilder;
import io.quorate.store.payload.WriteEntryBuilder.TableHeader;
import java.util.List;

/** The effect of a client's write on the table. */
enum WriteKind {
    PLAIN,
    ADD_CONFLICT,
    FIX_CONFLICT;

    private static final int KIND_COUNT = values().length;

    byte[] createPayload(long writeNumber) {
        return createPayload(writeNumber, TableLayout.INITIAL.version());
    }

    /** Returns a write entry without rows, whose AUTO_INCREMENT value is the id of the write. */
    byte[] createPayload(long writeNumber, long layoutVersion) {
        WriteEntryBuilder entry = new WriteEntryBuilder();
        entry.startTable(
                StoreFixture.ITEMS.id(),
                layoutVersion,
                writeNumber * KIND_COUNT + List.of(values()).indexOf(this));
        return entry.build(null);
    }

    /** Returns null for a migration entry. */
    static TableHeader findHeader(byte[] payload) {
        List<TableHeader> headers = TableHeader.findHeaders(payload);
        return headers == null ? null : headers.getFirst();
    }

    static WriteKind fromHeader(TableHeader header) {
        return values()[(int) (header.nextAutoIncrement() % KIND_COUNT)];
    }
}

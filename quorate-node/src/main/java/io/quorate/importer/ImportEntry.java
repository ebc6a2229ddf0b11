package io.quorate.importer;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.cluster.admin.Json;
import io.quorate.importer.source.SourceSchema;
import io.quorate.store.payload.PayloadKind;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that replaces the parts of a {@link StoredImport} that are not null. The first one has all parts, and from group version 4 a later one can
 * extend the schema. A write
 * or catalog payload can follow it, and then both are applied or neither is.
 */
record ImportEntry(
        String id,
        @Nullable SourceSchema schema,
        StoredImport.@Nullable Settings settings,
        StoredImport.@Nullable Revision revision) {
    private static final int FORMAT_VERSION = 1;

    static ImportEntry ofRevision(String id, StoredImport.Revision revision) {
        return new ImportEntry(id, null, null, revision);
    }

    byte[] encode(byte @Nullable [] nestedPayload) {
        ByteWriter output = PayloadKind.IMPORT.startPayload();
        output.writeSizedBytes(encodeRecord(this));
        if (nestedPayload != null) {
            output.writeBytes(nestedPayload);
        }
        return output.toByteArray();
    }

    /** Leaves {@code body} at the nested payload. */
    static ImportEntry decode(ByteReader body) {
        return decodeRecord(body.readSizedBytes(), ImportEntry.class);
    }

    static byte[] encodeRecord(Object value) {
        ByteWriter output = new ByteWriter();
        output.writeByte(FORMAT_VERSION);
        output.writeBytes(Json.MAPPER.writeValueAsBytes(value));
        return output.toByteArray();
    }

    static <T> T decodeRecord(byte[] bytes, Class<T> type) {
        ByteReader input = new ByteReader(bytes);
        input.checkFormatVersion("import record", FORMAT_VERSION);
        return Json.MAPPER.readValue(bytes, input.position(), input.remaining(), type);
    }
}

package io.quorate.migration;

import io.quorate.schema.ByteReader;
import io.quorate.schema.ByteWriter;
import io.quorate.store.PayloadKind;
import java.util.List;

/** Converted rows that the primary read at {@code readIndex}, in key order. An empty chunk ends the copy. */
public record CopyChunk(long buildId, long readIndex, List<Row> rows) {
    public record Row(byte[] sourceKey, byte[] convertedRow) {}

    public byte[] encode() {
        ByteWriter writer = PayloadKind.COPY.startPayload();
        writer.writeVarLong(buildId);
        writer.writeVarLong(readIndex);
        writer.writeList(rows, row -> {
            writer.writeSizedBytes(row.sourceKey());
            writer.writeSizedBytes(row.convertedRow());
        });
        return writer.toByteArray();
    }

    static CopyChunk decode(ByteReader body) {
        return new CopyChunk(
                body.readVarLong(),
                body.readVarLong(),
                body.readList(() -> new Row(body.readSizedBytes(), body.readSizedBytes())));
    }
}

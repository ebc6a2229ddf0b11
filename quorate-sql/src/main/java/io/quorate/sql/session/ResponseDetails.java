package io.quorate.sql.session;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;
import io.quorate.schema.value.Binary;
import io.quorate.sql.api.UpdateResult;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a committed write's response that a session result holds besides its numbers.
 *
 * @param clearsDatabase whether the statement dropped the session's current database
 */
record ResponseDetails(String summary, Diagnostics diagnostics, boolean clearsDatabase) {
    /** The commonest summary. Its encoding is empty, which keeps the log entries of point updates small. */
    private static final String POINT_UPDATE_SUMMARY = UpdateResult.formatUpdateSummary(1, 1, 0);

    private static final Binary POINT_UPDATE = new Binary(new byte[0]);

    /** Returns null if there is nothing to record. */
    @Nullable
    Binary encode() {
        if (summary.isEmpty() && diagnostics.getCount() == 0 && !clearsDatabase) {
            return null;
        }
        if (summary.equals(POINT_UPDATE_SUMMARY)) {
            return POINT_UPDATE;
        }
        ByteWriter writer = new ByteWriter();
        writer.writeString(summary);
        diagnostics.createExcerpt().write(writer);
        if (clearsDatabase) {
            writer.writeBoolean(true);
        }
        return new Binary(writer.toByteArray());
    }

    static ResponseDetails decode(@Nullable Binary encoded) {
        if (encoded == null || encoded.equals(POINT_UPDATE)) {
            return new ResponseDetails(encoded == null ? "" : POINT_UPDATE_SUMMARY, new Diagnostics(), false);
        }
        ByteReader reader = new ByteReader(encoded.bytes());
        return new ResponseDetails(
                reader.readString(), Diagnostics.read(reader), reader.hasRemaining() && reader.readBoolean());
    }
}

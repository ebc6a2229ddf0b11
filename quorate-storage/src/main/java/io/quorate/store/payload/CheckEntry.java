package io.quorate.store.payload;

import io.quorate.base.ByteReader;
import io.quorate.base.ByteWriter;

/**
 * Marks the log index at which the nodes compare their data, or saves the state of the background check.
 *
 * @param viewId names the read view that each node keeps, or is {@link #NO_VIEW}. From group version 4, a negative id
 *     also makes each node record the later index changes, for an audit.
 * @param state replaces the metadata record {@link #STATE_KEY} unless it is empty
 */
public record CheckEntry(long viewId, byte[] state) {
    public static final long NO_VIEW = 0;
    public static final String STATE_KEY = "consistency-check";

    public static CheckEntry decode(ByteReader body) {
        return new CheckEntry(body.readLong(), body.readSizedBytes());
    }

    /** Returns whether {@code payload} is a check entry that saves no state, and so affects no later entry. */
    public static boolean isViewMarker(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        return PayloadKind.readHeader(reader) == PayloadKind.CHECK && decode(reader).state().length == 0;
    }

    public byte[] encode() {
        ByteWriter writer = PayloadKind.CHECK.startPayload();
        writer.writeLong(viewId);
        writer.writeSizedBytes(state);
        return writer.toByteArray();
    }
}

package io.quorate.replication.simulation;

import java.nio.ByteBuffer;

/** The effect of a client's write on the table. */
enum WriteKind {
    PLAIN,
    ADD_CONFLICT,
    FIX_CONFLICT;

    /** Returns a payload that is shorter than every migration entry. */
    byte[] createPayload(long writeNumber) {
        return ByteBuffer.allocate(Long.BYTES)
                .putLong(writeNumber)
                .put(0, (byte) name().charAt(0))
                .array();
    }

    static boolean isWrite(byte[] payload) {
        return payload.length == Long.BYTES;
    }

    boolean matches(byte[] payload) {
        return payload[0] == name().charAt(0);
    }
}

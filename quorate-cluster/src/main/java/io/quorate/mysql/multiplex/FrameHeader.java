package io.quorate.mysql.multiplex;

import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** The start of a frame: a stream id of four bytes, a type of one and a value of three. */
record FrameHeader(int streamId, Type type, int value) {
    static final int BYTES = Long.BYTES;

    private static final int VALUE_BITS = 24;

    /** The kinds of frames. Only {@code DATA} has a body. */
    enum Type {
        /** Starts a stream. The value is the format version. */
        OPEN(0),
        /** The value is the length of the body. */
        DATA(1),
        /** Lets the recipient send as many more bytes as the value says. */
        CREDIT(2),
        /** Ends a stream in both directions. */
        CLOSE(3),
        /** Sets the flush interval of the recipient's end of the connection, in nanoseconds. It belongs to no stream. */
        FLUSH_INTERVAL(4);

        private static final List<Type> BY_CODE = List.of(values());

        private final int code;

        Type(int code) {
            this.code = code;
        }
    }

    static FrameHeader decode(long bits) {
        int typeCode = (int) bits >>> VALUE_BITS;
        if (typeCode >= Type.BY_CODE.size()) {
            throw new CorruptedFrameException("unknown stream frame type=" + typeCode);
        }
        return new FrameHeader(
                (int) (bits >>> Integer.SIZE), Type.BY_CODE.get(typeCode), (int) bits & ((1 << VALUE_BITS) - 1));
    }

    long encode() {
        return (long) streamId << Integer.SIZE | (long) type.code << VALUE_BITS | value;
    }
}

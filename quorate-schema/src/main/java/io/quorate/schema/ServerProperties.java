package io.quorate.schema;

/** Values that the wire protocol uses and that system variables report. */
public final class ServerProperties {
    public static final String VERSION = "8.4.0-Quorate";

    /** The content of a versioned comment is SQL unless its version exceeds this one. */
    public static final int VERSION_NUMBER = 80400;

    /** The limit on the payload of one request: max_allowed_packet. */
    public static final int MAX_PACKET_BYTES = 64 << 20;

    private ServerProperties() {}
}

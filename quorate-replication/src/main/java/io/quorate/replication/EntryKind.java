package io.quorate.replication;

/** The kind of a log entry. Apply skips every kind but {@link #DATA}, and still advances the applied index. */
public enum EntryKind {
    /** A payload of the application. */
    DATA(0),
    /** The first entry of an epoch. */
    EPOCH_START(1),
    /** An encoded {@link Membership}: a membership change or a readmission. */
    MEMBERSHIP(2);

    private final byte code;

    EntryKind(int code) {
        this.code = (byte) code;
    }

    /** Returns the byte that represents this kind on disk and on the wire. */
    public byte getCode() {
        return code;
    }

    public static EntryKind fromCode(byte code) {
        return switch (code) {
            case 0 -> DATA;
            case 1 -> EPOCH_START;
            case 2 -> MEMBERSHIP;
            default -> throw new MalformedDataException("unknown log entry kind: code=" + code);
        };
    }
}

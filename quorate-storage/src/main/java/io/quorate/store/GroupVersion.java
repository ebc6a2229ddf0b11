package io.quorate.store;

import io.quorate.base.ByteWriter;
import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.schema.ConversionVersion;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;
import io.quorate.store.payload.StoreException;

/**
 * The formats and the apply behavior that a group uses. Only a log entry raises it, once every member supports the new
 * version, so nodes of two releases agree on the effect of each committed entry.
 */
public enum GroupVersion {
    /** Release 0.1.0. */
    V1(1),
    /** Commit 6b45cd6, which reports itself as 0.1.0. */
    V2(2),
    /** Release 0.2.0. */
    V3(3),
    /** Release 0.3.0. */
    V4(4),
    /** Release 0.4.0. */
    V5(5);

    public static final GroupVersion LATEST = V5;

    /**
     * The version of the oldest release that may run beside this one. A primary raises its group to it before it serves,
     * so lower versions only govern how stored entries are applied.
     */
    public static final GroupVersion OLDEST_SERVED = V3;

    private final int number;

    GroupVersion(int number) {
        this.number = number;
    }

    /** Throws {@link StoreException} if this release does not support {@code number}. */
    static GroupVersion fromNumber(int number) {
        for (GroupVersion version : values()) {
            if (version.number == number) {
                return version;
            }
        }
        throw new StoreException("cannot use the store: group version=%d, newest supported version=%d; upgrade Quorate"
                .formatted(number, LATEST.number));
    }

    public int getNumber() {
        return number;
    }

    /** Returns the version of a generated column or CHECK constraint that is defined at this group version. */
    public ConversionVersion getExpressionVersion() {
        if (isAtLeast(V4)) {
            return ConversionVersion.V4;
        }
        return isAtLeast(V3) ? ConversionVersion.V3 : ConversionVersion.V2;
    }

    /** Returns whether a foreign key between ENUM or SET columns of different sizes counts as widened. */
    public boolean widensLabelKeys() {
        return isAtLeast(V5);
    }

    public boolean isAtLeast(GroupVersion other) {
        return number >= other.number;
    }

    /** Throws error 1235, naming {@code feature}, unless this version is at least {@code required}. */
    public void requireAtLeast(GroupVersion required, String feature) {
        if (!isAtLeast(required)) {
            throw new SqlException(
                    ErrorCode.NOT_SUPPORTED,
                    "%s needs group version=%d, current version=%d; upgrade every node of the group"
                            .formatted(feature, required.number, number));
        }
    }

    /** Returns the payload of the entry that raises a group to this version. */
    public byte[] encodeEntry() {
        ByteWriter writer = PayloadKind.GROUP_VERSION.startPayload();
        writer.writeByte(number);
        return isAtLeast(V4) ? PayloadHeader.copyWithTimeField(writer.toByteArray()) : writer.toByteArray();
    }
}

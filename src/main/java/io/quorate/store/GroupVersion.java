package io.quorate.store;

import io.quorate.schema.ByteWriter;
import io.quorate.schema.ConversionVersion;
import io.quorate.schema.DefinitionCodec;
import io.quorate.schema.ErrorCode;
import io.quorate.schema.SqlException;
import io.quorate.schema.TableDefinition;
import io.quorate.store.payload.PayloadHeader;
import io.quorate.store.payload.PayloadKind;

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
    /** The release after 0.2.0. */
    V4(4);

    public static final GroupVersion LATEST = V4;

    private static final String REFUSAL_SUFFIX = "; upgrade every node of the group";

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
        return isAtLeast(V3) ? ConversionVersion.V3 : ConversionVersion.V2;
    }

    public boolean isAtLeast(GroupVersion other) {
        return number >= other.number;
    }

    /** Throws error 1235, naming {@code feature}, unless this version is at least {@code required}. */
    public void requireAtLeast(GroupVersion required, String feature) {
        if (!isAtLeast(required)) {
            throw new SqlException(
                    ErrorCode.NOT_SUPPORTED,
                    "%s needs group version=%d, current version=%d%s"
                            .formatted(feature, required.number, number, REFUSAL_SUFFIX));
        }
    }

    /** Returns whether {@link #requireAtLeast} has thrown {@code error}. */
    public static boolean isVersionRefusal(SqlException error) {
        return error.getCode() == ErrorCode.NOT_SUPPORTED && error.getMessage().endsWith(REFUSAL_SUFFIX);
    }

    /** Throws error 1235 unless every node of a group at this version can read the definition {@code table}. */
    public void checkTable(TableDefinition table) {
        if (DefinitionCodec.needsExtendedFormat(table)) {
            requireAtLeast(
                    V2,
                    table.primaryKey().isDeclaredPrimary()
                            ? "A SET column, generated column or CHECK constraint"
                            : "A table without a primary key");
        }
    }

    /** Returns the payload of the entry that raises a group to this version. */
    public byte[] encodeEntry() {
        ByteWriter writer = PayloadKind.GROUP_VERSION.startPayload();
        writer.writeByte(number);
        return isAtLeast(V4) ? PayloadHeader.copyWithTimeField(writer.toByteArray()) : writer.toByteArray();
    }
}

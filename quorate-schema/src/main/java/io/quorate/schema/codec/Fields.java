package io.quorate.schema.codec;

import io.quorate.base.ByteWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The self-delimiting fields that make up an encoded row. The first byte of a field is its tag:
 *
 * <pre>
 * 0x00        NULL
 * 0x01        integer below the range of long: complemented length, two's complement bytes
 * 0x02..0x09  negative integer in the next 8..1 bytes
 * 0x0A..0x2D  integer 0..35
 * 0x2E..0x35  positive integer in the next 1..8 bytes
 * 0x36        integer above the range of long: length, two's complement bytes
 * 0x37..0xFD  string of 0..198 bytes
 * 0xFE, 0xFF  string with a 2-byte or 4-byte length
 * </pre>
 *
 * NULL and integers sort bytewise in this form, so they are copied into keys unchanged. The form of an integer does not
 * depend on the width, signedness or precision of its column.
 */
final class Fields {
    static final int NULL = 0x00;

    private static final int BIG_NEGATIVE = 0x01;
    private static final int ZERO = 0x0A;
    private static final int LAST_SMALL = 0x2D;
    private static final int BIG_POSITIVE = 0x36;
    private static final int EMPTY_STRING = 0x37;
    private static final int MEDIUM_STRING = 0xFE;
    private static final int LONG_STRING = 0xFF;

    /** The size of a field by its tag, or 0 where a length follows the tag. */
    private static final int[] SIZES =
            IntStream.range(0, 256).map(Fields::computeSize).toArray();

    private Fields() {}

    private static int computeSize(int tag) {
        if (tag == BIG_NEGATIVE || tag == BIG_POSITIVE || tag >= MEDIUM_STRING) {
            return 0;
        }
        if (tag >= EMPTY_STRING) {
            return 1 + tag - EMPTY_STRING;
        }
        return tag == NULL ? 1 : 1 + Math.max(0, Math.max(ZERO - tag, tag - LAST_SMALL));
    }

    /** Returns the offset just after the field at {@code offset}. */
    static int skipField(byte[] bytes, int offset) {
        int size = SIZES[bytes[offset] & 0xFF];
        return offset + (size != 0 ? size : readExplicitSize(bytes, offset));
    }

    /** Like {@link #skipField} for NULL or an integer whose bytes are complemented. */
    static int skipComplementedField(byte[] bytes, int offset) {
        int size = SIZES[~bytes[offset] & 0xFF];
        return offset
                + (size != 0
                        ? size
                        : readExplicitSize(new byte[] {(byte) ~bytes[offset], (byte) ~bytes[offset + 1]}, 0));
    }

    private static int readExplicitSize(byte[] bytes, int offset) {
        return switch (bytes[offset] & 0xFF) {
            case BIG_NEGATIVE -> 2 + ~bytes[offset + 1];
            case BIG_POSITIVE -> 2 + bytes[offset + 1];
            case MEDIUM_STRING -> 1 + Short.BYTES + (int) shiftInBytes(0, bytes, offset + 1, Short.BYTES);
            default -> 1 + Integer.BYTES + (int) shiftInBytes(0, bytes, offset + 1, Integer.BYTES);
        };
    }

    /** Returns whether the field is an integer in the range of {@code long}. */
    static boolean isLong(byte[] bytes, int offset) {
        return bytes[offset] > BIG_NEGATIVE && bytes[offset] < BIG_POSITIVE;
    }

    static boolean isString(byte[] bytes, int offset) {
        return (bytes[offset] & 0xFF) >= EMPTY_STRING;
    }

    static long readLong(byte[] bytes, int offset) {
        int tag = bytes[offset];
        if (tag > LAST_SMALL) {
            return shiftInBytes(0, bytes, offset + 1, tag - LAST_SMALL);
        }
        return tag >= ZERO ? tag - ZERO : shiftInBytes(-1, bytes, offset + 1, ZERO - tag);
    }

    private static long shiftInBytes(long highBits, byte[] bytes, int offset, int count) {
        long value = highBits;
        for (int i = 0; i < count; i++) {
            value = (value << Byte.SIZE) | (bytes[offset + i] & 0xFF);
        }
        return value;
    }

    static void writeLong(long value, ByteWriter output) {
        if (value >= 0 && value <= LAST_SMALL - ZERO) {
            output.writeByte(ZERO + (int) value);
            return;
        }
        int byteCount = Long.BYTES - Long.numberOfLeadingZeros((value < 0 ? ~value : value) | 1) / Byte.SIZE;
        output.writeByte(value < 0 ? ZERO - byteCount : LAST_SMALL + byteCount);
        output.writeLowBytes(value, byteCount);
    }

    /** Reads an integer for which {@link #isLong} is false. */
    static BigInteger readBigInteger(byte[] bytes, int offset) {
        return new BigInteger(bytes, offset + 2, readExplicitSize(bytes, offset) - 2);
    }

    static void writeBigInteger(BigInteger value, ByteWriter output) {
        if (value.bitLength() < Long.SIZE) {
            writeLong(value.longValue(), output);
            return;
        }
        byte[] bytes = value.toByteArray();
        output.writeByte(value.signum() < 0 ? BIG_NEGATIVE : BIG_POSITIVE);
        output.writeByte(value.signum() < 0 ? ~bytes.length : bytes.length);
        output.writeBytes(bytes);
    }

    /** Returns the offset of the contents of the string field at {@code offset}. */
    static int getStringOffset(byte[] bytes, int offset) {
        return offset
                + 1
                + switch (bytes[offset] & 0xFF) {
                    case MEDIUM_STRING -> Short.BYTES;
                    case LONG_STRING -> Integer.BYTES;
                    default -> 0;
                };
    }

    static byte[] readString(byte[] bytes, int offset) {
        return Arrays.copyOfRange(bytes, getStringOffset(bytes, offset), skipField(bytes, offset));
    }

    static void writeString(byte[] string, ByteWriter output) {
        writeStringLength(string.length, output);
        output.writeBytes(string);
    }

    /** Appends the part of a string field that precedes its contents. */
    static void writeStringLength(int length, ByteWriter output) {
        if (length < MEDIUM_STRING - EMPTY_STRING) {
            output.writeByte(EMPTY_STRING + length);
        } else if (length < 1 << Short.SIZE) {
            output.writeByte(MEDIUM_STRING);
            output.writeShort(length);
        } else {
            output.writeByte(LONG_STRING);
            output.writeInt(length);
        }
    }
}

package io.quorate.language.function;

import static io.quorate.language.function.ArgumentType.BYTES;
import static io.quorate.language.function.ArgumentType.INTEGER;

import io.quorate.base.ErrorCode;
import io.quorate.base.SqlException;
import io.quorate.language.expression.Coercibility;
import io.quorate.language.expression.Expression;
import io.quorate.language.expression.Types;
import io.quorate.schema.Collation;
import io.quorate.schema.ColumnType;
import io.quorate.schema.value.Uuids;
import io.quorate.schema.value.ValueFormat;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Functions on the bytes of strings: lengths, encodings, checksums and UUIDs. */
final class EncodingFunctions {
    private static final HexFormat HEX = HexFormat.of();
    private static final ColumnType BYTE_STRING = Types.createStringType(Types.MAX_VARCHAR_LENGTH, Collation.BINARY);
    private static final int UUID_BYTES = 16;
    private static final Pattern UUID_TEXT = Pattern.compile(
            "\\{?(\\p{XDigit}{8})-?(\\p{XDigit}{4})-?(\\p{XDigit}{4})-?(\\p{XDigit}{4})-?(\\p{XDigit}{12})}?");

    private EncodingFunctions() {}

    static void registerAll(FunctionRegistry registry) {
        registry.define(
                "LENGTH,OCTET_LENGTH",
                1,
                call -> call.bindFunction(ColumnType.BIGINT, arguments -> arguments.getBytes(0).length, BYTES));
        registry.define(
                "BIT_LENGTH",
                1,
                call -> call.bindFunction(
                        ColumnType.BIGINT, arguments -> (long) Byte.SIZE * arguments.getBytes(0).length, BYTES));
        registry.define(
                "ASCII",
                1,
                call -> call.bindFunction(
                        ColumnType.BIGINT,
                        arguments -> arguments.getString(0).chars().findFirst().orElse(0),
                        BYTES));
        registry.define("ORD", 1, EncodingFunctions::bindCharacterCode);
        registry.define(
                "HEX",
                1,
                call -> call.getArgument(0).getKind().isNumeric()
                        ? call.mapArguments(NumericFunctions::convertBitOperand)
                                .bindStringFunction(
                                        arguments -> Long.toHexString(arguments.getBits(0))
                                                .toUpperCase(Locale.ROOT),
                                        INTEGER)
                        : bindEncoder(call, HEX.withUpperCase()::formatHex));
        registry.define("CONV", 3, EncodingFunctions::bindRadixConversion);
        registry.define("UNHEX", 1, call -> call.bindFunction(BYTE_STRING, EncodingFunctions::parseHex, BYTES));
        registry.define(
                "TO_BASE64",
                1,
                call -> bindEncoder(call, Base64.getMimeEncoder(76, new byte[] {'\n'})::encodeToString));
        registry.define(
                "FROM_BASE64", 1, call -> call.bindFunction(BYTE_STRING, EncodingFunctions::parseBase64, BYTES));
        registerDigestsAndUuids(registry);
    }

    private static void registerDigestsAndUuids(FunctionRegistry registry) {
        registry.define("MD5", 1, call -> bindEncoder(call, bytes -> computeDigest("MD5", bytes)));
        registry.define("SHA,SHA1", 1, call -> bindEncoder(call, bytes -> computeDigest("SHA-1", bytes)));
        registry.define(
                "SHA2",
                2,
                call -> call.bindStringFunction(EncodingFunctions::computeSha2, BYTES, INTEGER)
                        .withCoercibility(Coercibility.COERCIBLE));
        registry.define(
                "CRC32",
                1,
                call -> call.bindFunction(ColumnType.BIGINT_UNSIGNED, EncodingFunctions::computeCrc32, BYTES));
        registry.define(
                "UUID",
                0,
                call -> call.markVolatile(
                        call.bindStringFunction(_ -> Uuids.generateUuid().toString())));
        registry.define(
                "UUID_TO_BIN",
                1,
                2,
                call -> call.bindFunction(BYTE_STRING, EncodingFunctions::parseUuid, BYTES, INTEGER));
        registry.define(
                "BIN_TO_UUID",
                1,
                2,
                call -> call.bindStringFunction(EncodingFunctions::formatUuid, BYTES, INTEGER)
                        .withCoercibility(Coercibility.COERCIBLE));
    }

    private static Expression bindEncoder(FunctionCall call, Function<byte[], String> encoder) {
        return call.bindStringFunction(arguments -> encoder.apply(arguments.getBytes(0)), BYTES)
                .withCoercibility(Coercibility.COERCIBLE);
    }

    private static Expression bindRadixConversion(FunctionCall call) {
        if (call.getArgument(0).coercibility() == Coercibility.HEXADECIMAL) {
            throw SqlException.unsupported("CONV of a hexadecimal or bit literal");
        }
        return call.bindStringFunction(EncodingFunctions::convertRadix, BYTES, INTEGER)
                .withCoercibility(Coercibility.COERCIBLE);
    }

    private static @Nullable Object convertRadix(Arguments arguments) {
        String digits = arguments.getString(0);
        int sourceRadix = arguments.getInt(1);
        int targetRadix = arguments.getInt(2);
        if (Math.min(sourceRadix, targetRadix) < 0) {
            throw SqlException.unsupported("CONV with a negative base");
        }
        if (digits.isEmpty()
                || Math.min(sourceRadix, targetRadix) < Character.MIN_RADIX
                || Math.max(sourceRadix, targetRadix) > Character.MAX_RADIX) {
            return null;
        }
        try {
            long value = digits.startsWith("-")
                    ? Long.parseLong(digits, sourceRadix)
                    : Long.parseUnsignedLong(digits, sourceRadix);
            return Long.toUnsignedString(value, targetRadix).toUpperCase(Locale.ROOT);
        } catch (NumberFormatException invalidDigits) {
            throw SqlException.unsupported("CONV of a string that is not a 64-bit number in base " + sourceRadix);
        }
    }

    private static @Nullable Object parseHex(Arguments arguments) {
        String digits = arguments.getString(0);
        if (digits.chars().allMatch(HexFormat::isHexDigit)) {
            return HEX.parseHex("0".repeat(digits.length() % 2) + digits);
        }
        arguments.context().reportInvalidData(createValueError(arguments, "unhex"));
        return null;
    }

    private static @Nullable Object parseBase64(Arguments arguments) {
        String encoded = arguments.getString(0).replaceAll("\\s", "");
        try {
            return encoded.length() % 4 == 0 ? Base64.getDecoder().decode(encoded) : null;
        } catch (IllegalArgumentException invalidEncoding) {
            return null;
        }
    }

    private static @Nullable Object computeSha2(Arguments arguments) {
        int bitCount = arguments.getInt(1) == 0 ? 256 : arguments.getInt(1);
        return List.of(224, 256, 384, 512).contains(bitCount)
                ? computeDigest("SHA-" + bitCount, arguments.getBytes(0))
                : null;
    }

    private static String computeDigest(String algorithm, byte[] bytes) {
        try {
            return HEX.formatHex(MessageDigest.getInstance(algorithm).digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java runtime lacks the digest algorithm " + algorithm, e);
        }
    }

    private static Object computeCrc32(Arguments arguments) {
        CRC32 checksum = new CRC32();
        checksum.update(arguments.getBytes(0));
        return checksum.getValue();
    }

    private static Object parseUuid(Arguments arguments) {
        Matcher fields = UUID_TEXT.matcher(arguments.getString(0));
        if (!fields.matches()) {
            throw createValueError(arguments, "uuid_to_bin");
        }
        return HEX.parseHex(fields.replaceFirst(swapsTimeFields(arguments) ? "$3$2$1$4$5" : "$1$2$3$4$5"));
    }

    private static Object formatUuid(Arguments arguments) {
        if (arguments.getBytes(0).length != UUID_BYTES) {
            throw createValueError(arguments, "bin_to_uuid");
        }
        String digits = HEX.formatHex(arguments.getBytes(0));
        return UUID_TEXT
                .matcher(swapsTimeFields(arguments) ? digits.replaceFirst("(.{4})(.{4})(.{8})", "$3$2$1") : digits)
                .replaceFirst("$1-$2-$3-$4-$5");
    }

    private static boolean swapsTimeFields(Arguments arguments) {
        return arguments.getCount() == 2 && arguments.getLong(1) != 0;
    }

    private static SqlException createValueError(Arguments arguments, String functionName) {
        return new SqlException(
                ErrorCode.INCORRECT_FUNCTION_VALUE,
                "Incorrect string value: '"
                        + ValueFormat.describeValue(arguments.values()[0], 0) + "' for function " + functionName);
    }

    /** Returns the bytes of the first character, in the argument's character set, as a number. */
    private static Expression bindCharacterCode(FunctionCall call) {
        ColumnType type = call.getArgument(0).type();
        boolean isMultiByte =
                Types.isStringLike(type) && type.collation().getCharacterSet().getMaxBytesPerCharacter() > 1;
        return call.bindFunction(
                ColumnType.BIGINT,
                arguments -> {
                    byte[] bytes = arguments.getBytes(0);
                    long code = 0;
                    for (int index = 0;
                            index < bytes.length && (index == 0 || (isMultiByte && (bytes[index] & 0xC0) == 0x80));
                            index++) {
                        code = code << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
                    }
                    return code;
                },
                BYTES);
    }
}

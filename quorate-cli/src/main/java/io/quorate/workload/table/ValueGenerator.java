package io.quorate.workload.table;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A deterministic function from a 64-bit hash to a column value. */
public record ValueGenerator(ValueType type, LongFunction<@Nullable Object> function) {
    private static final long HASH_INCREMENT = 0x9E3779B97F4A7C15L;
    private static final byte[] ALPHABET =
            "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-.".getBytes(StandardCharsets.US_ASCII);
    private static final int BITS_PER_CHARACTER = 6;
    private static final int CHARACTERS_PER_HASH = Long.SIZE / BITS_PER_CHARACTER;
    private static final long FIRST_EPOCH_SECOND =
            LocalDateTime.of(2024, 1, 1, 0, 0).toEpochSecond(ZoneOffset.UTC);
    private static final long DATETIME_RANGE_MILLIS = Duration.ofDays(1000).toMillis();

    /** Integers from 0 to {@code bound - 1}. */
    static ValueGenerator ofIntegers(long bound) {
        return new ValueGenerator(ValueType.INTEGER, hash -> Math.floorMod(hash, bound));
    }

    static ValueGenerator ofConstant(long value) {
        return new ValueGenerator(ValueType.INTEGER, _ -> value);
    }

    /** Values of DECIMAL(10,2). */
    static ValueGenerator ofAmounts() {
        return new ValueGenerator(
                ValueType.DECIMAL,
                hash -> BigDecimal.valueOf(Math.floorMod(hash, 10_000_000_000L), 2)
                        .stripTrailingZeros());
    }

    /** Values of DATETIME(3). */
    static ValueGenerator ofDateTimes() {
        return new ValueGenerator(ValueType.DATETIME, hash -> {
            long millis = Math.floorMod(hash, DATETIME_RANGE_MILLIS);
            return LocalDateTime.ofEpochSecond(
                    FIRST_EPOCH_SECOND + millis / 1000, (int) (millis % 1000) * 1_000_000, ZoneOffset.UTC);
        });
    }

    static ValueGenerator ofChoices(String... choices) {
        return new ValueGenerator(ValueType.TEXT, hash -> choices[Math.floorMod(hash, choices.length)]);
    }

    /** Text with six random bits a character and a uniformly distributed length. */
    static ValueGenerator ofText(int minLength, int maxLength) {
        return new ValueGenerator(
                ValueType.TEXT, hash -> generateText(hash, minLength + Math.floorMod(hash, maxLength - minLength + 1)));
    }

    /** Text of at most {@code maxLength} characters, where each doubling of {@code minLength} is half as frequent. */
    static ValueGenerator ofSkewedText(int minLength, int maxLength) {
        return new ValueGenerator(ValueType.TEXT, hash -> {
            long length = (long) minLength << Integer.numberOfTrailingZeros((int) hash);
            return generateText(hash, (int) Math.min(length, maxLength));
        });
    }

    /** The SplitMix64 output function. */
    static long mixBits(long value) {
        long bits = value + HASH_INCREMENT;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns a generator that gives NULL for one hash in {@code period}. */
    ValueGenerator withNulls(int period) {
        return new ValueGenerator(type, hash -> Math.floorMod(hash >> 32, period) == 0 ? null : function.apply(hash));
    }

    private static String generateText(long hash, int length) {
        byte[] text = new byte[length];
        long state = hash;
        for (int offset = 0; offset < length; ) {
            state = mixBits(state);
            int end = Math.min(length, offset + CHARACTERS_PER_HASH);
            for (long bits = state; offset < end; bits >>>= BITS_PER_CHARACTER) {
                text[offset++] = ALPHABET[(int) bits & (ALPHABET.length - 1)];
            }
        }
        return new String(text, StandardCharsets.ISO_8859_1);
    }
}

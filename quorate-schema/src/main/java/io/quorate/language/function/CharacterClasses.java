package io.quorate.language.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.schema.Collation;
import io.quorate.schema.collation.CollationKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Numbers the characters so that those that LIKE finds equal under one collation have the same number. The numbers are
 * computed for a block of code points on its first use. Thread-safe.
 */
final class CharacterClasses {
    private static final int BLOCK_SIZE = 256;

    /** Starts with 0xFF, and is below the numbers in {@link #longKeyClasses}. */
    private static final long FIRST_SUPPLEMENTARY_CLASS = Integer.MIN_VALUE;

    private static final Map<Rules, CharacterClasses> INSTANCES = new ConcurrentHashMap<>();

    private record Rules(Collation collation, boolean usesVersion2Results) {}

    private final CollationKeys keys;
    private final boolean isCaseInsensitive;
    private final String suffix;
    private final boolean separatesSupplementaryCharacters;
    private final AtomicReferenceArray<long[]> blocks =
            new AtomicReferenceArray<>(Character.MAX_CODE_POINT / BLOCK_SIZE + 1);

    /** The numbers of the few keys that are too long to be their own. They start with 0xFF, as no key does. */
    private final Map<ByteBuffer, Long> longKeyClasses = new HashMap<>();

    private CharacterClasses(Rules rules) {
        keys = CollationKeys.of(rules.collation);
        isCaseInsensitive = rules.collation.isCaseInsensitive();
        // A following character keeps PAD SPACE from removing the weight of a space.
        suffix = rules.usesVersion2Results ? "" : ".";
        // This collation sorts all supplementary characters as equal.
        separatesSupplementaryCharacters =
                !rules.usesVersion2Results && rules.collation == Collation.UTF8MB4_UNICODE_CI;
    }

    /** With {@code usesVersion2Results}, two characters are equal exactly if they are equal as strings. */
    static CharacterClasses of(Collation collation, boolean usesVersion2Results) {
        return INSTANCES.computeIfAbsent(new Rules(collation, usesVersion2Results), CharacterClasses::new);
    }

    long getCharacterClass(int codePoint) {
        if (!isCaseInsensitive) {
            return codePoint;
        }
        long[] block = blocks.get(codePoint / BLOCK_SIZE);
        return (block != null ? block : loadBlock(codePoint / BLOCK_SIZE))[codePoint % BLOCK_SIZE];
    }

    private synchronized long[] loadBlock(int blockIndex) {
        long[] block = new long[BLOCK_SIZE];
        Arrays.setAll(block, offset -> computeClass(blockIndex * BLOCK_SIZE + offset));
        blocks.set(blockIndex, block);
        return block;
    }

    private long computeClass(int codePoint) {
        if (separatesSupplementaryCharacters && Character.isSupplementaryCodePoint(codePoint)) {
            return FIRST_SUPPLEMENTARY_CLASS - codePoint;
        }
        byte[] key = keys.getKey((Character.toString(codePoint) + suffix).getBytes(UTF_8));
        if (key.length > Long.BYTES) {
            return longKeyClasses.computeIfAbsent(ByteBuffer.wrap(key), _ -> -1L - longKeyClasses.size());
        }
        // No key starts with 0x00, so keys of different lengths differ as numbers.
        long number = 0;
        for (byte keyByte : key) {
            number = (number << Byte.SIZE) | Byte.toUnsignedInt(keyByte);
        }
        return number;
    }
}

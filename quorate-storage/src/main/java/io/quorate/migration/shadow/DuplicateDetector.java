package io.quorate.migration.shadow;

import io.quorate.base.ByteWriter;
import io.quorate.migration.shadow.ShadowLayout.Part;
import io.quorate.schema.codec.IndexKeyEncoder;
import java.util.Arrays;

/** Finds adjacent keys with equal unique columns in a sorted sequence. Not thread-safe. */
final class DuplicateDetector {
    private final IndexKeyEncoder encoder;
    private final int indexNumber;
    private final ByteWriter previousPrefix = new ByteWriter();

    DuplicateDetector(ShadowLayout layout, Part part) {
        encoder = new IndexKeyEncoder(layout.plan().target());
        indexNumber = part.indexNumber();
    }

    /** Adds the next key, and returns whether it duplicates the previous one. */
    boolean addKey(byte[] key, int keyLength) {
        int prefixLength = encoder.getUniquePrefixLength(indexNumber, key, 0, keyLength);
        if (prefixLength == IndexKeyEncoder.HAS_NULL) {
            return false;
        }
        if (Arrays.equals(previousPrefix.array(), 0, previousPrefix.length(), key, 0, prefixLength)) {
            return true;
        }
        previousPrefix.reset();
        previousPrefix.writeBytes(key, 0, prefixLength);
        return false;
    }

    byte[] copyPrefix() {
        return previousPrefix.toByteArray();
    }
}

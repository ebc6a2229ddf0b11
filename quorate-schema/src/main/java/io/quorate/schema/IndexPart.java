package io.quorate.schema;

/**
 * One column of an index.
 *
 * @param prefixLength the leading characters of a text value, or bytes of a binary one, that are indexed; 0 for all
 */
public record IndexPart(int columnId, int prefixLength, boolean descending) {
    /** Returns the ascending part that holds the whole column. */
    public static IndexPart of(int columnId) {
        return new IndexPart(columnId, 0, false);
    }

    public boolean isPrefix() {
        return prefixLength != 0;
    }

    /** Returns the largest size of this part of a string column of {@code type}. */
    public long getMaxByteLength(ColumnType type) {
        return isPrefix()
                ? (long) prefixLength * type.collation().getCharacterSet().getMaxBytesPerCharacter()
                : type.getMaxByteLength();
    }
}

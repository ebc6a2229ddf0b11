package io.quorate.schema.value;

import io.quorate.schema.ColumnType;

/**
 * A value of an ENUM column.
 *
 * @param index 1 for the first label; 0 for the empty value that INSERT IGNORE stores for an unknown label
 */
public record EnumValue(int index, Text label) {
    public static EnumValue of(ColumnType type, int index) {
        return new EnumValue(
                index, index == 0 ? Text.EMPTY : Text.of(type.enumValues().get(index - 1)));
    }
}
